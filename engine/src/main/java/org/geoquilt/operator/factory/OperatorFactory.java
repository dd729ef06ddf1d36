package org.geoquilt.operator.factory;

import com.google.common.math.LongMath;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.geoquilt.data.format.copy.CopyEncoder;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.ConcatenatedSource;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.eval.AdaptiveBatchSize;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.expression.function.SequenceCalls;
import org.geoquilt.expression.function.SessionCallback;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.operator.GenerateOperator;
import org.geoquilt.operator.JoinMeter;
import org.geoquilt.operator.PacedOperator;
import org.geoquilt.operator.Projection;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.aggregate.HashAggregation;
import org.geoquilt.operator.aggregate.PartialAggregation;
import org.geoquilt.operator.aggregate.WeightedRows;
import org.geoquilt.operator.exchange.AdaptiveStageRunner;
import org.geoquilt.operator.exchange.ExchangeOperators;
import org.geoquilt.operator.hashjoin.HashJoin;
import org.geoquilt.operator.order.DeepeningOperator;
import org.geoquilt.operator.order.ExternalSort;
import org.geoquilt.operator.order.GroupLimitOperator;
import org.geoquilt.operator.order.LimitOperator;
import org.geoquilt.operator.window.RangeCarries;
import org.geoquilt.operator.window.WindowOperator;
import org.geoquilt.operator.write.FewRowsOperator;
import org.geoquilt.operator.write.TableWriter;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.Broadcast;
import org.geoquilt.plan.CopyOutput;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Exchange;
import org.geoquilt.plan.Fence;
import org.geoquilt.plan.FewRows;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.FinalAggregate;
import org.geoquilt.plan.Gather;
import org.geoquilt.plan.Generate;
import org.geoquilt.plan.GroupLimit;
import org.geoquilt.plan.IntermediateAggregate;
import org.geoquilt.plan.IterativeDeepening;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.PartialAggregate;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.RowBudget;
import org.geoquilt.plan.SharedPlan;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.SpatialExchange;
import org.geoquilt.plan.SpatialJoin;
import org.geoquilt.plan.SpatialShuffle;
import org.geoquilt.plan.StarJoin;
import org.geoquilt.plan.TableWrite;
import org.geoquilt.plan.Union;
import org.geoquilt.plan.Values;
import org.geoquilt.plan.Window;
import org.geoquilt.plan.WindowRange;

/**
 * Local execution planning: turns a plan into a tree of operators that pull batches from each
 * other.
 */
public final class OperatorFactory {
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

  private OperatorFactory(TaskContext context, Extension extension) {
    this.context = context;
    this.extension = extension;
  }

  /** The rows of a plan. Nothing is computed until they are asked for. */
  public static BatchSource open(Plan plan, TaskContext context, Extension extension) {
    return new OperatorFactory(context, extension).open(plan);
  }

  private BatchSource open(Plan plan) {
    return switch (plan) {
      case Values values -> BatchSource.inSlices(values.rows());
      case Filter filter -> filter(filter);
      case Fence barrier -> open(barrier.input());
      case Project project -> project(project);
      case Union union -> union(union);
      case IterativeDeepening attempts -> new DeepeningOperator(attempts, this::open, context);
      case Generate generate -> new GenerateOperator(generate, open(generate.input()), context);
      // As in PostgreSQL, the rows that an OFFSET skips draw their numbers too.
      case Limit(Project step, long offset, long count)
          when offset > 0 && Determinism.callsSequences(step) ->
          new LimitOperator(
              open(new Limit(step, 0, LongMath.saturatedAdd(offset, count))), offset, count);
      // A projection must not fail for a row beyond the limit.
      case Limit(Project step, long offset, long count) ->
          open(step.mapInputs(rows -> new Limit(rows, offset, count)));
      case Limit limit -> new LimitOperator(open(limit.input()), limit.offset(), limit.count());
      case Sort sort -> new ExternalSort(sort, open(sort.input()), context);
      case GroupLimit limit -> new GroupLimitOperator(limit, open(limit.input()), context);
      case Window window -> open(WindowRange.whole(window));
      case WindowRange.Summary summary ->
          new RangeCarries(summary, context).summarize(open(summary.window().input()));
      case WindowRange range -> new WindowOperator(range, open(range.window().input()), context);
      case Join join -> hashJoin(join);
      case Aggregate whole -> HashAggregation.of(whole, open(whole.input()), context);
      case FinalAggregate last -> HashAggregation.of(last, open(last.input()), context);
      case PartialAggregate first when StarJoin.mayOccurIn(first.input()) -> extended(plan);
      case PartialAggregate first ->
          new PartialAggregation(
              first, WeightedRows.plain(open(first.input())), this::open, context.memory());
      case CopyOutput copy ->
          new CopyEncoder(
              open(copy.input()), copy.options(), copy.columns(), ZoneId.of(copy.zone()));
      case FewRows few -> new FewRowsOperator(few, open(few.input()), context);
      case RowBudget budget -> LimitOperator.within(budget, open(budget.input()));
      case TableWrite write -> TableWriter.open(write, open(write.input()), context);
      case IntermediateAggregate merge ->
          new PartialAggregation(merge, open(merge.input()), context.memory());
      case SharedPlan shared ->
          ConcatenatedSource.each(List.of(shared), _ -> open(context.resolve(shared)));
      case Exchange step -> new ExchangeOperators(context, this::open).open(step);
      case Broadcast broadcast -> open(broadcast.input());
      case Gather _ -> stages(plan);
      default -> needsBroadcast(plan) ? stages(plan) : extended(plan);
    };
  }

