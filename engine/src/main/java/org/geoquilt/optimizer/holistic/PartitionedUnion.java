package org.geoquilt.optimizer.holistic;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.function.spatial.TransformFunctions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.optimizer.rule.ColumnPruning;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;

/**
 * A union cell by cell, on ever coarser grids. Each cell unites the shapes that lie inside it. A
 * shape that crosses a border goes to the next level as it is, and tells its cells its box. A part
 * of a cell's union that meets no such box is <em>finished</em>: it is a part of the whole union.
 * Only the rest goes on, and what the last grid leaves is united in one place.
 *
 * <p>If only additive measures of the union are read, such as its area, a finished part is measured
 * where it arises. No shape is cut, and the grids follow from the shapes and not from the tiling.
 */
final class PartitionedUnion {
  /** The side of a level's cells, over that of the level before. */
  private static final double GROWTH = 4;

  /** The first grid has at most about one cell for so many shapes. */
  private static final double SHAPES_PER_CELL = 1024;

  /** Each gives for a shape the sum of what it gives for the shape's parts. */
  private static final Set<String> ADDITIVE =
      Set.of("st_area", "st_length", "st_perimeter", "st_numgeometries");

  private final int keyCount;

  /** Over the union's column in the grouping; none if the union itself is read. */
  private final List<Expr> measures;

  private PartitionedUnion(int keyCount, List<Expr> measures) {
    this.keyCount = keyCount;
    this.measures = measures;
  }

  /** Null if the grouping has no union. The planner is given a grouping of the other calls. */
  static Plan rewrite(AggregateUses uses, double mostShapes, Function<Aggregate, Plan> planner) {
    Aggregate grouping = uses.grouping();
    AggregateSplit split = new AggregateSplit(grouping);
    Map<Expr, Expr> replacements = new HashMap<>();
    for (int i = 0; i < grouping.calls().size(); i++) {
      AggregateCall call = grouping.calls().get(i);
      if (call.function().equals("st_union")) {
        Expr union = uses.result(i);
        List<Expr> measures = uses.readersOf(i, use -> isAdditive(use, union));
        Plan groups =
            new PartitionedUnion(grouping.keys().size(), measures).plan(grouping, call, mostShapes);
        List<Expr> results = split.add(List.of(i), ColumnPruning.apply(groups));
        for (int result = 0; result < results.size(); result++) {
          replacements.put(measures.isEmpty() ? union : measures.get(result), results.get(result));
        }
      }
    }
    if (split.isEmpty()) {
      return null;
    }
    Plan joined = split.finish(rest -> ColumnPruning.apply(planner.apply(rest)));
    for (int i = 0; i < grouping.calls().size(); i++) {
      if (split.resultOf(i) != null) {
        replacements.put(uses.result(i), split.resultOf(i));
      }
    }
    return uses.over(joined, replacements);
  }

  private static boolean isAdditive(Expr use, Expr union) {
    return use instanceof Expr.Call call
        && ADDITIVE.contains(call.function())
        && readsParts(call, union);
  }

  /** Whether the first argument is the union, with at most its vertices moved one by one. */
  private static boolean readsParts(Expr.Call call, Expr union) {
    Expr shape = call.arguments().getFirst();
    return call.arguments().stream().skip(1).allMatch(Expr.Constant.class::isInstance)
        && (shape.equals(union)
            || (shape instanceof Expr.Call inner
                && inner.type().isSpatial()
                && Set.of("cast", "st_transform", TransformFunctions.WITH_ADDED_SYSTEMS)
                    .contains(inner.function())
                && readsParts(inner, union)));
  }

  /** Between levels a row is the keys, the first level's side, a shape, and what is finished. */
  private Plan plan(Aggregate grouping, AggregateCall call, double mostShapes) {
    Rows rows = new Rows(grouping.input());
    int given = call.arguments().getFirst();
    int shape =
        call.filter() < 0 ? given : rows.add("case", rows.at(call.filter()), rows.at(given));
    int side = rows.join(JoinKind.INNER, List.of(), side(new Rows(rows.plan()), shape));
    Plan level = rows.select(PlanBuilder.concat(grouping.keys(), List.of(side, shape)));
    // At least two grids, and so many that the last has few cells.
    for (double scale = 1;
        scale <= GROWTH || mostShapes > SHAPES_PER_CELL * scale * scale;
        scale *= GROWTH) {
      level = level(new Rows(level), scale);
    }
    return last(new Rows(level));
  }

