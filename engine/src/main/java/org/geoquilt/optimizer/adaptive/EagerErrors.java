package org.geoquilt.optimizer.adaptive;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Guard;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.Leakproof;
import org.geoquilt.plan.NearestSearch;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.SpatialJoin;

/**
 * Makes the errors of a spatial join independent of hidden rows. A search goes by the boxes of
 * neighbouring rows and by the widest shape, hidden or not. By those it spares other tables, and
 * the steps before it, the rows that cannot match. So a step that always fails would tell its
 * author where hidden rows lie.
 *
 * <p>Only what is {@link Leakproof} or among the {@link LeakproofEdges} is left to that. Every
 * other step that can be spared first runs alone on all its visible rows, and so fails wherever
 * they lie.
 *
 * @param gateway distributes a plan and runs it
 */
public record EagerErrors(Snapshot snapshot, Function<Plan, BatchSource> gateway) {
  /** It runs nothing unless the plan joins a table that {@linkplain Scan#hidesRows hides rows}. */
  public void raiseIn(Plan plan) {
    List<JoinEdge> edges = new ArrayList<>();
    Plan probes = plan;
    while (probes instanceof SpatialJoin
        || probes instanceof NearestSearch
        || (!edges.isEmpty() && isRowWise(probes))) {
      if (probes instanceof SpatialJoin join) {
        edges.add(join.edge());
      } else if (probes instanceof NearestSearch search) {
        edges.add(search.edge());
      }
      probes = probes.inputs().getFirst();
    }
    probes.inputs().forEach(this::raiseIn);
    List<JoinSide> sides = edges.stream().flatMap(edge -> edge.side().withNested()).toList();
    long hiding =
        sides.stream().filter(EagerErrors::hidesRows).count() + (hidesRows(probes) ? 1 : 0);
    // A run searches the sides beyond it, so those must have been tried before it.
    for (JoinSide side : sides.reversed()) {
      switch (side) {
        case JoinSide.BroadcastSide broadcast -> raiseIn(broadcast.rows());
        case JoinSide.IndexedSide indexed when hiding > 0 ->
            raiseInSide(indexed, hiding > (hidesRows(indexed) ? 1 : 0));
        case JoinSide.IndexedSide _ -> {}
      }
    }
    if (hiding > 0 && probes instanceof Scan && !edges.isEmpty()) {
      raiseInSteps(plan.inputs().getFirst(), hiding > (hidesRows(probes) ? 1 : 0));
    }
  }

  private void raiseInSide(JoinSide.IndexedSide side, boolean isBesideHiddenRows) {
    Plan rows = PlanBuilder.spatialJoins(side.scan(), side.edges());
    raiseInSteps(rows, isBesideHiddenRows);
    if (isBesideHiddenRows
        && !(Leakproof.is(side.filter()) && side.outputs().stream().allMatch(Leakproof::is))) {
      evaluate(new Filter(rows, side.filter()), side.outputs());
    }
  }

  /**
   * Runs each beginning of a pipeline over a scan that needs it, the shortest first.
   *
   * @param isBesideHiddenRows whether another table hides rows too. The scan's own policy is then
   *     like any reader's term, since anybody can give a table of their own a policy that fails
   */
  private void raiseInSteps(Plan steps, boolean isBesideHiddenRows) {
    if (!(steps instanceof Scan)) {
      raiseInSteps(steps.inputs().getFirst(), isBesideHiddenRows);
    }
    boolean isSafe =
        switch (steps) {
          case Scan scan ->
              scan.filter().conjuncts().stream()
                  .allMatch(isBesideHiddenRows ? Guard::isLeakproof : Guard::maySeeAllRows);
          case SpatialJoin join -> new LeakproofEdges(snapshot).includes(join);
          // No later edge spares another step any rows.
          default -> true;
        };
    if (!isSafe) {
      evaluate(steps, List.of());
    }
  }

  private static boolean isRowWise(Plan step) {
    return step instanceof Filter || step instanceof Project;
  }

  private static boolean hidesRows(JoinSide side) {
    return side instanceof JoinSide.IndexedSide indexed && indexed.scan().hidesRows();
  }

  private static boolean hidesRows(Plan plan) {
    return Scan.allIn(plan).anyMatch(Scan::hidesRows);
  }

  /** Computes the values for all the rows. Only a few groups reach the gateway. */
  private void evaluate(Plan rows, List<Expr> values) {
    List<Expr> flags =
        Stream.concat(
                Stream.of(Expr.TRUE),
                values.stream()
                    .filter(value -> !Leakproof.is(value))
                    .map(value -> Expressions.call("is_null", value)))
            .toList();
    try (BatchSource groups =
        gateway.apply(
            new Aggregate(
                new Project(rows, flags), PlanBuilder.positions(0, flags.size()), List.of()))) {
      while (groups.next() != null) {}
    }
  }
}
