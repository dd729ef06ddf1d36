package org.geoquilt.optimizer.rule;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.optimizer.cost.CardinalityEstimator;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.AggregateSignature;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinOperand;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.PreAggregate;
import org.geoquilt.plan.PreAggregate.Kind;
import org.geoquilt.plan.PreAggregate.Total;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.SpatialJoin;
import org.geoquilt.plan.Union;

/**
 * Eager aggregation: adds points up before they are joined, where a grouping cannot tell apart
 * those that have the same matches (after Yan and Larson, "Eager Aggregation and Lazy Aggregation",
 * 1995). The joins then see one row for each place in which there are points, instead of one for
 * each point.
 */
public final class EagerAggregation {
  private final Scan scan;
  private final int geometry;
  private final List<JoinEdge> edges;
  private final Expr condition;

  /** What the grouping reads, in terms of the joins' columns. */
  private final List<Expr> columns;

  /** In the rewritten projection, these follow the columns. */
  private final List<Carried> totals = new ArrayList<>();

  /** A total, and which of the grouping's columns it is of; -1 if it counts rows. */
  private record Carried(Total total, int column) {
    static final Carried ROWS = new Carried(Total.ROWS, -1);

    /** For a row that was not pre-aggregated, and so stands for itself. */
    Expr ofOne(List<Expr> row) {
      Expr one = new Expr.Constant(1L, Type.BIGINT);
      if (column < 0) {
        return one;
      }
      Expr value = row.get(column);
      return switch (total.kind()) {
        case COUNT ->
            Expressions.call(
                "case",
                Expressions.call("is_null", value),
                new Expr.Constant(0L, Type.BIGINT),
                one);
        case SUM -> Expressions.cast(value, Type.BIGINT);
        case MIN, MAX -> value;
      };
    }
  }

  private EagerAggregation(
      Scan scan, int geometry, List<JoinEdge> edges, Expr condition, List<Expr> columns) {
    this.scan = scan;
    this.geometry = geometry;
    this.edges = edges;
    this.condition = condition;
    this.columns = columns;
  }

  public static Plan rewrite(Plan plan, CardinalityEstimator estimates) {
    Plan below = plan.mapInputs(input -> rewrite(input, estimates));
    if (!(below instanceof Aggregate grouping)) {
      return below;
    }
    List<Plan> branches = branches(grouping.input());
    return over(branches.getFirst(), estimates)
        .flatMap(joins -> joins.preAggregate(grouping, branches.subList(1, branches.size())))
        .orElse(below);
  }

  /** An outer join has become a union, whose first branch has the pairs. */
  private static List<Plan> branches(Plan rows) {
    ProjectionChain read = ProjectionChain.of(rows);
    return read.input() instanceof Union(List<Plan> inputs)
        ? inputs.stream().map(input -> PlanBuilder.project(input, read.columns())).toList()
        : List.of(rows);
  }

  /** Nothing unless the plan is a projection of a filter of edges from a table of points. */
  private static Optional<EagerAggregation> over(Plan rows, CardinalityEstimator estimates) {
    ProjectionChain read = ProjectionChain.of(rows);
    Plan plan = read.input();
    Expr condition = Expr.TRUE;
    if (plan instanceof Filter filter) {
      condition = filter.condition();
      plan = filter.input();
    }
    List<JoinEdge> edges = new ArrayList<>();
    while (plan instanceof SpatialJoin(Plan input, JoinEdge edge)) {
      edges.addFirst(edge);
      plan = input;
    }
    if (edges.isEmpty() || !(plan instanceof Scan scan)) {
      return Optional.empty();
    }
    Table table = estimates.table(scan);
    int geometry = scan.columns().indexOf(Column.tiledAmong(table.columns()));
    return table.geometry().hasPoints() && table.geometry().shapes() == 0 && geometry >= 0
        ? Optional.of(new EagerAggregation(scan, geometry, edges, condition, read.columns()))
        : Optional.empty();
  }

  private Optional<Plan> preAggregate(Aggregate grouping, List<Plan> otherBranches) {
    if (!edges.stream().allMatch(this::treatsPointsAlike)
        || !ignoresPoints(condition)
        || !grouping.keys().stream().allMatch(this::ignoresPoints)) {
      return Optional.empty();
    }
    List<List<AggregateCall>> parts = grouping.calls().stream().map(this::overTotals).toList();
    if (parts.stream().anyMatch(List::isEmpty)) {
      return Optional.empty();
    }
    List<Plan> branches =
        Stream.concat(Stream.of(joinedTotals()), otherBranches.stream().map(this::withTotals))
            .toList();
    Plan rows = branches.size() == 1 ? branches.getFirst() : new Union(branches);
    List<AggregateCall> calls = parts.stream().flatMap(List::stream).toList();
    return Optional.of(withMeans(new Aggregate(rows, grouping.keys(), calls), parts));
  }

