package org.geoquilt.session.dml;

import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.cluster.write.Load;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Scan;

/**
 * A deferred check of unique constraints: searches a table for two rows with the same key, by a
 * query like any other.
 */
record DuplicateKeys(CommitQueries queries) implements Load.KeySearch {
  /** Whether these rows have a key that is more than a number yet to be given. */
  static boolean arePossible(Table table, Batch rows) {
    return arePossible(table, column -> isAllNull(rows.column(column), rows.size()));
  }

  /** The same, given a test of whether the serial column at a position is yet to be numbered. */
  static boolean arePossible(Table table, IntPredicate isNumbered) {
    return table.rules(TableRule.Key.class).stream()
        .anyMatch(
            key ->
                Column.positions(table.columns(), key.columns()).stream()
                    .noneMatch(i -> table.columns().get(i).serial() && isNumbered.test(i)));
  }

  private static boolean isAllNull(Vector values, int size) {
    return IntStream.range(0, size).allMatch(values::isNull);
  }

  @Override
  public void run(Table table, Snapshot snapshot) {
    for (TableRule.Key declared : table.rules(TableRule.Key.class)) {
      // An index may repeat a column without end, and nothing could stop the planning of that.
      TableRule.Key key =
          new TableRule.Key(
              declared.name(), declared.columns().stream().distinct().toList(), declared.primary());
      Plan plan = firstDuplicate(table, key);
      String text = "-- search for duplicates in " + key.name();
      Optional<Batch> duplicate = queries.firstRows(plan, snapshot, text);
      if (duplicate.isPresent()) {
        throw violation(key, plan.types(), duplicate.get());
      }
    }
  }

  private static Plan firstDuplicate(Table table, TableRule.Key key) {
    List<Integer> positions = Column.positions(table.columns(), key.columns());
    List<Type> types = positions.stream().map(i -> table.columns().get(i).type()).toList();
    Plan scan = new Scan(table.id(), table.name(), positions, types, Expr.TRUE);
    List<Expr> known =
        PlanBuilder.columns(scan).stream().map(c -> Expressions.call("is_not_null", c)).toList();
    Plan groups =
        new Aggregate(
            PlanBuilder.filter(scan, Expr.and(known)),
            PlanBuilder.positions(0, types.size()),
            List.of(PlanBuilder.call("count", Type.BIGINT)));
    Expr repeated = Expressions.call(">", PlanBuilder.lastColumn(groups), PlanBuilder.bigint(1));
    return new Limit(PlanBuilder.filter(groups, repeated), 0, 1);
  }

  private static SqlException violation(TableRule.Key key, List<Type> types, Batch rows) {
    List<String> values =
        IntStream.range(0, key.columns().size())
            .mapToObj(i -> TextFormat.print(types.get(i), rows.column(i).get(0)))
            .toList();
    return new SqlException(
        SqlState.UNIQUE_VIOLATION,
        "duplicate key value violates unique constraint \"" + key.name() + "\"",
        "Key (%s)=(%s) occurs more than once. Nothing was changed."
            .formatted(String.join(", ", key.columns()), String.join(", ", values)),
        null);
  }
}
