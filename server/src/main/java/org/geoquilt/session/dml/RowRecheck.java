package org.geoquilt.session.dml;

import java.util.List;
import java.util.Optional;
import org.geoquilt.catalog.Table;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.translator.RecheckMarks;

/**
 * PostgreSQL's EvalPlanQual: an UPDATE, a DELETE or a MERGE that has waited tests again only the
 * rows that it had found, in their latest versions. Its subqueries and joins still read the tables
 * as they were when it began.
 *
 * @param doubts collects plans for the rows of which it cannot tell what PostgreSQL would do
 */
record RowRecheck(
    Statement.Change statement,
    Table table,
    StatementLocks.Candidates candidates,
    EarlierTables before,
    List<Plan> doubts) {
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

  /**
   * Returns one action of the statement as it must run again.
   *
   * @param joinsSubquery whether any action keeps a row to its partners in a subquery
   */
  PlannedChange narrow(PlannedChange action, boolean joinsSubquery) {
    RowChanges changes = action.changes();
    RecheckPlanner planner =
        planner(action.marks(), !isMerge() && !Determinism.isDeterministic(changes.selection()));
    if (!changes.removes()) {
      return action.withPlan(planner.planUnmatched(changes.plan(), joinsSubquery));
    }
    Plan rows = planner.plan(changes.plan(), changes.oldId());
    return action.withPlan(
        otherForm().isPresent() ? PlanBuilder.onePerKey(rows, changes.oldId()) : rows);
  }

  /** Narrows a plan that gives only ids of the target's rows. */
  Plan narrowIds(Plan ids) {
    return planner(Optional.empty(), false).plan(ids, 0);
  }

  private RecheckPlanner planner(Optional<RecheckMarks> marks, boolean choosesAgain) {
    return new RecheckPlanner(
        new RowVersions(table, candidates, before, choosesAgain),
        marks,
        term -> isMerge() && choosesClause(term),
        doubts::add);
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
}
