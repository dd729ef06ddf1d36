package org.geoquilt.optimizer.distribution;

import com.google.common.math.LongMath;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.geoquilt.operator.aggregate.GroupingSpec;
import org.geoquilt.operator.hashjoin.JoinKeys;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.Broadcast;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.DistributedPlan;
import org.geoquilt.plan.Fence;
import org.geoquilt.plan.FinalAggregate;
import org.geoquilt.plan.Gather;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.PartialAggregate;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PreAggregate;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.Shuffle;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.Union;
import org.geoquilt.plan.Values;
import org.geoquilt.plan.Window;
import org.geoquilt.runtime.Checkpoint;

/**
 * Exchange placement, and the strategy of hash joins: decides which steps of a plan run in tasks
 * and which at the gateway. Whatever treats each row by itself runs where the rows are. A step that
 * needs them all is split: each task does its part, and the parts are merged. A join streams its
 * left side and has the other broadcast.
 */
public final class ExchangePlanner {
  /** A plan whose rows come from running it either in many tasks or once, at the gateway. */
  private record Placed(Plan plan, boolean inTasks) {
    Plan gathered() {
      return inTasks ? new Gather(plan, Gather.Pruning.ALL_KEYS) : plan;
    }

    Placed then(UnaryOperator<Plan> step) {
      return new Placed(step.apply(plan), inTasks);
    }

    /** One step in each task, if there are any, and then another at the gateway. */
    Placed merged(UnaryOperator<Plan> inEachTask, UnaryOperator<Plan> atGateway) {
      return new Placed(atGateway.apply(inTasks ? then(inEachTask).gathered() : plan), false);
    }
  }

  private ExchangePlanner() {}

  /** The same relation as a plan for the gateway, in which every scan is under a {@link Gather}. */
  public static Plan plan(Plan plan) {
    return place(plan).gathered();
  }

  private static Placed place(Plan plan) {
    Checkpoint.pass();
    return switch (plan) {
      case Scan _, PreAggregate _ -> new Placed(plan, true);
      case Values _ -> new Placed(plan, false);
      case Aggregate aggregate -> aggregate(aggregate);
      case Sort sort -> sort(sort);
      case Limit limit -> limit(limit);
      case Fence fence -> place(fence.input());
      case Window window -> window(window);
      case Join join -> join(join, place(join.left()), place(join.right()));
      case Union union -> union(union);
      case DistributedPlan _ ->
          throw new IllegalArgumentException("the plan is already distributed");
      default -> rowWise(plan);
    };
  }

  /** A filter, projection or spatial join: the first input streams, and any other is broadcast. */
  private static Placed rowWise(Plan plan) {
    Placed streamed = place(plan.inputs().getFirst());
    Deque<Plan> inputs = new ArrayDeque<>(List.of(streamed.plan));
    plan.inputs().stream().skip(1).forEach(input -> inputs.add(new Broadcast(plan(input))));
    return new Placed(plan.mapInputs(_ -> inputs.remove()), streamed.inTasks);
  }

  private static Placed aggregate(Aggregate whole) {
    Placed input = place(whole.input());
    List<Integer> keys = whole.keys();
    if (!input.inTasks) {
      return input.then(rows -> new Aggregate(rows, keys, whole.calls()));
    }
    if (keys.isEmpty() && isOverOneDistinctColumn(whole.calls())) {
      return aggregate(distinctAsGrouping(whole));
    }
    GroupingSpec grouping = GroupingSpec.of(whole.input(), keys, whole.calls());
    UnaryOperator<Plan> partial =
        rows -> new PartialAggregate(rows, keys, whole.calls(), grouping.stateTypes());
    UnaryOperator<Plan> merge =
        states -> new FinalAggregate(states, keys.size(), whole.calls(), grouping.rowTypes());
    if (keys.isEmpty() || !Determinism.isRepeatable(input.plan)) {
      return input.merged(partial, merge);
    }
    List<Integer> stateKeys = IntStream.range(0, keys.size()).boxed().toList();
    return input.then(partial).then(states -> new Shuffle(states, stateKeys)).then(merge);
  }

