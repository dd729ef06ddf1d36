package org.geoquilt.operator.exchange;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.ConcatenatedSource;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.hashjoin.JoinKeys;
import org.geoquilt.plan.Broadcast;
import org.geoquilt.plan.Combinable;
import org.geoquilt.plan.CurveShuffle;
import org.geoquilt.plan.Gather;
import org.geoquilt.plan.Gather.Pruning;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.PartialAggregate;
import org.geoquilt.plan.Partitioning;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Rank;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.Shuffle;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.SpatialJoin;
import org.geoquilt.plan.SpatialShuffle;
import org.geoquilt.plan.Union;
import org.geoquilt.plan.Values;
import org.geoquilt.plan.Window;

/**
 * Adaptive query execution: the gateway's part in a plan that has a {@link Gather}, a {@link
 * Broadcast} or a {@link Shuffle}. It runs the exchanges from the leaves up, which turns the plan
 * into fragments that tasks can run by themselves, and then runs those.
 *
 * <p>Nobody knows beforehand how many rows an exchange has, so its source runs first, once, and the
 * way is chosen from what it wrote. That is all that is decided here; what is allowed, the plan
 * says.
 */
public final class AdaptiveStageRunner extends ConcatenatedSource {
  private final StageLauncher stages;
  private final Shuffles shuffles;
  private final SpatialExchanges spatial;
  private final Iterator<Plan> unstarted;

  /**
   * The rows of a plan, computed when they are first asked for.
   *
   * @param opener runs a plan at the gateway
   * @param tasks runs a gather that has no broadcast or shuffle left
   */
  public AdaptiveStageRunner(
      Plan plan,
      TaskContext context,
      Function<Plan, BatchSource> opener,
      Function<Gather, BatchSource> tasks) {
    this.unstarted = List.of(plan).iterator();
    this.stages = new StageLauncher(context, opener, tasks);
    this.shuffles = new Shuffles(stages, context.exchangeLimits().within(context.memory()));
    this.spatial = new SpatialExchanges(stages, shuffles);
  }

  @Override
  protected BatchSource nextPhase() {
    return unstarted.hasNext() ? stages.run(gathered(unstarted.next())) : null;
  }

  /** The fragments whose rows the gateway reads. */
  private List<PlanFragment> gathered(Plan plan) {
    List<PlanFragment> relation = beforeGather(plan);
    return plan instanceof Gather(Plan task, _)
        ? Combinable.combinerOf(task)
            .map(combiner -> shuffles.merged(relation, combiner))
            .orElse(relation)
        : relation;
  }

  /** What is not under a gather runs at the gateway, and needs no keys. */
  private List<PlanFragment> beforeGather(Plan plan) {
    return plan instanceof Gather(Plan task, Pruning pruning)
        ? prepare(task, pruning)
        : prepare(plan, Pruning.NO_KEYS);
  }

  /**
   * The same rows, as fragments whose tasks have no broadcast or shuffle. There is at least one,
   * and at most one at the gateway.
   */
  private List<PlanFragment> prepare(Plan plan, Pruning pruning) {
    return switch (plan) {
      case Scan _ -> List.of(new PlanFragment.OverKeys(plan, pruning));
      case Gather _, Values _ -> List.of(new PlanFragment.AtGateway(plan));
      case Broadcast(Plan input, _) ->
          List.of(new PlanFragment.AtGateway(heldIfRoom(input).orElse(input)));
      case Sort(Shuffle(Plan input, Partitioning.Range range), _, _) ->
          rowWise(plan, shuffles.forSorting(prepare(input, pruning), range));
      case Shuffle(Plan input, Partitioning partitioning) ->
          (isCostlyToFinish(input) ? shuffles.sparingTheGateway() : shuffles)
              .shuffle(
                  prepare(input, pruning),
                  partitioning,
                  Combinable.combinerOf(input).orElse(UnaryOperator.identity()));
      case SpatialShuffle side -> List.of(new PlanFragment.AtGateway(exchanged(side)));
      case CurveShuffle(Plan input, Expr geometry) ->
          spatial.byPlace(prepare(input, pruning), geometry);
      case Rank rank -> new KeyRanking(rank, shuffles).run(prepare(rank.input(), pruning));
      case Window window when window.input() instanceof Shuffle(Plan input, Partitioning.Range _) ->
          new AdaptiveWindow(window, shuffles).run(prepare(input, pruning));
      case Union union -> union(union, pruning);
      case Join join -> join(join, pruning);
      case SpatialJoin join -> spatialJoin(join, pruning);
      default -> rowWise(plan, prepare(plan.inputs().getFirst(), pruning));
    };
  }