  /** A call in two parts is a mean: a sum and a count. */
  private static Plan withMeans(Aggregate grouping, List<List<AggregateCall>> parts) {
    Deque<Expr> given = new ArrayDeque<>(PlanBuilder.columns(grouping));
    List<Expr> results = new ArrayList<>();
    grouping.keys().forEach(_ -> results.add(given.remove()));
    for (List<AggregateCall> part : parts) {
      results.add(
          part.size() == 1
              ? given.remove()
              : Expressions.call("/", given.remove(), given.remove()));
    }
    return PlanBuilder.project(grouping, results);
  }

  private boolean treatsPointsAlike(JoinEdge edge) {
    JoinOperand probe = edge.probe();
    return ignoresPoints(edge.residual())
        && !edge.atReferencePoint()
        && (edge.probesWith(geometry)
            ? edge.findsIndexedMatchesAtPoints()
            : ignoresPoints(probe.geometry()))
        && (probe.distance() == null || ignoresPoints(probe.distance()));
  }

  private boolean ignoresPoints(int column) {
    return ignoresPoints(columns.get(column));
  }

  private boolean ignoresPoints(Expr expression) {
    return expression.inputs().get(0, scan.types().size()).isEmpty()
        && Determinism.canMove(expression);
  }

  /** The calls that give the same result from pre-aggregated rows; none if it cannot be had. */
  private List<AggregateCall> overTotals(AggregateCall call) {
    if (!call.order().isEmpty() || (call.filter() >= 0 && !ignoresPoints(call.filter()))) {
      return List.of();
    } else if (!call.arguments().stream().allMatch(this::ignoresPoints)) {
      return ofPointColumn(call);
    } else if (call.distinct() || AggregateSignature.isDuplicateInsensitive(call.function())) {
      return List.of(call);
    }
    return call.function().equals("count")
        ? List.of(
            calling(
                PreAggregate.WEIGHTED_COUNT,
                Carried.ROWS,
                call.arguments(),
                call.filter(),
                Type.BIGINT))
        : List.of();
  }

  private List<AggregateCall> ofPointColumn(AggregateCall call) {
    int argument = call.arguments().getFirst();
    if (call.distinct()
        || !(columns.get(argument) instanceof Expr.Input(int column, Type type))
        || column >= scan.columns().size()) {
      return List.of();
    } else if (call.function().equals("count") && isNeverNull(column)) {
      Carried rows = new Carried(Total.ROWS, argument);
      return List.of(
          calling(PreAggregate.WEIGHTED_COUNT, rows, List.of(), call.filter(), Type.BIGINT));
    } else if (type.storage() != Type.Storage.LONG || scan.columns().get(column) == Scan.ROW_ID) {
      return List.of();
    }
    BiFunction<Kind, Type, AggregateCall> of =
        (kind, result) ->
            calling(
                combiner(kind),
                new Carried(new Total(kind, column), argument),
                List.of(),
                call.filter(),
                result);
    boolean summable = type == Type.INTEGER || type == Type.SMALLINT;
    return switch (call.function()) {
      case "count" -> List.of(of.apply(Kind.COUNT, Type.BIGINT));
      case "min" -> List.of(of.apply(Kind.MIN, type));
      case "max" -> List.of(of.apply(Kind.MAX, type));
      case "sum" -> summable ? List.of(of.apply(Kind.SUM, Type.BIGINT)) : List.of();
      case "avg" ->
          summable
              ? List.of(of.apply(Kind.SUM, Type.NUMERIC), of.apply(Kind.COUNT, Type.BIGINT))
              : List.of();
      default -> List.of();
    };
  }

  private boolean isNeverNull(int column) {
    return scan.columns().get(column) == Scan.ROW_ID
        || (column == geometry
            && edges.stream().anyMatch(edge -> edge.needsMatch() && edge.probesWith(geometry)));
  }

  private static String combiner(Kind kind) {
    return switch (kind) {
      case COUNT -> PreAggregate.WEIGHTED_COUNT;
      case SUM -> "sum";
      case MIN -> "min";
      case MAX -> "max";
    };
  }

  private AggregateCall calling(
      String function, Carried total, List<Integer> more, int filter, Type result) {
    if (!totals.contains(total)) {
      totals.add(total);
    }
    int position = columns.size() + totals.indexOf(total);
    List<Integer> arguments = Stream.concat(Stream.of(position), more.stream()).toList();
    return new AggregateCall(function, arguments, false, filter, List.of(), result);
  }

  private Plan withTotals(Plan single) {
    List<Expr> row = PlanBuilder.columns(single);
    return new Project(
        single,
        Stream.concat(row.stream(), totals.stream().map(total -> total.ofOne(row))).toList());
  }

  private Plan joinedTotals() {
    int width = scan.types().size();
    IntUnaryOperator moved = column -> column < width ? column : column + totals.size();
    PreAggregate preAggregate =
        new PreAggregate(scan, geometry, totals.stream().map(Carried::total).toList());
    Plan joined =
        PlanBuilder.spatialJoins(
            preAggregate, edges.stream().map(edge -> edge.renumber(moved)).toList());
    return new Project(
        PlanBuilder.filter(joined, List.of(condition.renumber(moved))),
        Stream.concat(
                columns.stream().map(column -> column.renumber(moved)),
                PlanBuilder.columns(preAggregate).stream().skip(width))
            .toList());
  }
}