  private static boolean isOverOneDistinctColumn(List<AggregateCall> calls) {
    return !calls.isEmpty()
        && calls.stream()
            .allMatch(
                call ->
                    call.distinct()
                        && call.filter() < 0
                        && Set.of("count", "sum", "avg").contains(call.function())
                        && call.order().isEmpty()
                        && call.arguments().equals(calls.getFirst().arguments()));
  }

  /** One group's set of values can be neither spilled nor shuffled, but a grouping by them can. */
  private static Aggregate distinctAsGrouping(Aggregate whole) {
    Plan values = new Aggregate(whole.input(), whole.calls().getFirst().arguments(), List.of());
    List<AggregateCall> calls =
        whole.calls().stream()
            .map(
                call ->
                    new AggregateCall(
                        call.function(), List.of(0), false, -1, List.of(), call.type()))
            .toList();
    return new Aggregate(values, List.of(), calls);
  }

  private static Placed sort(Sort sort) {
    UnaryOperator<Plan> sorting = rows -> new Sort(rows, sort.keys(), sort.limit());
    return place(sort.input())
        .merged(sort.limit() == Long.MAX_VALUE ? UnaryOperator.identity() : sorting, sorting);
  }

  private static Placed limit(Limit limit) {
    long wanted = LongMath.saturatedAdd(limit.offset(), limit.count());
    return place(firstRows(limit.input(), wanted))
        .merged(
            rows -> wanted == Long.MAX_VALUE ? rows : new Limit(rows, 0, wanted),
            rows -> new Limit(rows, limit.offset(), limit.count()));
  }

  /** Tells a sort below how many of its rows are wanted. */
  private static Plan firstRows(Plan plan, long wanted) {
    return switch (plan) {
      case Sort sort -> new Sort(sort.input(), sort.keys(), Math.min(sort.limit(), wanted));
      case Project _ -> plan.mapInputs(input -> firstRows(input, wanted));
      default -> plan;
    };
  }

  private static Placed window(Window window) {
    Placed input = place(window.input());
    UnaryOperator<Plan> step = rows -> window.mapInputs(_ -> rows);
    return input.inTasks && !window.partition().isEmpty() && Determinism.isRepeatable(input.plan)
        ? input.then(rows -> new Shuffle(rows, window.partition())).then(step)
        : input.merged(UnaryOperator.identity(), step);
  }

  /** The strategy of a hash join: at the gateway, or by a broadcast, which may be adaptive. */
  private static Placed join(Join join, Placed left, Placed right) {
    JoinKind kind = join.kind();
    if (right.inTasks && (kind == JoinKind.RIGHT || (kind == JoinKind.INNER && !left.inTasks))) {
      Join swapped = join.swap(kind == JoinKind.RIGHT ? JoinKind.LEFT : kind);
      return join(swapped, /* left= */ right, /* right= */ left).then(join::unswap);
    }
    // Only one that sees all the left rows can tell that a right row has no match.
    if (!left.inTasks || kind == JoinKind.RIGHT || kind == JoinKind.FULL) {
      return new Placed(new Join(kind, left.gathered(), right.gathered(), join.condition()), false);
    }
    Broadcast build = new Broadcast(right.gathered(), canPartition(join, left, right));
    return left.then(rows -> new Join(kind, rows, build, join.condition()));
  }

  /** Whether both sides could be shuffled by the join's keys, should the right one prove large. */
  private static boolean canPartition(Join join, Placed left, Placed right) {
    return right.inTasks
        && !JoinKeys.of(join).left().isEmpty()
        && Determinism.isRepeatable(new Join(join.kind(), left.plan, right.plan, join.condition()));
  }

  /** The branches share their tasks if all are sure to run where the stored rows are. */
  private static Placed union(Union union) {
    List<Placed> branches = union.inputs().stream().map(ExchangePlanner::place).toList();
    return branches.stream().allMatch(branch -> branch.inTasks && !mayMove(branch.plan))
        ? new Placed(new Union(branches.stream().map(Placed::plan).toList()), true)
        : new Placed(new Union(branches.stream().map(Placed::gathered).toList()), false);
  }

  private static boolean mayMove(Plan task) {
    return task instanceof Shuffle
        || task instanceof Join
        || (!task.inputs().isEmpty() && mayMove(task.inputs().getFirst()));
  }
}
