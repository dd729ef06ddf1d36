package org.geoquilt.session.dml;

import java.util.Collections;
import java.util.List;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.Union;
import org.geoquilt.plan.Values;

/**
 * Makes plans for the two versions of the rows that a {@link RowRecheck} tests: the one that the
 * statement has found, and the latest.
 *
 * @param before all that the statement saw at first
 * @param choosesAgain whether it tests all rows that it saw and that are unchanged, beside the
 *     candidates. A condition like {@code random() < 0.5} would otherwise thin out its own choice
 */
record RowVersions(
    Table table, StatementLocks.Candidates candidates, Snapshot before, boolean choosesAgain) {
  /** Marks the id of a table as it was before. No id of a storage has this bit. */
  static final long BEFORE = 1L << 60;

  /** Keeps a plan over the latest rows to those that are tested. */
  Plan onlyTested(Plan rows, int id) {
    return equiJoin(JoinKind.SEMI, rows, id, formerAndLatestIds(), 1);
  }

  /** Keeps a plan over the earlier rows to those that are no candidates. */
  Plan withoutCandidates(Plan rows, int id) {
    return equiJoin(JoinKind.ANTI, rows, id, ids(List.of(candidates.found())), 0);
  }

  /** Appends to each row the target's columns as the statement found them, and then two ids. */
  Plan withFormerVersions(Plan rows, int id, Scan target) {
    Plan former =
        equiJoin(
            JoinKind.INNER,
            earlier(target),
            target.columns().indexOf(Scan.ROW_ID),
            formerAndLatestIds(),
            0);
    return equiJoin(JoinKind.INNER, rows, id, former, PlanBuilder.width(former) - 1);
  }

  /** Makes all the scans of a plan read the earlier snapshot. */
  Plan earlier(Plan plan) {
    return plan instanceof Scan scan && before.table(scan.table()).isPresent()
        ? new Scan(scan.table() | BEFORE, scan.name(), scan.columns(), scan.types(), scan.filter())
        : plan.mapInputs(this::earlier);
  }

  private Plan formerAndLatestIds() {
    Plan ofCandidates = ids(List.of(candidates.found(), candidates.latest()));
    if (!choosesAgain) {
      return ofCandidates;
    }
    Plan seen =
        earlier(
            new Scan(
                table.id(), table.name(), List.of(Scan.ROW_ID), List.of(Type.BIGINT), Expr.TRUE));
    Expr id = PlanBuilder.lastColumn(seen);
    return new Union(
        List.of(new Project(withoutCandidates(seen, 0), List.of(id, id)), ofCandidates));
  }

  private static Plan ids(List<long[]> columns) {
    return new Values(
        Collections.nCopies(columns.size(), Type.BIGINT),
        new Batch(
            columns.getFirst().length, columns.stream().<Vector>map(LongVector::new).toList()));
  }

  private static Plan equiJoin(JoinKind kind, Plan left, int leftKey, Plan right, int rightKey) {
    Expr other = PlanBuilder.columns(right.types(), PlanBuilder.width(left)).get(rightKey);
    return new Join(
        kind, left, right, Expressions.call("=", PlanBuilder.columns(left).get(leftKey), other));
  }
}
