package org.geoquilt.optimizer.holistic;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.function.spatial.CellwiseUnion;
import org.geoquilt.expression.function.spatial.TransformFunctions;
import org.geoquilt.expression.function.spatial.algorithm.Overlays;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.optimizer.rule.ColumnPruning;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;

/**
 * Deals the cells of a {@link CellwiseUnion} among the workers, level by level. Each cell unites
 * the shapes that lie inside it, and those that cross a border go to the next level as they are.
 * The steps are those that one node would take, so the result is exactly the same. A group that
 * does not suit such a union has no level, and is united at once.
 *
 * <p>If only additive measures of the union are read, such as its area, a shape that goes on tells
 * its cells its box. Where many pieces meet no such box, they are <em>finished</em>, and are
 * measured there. The measures are added up exactly, as those of a shape with many parts always
 * are.
 */
final class PartitionedUnion {
  /** The side of a level's cells, over that of the level before. */
  private static final double GROWTH = 4;

  /** Each gives for a shape the sum of what it gives for the shape's parts. */
  private static final Set<String> ADDITIVE =
      Set.of("st_area", "st_length", "st_perimeter", "st_numgeometries");

  private final int keyCount;

  /** Over the union's column in the grouping; none if the union itself is read. */
  private final List<Expr> measures;

  /** The first grid has at most about one cell for so many shapes. */
  private final double shapesPerCell;

  private PartitionedUnion(int keyCount, List<Expr> measures, double shapesPerCell) {
    this.keyCount = keyCount;
    this.measures = measures;
    this.shapesPerCell = shapesPerCell;
  }