  private Plan exchanged(SpatialShuffle side) {
    return spatial.write(
        side,
        side.input() instanceof Broadcast once
            ? List.of(new PlanFragment.AtGateway(whole(once)))
            : beforeGather(side.input()));
  }

  /** A byte of shapes takes a hundred times as long to unite as one of other states to merge. */
  private static boolean isCostlyToFinish(Plan states) {
    return states instanceof PartialAggregate groups
        && groups.calls().stream().anyMatch(call -> call.function().equals("st_union"));
  }

  /**
   * A step on each fragment of its first input. Its other inputs are at the gateway, or broadcast.
   */
  private List<PlanFragment> rowWise(Plan step, List<PlanFragment> streamed) {
    return rowWise(step, streamed, otherInputs(step));
  }

  private List<Plan> otherInputs(Plan step) {
    return step.inputs().stream()
        .skip(1)
        .map(
            input ->
                input instanceof Broadcast broadcast
                    ? whole(broadcast)
                    : prepare(input, Pruning.NO_KEYS).getFirst().plan())
        .toList();
  }

  private Plan whole(Broadcast side) {
    return stages.collect(side.types(), gathered(side.input()));
  }

  /** The rows as values. If they prove too many, nobody has seen any, so the plan may run anew. */
  private Optional<Plan> heldIfRoom(Plan rows) {
    return stages.collectIfRoom(rows.types(), gathered(rows));
  }

  /** Probes need no order for a side that has proved small enough to broadcast. */
  private List<PlanFragment> spatialJoin(SpatialJoin join, Pruning pruning) {
    List<Plan> sides = otherInputs(join);
    boolean everywhere =
        join.edge().side() instanceof JoinSide.BroadcastSide && sides.getFirst() instanceof Values;
    Plan probes =
        everywhere && join.input() instanceof CurveShuffle(Plan input, _) ? input : join.input();
    return rowWise(join, prepare(probes, pruning), sides);
  }

  private static List<PlanFragment> rowWise(
      Plan step, List<PlanFragment> streamed, List<Plan> others) {
    return PlanFragment.then(
        streamed,
        rows -> {
          Iterator<Plan> inputs = PlanBuilder.concat(List.of(rows), others).iterator();
          return step.mapInputs(_ -> inputs.next());
        });
  }

  private List<PlanFragment> join(Join join, Pruning pruning) {
    if (join.left() instanceof Shuffle(Plan left, _)
        && join.right() instanceof Shuffle(Plan right, _)) {
      return new AdaptiveJoin(join, shuffles).run(prepare(left, pruning), prepare(right, pruning));
    }
    List<PlanFragment> left = prepare(join.left(), pruning);
    if (!(join.right() instanceof Broadcast(Plan right, boolean adaptive))) {
      return rowWise(join, left);
    } else if (adaptive) {
      return new AdaptiveJoin(join, shuffles).run(left, beforeGather(right));
    }
    if (!PlanFragment.areAtGateway(left)) {
      if (JoinKeys.of(join).left().isEmpty()) {
        return rowWise(join, left);
      }
      Optional<Plan> held = heldIfRoom(right);
      if (held.isPresent()) {
        return rowWise(join, left, List.of(held.get()));
      }
    }
    // At the gateway the right rows stream into the join, which can spill them.
    return rowWise(join, shuffles.toGateway(left), List.of(join.right()));
  }

  /** The branches over stored rows share their tasks. */
  private List<PlanFragment> union(Union union, Pruning pruning) {
    List<PlanFragment> relation = new ArrayList<>();
    List<Plan> stored = new ArrayList<>();
    List<Plan> local = new ArrayList<>();
    for (Plan branch : union.inputs()) {
      for (PlanFragment fragment : prepare(branch, pruning)) {
        switch (fragment) {
          case PlanFragment.OverKeys _ -> stored.add(fragment.plan());
          case PlanFragment.AtGateway _ -> local.add(fragment.plan());
          case PlanFragment.OnWorker _ -> relation.add(fragment);
        }
      }
    }
    if (!stored.isEmpty()) {
      relation.addFirst(new PlanFragment.OverKeys(PlanFragment.union(stored), pruning));
    }
    if (!local.isEmpty()) {
      relation.addFirst(new PlanFragment.AtGateway(PlanFragment.union(local)));
    }
    return relation;
  }

  @Override
  protected void release() {
    stages.close();
  }
}
