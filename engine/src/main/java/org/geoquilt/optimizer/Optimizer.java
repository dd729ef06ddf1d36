package org.geoquilt.optimizer;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.operator.ExchangeLimits;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.optimizer.adaptive.BroadcastSubjoin;
import org.geoquilt.optimizer.adaptive.EagerErrors;
import org.geoquilt.optimizer.adaptive.LongEdgeBroadcast;
import org.geoquilt.optimizer.adaptive.SridResolution;
import org.geoquilt.optimizer.cost.CardinalityEstimator;
import org.geoquilt.optimizer.cost.NestedLoops;
import org.geoquilt.optimizer.distribution.ExchangePlanner;
import org.geoquilt.optimizer.distribution.LocalKeyCounts;
import org.geoquilt.optimizer.distribution.PartitionPruning;
import org.geoquilt.optimizer.explain.PlanPrinter;
import org.geoquilt.optimizer.holistic.HolisticRewrites;
import org.geoquilt.optimizer.joinorder.JoinReorderer;
import org.geoquilt.optimizer.rule.ColumnPruning;
import org.geoquilt.optimizer.rule.CoordinateWindow;
import org.geoquilt.optimizer.rule.DisjunctionFilters;
import org.geoquilt.optimizer.rule.DisjunctiveJoins;
import org.geoquilt.optimizer.rule.GuardedOperands;
import org.geoquilt.optimizer.rule.ImpliedConditions;
import org.geoquilt.optimizer.rule.JoinedValuesFilter;
import org.geoquilt.optimizer.rule.LateProjection;
import org.geoquilt.optimizer.rule.NearestJoinPushdown;
import org.geoquilt.optimizer.rule.NearestRows;
import org.geoquilt.optimizer.rule.OuterJoinRewrite;
import org.geoquilt.optimizer.rule.PredicatePushdown;
import org.geoquilt.optimizer.rule.SemiJoinPushdown;
import org.geoquilt.optimizer.rule.StoredHulls;
import org.geoquilt.optimizer.rule.SubqueryWindows;
import org.geoquilt.optimizer.rule.SubqueryZones;
import org.geoquilt.optimizer.rule.TransitiveFilters;
import org.geoquilt.optimizer.rule.TruthTests;
import org.geoquilt.optimizer.rule.UnneededSorts;
import org.geoquilt.optimizer.rule.WindowsBeforeErrors;
import org.geoquilt.plan.Gather;
import org.geoquilt.plan.Plan;
import org.geoquilt.scan.LookupPlans;

/**
 * The query optimiser's entry point: rewrite rules, cost-based join ordering, then exchanges and
 * partition pruning. {@link #plan} is pure, and its decisions are in the plan that it returns. The
 * two adaptive steps refine that plan with what only running a part of it can tell.
 */
public final class Optimizer {
  private Optimizer() {}

  /** A distributed plan for the gateway, with the same rows and columns. */
  public static Plan plan(Plan logical, Snapshot snapshot) {
    return plan(logical, snapshot, ExchangeLimits.USUAL);
  }

  /** The same, with other limits to what one node is given. */
  public static Plan plan(Plan logical, Snapshot stored, ExchangeLimits limits) {
    return plan(logical, stored, limits, (_, _) -> false);
  }

  /** The same, for a caller that knows some columns to be unique. */
  public static Plan plan(
      Plan logical, Snapshot stored, ExchangeLimits limits, LocalKeyCounts.Uniqueness uniqueness) {
    Snapshot snapshot = Concealment.forPlanning(logical, stored);
    LocalKeyCounts keyCounts = new LocalKeyCounts(snapshot, uniqueness);
    CardinalityEstimator estimates = new CardinalityEstimator(snapshot);
    Plan outlined = new StoredHulls(estimates).rewrite(logical);
    Plan simple =
        NearestJoinPushdown.apply(
            PredicatePushdown.apply(TruthTests.apply(UnneededSorts.apply(outlined))));
    Plan pushed =
        new CoordinateWindow(estimates)
            .rewrite(
                JoinedValuesFilter.apply(
                    TransitiveFilters.apply(DisjunctionFilters.apply(simple))));
    Plan searched =
        new NearestRows(estimates).rewrite(new SubqueryZones(estimates).rewrite(pushed));
    Plan late = new LateProjection(estimates).rewrite(searched);
    Plan guarded = GuardedOperands.apply(new DisjunctiveJoins(estimates).rewrite(late));
    Plan filtered = new ImpliedConditions(estimates).rewrite(guarded);
    Plan oneSided = new OuterJoinRewrite(estimates).rewrite(SemiJoinPushdown.apply(filtered));
    Plan ordered =
        new JoinReorderer(estimates).order(SubqueryWindows.apply(ColumnPruning.apply(oneSided)));
    Plan divided =
        new HolisticRewrites(estimates, limits.gatherRows(), keyCounts::appliesTo).rewrite(ordered);
    return keyCounts.rewrite(distribute(WindowsBeforeErrors.apply(divided), snapshot));
  }