  /** Null if the grouping has no union. The planner is given a grouping of the other calls. */
  static Plan rewrite(
      AggregateUses uses,
      double mostShapes,
      double shapesPerCell,
      Function<Aggregate, Plan> planner) {
    Aggregate grouping = uses.grouping();
    AggregateSplit split = new AggregateSplit(grouping);
    Map<Expr, Expr> replacements = new HashMap<>();
    for (int i = 0; i < grouping.calls().size(); i++) {
      AggregateCall call = grouping.calls().get(i);
      if (call.function().equals("st_union") && !call.distinct() && call.order().isEmpty()) {
        Expr union = uses.result(i);
        List<Expr> measures = uses.readersOf(i, use -> isAdditive(use, union));
        Plan groups =
            new PartitionedUnion(grouping.keys().size(), measures, shapesPerCell)
                .plan(grouping, call, mostShapes);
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

  /** On geography, a collection's length has that of its polygons, and its perimeter its lines. */
  private static boolean isAdditive(Expr use, Expr union) {
    return use instanceof Expr.Call call
        && ADDITIVE.contains(call.function())
        && (call.function().equals("st_area")
            || call.arguments().getFirst().type() == Type.GEOMETRY)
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

  /**
   * Between levels a row has the keys, its group's first level, a shape that is yet to be united, a
   * piece, and for each measure what is finished. Any but the keys may be NULL.
   */
  private Plan plan(Aggregate grouping, AggregateCall call, double mostShapes) {
    Rows rows = new Rows(grouping.input());
    int given = call.arguments().getFirst();
    int shape =
        call.filter() < 0 ? given : rows.add("case", rows.at(call.filter()), rows.at(given));
    Plan levels = firstLevels(new Rows(rows.plan()), grouping.keys(), shape);
    List<Integer> columns = new ArrayList<>(grouping.keys());
    columns.add(rows.join(JoinKind.INNER, grouping.keys(), levels));
    columns.add(shape);
    columns.add(rows.add(new Expr.Constant(null, Type.GEOMETRY)));
    measures.forEach(_ -> columns.add(rows.add(new Expr.Constant(null, Type.NUMERIC))));
    Plan open = rows.select(columns);
    // At least two grids, and so many that the last has few cells.
    for (int step = 0;
        step < 2 || mostShapes > shapesPerCell * Math.pow(GROWTH, 2 * step);
        step++) {
      open = level(new Rows(open), step);
    }
    return last(new Rows(open));
  }

  /** The keys of each group, and its first level if cells can unite some of its shapes. */
  private Plan firstLevels(Rows rows, List<Integer> keys, int shape) {
    int span = rows.add("squared_span", rows.at(shape));
    int kind = rows.add("union_kind", rows.at(shape));
    int inCell = rows.add("is_united_in_cell", rows.at(shape));
    Rows groups =
        rows.groupBy(
            keys,
            List.of(
                rows.call("avg", span, -1),
                rows.call("st_extent", shape, -1),
                rows.call("count", shape, -1),
                rows.call("min", kind, -1),
                rows.call("max", kind, -1),
                rows.call("bool_or", inCell, -1)));
    List<Expr> facts = groups.at(PlanBuilder.positions(keys.size(), keys.size() + 6));
    Expr suits =
        Expr.and(
            List.of(
                call(">=", facts.get(2), PlanBuilder.bigint(Overlays.MANY_SHAPES)),
                call("<>", facts.get(3), PlanBuilder.bigint(CellwiseUnion.UNPLACED)),
                call("=", facts.get(3), facts.get(4)),
                facts.get(5)));
    Expr cells = call("/", facts.get(2), new Expr.Constant(shapesPerCell, Type.DOUBLE));
    int level =
        groups.add("case", suits, call("first_union_level", facts.get(0), facts.get(1), cells));
    return groups.select(PlanBuilder.concat(PlanBuilder.positions(0, keys.size()), List.of(level)));
  }

  private Plan level(Rows rows, int step) {
    Expr shape = rows.at(keyCount + 1);
    Expr level = call("+", rows.at(keyCount), PlanBuilder.bigint(step));
    int cells = rows.add("union_cells", shape, rows.at(keyCount + 2), level);
    int stays =
        rows.add(
            "and",
            call("is_united_in_cell", shape),
            call("=", call("cardinality", rows.at(cells)), PlanBuilder.bigint(1)));
    int leaves = rows.add("and", call("not", rows.at(stays)), call("is_not_null", level));
    int box = rows.add("case", rows.at(leaves), call("st_envelope", shape));
    int cell = rows.unnest(cells);
    Expr isFirst = rows.isFirst(cell);
    List<AggregateCall> calls = unitingCalls(rows, stays, isFirst);
    calls.add(rows.call("array_agg", keyCount + 1, rows.add("and", rows.at(leaves), isFirst)));
    calls.add(rows.call("array_agg", box, leaves));
    List<Integer> carried = PlanBuilder.positions(0, keyCount + 1);
    Rows groups = rows.groupBy(PlanBuilder.concat(carried, List.of(cell)), calls);
    int boxes = PlanBuilder.width(groups.plan()) - 1;
    int results = keyCount + 2;
    Expr pieces = pieces(groups, results);
    Expr finished = new Expr.Constant(List.of(), Type.GEOMETRY_ARRAY);
    Expr open = pieces;
    if (!measures.isEmpty()) {
      finished = groups.at(groups.add("finished_pieces", pieces, groups.at(boxes)));
      open = groups.at(groups.add("open_pieces", pieces, groups.at(boxes)));
    }
    // One array lists the finished pieces, the others, and then the shapes that go on.
    int lastFinished = groups.add("cardinality", finished);
    int lastPiece = groups.add("cardinality", pieces);
    int item =
        groups.unnest(
            groups.add("array_cat", call("array_cat", finished, open), groups.at(boxes - 1)));
    Expr isFinished = call("<=", groups.at(item + 1), groups.at(lastFinished));
    Expr isPiece = call("<=", groups.at(item + 1), groups.at(lastPiece));
    List<Integer> columns = new ArrayList<>(carried);
    columns.add(groups.add("case", call("not", isPiece), groups.at(item)));
    columns.add(groups.add("case", call("and", isPiece, call("not", isFinished)), groups.at(item)));
    columns.addAll(totals(groups, results, item, isFinished));
    return groups.select(columns);
  }

  private Plan last(Rows rows) {
    List<Integer> keys = PlanBuilder.positions(0, keyCount);
    int isShape = rows.add("is_not_null", rows.at(keyCount + 1));
    List<AggregateCall> calls = unitingCalls(rows, isShape, Expr.TRUE);
    calls.add(rows.call("min", keyCount, -1));
    Rows groups = rows.groupBy(keys, calls);
    Expr hasNoLevel = call("is_null", groups.at(keyCount + calls.size() - 1));
    Expr pieces = pieces(groups, keyCount);
    Expr only = call("subscript", pieces, new Expr.Constant(1L, Type.INTEGER));
    Expr union = call("case", hasNoLevel, only, call("union_of_pieces", pieces));
    if (measures.isEmpty()) {
      return groups.select(PlanBuilder.concat(keys, List.of(groups.add(union))));
    }
    // If no piece is finished, the whole union is here, and is measured as one term.
    Expr isWhole = call("is_null", groups.at(keyCount + 3));
    Expr whole = call("array_append", new Expr.Constant(null, Type.GEOMETRY_ARRAY), union);
    int piece = groups.unnest(groups.add("case", isWhole, whole, pieces));
    List<Integer> terms = totals(groups, keyCount, piece, Expr.TRUE);
    Rows sums =
        groups.groupBy(keys, terms.stream().map(term -> groups.call("sum", term, -1)).toList());
    List<Integer> columns = new ArrayList<>(keys);
    for (Expr measure : measures) {
      Expr total = call("rounded_total", sums.at(columns.size()));
      columns.add(sums.add(Expressions.cast(total, measure.type())));
    }
    return sums.select(columns);
  }

  /**
   * The calls that give a cell its own shapes, its pieces, the union of a group without a level,
   * and then the sum of each measure.
   */
  private List<AggregateCall> unitingCalls(Rows rows, int isOwn, Expr isFirst) {
    List<AggregateCall> calls = new ArrayList<>();
    calls.add(rows.call("array_agg", keyCount + 1, isOwn));
    calls.add(rows.call("array_agg", keyCount + 2, rows.add("is_not_null", rows.at(keyCount + 2))));
    calls.add(rows.call("st_union", keyCount + 1, rows.add("is_null", rows.at(keyCount))));
    int once = rows.add(isFirst);
    for (int measure = 0; measure < measures.size(); measure++) {
      calls.add(rows.call("sum", keyCount + 3 + measure, once));
    }
    return calls;
  }

  /** Unites each group's shapes, given where the results of the {@link #unitingCalls} begin. */
  private static Expr pieces(Rows groups, int results) {
    return groups.at(
        groups.add(
            "union_pieces", groups.at(results), groups.at(results + 1), groups.at(results + 2)));
  }

  /** For each measure, that of a finished piece, and in a cell's first row the earlier sum too. */
  private List<Integer> totals(Rows groups, int results, int piece, Expr isFinished) {
    List<Integer> totals = new ArrayList<>();
    for (Expr measure : measures) {
      Expr term = call("exact_term", Expressions.cast(measure.renumber(_ -> piece), Type.DOUBLE));
      Expr now = groups.at(groups.add("case", isFinished, term));
      Expr before = call("case", groups.isFirst(piece), groups.at(results + 3 + totals.size()));
      totals.add(groups.add("coalesce", call("+", before, now), before, now));
    }
    return totals;
  }

  private static Expr call(String function, Expr... arguments) {
    return Expressions.call(function, arguments);
  }
}
