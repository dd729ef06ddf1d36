package org.geoquilt.sql.planner;

import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.error.SqlException;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.statement.Statement;

/** The word DEFAULT in the VALUES of an INSERT. It stands for NULL if the column has no default. */
final class DefaultValues {
  private final List<Token> replaced = new ArrayList<>();
  private final Map<String, Integer> counts = new HashMap<>();
  private int rows;

  /** The names are those of the columns that the query fills, in its order. */
  DefaultValues(
      Statement.Query query, Table table, List<String> names, NameEnvironment environment) {
    Map<String, Supplier<List<Token>>> defaults = new HashMap<>();
    for (TableRule.Default rule : table.rules(TableRule.Default.class)) {
      defaults.put(
          rule.column(), Suppliers.memoize(() -> TimeLiterals.ofDefault(table, rule, environment)));
    }
    int depth = 0;
    int position = 0;
    for (Token token : query.tokens()) {
      rows += depth == 0 && token.is("(") && followsAny("values", ",") ? 1 : 0;
      depth += token.is("(") || token.is("[") ? 1 : token.is(")") || token.is("]") ? -1 : 0;
      position = depth == 0 ? 0 : position + (depth == 1 && token.is(",") ? 1 : 0);
      Supplier<List<Token>> columnDefault = null;
      if (token.is("default") && followsAny("(", ",") && position < names.size()) {
        if (depth != 1) {
          throw SqlException.unsupported("DEFAULT in a list of VALUES that is in parentheses");
        }
        counts.merge(names.get(position), 1, Integer::sum);
        columnDefault = defaults.get(names.get(position));
      }
      replaced.addAll(columnDefault == null ? List.of(token) : columnDefault.get());
    }
  }

  private boolean followsAny(String one, String other) {
    return !replaced.isEmpty() && (replaced.getLast().is(one) || replaced.getLast().is(other));
  }

  /** With each column's default in the place of the word. */
  Statement.Query query() {
    return new Statement.Query(replaced);
  }

  boolean inAnyRow(String column) {
    return counts.containsKey(column);
  }

  boolean inEveryRow(String column) {
    return inAnyRow(column) && counts.get(column) == rows;
  }
}
