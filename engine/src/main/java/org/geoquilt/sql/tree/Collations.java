package org.geoquilt.sql.tree;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.geoquilt.error.SqlException;

/**
 * A conservative collation derivation, for one statement. Text is always compared by code point, as
 * "C" asks; but "C" knows only ASCII's letters, and the functions know Unicode's. So a function
 * that looks at letters is refused if that collation may reach it: from within an argument, or from
 * a column of any query in FROM or WITH.
 */
public final class Collations {
  /** Before the name of a function that must see Unicode's letters even in a {@code name}. */
  public static final String BY_DEFAULT = "collate default ";

  private static final Set<String> ASCII = Set.of("C", "POSIX", "ucs_basic");
  private static final Pattern SEES_LETTERS =
      Pattern.compile("upper|lower|initcap|regexp_.*|!?(~|~~?\\*)");

  private final Set<SqlNode> collated = Sets.newIdentityHashSet();
  private final Set<SqlNode> byDefault = Sets.newIdentityHashSet();
  private boolean inColumn;
  private boolean seesLetters;

  public void collate(SqlNode value, String collation) {
    if (ASCII.contains(collation)) {
      collated.add(value);
    } else if (collation.equals("default")) {
      byDefault.add(value);
    } else {
      throw SqlException.unsupported("the collation \"" + collation + "\"");
    }
  }

  public void noteCall(String function, List<SqlNode> arguments) {
    if (SEES_LETTERS.matcher(function).matches()
        || (function.equals("substring") && arguments.size() == 2 && !isNumber(arguments.get(1)))) {
      seesLetters = true;
      refuseIf(inColumn || arguments.stream().anyMatch(this::isCollated));
    }
  }

  /** The name under which the function is translated. */
  String resolve(String function, List<SqlNode> arguments) {
    return !byDefault.isEmpty()
            && function.matches("upper|lower|initcap|!?~~\\*")
            && arguments.stream().anyMatch(argument -> holds(argument, byDefault))
        ? BY_DEFAULT + function
        : function;
  }

  void noteRelation(SqlNode query) {
    inColumn |= isCollated(query);
    refuseIf(inColumn && seesLetters);
  }

  private static boolean isNumber(SqlNode node) {
    return OpaqueOperator.meaningOf(node) instanceof CallMeaning.Literal literal
        && literal.value().type().isInteger();
  }

  private boolean isCollated(SqlNode node) {
    return !collated.isEmpty() && holds(node, collated);
  }

  private static boolean holds(SqlNode node, Set<SqlNode> sought) {
    List<SqlNode> parts =
        switch (node) {
          case SqlSelect select -> select.getSelectList();
          case SqlCall call -> call.getOperandList();
          case null, default -> List.of();
        };
    return sought.contains(node) || parts.stream().anyMatch(part -> holds(part, sought));
  }

  private static void refuseIf(boolean reaches) {
    if (reaches) {
      throw SqlException.unsupported(
          "COLLATE with upper, lower, initcap, ILIKE or a regular expression");
    }
  }
}
