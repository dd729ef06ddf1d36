package org.geoquilt.join.pipeline;

import java.util.function.Function;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.join.JoinContext;
import org.geoquilt.join.LookupSourceFactory;
import org.geoquilt.join.exchange.SpatialExchangeOperators;
import org.geoquilt.join.halo.HaloScanOperator;
import org.geoquilt.join.nearest.NearestJoinOperator;
import org.geoquilt.join.remote.RemoteProbeHandler;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.aggregate.PartialAggregation;
import org.geoquilt.plan.BorderScan;
import org.geoquilt.plan.FragmentScan;
import org.geoquilt.plan.HaloScan;
import org.geoquilt.plan.NearestSearch;
import org.geoquilt.plan.PartialAggregate;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.RemoteProbe;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.SpatialExchange;
import org.geoquilt.plan.SpatialJoin;
import org.geoquilt.plan.StarJoin;
import org.geoquilt.scan.BorderRows;
import org.geoquilt.scan.GiantFragments;

/** The operator factory for the plan nodes that read stored tables. */
public final class StoredTableOperators {
  private StoredTableOperators() {}

  /**
   * Opens a {@link Scan}, a {@link SpatialJoin}, a {@link NearestSearch}, a {@link HaloScan}, an
   * aggregation of a {@link StarJoin} or a {@link RemoteProbe}.
   *
   * @param opener opens any other plan in the same task
   */
  public static BatchSource open(
      Plan plan, TaskContext context, Function<Plan, BatchSource> opener) {
    JoinContext task = new JoinContext(context, opener);
    return switch (plan) {
      case Scan _, SpatialJoin _ -> new JoinPipeline(plan, task);
      case PartialAggregate grouping ->
          new PartialAggregation(
              grouping, new StarPipeline(grouping, task), opener, context.memory());
      case BorderScan border -> BorderRows.open(border, context);
      case FragmentScan fragments -> GiantFragments.serve(fragments, context);
      case NearestSearch search -> NearestJoinOperator.open(search, task);
      case SpatialExchange.Step step -> new SpatialExchangeOperators(context, opener).open(step);
      case HaloScan halo ->
          new HaloScanOperator(halo, () -> LookupSourceFactory.open(halo.edge(), task), context);
      case RemoteProbe request ->
          new RemoteProbeHandler(
              request, () -> LookupSourceFactory.open(request.edge(), task), task::table, context);
      default -> throw new IllegalArgumentException("not a spatial operator: " + plan.getClass());
    };
  }
}