  private static Plan distribute(Plan plan, Snapshot snapshot) {
    return PartitionPruning.apply(ExchangePlanner.plan(plan), snapshot);
  }

  /** Whether a task's plan only finds a few rows by their ids. */
  public static boolean isPointLookup(Plan plan, Snapshot snapshot) {
    return LookupPlans.isLookup(plan, Concealment.forPlanning(plan, snapshot));
  }

  /** Whether what {@link #plan} returned compares all pairs of two large tables. */
  public static boolean comparesAllPairs(Plan plan, Snapshot snapshot) {
    return new NestedLoops(new CardinalityEstimator(Concealment.forPlanning(plan, snapshot)))
        .hasLargeOne(plan);
  }

  /** The lines of EXPLAIN, for what {@link #plan} returned. */
  public static List<String> explain(Plan plan, Snapshot snapshot) {
    return explain(plan, snapshot, true, Map.of());
  }

  /** The same, with the options of {@link PlanPrinter}. */
  public static List<String> explain(
      Plan plan, Snapshot snapshot, boolean countsTiles, Map<String, String> joins) {
    return new PlanPrinter(Concealment.forPlanning(plan, snapshot), countsTiles, joins).lines(plan);
  }

  /**
   * Adaptive, once before a query runs: the plan, with the SRIDs that its tables really have.
   *
   * @param gateway runs a distributed plan
   */
  public static Plan adaptQuery(Plan plan, Snapshot snapshot, Function<Plan, BatchSource> gateway) {
    Function<Plan, BatchSource> run =
        rows -> gateway.apply(distribute(rows, Concealment.forPlanning(rows, snapshot)));
    Plan resolved = new SridResolution(run).applyTo(plan);
    new EagerErrors(snapshot, run).raiseIn(resolved);
    return resolved;
  }

  /** Adaptive, when a stage's broadcasts have become values: the stage with its final keys. */
  public static Gather pruneStage(Gather stage, Snapshot snapshot) {
    KeyRanges ranges = PartitionPruning.atRunTime(stage, Concealment.forPlanning(stage, snapshot));
    return new Gather(stage.task(), new Gather.Pruning(ranges, false));
  }

  /**
   * Adaptive, just before a {@linkplain #pruneStage pruned} stage's tasks are sent: the stage with
   * the subjoins that are worth broadcasting.
   */
  public static Gather adaptStage(Gather stage, Snapshot snapshot, TaskContext gateway) {
    KeyRanges ranges = stage.pruning().ranges();
    long tiles = snapshot.layout().countTouching(ranges);
    int workers = (int) Math.ceilDiv(gateway.workers() * tiles, snapshot.layout().tiles().size());
    Plan task = new BroadcastSubjoin(snapshot, gateway, ranges, workers).addTo(stage.task());
    task = new LongEdgeBroadcast(snapshot, gateway, LongEdgeBroadcast.BULGES).addTo(task);
    return new Gather(task, stage.pruning());
  }

  /** Adaptive, just before the gateway opens a spatial operator of its own. */
  public static Plan adaptOwn(Plan plan, Snapshot snapshot, TaskContext gateway) {
    return new LongEdgeBroadcast(snapshot, gateway, LongEdgeBroadcast.BULGES).addToOwn(plan);
  }
}
