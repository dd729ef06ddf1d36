package org.geoquilt.optimizer.rule;

import static org.geoquilt.plan.Determinism.canMerge;
import static org.geoquilt.plan.Determinism.canMove;
import static org.geoquilt.plan.Determinism.canPushTo;
import static org.geoquilt.plan.PlanBuilder.extract;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.Fence;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Generate;
import org.geoquilt.plan.Guard;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Leakproof;
import org.geoquilt.plan.NearestJoin;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.Union;
import org.geoquilt.plan.Window;
import org.geoquilt.runtime.Checkpoint;

/** Predicate pushdown: moves each condition as far towards the tables as it can go. */
public final class PredicatePushdown {
  private PredicatePushdown() {}

  public static Plan apply(Plan plan) {
    return push(plan, List.of());
  }

  private static Plan push(Plan plan, List<Expr> conditions) {
    List<Expr> all = new ArrayList<>(conditions);
    return switch (plan) {
      case Filter filter -> {
        all.addAll(0, filter.condition().conjuncts());
        List<Expr> staying = extract(all, condition -> !canMove(condition));
        yield PlanBuilder.filter(push(filter.input(), all), staying);
      }
      case Scan scan -> {
        all.addFirst(scan.filter());
        yield new Scan(scan.table(), scan.name(), scan.columns(), scan.types(), Expr.and(all));
      }
      case Project project when canMerge(project) -> {
        all.replaceAll(condition -> PlanBuilder.through(project.expressions(), condition));
        yield project.mapInputs(input -> push(input, Expr.and(all).conjuncts()));
      }
      case Fence barrier when barrier.secures() -> pushThroughBarrier(barrier, all);
      case Fence fence -> {
        List<Expr> staying = extract(all, Expressions::mayFail);
        Plan input = push(fence.input(), all);
        yield staying.isEmpty() ? input : PlanBuilder.filter(new Fence(input), staying);
      }
      case Union union -> union.mapInputs(input -> push(input, all));
      case Join join -> push(join, all);
      case NearestJoin(
              JoinKind kind,
              Plan left,
              Plan right,
              Expr on,
              Expr distance,
              var ties,
              var count) -> {
        BitSet columns = PlanBuilder.range(0, left.types().size());
        Plan filtered = push(left, extract(all, condition -> canPushTo(columns, condition)));
        yield PlanBuilder.filter(
            new NearestJoin(kind, filtered, apply(right), on, distance, ties, count), all);
      }
      case Aggregate aggregate when !aggregate.keys().isEmpty() -> {
        BitSet keys = PlanBuilder.range(0, aggregate.keys().size());
        List<Expr> below =
            extract(all, condition -> canPushTo(keys, condition)).stream()
                .map(condition -> condition.renumber(aggregate.keys()::get))
                .toList();
        yield PlanBuilder.filter(aggregate.mapInputs(input -> push(input, below)), all);
      }
      case Generate generate ->
          pushPart(generate, PlanBuilder.range(0, generate.input().types().size()), all);
      case Window window -> {
        BitSet partition = new BitSet();
        window.partition().forEach(partition::set);
        yield pushPart(window, partition, all);
      }
      default -> PlanBuilder.filter(plan.mapInputs(PredicatePushdown::apply), all);
    };
  }

  /**
   * A scan tests the terms of its filter in their order, and before any join sees a row. So a
   * security barrier that only filters and projects one table needs no more than that its terms
   * come first, and the table can be joined in all the usual ways. Any other barrier stays.
   */
  private static Plan pushThroughBarrier(Fence barrier, List<Expr> conditions) {
    if (becomesOneScan(barrier)) {
      return push(withTermsKeptInScan(apply(barrier.input())), conditions);
    }
    List<Expr> staying = extract(conditions, term -> !Leakproof.isWithin(barrier, term));
    Plan input =
        barrier.input() instanceof Sort sort && sort.limit() == Long.MAX_VALUE
            ? sort.mapInputs(rows -> push(rows, conditions))
            : push(barrier.input(), conditions);
    return PlanBuilder.filter(new Fence(input, true), staying);
  }

