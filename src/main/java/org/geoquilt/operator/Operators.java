package org.geoquilt.operator;

import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.geoquilt.data.Batch;
import org.geoquilt.data.BatchSource;
import org.geoquilt.data.PhasedSource;
import org.geoquilt.expression.Evaluator;
import org.geoquilt.expression.Stride;
import org.geoquilt.operator.aggregate.HashAggregation;
import org.geoquilt.operator.aggregate.PartialAggregation;
import org.geoquilt.operator.order.Limiting;
import org.geoquilt.operator.order.Sorting;
import org.geoquilt.operator.order.Windowing;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.Broadcast;
import org.geoquilt.plan.Exchange;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.FinalAggregate;
import org.geoquilt.plan.Gather;
import org.geoquilt.plan.Generate;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.PartialAggregate;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.SpatialJoin;
import org.geoquilt.plan.Union;
import org.geoquilt.plan.Values;
import org.geoquilt.plan.Window;

/** Turns a plan into running operators. */
public final class Operators {
  /** Opens the nodes that later layers implement: scans, spatial joins and {@link Gather}. */
  @FunctionalInterface
  public interface Extension {
    /**
     * Opens one node, in which every {@link Broadcast} has already become {@link Values}.
     *
     * @param opener opens any other plan in the same task
     */
    BatchSource open(Plan plan, TaskContext context, Function<Plan, BatchSource> opener);
  }

  private final TaskContext context;
  private final Extension extension;

  private Operators(TaskContext context, Extension extension) {
    this.context = context;
    this.extension = extension;
  }

  /** The rows of a plan. Nothing is computed until they are asked for. */
  public static BatchSource open(Plan plan, TaskContext context, Extension extension) {
    return new Operators(context, extension).open(plan);
  }

  private BatchSource open(Plan plan) {
    return switch (plan) {
      case Values values -> BatchSource.inSlices(values.rows());
      case Filter filter -> filter(filter);
      case Project project -> project(project);
      case Union union -> PhasedSource.each(union.inputs(), this::open);
      case Generate generate -> new Generation(generate, open(generate.input()), context);
      // A projection must not fail for a row beyond the limit.
      case Limit(Project step, long offset, long count) ->
          open(step.mapInputs(rows -> new Limit(rows, offset, count)));
      case Limit limit -> new Limiting(open(limit.input()), limit.offset(), limit.count());
      case Sort sort -> new Sorting(sort, open(sort.input()), context);
      case Window window -> new Windowing(window, open(window.input()), context);
      case Join join -> new HashJoin(join, open(join.left()), open(join.right()), context, 0);
      case Aggregate whole -> HashAggregation.of(whole, open(whole.input()), context);
      case FinalAggregate last -> HashAggregation.of(last, open(last.input()), context);
      case PartialAggregate first ->
          new PartialAggregation(first, open(first.input()), context.memory());
      case Exchange.Step step -> new Exchanges(context, this::open).open(step);
      case Broadcast broadcast -> open(broadcast.input());
      case Gather gather -> stages(gather.task());
      default -> needsBroadcast(plan) ? stages(plan) : extended(plan);
    };
  }

  /** Spatial joins that follow each other are opened together, so all of them must be ready. */
  private static boolean needsBroadcast(Plan plan) {
    return plan.inputs().stream().anyMatch(Broadcast.class::isInstance)
        || (plan instanceof SpatialJoin join
            && join.input() instanceof SpatialJoin
            && needsBroadcast(join.input()));
  }

  private BatchSource filter(Filter filter) {
    Evaluator condition = Evaluator.compile(filter.condition());
    UnaryOperator<Batch> passing =
        batch -> {
          context.checkpoint();
          int[] rows = condition.select(batch);
          return rows.length == batch.size() ? batch : batch.take(rows);
        };
    return open(filter.input()).map(passing).withoutEmptyBatches();
  }

  private BatchSource project(Project project) {
    Projection step = new Projection(project.expressions());
    return project.expressions().stream().anyMatch(Stride::isNeededFor)
        ? new Pacing(open(project.input()), step, context)
        : open(project.input()).map(step);
  }

  private BatchSource stages(Plan plan) {
    return new Stages(plan, context, this::open, task -> extended(new Gather(task)));
  }

  /** Deferred, so that a failure in opening it cannot leave a sibling open. */
  private BatchSource extended(Plan plan) {
    return PhasedSource.each(List.of(plan), node -> extension.open(node, context, this::open));
  }
}
