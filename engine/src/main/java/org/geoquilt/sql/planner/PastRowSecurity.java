package org.geoquilt.sql.planner;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.catalog.GeneratedNames;
import org.geoquilt.catalog.Policy;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.data.type.Column;
import org.geoquilt.plan.Fence;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Scan;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.tree.TableName;

/**
 * Applies today's policies to a table's earlier rows. A row must pass them with the values that it
 * had then. It also stays hidden if the same row is hidden today, as when an UPDATE has since
 * marked it as sensitive. Rows are the same if a key or serial column is, or, without one, all the
 * columns that the policies do not read.
 */
final class PastRowSecurity {
  private static final TableName HIDDEN = new TableName("pg_policy", "hidden");
  private static final TableName VISIBLE = new TableName("pg_policy", "visible");

  private PastRowSecurity() {}

  /** Returns all the columns, and the ids, of the rows that the role may read. */
  static Plan filter(PastTable past, StatementBindings user) {
    String condition =
        RowSecurity.condition(past.then(), List.of(Policy.Command.SELECT), Policy::using, user);
    Table table = past.asPolicySeesIt(condition);
    Plan rows = passing(table, condition, user);
    return past.keepsItsRows() ? rows : withoutHiddenToday(rows, table, past, condition, user);
  }

  private static Plan passing(Table table, String condition, StatementBindings user) {
    return Fence.securityBarrier(
        RowSecurity.filter(BoundTable.whole(table).scan(Scan.CONCEALED), table, condition, user),
        List.of());
  }

  private static Plan withoutHiddenToday(
      Plan rows, Table table, PastTable past, String condition, StatementBindings user) {
    Table today = past.today().orElseThrow();
    List<String> shared =
        today.namedColumns().stream()
            .map(Column::name)
            .filter(name -> table.column(today.columnId(name)).isPresent())
            .toList();
    List<String> key = keysOf(today).filter(shared::containsAll).findFirst().orElse(List.of());
    boolean hasKey = !key.isEmpty();
    List<Token> policy = Lexer.tokens(condition);
    List<String> identity =
        hasKey
            ? key
            : shared.stream()
                .filter(name -> policy.stream().noneMatch(token -> token.names(name)))
                .toList();
    if (identity.isEmpty()) {
      return rows;
    }
    for (String name : identity) {
      int id = today.columnId(name);
      if (!printAlike(table.column(id).orElseThrow(), today.column(id).orElseThrow())) {
        throw past.denied(
            "The column \"%s\" has been retyped, so its rows cannot be matched with those that are hidden today."
                .formatted(name));
      }
    }
    String isNotHidden = "NOT " + hasMatchIn(HIDDEN, table, identity);
    // Without a key, a row that is visible today may be the twin of a hidden one.
    String test = hasKey ? isNotHidden : isNotHidden + " OR " + hasMatchIn(VISIBLE, table, shared);
    Plan hidden = passing(today, "(" + condition + ") IS NOT TRUE", user);
    Plan visible = passing(today, condition, user);
    return Fence.securityBarrier(
        RowSecurity.filter(
            rows,
            table,
            test,
            user,
            names -> {
              names.bind(HIDDEN, today.columns(), hidden);
              names.bind(VISIBLE, today.columns(), visible);
            }),
        List.of());
  }

  /** Returns the sets of columns that identify a row, the most trustworthy first. */
  private static Stream<List<String>> keysOf(Table table) {
    Set<String> required =
        table.columns().stream()
            .filter(Column::notNull)
            .map(Column::name)
            .collect(Collectors.toSet());
    return Stream.concat(
        table.rules(TableRule.Key.class).stream()
            .sorted(Comparator.comparing(key -> !key.primary()))
            .map(TableRule.Key::columns)
            .filter(required::containsAll),
        table.columns().stream().filter(Column::serial).map(column -> List.of(column.name())));
  }

  private static boolean printAlike(Column then, Column now) {
    return (then.type().isInteger() && now.type().isInteger())
        || (then.type() == now.type() && then.modifiers().equals(now.modifiers()));
  }

  private static String hasMatchIn(TableName others, Table table, List<String> columns) {
    String alias = GeneratedNames.numbered("today", table.name()::equals);
    return "EXISTS (SELECT 1 FROM %s AS %s WHERE %s = %s)"
        .formatted(others.sql(), alias, digest(alias, columns), digest(table.name(), columns));
  }

  /** Text can be compared for any type, with NULLs, and after a column has been widened. */
  private static String digest(String table, List<String> columns) {
    return columns.stream()
        .map(column -> Quoting.name(table) + "." + Quoting.name(column))
        .collect(Collectors.joining(", ", "md5(ROW(", ")::text)"));
  }
}