  private static boolean becomesOneScan(Plan plan) {
    return switch (plan) {
      case Scan _ -> true;
      case Fence fence -> fence.secures() && becomesOneScan(fence.input());
      case Project _, Filter _ -> canMerge(plan) && becomesOneScan(plan.inputs().getFirst());
      default -> false;
    };
  }

  /**
   * Makes every term of the barrier a {@link Guard}. The leakproof ones become one, which comes
   * first, since a segment tests those on its packed columns and keeps the result.
   */
  private static Plan withTermsKeptInScan(Plan plan) {
    if (!(plan instanceof Scan scan)) {
      return plan.mapInputs(PredicatePushdown::withTermsKeptInScan);
    }
    List<Expr> terms = new ArrayList<>(scan.readersTerms());
    List<Expr> simple = extract(terms, Leakproof::is);
    if (!simple.isEmpty()) {
      terms.addFirst(Expr.and(simple));
    }
    terms.replaceAll(term -> new Guard(term, scan.guards().isEmpty()).term());
    return scan.withFilter(PlanBuilder.concat(scan.guards(), terms));
  }

  /** For a step that only appends columns, and treats rows that differ in these apart. */
  private static Plan pushPart(Plan step, BitSet columns, List<Expr> conditions) {
    List<Expr> below = extract(conditions, condition -> canPushTo(columns, condition));
    return PlanBuilder.filter(step.mapInputs(input -> push(input, below)), conditions);
  }

  /**
   * Outer join simplification, for the join that attaches a scalar subquery: a spatial condition on
   * its value drops the rows that it pads, and an inner join can be searched by that condition.
   */
  private static boolean dropsPadding(Join join, List<Expr> above) {
    if (join.kind() != JoinKind.LEFT || !join.condition().equals(Expr.TRUE)) {
      return false;
    }
    BitSet right = PlanBuilder.range(PlanBuilder.width(join.left()), PlanBuilder.width(join));
    List<Vector> nulls = join.types().stream().map(type -> Vector.constant(type, null, 1)).toList();
    return above.stream()
        .flatMap(condition -> SpatialCondition.of(condition).stream())
        .flatMap(spatial -> Stream.of(spatial.side(), spatial.distance()))
        .filter(
            operand ->
                operand != null && operand.inputs().intersects(right) && canPushTo(right, operand))
        .anyMatch(operand -> isNull(operand, new Batch(1, nulls)));
  }

  private static boolean isNull(Expr expression, Batch row) {
    try {
      return ExpressionCompiler.compile(expression).evaluate(row).isNull(0);
    } catch (SqlException _) {
      Checkpoint.pass();
      return false;
    }
  }

  private static Plan push(Join join, List<Expr> above) {
    JoinKind kind = dropsPadding(join, above) ? JoinKind.INNER : join.kind();
    int width = join.left().types().size();
    BitSet leftColumns = PlanBuilder.range(0, width);
    BitSet rightColumns = PlanBuilder.range(width, width + join.right().types().size());
    boolean padsLeft = kind == JoinKind.RIGHT || kind == JoinKind.FULL;
    boolean padsRight = kind == JoinKind.LEFT || kind == JoinKind.FULL;
    List<Expr> on = new ArrayList<>(join.condition().conjuncts());
    List<Expr> left = new ArrayList<>();
    List<Expr> right = new ArrayList<>();
    // What is above may go to a side that is never padded with NULLs.
    left.addAll(extract(above, condition -> !padsLeft && canPushTo(leftColumns, condition)));
    right.addAll(extract(above, condition -> !padsRight && canPushTo(rightColumns, condition)));
    // The join's own condition may go to a side whose unmatched rows are dropped.
    left.addAll(
        extract(
            on,
            condition -> !padsRight && kind != JoinKind.ANTI && canPushTo(leftColumns, condition)));
    right.addAll(extract(on, condition -> !padsLeft && canPushTo(rightColumns, condition)));
    if (kind == JoinKind.INNER) {
      // Inner joins are reordered, so what must see these very pairs becomes a filter of them.
      on.addAll(extract(above, _ -> true));
      above.addAll(extract(on, condition -> !canMove(condition)));
    }
    right.replaceAll(condition -> condition.renumber(column -> column - width));
    return PlanBuilder.filter(
        new Join(kind, push(join.left(), left), push(join.right(), right), Expr.and(on)), above);
  }
}
