package org.geoquilt.sql.tree;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.geoquilt.error.SqlException;

/**
 * A conservative collation derivation, for one statement. Text is always compared by code point, as
 * "C" asks; but "C" knows only ASCII's letters, and the functions know Unicode's. So a function
 * that looks at letters is refused if that collation may reach it: from within an argument, or from
 * a column of any query in FROM or WITH.
 */
public final class Collations {
  /** The function that gives its argument Unicode's letters, even if it is a {@code name}. */
  public static final String BY_DEFAULT = "collate default";

  /** The function around an output whose text has "C", so that a view or a table keeps it. */
  public static final String BY_C = "collate C";

  private static final Set<String> ASCII = Set.of("C", "POSIX", "ucs_basic");
  private static final Pattern SEES_LETTERS =
      Pattern.compile("upper|lower|initcap|regexp_.*|!?(~|~~?\\*)");

  private final IdentityHashMap<SqlNode, String> collated = new IdentityHashMap<>();
  private boolean inColumn;
  private boolean seesLetters;

  public void collate(SqlNode value, String collation) {
    if (ASCII.contains(collation)) {
      collated.merge(value, " " + collation, String::concat);
    } else if (!collation.equals("default")) {
      throw SqlException.unsupported("the collation \"" + collation + "\"");
    }
  }

  /**
   * Whether it knows letters from other characters, as {@code substring} with a pattern does too.
   */
  public static boolean seesLetters(String function) {
    return SEES_LETTERS.matcher(function).matches();
  }

  public void noteCall(String function, List<SqlNode> arguments) {
    if (seesLetters(function)
        || (function.equals("substring") && arguments.size() == 2 && !isNumber(arguments.get(1)))) {
      seesLetters = true;
      refuseIf(inColumn || arguments.stream().anyMatch(this::isCollated));
    }
  }

  void noteRelation(SqlNode query) {
    inColumn |= isCollated(query);
    refuseIf(inColumn && seesLetters);
  }

  private static boolean isNumber(SqlNode node) {
    return OpaqueOperator.meaningOf(node) instanceof CallMeaning.Literal literal
        && literal.value().type().isInteger();
  }

  /** Whether "C" is asked for anywhere in the statement. */
  public boolean isNamed() {
    return !collated.isEmpty();
  }

  /** Whether "C" is asked for somewhere in it; of a query, in its select list. */
  public boolean isCollated(SqlNode node) {
    return isNamed() && holds(node);
  }

  private boolean holds(SqlNode node) {
    return collated.containsKey(node) || parts(node).stream().anyMatch(this::holds);
  }

  /** Whether a value has "C" from a COLLATE in it, and not just in its conditions or orderings. */
  public boolean reachesResult(SqlNode node) {
    if (!isNamed() || !(node instanceof SqlCall call) || collated.containsKey(node)) {
      return collated.containsKey(node);
    }
    List<SqlNode> parts = call.getOperandList();
    List<SqlNode> values =
        switch (OpaqueOperator.meaningOf(call)) {
          case CallMeaning.Aggregation function -> parts.subList(0, function.argumentCount());
          case CallMeaning.Windowed window -> parts.subList(0, window.function().argumentCount());
          case CallMeaning.SimpleCase _ -> results(parts.subList(1, parts.size()));
          case CallMeaning.Function(String name) when name.equals("case") -> results(parts);
          case CallMeaning.Function(String name) when !name.equals(BY_DEFAULT) -> parts;
          case CallMeaning.Cast _, CallMeaning.ValuesColumn _ -> parts;
          case null, default -> List.of();
        };
    return values.stream().anyMatch(this::reachesResult);
  }

  /** Of WHEN and THEN in turns, and perhaps ELSE. */
  private static List<SqlNode> results(List<SqlNode> parts) {
    return IntStream.range(0, parts.size())
        .filter(i -> i % 2 == 1 || i == parts.size() - 1)
        .mapToObj(parts::get)
        .toList();
  }

  /**
   * Where an expression names which collations, casts apart. It begins with that of the same
   * expression without an outermost COLLATE.
   */
  public String spelling(SqlNode node) {
    String inner = parts(node).stream().map(this::spelling).collect(Collectors.joining());
    return (OpaqueOperator.meaningOf(node) instanceof CallMeaning.Cast ? inner : "(" + inner + ")")
        + collated.getOrDefault(node, "");
  }

  private static List<SqlNode> parts(SqlNode node) {
    return switch (node) {
      case SqlSelect select -> select.getSelectList();
      case SqlNodeList list -> list;
      case SqlCall call -> call.getOperandList();
      case null, default -> List.of();
    };
  }

  private static void refuseIf(boolean reaches) {
    if (reaches) {
      throw SqlException.unsupported(
          "COLLATE with upper, lower, initcap, ILIKE or a regular expression");
    }
  }
}
