package org.geoquilt.session.dml;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Fence;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.Values;
import org.geoquilt.plan.Window;

/**
 * PostgreSQL's EvalPlanQual: an UPDATE or a DELETE that has waited tests again only the rows that
 * it had found, in their latest versions. Its subqueries and joins still read the tables as they
 * were when it began.
 *
 * @param changes as the statement first planned them
 * @param before all that the statement then saw, which must stay pinned
 */
record RowRecheck(RowChanges changes, Snapshot before) {
  /** Marks the id of a table as it was before. No id of a storage has this bit. */
  private static final long BEFORE = 1L << 60;

  /**
   * Returns the changes of the rows with these ids, or nothing if the condition is volatile. Where
   * the target's scan cannot be told from the others, all of them read the latest rows.
   */
  Optional<RowChanges> narrowedTo(long[] ids) {
    // A condition like random() < 0.5 must not be put to one row twice.
    return Optional.of(changes.plan())
        .filter(_ -> Determinism.isDeterministic(changes.selection()))
        .map(
            plan ->
                narrow(plan, changes.oldId(), ids)
                    .orElseGet(() -> onlyRows(plan, changes.oldId(), ids)))
        .map(
            plan ->
                new RowChanges(
                    changes.table(),
                    changes.kind(),
                    plan,
                    changes.numbered(),
                    changes.updatedColumns()));
  }

  /** Follows a column of row ids down to its scan, which alone goes on to read the latest rows. */
  private Optional<Plan> narrow(Plan plan, int column, long[] ids) {
    return switch (plan) {
      case Scan scan when scan.columns().get(column) == Scan.ROW_ID ->
          Optional.of(onlyRows(scan, column, ids));
      case Project(Plan input, List<Expr> values)
          when values.get(column) instanceof Expr.Input id ->
          narrow(input, id.index(), ids).map(rows -> new Project(rows, values));
      case Filter _, Fence _ -> narrowInput(plan, column, ids);
      case Window window when window.partition().contains(column) -> narrowInput(plan, column, ids);
      case Aggregate groups when column < groups.keys().size() ->
          narrowInput(plan, groups.keys().get(column), ids);
      case Join(JoinKind kind, Plan left, Plan right, Expr condition) ->
          column < left.types().size()
              ? narrow(left, column, ids)
                  .map(rows -> new Join(kind, rows, asBefore(right), condition))
              : narrow(right, column - left.types().size(), ids)
                  .map(rows -> new Join(kind, asBefore(left), rows, condition));
      default -> Optional.empty();
    };
  }

  private Optional<Plan> narrowInput(Plan plan, int column, long[] ids) {
    return narrow(plan.inputs().getFirst(), column, ids).map(rows -> plan.mapInputs(_ -> rows));
  }

  private static Plan onlyRows(Plan rows, int column, long[] ids) {
    List<Type> types = List.of(Type.BIGINT);
    Expr wanted = PlanBuilder.columns(types, rows.types().size()).getFirst();
    return new Join(
        JoinKind.SEMI,
        rows,
        new Values(types, new Batch(ids.length, List.of(new LongVector(ids)))),
        Expressions.call("=", PlanBuilder.columns(rows).get(column), wanted));
  }

  private Plan asBefore(Plan plan) {
    return plan instanceof Scan scan && before.table(scan.table()).isPresent()
        ? new Scan(scan.table() | BEFORE, scan.name(), scan.columns(), scan.types(), scan.filter())
        : plan.mapInputs(this::asBefore);
  }

  /**
   * Returns the snapshot for the narrowed changes: the latest, and without names the tables as they
   * were. There is none if one of those has been altered or truncated meanwhile.
   */
  Optional<Snapshot> snapshotWith(Snapshot latest) {
    List<Table> read =
        scannedTables(changes.plan()).distinct().flatMap(id -> before.table(id).stream()).toList();
    if (!read.stream()
        .allMatch(
            then -> latest.table(then.id()).filter(now -> continues(now, then)).isPresent())) {
      return Optional.empty();
    }
    Namespace all =
        latest.namespace().replace(List.of(), read.stream().map(RowRecheck::nameless).toList());
    return Optional.of(latest.withNamespace(all));
  }

  private static Stream<Long> scannedTables(Plan plan) {
    return plan instanceof Scan scan
        ? Stream.of(scan.table())
        : plan.inputs().stream().flatMap(RowRecheck::scannedTables);
  }

  private static boolean continues(Table now, Table then) {
    return now.log().floor() == then.log().floor()
        && now.identity().equals(then.identity())
        && now.columns().equals(then.columns())
        && now.rules().equals(then.rules());
  }

  private static Table nameless(Table table) {
    long id = table.id() | BEFORE;
    return table
        .withId(id)
        .withRules(List.of())
        .withIdentity(table.identity().withOid(id).inSchema(id));
  }
}
