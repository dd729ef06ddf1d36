package org.geoquilt.optimizer.distribution;

import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.DistributedPlan;
import org.geoquilt.plan.Fence;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.FragmentScan;
import org.geoquilt.plan.Generate;
import org.geoquilt.plan.GroupLimit;
import org.geoquilt.plan.HaloScan;
import org.geoquilt.plan.IterativeDeepening;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.NearestJoin;
import org.geoquilt.plan.NearestSearch;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.RemoteProbe;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.SpatialJoin;
import org.geoquilt.plan.Union;
import org.geoquilt.plan.Values;
import org.geoquilt.plan.Window;
import org.geoquilt.runtime.Checkpoint;

/**
 * Exchange placement by physical properties, as in Volcano: each plan knows its {@link
 * Distribution}, each operator says what it needs, and an exchange is put in only where the two
 * differ. Whatever treats each row by itself runs where the rows are. The rules of every other
 * operator are in a class of their own.
 */
public final class ExchangePlanner {
  private ExchangePlanner() {}

  /** The same relation as a plan for the gateway, in which every scan is under a {@code Gather}. */
  public static Plan plan(Plan plan) {
    return place(plan).gathered();
  }

  static Placed place(Plan plan) {
    Checkpoint.pass();
    return switch (plan) {
      case Scan scan ->
          new Placed(plan, new Distribution.Tiled(scan.columns().indexOf(Scan.ROW_ID)));

      case Values _ -> Placed.atGateway(plan);
      case Fence(Plan input, boolean secures) ->
          place(input).then(rows -> secures && endsInSearch(rows) ? new Fence(rows, true) : rows);
      case Project _, Filter _, Join _ when Determinism.callsSequences(plan) ->
          Placed.atGateway(plan.mapInputs(ExchangePlanner::plan));
      case Project project -> project(project);
      case Filter _, Generate _, GroupLimit _ ->
          place(plan.inputs().getFirst()).then(rows -> plan.mapInputs(_ -> rows));
      case Aggregate aggregate -> AggregatePlacement.place(aggregate);
      case Sort sort -> SortPlacement.place(sort);
      case Limit limit -> SortPlacement.place(limit);
      case Window window -> WindowPlacement.place(window);
      case Join join -> JoinPlacement.place(join);
      case IterativeDeepening _ -> Placed.atGateway(plan.mapInputs(ExchangePlanner::plan));
      case Union union -> UnionPlacement.place(union);
      case SpatialJoin _, NearestSearch _, NearestJoin _ -> SpatialPlacement.place(plan);
      case DistributedPlan _, RemoteProbe _, HaloScan _, FragmentScan _ ->
          throw new IllegalArgumentException("the plan is already distributed");
    };
  }

  /**
   * Workers fuse spatial joins with the joins and aggregates above them, and a rollup even computes
   * on pairs that the query's conditions drop. So a barrier over such a join stays in the plan.
   */
  private static boolean endsInSearch(Plan rows) {
    return switch (rows) {
      case Project _, Filter _, Union _ ->
          rows.inputs().stream().anyMatch(ExchangePlanner::endsInSearch);
      default -> rows instanceof SpatialJoin;
    };
  }

  private static Placed project(Project project) {
    return place(project.input())
        .then(
            rows -> new Project(rows, project.expressions()),
            column ->
                project.expressions().indexOf(PlanBuilder.columns(project.input()).get(column)));
  }
}
