package org.geoquilt.optimizer.rule;

import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.geoquilt.expression.function.SequenceCalls;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.Fence;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Generate;
import org.geoquilt.plan.IterativeDeepening;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.NearestJoin;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.SortKey;
import org.geoquilt.plan.Union;
import org.geoquilt.plan.Window;

/**
 * Column pruning: drops the columns that nothing reads, so that they are never sent, sorted or
 * kept.
 */
public final class ColumnPruning {
  private ColumnPruning() {}

  public static Plan apply(Plan plan) {
    return prune(plan, PlanBuilder.range(0, plan.types().size()));
  }

  /** The plan with exactly the wanted columns, in their order. */
  private static Plan prune(Plan plan, BitSet wanted) {
    BitSet read = (BitSet) wanted.clone();
    Plan pruned =
        switch (plan) {
          case Scan scan -> {
            read.or(scan.filter().inputs());
            Expr filter = scan.filter().renumber(among(read));
            yield new Scan(
                scan.table(),
                scan.name(),
                pick(scan.columns(), read),
                pick(scan.types(), read),
                filter);
          }
          case Filter(Plan input, Expr condition) -> {
            read.or(condition.inputs());
            yield new Filter(prune(input, read), condition.renumber(among(read)));
          }
          case Sort(Plan input, List<SortKey> keys, long limit) -> {
            keys.forEach(key -> read.set(key.column()));
            yield new Sort(prune(input, read), renumber(keys, among(read)), limit);
          }
          case Join join -> prune(join, read);
          case NearestJoin join -> prune(join, read);
          case Window window -> prune(window, read);
          case Generate generate -> prune(generate, read);
          case Project(Plan input, List<Expr> expressions) -> {
            // A call that changes a sequence is made even if nothing reads its result.
            IntStream.range(0, expressions.size())
                .filter(i -> SequenceCalls.changeSequence(expressions.get(i)))
                .forEach(read::set);
            yield prune(input, pick(expressions, read));
          }
          case Aggregate aggregate -> {
            read.set(0, aggregate.keys().size());
            List<AggregateCall> calls =
                pick(aggregate.calls(), read.get(aggregate.keys().size(), plan.types().size()));
            yield prune(new Aggregate(aggregate.input(), aggregate.keys(), calls));
          }
          case Fence _, IterativeDeepening _, Limit _, Union _ ->
              plan.mapInputs(input -> prune(input, read));
          default -> {
            read.set(0, plan.types().size());
            yield plan.mapInputs(ColumnPruning::apply);
          }
        };
    List<Expr> columns = PlanBuilder.columns(pruned);
    return PlanBuilder.project(
        pruned, wanted.stream().map(among(read)).mapToObj(columns::get).toList());
  }

  private static Plan prune(Plan input, List<Expr> expressions) {
    BitSet read = PlanBuilder.inputs(expressions);
    return PlanBuilder.project(
        prune(input, read),
        expressions.stream().map(expression -> expression.renumber(among(read))).toList());
  }

  /** Adds to {@code output} the other columns that the pruned join has. */
  private static Plan prune(Join join, BitSet output) {
    int width = join.left().types().size();
    BitSet read = join.condition().inputs();
    read.or(output);
    output.or(join.kind().outputsRight() ? read : read.get(0, width));
    return new Join(
        join.kind(),
        prune(join.left(), read.get(0, width)),
        prune(join.right(), read.get(width, width + join.right().types().size())),
        join.condition().renumber(among(read)));
  }

  private static Plan prune(NearestJoin join, BitSet read) {
    int width = join.left().types().size();
    read.or(PlanBuilder.inputs(join.expressions()));
    IntUnaryOperator position = among(read);
    return new NearestJoin(
        join.kind(),
        prune(join.left(), read.get(0, width)),
        prune(join.right(), read.get(width, join.types().size())),
        join.condition().renumber(position),
        join.distance().renumber(position),
        join.tieBreaks().stream()
            .map(
                tie ->
                    new NearestJoin.TieBreak(
                        tie.value().renumber(position), tie.descending(), tie.nullsFirst()))
            .toList(),
        join.count());
  }

  private static Plan prune(Aggregate aggregate) {
    BitSet read = new BitSet();
    aggregate.keys().forEach(read::set);
    aggregate.calls().forEach(call -> call.columns().forEach(read::set));
    IntUnaryOperator position = among(read);
    List<AggregateCall> calls =
        aggregate.calls().stream().map(call -> call.renumber(position)).toList();
    return new Aggregate(prune(aggregate.input(), read), moved(aggregate.keys(), position), calls);
  }

  private static Plan prune(Window window, BitSet read) {
    int width = window.input().types().size();
    if (read.length() <= width) {
      return prune(window.input(), read);
    }
    window.sortKeys().forEach(key -> read.set(key.column()));
    window.calls().forEach(call -> call.function().columns().forEach(read::set));
    read.set(width, window.types().size());
    IntUnaryOperator position = among(read);
    return new Window(
        prune(window.input(), read.get(0, width)),
        moved(window.partition(), position),
        renumber(window.order(), position),
        renumber(window.tieBreaks(), position),
        window.calls().stream()
            .map(call -> call.withFunction(call.function().renumber(position)))
            .toList());
  }

  private static Plan prune(Generate generate, BitSet read) {
    int width = generate.input().types().size();
    generate.arguments().forEach(read::set);
    read.set(width);
    return new Generate(
        prune(generate.input(), read.get(0, width)),
        generate.function(),
        moved(generate.arguments(), among(read)),
        generate.type(),
        read.get(width + 1),
        generate.outer());
  }

  private static List<Integer> moved(List<Integer> columns, IntUnaryOperator position) {
    return columns.stream().map(position::applyAsInt).toList();
  }

  private static List<SortKey> renumber(List<SortKey> keys, IntUnaryOperator position) {
    return keys.stream().map(key -> key.on(position.applyAsInt(key.column()))).toList();
  }

  /** Where a column is once only these are left. */
  private static IntUnaryOperator among(BitSet kept) {
    return column -> kept.get(0, column).cardinality();
  }

  private static <T> List<T> pick(List<T> all, BitSet positions) {
    return positions.stream().mapToObj(all::get).toList();
  }
}
