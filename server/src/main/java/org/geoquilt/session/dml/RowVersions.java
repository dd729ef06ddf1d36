package org.geoquilt.session.dml;

import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
 * @param choosesAgain whether it tests all rows that it saw and that are unchanged, beside the
 *     candidates. A condition like {@code random() < 0.5} would otherwise thin out its own choice
 */
record RowVersions(
    Table table, StatementLocks.Candidates candidates, EarlierTables before, boolean choosesAgain) {
  /** Keeps a plan over the latest rows to those that are tested. */
  Plan onlyTested(Plan rows, int id) {
    return equiJoin(JoinKind.SEMI, rows, id, formerAndLatestIds(), 1);
  }

  /** Keeps a plan over the earlier rows to the candidates. */
  Plan onlyCandidates(Plan rows, int id) {
    return equiJoin(JoinKind.SEMI, rows, id, ids(List.of(candidates.found())), 0);
  }

  private Plan withoutCandidates(Plan rows, int id) {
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
    return before.read(plan);
  }

  /** Keeps a plan over the latest rows to those in which one of these columns has changed. */
  Plan changedIn(Stream<Integer> columns, Plan rows, int id) {
    List<Integer> compared =
        columns
            .filter(column -> column >= 0 && column < table.columns().size())
            .distinct()
            .toList();
    Scan scan =
        new Scan(
            table.id(),
            table.name(),
            PlanBuilder.concat(compared, List.of(Scan.ROW_ID)),
            PlanBuilder.concat(
                compared.stream().map(column -> table.columns().get(column).type()).toList(),
                List.of(Type.BIGINT)),
            Expr.TRUE);
    Plan pairs = withFormerVersions(scan, compared.size(), scan);
    // Not every type has an equality, and a subquery can tell 1.0 from 1.00.
    IntFunction<Expr> text = at -> Expressions.cast(PlanBuilder.columns(pairs).get(at), Type.TEXT);
    List<Expr> same =
        IntStream.range(0, compared.size())
            .mapToObj(
                at ->
                    Expressions.call(
                        "is_not_distinct_from",
                        text.apply(at),
                        text.apply(compared.size() + 1 + at)))
            .toList();
    return equiJoin(JoinKind.ANTI, rows, id, PlanBuilder.filter(pairs, same), compared.size());
  }

  /** Gives the candidates that are gone, or in which one of these columns has changed. */
  Plan goneOrChangedIn(Stream<Integer> columns) {
    return changedIn(columns, formerAndLatestIds(), 1);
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