  private static Plan side(Rows rows, int shape) {
    int span = rows.add("squared_span", rows.at(shape));
    Rows totals =
        rows.groupBy(
            List.of(),
            List.of(
                rows.call("avg", span, -1),
                rows.call("st_extent", shape, -1),
                rows.call("count", shape, -1)));
    return totals.select(
        List.of(totals.add("cell_side", totals.at(0), totals.at(1), totals.at(2))));
  }

  private Plan level(Rows rows, double scale) {
    int shape = keyCount + 1;
    List<Integer> finished = PlanBuilder.positions(shape + 1, PlanBuilder.width(rows.plan()));
    Expr side = Expressions.call("*", rows.at(keyCount), new Expr.Constant(scale, Type.DOUBLE));
    int cells = rows.add("cells_touching", rows.at(shape), side);
    int crosses =
        rows.add(">", Expressions.call("cardinality", rows.at(cells)), PlanBuilder.bigint(1));
    int box = rows.add("case", rows.at(crosses), Expressions.call("st_envelope", rows.at(shape)));
    int cell = rows.unnest(cells);
    int first = rows.add(rows.isFirst(cell));
    List<AggregateCall> calls = new ArrayList<>();
    calls.add(rows.call("st_union", shape, rows.add("not", rows.at(crosses))));
    calls.add(rows.call("array_agg", box, crosses));
    calls.add(rows.call("array_agg", shape, rows.add("and", rows.at(crosses), rows.at(first))));
    finished.forEach(column -> calls.add(gather(rows, column, rows.at(first))));

    Rows groups =
        rows.groupBy(PlanBuilder.concat(PlanBuilder.positions(0, shape), List.of(cell)), calls);
    int union = shape + 1;
    int apart = groups.add("parts_apart_from", groups.at(union), groups.at(union + 1));
    List<Integer> totals = totals(groups, apart, finished.isEmpty() ? -1 : union + 3);
    int open =
        groups.unnest(
            groups.add(
                "parts_to_unite", groups.at(union), groups.at(union + 1), groups.at(union + 2)));
    List<Integer> columns = new ArrayList<>(PlanBuilder.positions(0, shape));
    columns.add(open);
    totals.forEach(
        total -> columns.add(groups.add("case", groups.isFirst(open), groups.at(total))));
    return groups.select(columns);
  }

  private Plan last(Rows rows) {
    List<Integer> keys = PlanBuilder.positions(0, keyCount);
    List<AggregateCall> calls = new ArrayList<>(List.of(rows.call("st_union", keyCount + 1, -1)));
    PlanBuilder.positions(keyCount + 2, PlanBuilder.width(rows.plan()))
        .forEach(column -> calls.add(gather(rows, column, Expr.TRUE)));
    Rows groups = rows.groupBy(keys, calls);
    return groups.select(PlanBuilder.concat(keys, totals(groups, keyCount, keyCount + 1)));
  }

  /** The call that brings together what earlier levels have finished. */
  private AggregateCall gather(Rows rows, int column, Expr condition) {
    int wanted = rows.add("and", condition, Expressions.call("is_not_null", rows.at(column)));
    return rows.call(measures.isEmpty() ? "array_agg" : "sum", column, wanted);
  }

  /** Adds newly finished parts to the columns that begin at {@code earlier}, if there are any. */
  private List<Integer> totals(Rows groups, int parts, int earlier) {
    if (measures.isEmpty()) {
      return List.of(
          earlier < 0 ? parts : groups.add("disjoint_union", groups.at(parts), groups.at(earlier)));
    }
    List<Integer> totals = new ArrayList<>();
    for (Expr measure : measures) {
      int total = groups.add(measure.renumber(_ -> parts));
      if (earlier >= 0) {
        Expr before = Expressions.cast(groups.at(earlier + totals.size()), measure.type());
        Expr now = groups.at(total);
        total = groups.add("coalesce", Expressions.call("+", before, now), before, now);
      }
      totals.add(total);
    }
    return totals;
  }
}