  /** Spatial joins that follow each other are opened together, so all of them must be ready. */
  private static boolean needsBroadcast(Plan plan) {
    return plan.inputs().stream()
            .anyMatch(input -> input instanceof Broadcast || input instanceof SpatialShuffle)
        || (plan instanceof SpatialJoin join
            && join.input() instanceof SpatialJoin
            && needsBroadcast(join.input()));
  }

  private BatchSource filter(Filter filter) {
    Evaluator condition = ExpressionCompiler.compile(filter.condition());
    UnaryOperator<Batch> passing =
        batch -> {
          context.checkpoint();
          int[] rows = condition.select(batch);
          return rows.length == batch.size() ? batch : batch.take(rows);
        };
    return open(filter.input()).map(passing).withoutEmptyBatches();
  }

  /** The rows of a list of VALUES are branches. One draw from a sequence serves them all. */
  private BatchSource union(Union union) {
    List<Expr> values = new ArrayList<>();
    for (Plan branch : union.inputs()) {
      if (branch instanceof Project(Values row, List<Expr> own) && row.rows().size() == 1) {
        values.addAll(own);
      }
    }
    SequenceCalls.expect(values, 1);
    return ConcatenatedSource.each(union.inputs(), this::open);
  }

  private BatchSource project(Project project) {
    Projection step = new Projection(project.expressions());
    // Several calls of sequence functions take turns within each row.
    if (Determinism.callsSequences(project)
        && project.expressions().stream().flatMap(SequenceCalls::in).count() > 1) {
      UnaryOperator<Batch> announce =
          rows -> {
            SequenceCalls.expect(project.expressions(), rows.size());
            return rows;
          };
      return open(project.input()).map(announce).rowByRow().map(step);
    }
    // What one row sets, that row and the next must read.
    if (project.expressions().stream().anyMatch(SessionCallback::setsParameter)) {
      return open(project.input()).rowByRow().map(step);
    }
    return project.expressions().stream().anyMatch(AdaptiveBatchSize::isNeededFor)
        ? new PacedOperator(open(project.input()), step, context)
        : open(project.input()).map(step);
  }

  private BatchSource stages(Plan plan) {
    return new AdaptiveStageRunner(plan, context, this::open, this::extended);
  }

  /** Deferred, so that a failure in opening it cannot leave a sibling open. */
  private BatchSource extended(Plan plan) {
    return ConcatenatedSource.each(
        List.of(plan), node -> extension.open(resolved(node), context, this::open));
  }

  /** A spatial join needs the rows of its broadcast sides in its plan. */
  private Plan resolved(Plan plan) {
    if (plan instanceof SpatialExchange.Step || plan instanceof Join) {
      // Their inputs are opened by themselves: only if a file is lost, or a piece at a time.
      return plan;
    }
    if (plan instanceof SharedPlan shared) {
      return context.resolve(shared);
    }
    return hasSharedInput(plan) ? plan.mapInputs(this::resolved) : plan;
  }

  private static boolean hasSharedInput(Plan plan) {
    for (Plan input : plan.inputs()) {
      if (input instanceof SharedPlan || hasSharedInput(input)) {
        return true;
      }
    }
    return false;
  }

  private BatchSource hashJoin(Join join) {
    JoinMeter meter = new JoinMeter(() -> JoinMeter.nameOf(join), context);
    BatchSource left = meter.firstInput(open(join.left()));
    return meter.output(
        new HashJoin(join, left, meter.secondInput(open(join.right())), context, 0));
  }
}
