package org.geoquilt.join.pipeline;

import java.util.function.Function;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.join.JoinContext;
import org.geoquilt.join.LookupSourceFactory;
import org.geoquilt.join.exchange.SpatialExchangeOperators;
import org.geoquilt.join.halo.HaloScanOperator;
import org.geoquilt.join.nearest.NearestJoinOperator;
import org.geoquilt.join.preaggregate.GroupJoinOperator;
import org.geoquilt.join.remote.RemoteProbeHandler;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.aggregate.PartialAggregation;
import org.geoquilt.operator.factory.OperatorFactory;
import org.geoquilt.plan.BorderScan;
import org.geoquilt.plan.FragmentScan;
import org.geoquilt.plan.GroupJoin;
import org.geoquilt.plan.HaloScan;
import org.geoquilt.plan.NearestSearch;
import org.geoquilt.plan.PartialAggregate;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.RemoteProbe;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.SpatialExchange;
import org.geoquilt.plan.SpatialJoin;
import org.geoquilt.scan.BorderRows;
import org.geoquilt.scan.GiantFragments;

/** The operator factory for the plan nodes that read stored tables. */
public final class StoredTableOperators {
  private StoredTableOperators() {}

  /**
   * Opens a {@link Scan}, a {@link SpatialJoin}, a {@link NearestSearch}, a {@link HaloScan}, a
   * {@link GroupJoin} or a {@link RemoteProbe}.
   *
   * @param opener opens any other plan in the same task
   */
  public static BatchSource open(
      Plan plan, TaskContext context, Function<Plan, BatchSource> opener) {
    JoinContext task = new JoinContext(context, opener);
    return switch (plan) {
      case Scan _, SpatialJoin _ -> new JoinPipeline(plan, task);
      case PartialAggregate grouping -> groupJoin(grouping, task);
      case BorderScan border -> BorderRows.open(border, context);
      case FragmentScan fragments -> GiantFragments.serve(fragments, context);
      case NearestSearch search -> new NearestJoinOperator(search, task);
      case SpatialExchange.Step step -> new SpatialExchangeOperators(context, opener).open(step);
      case HaloScan halo ->
          new HaloScanOperator(halo, () -> LookupSourceFactory.open(halo.edge(), task), context);
      case RemoteProbe request ->
          new RemoteProbeHandler(
              request, () -> LookupSourceFactory.open(request.edge(), task), task::table, context);
      default -> throw new IllegalArgumentException("not a spatial operator: " + plan.getClass());
    };
  }

  /**
   * The ordinary operators aggregate what the group join leaves, and its own groups follow theirs.
   */
  private static BatchSource groupJoin(PartialAggregate plan, JoinContext task) {
    GroupJoinOperator operator =
        new GroupJoinOperator(GroupJoin.of(plan).orElseThrow(), task.context);
    BatchSource others =
        OperatorFactory.open(
            plan.input(), task.context, (joins, _, _) -> new JoinPipeline(joins, operator, task));
    return new PartialAggregation(plan, others, task.opener, task.context.memory())
        .followedBy(operator);
  }
}
