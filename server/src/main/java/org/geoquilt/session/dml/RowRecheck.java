package org.geoquilt.session.dml;

import java.util.List;
import java.util.Optional;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Scan;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.translator.RecheckMarks;

/**
 * PostgreSQL's EvalPlanQual: an UPDATE, a DELETE or a MERGE that has waited tests again only the
 * rows that it had found, in their latest versions. Its subqueries and joins still read the tables
 * as they were when it began.
 *
 * @param before all that the statement then saw, which must stay pinned
 */
record RowRecheck(
    Statement.Change statement,
    Table table,
    StatementLocks.Candidates candidates,
    Snapshot before) {
  /**
   * Returns the statement in the form whose plan is to be narrowed, if that is not the first plan.
   * That has USING as a subquery, in which a row's partners may be out of sight.
   */
  Optional<Statement.Change> otherForm() {
    return statement instanceof Statement.Delete delete && delete.asJoin() != null
        ? Optional.of(
            new Statement.Delete(delete.table(), delete.asJoin(), null, delete.wholeRows()))
        : Optional.empty();
  }

  /** Returns one action of the statement as it must run again, or nothing if it cannot. */
  Optional<PlannedChange> narrow(PlannedChange action) {
    RowChanges changes = action.changes();
    RecheckPlanner planner =
        planner(action.marks(), !isMerge() && !Determinism.isDeterministic(changes.selection()));
    if (!changes.removes()) {
      return planner.planUnmatched(changes.plan()).map(action::withPlan);
    }
    Plan rows = planner.plan(changes.plan(), changes.oldId());
    return Optional.of(
        action.withPlan(
            otherForm().isPresent() ? PlanBuilder.onePerKey(rows, changes.oldId()) : rows));
  }

  /** Narrows a plan that gives only ids of the target's rows. */
  Plan narrowIds(Plan ids) {
    return planner(Optional.empty(), false).plan(ids, 0);
  }

  private RecheckPlanner planner(Optional<RecheckMarks> marks, boolean choosesAgain) {
    return new RecheckPlanner(
        new RowVersions(table, candidates, before, choosesAgain),
        marks,
        term -> isMerge() && choosesClause(term));
  }

  private boolean isMerge() {
    return statement instanceof Statement.Merge;
  }

  /** The parser lets a CASE number the WHEN clause that applies to a pair of rows. */
  private static boolean choosesClause(Expr term) {
    return term instanceof Expr.Call(_, List<Expr> arguments, _)
        && arguments.size() > 1
        && arguments.getFirst() instanceof Expr.Call first
        && first.function().equals("case")
        && arguments.stream().skip(1).allMatch(Expr.Constant.class::isInstance);
  }

  /**
   * Returns the snapshot on which these actions run again: the latest, and without names the tables
   * as they were. There is none if one of those has been altered or truncated meanwhile.
   */
  Optional<Snapshot> snapshotFor(List<PlannedChange> actions, Snapshot latest) {
    List<Table> read =
        actions.stream()
            .flatMap(action -> Scan.allIn(action.changes().plan()))
            .map(Scan::table)
            .distinct()
            .flatMap(id -> before.table(id).stream())
            .toList();
    if (!read.stream()
        .allMatch(
            then -> latest.table(then.id()).filter(now -> continues(now, then)).isPresent())) {
      return Optional.empty();
    }
    Namespace all =
        latest.namespace().replace(List.of(), read.stream().map(RowRecheck::nameless).toList());
    return Optional.of(latest.withNamespace(all));
  }

  private static boolean continues(Table now, Table then) {
    return now.log().floor() == then.log().floor()
        && now.identity().equals(then.identity())
        && now.columns().equals(then.columns())
        && now.rules().equals(then.rules());
  }

  private static Table nameless(Table table) {
    long id = table.id() | RowVersions.BEFORE;
    return table
        .withId(id)
        .withRules(List.of())
        .withIdentity(table.identity().withOid(id).inSchema(id));
  }
}
