package org.geoquilt.join.planning;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.Column;
import org.geoquilt.data.Type;
import org.geoquilt.expression.Expr;
import org.geoquilt.expression.Functions;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.AggregateSignature;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Fold;
import org.geoquilt.plan.Fold.Kind;
import org.geoquilt.plan.Fold.Total;
import org.geoquilt.plan.Link;
import org.geoquilt.plan.Operand;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.SpatialJoin;

/**
 * Adds points up before they are joined, where a grouping cannot tell apart those that have the
 * same partners (after Yan and Larson, "Eager Aggregation and Lazy Aggregation", 1995). The joins
 * then see one row for each place in which there are points, instead of one for each point.
 */
final class EagerAggregation {
  private final Scan scan;
  private final int geometry;
  private final List<Link> links;
  private final Expr condition;

  /** What the grouping reads, in terms of the joins' columns. */
  private final List<Expr> columns;

  /** In the rewritten projection, these follow the columns. */
  private final List<Total> totals = new ArrayList<>();

  private EagerAggregation(
      Scan scan, int geometry, List<Link> links, Expr condition, List<Expr> columns) {
    this.scan = scan;
    this.geometry = geometry;
    this.links = links;
    this.condition = condition;
    this.columns = columns;
  }

  static Plan rewrite(Plan plan, Estimates estimates) {
    Plan below = plan.mapInputs(input -> rewrite(input, estimates));
    return below instanceof Aggregate grouping
        ? over(grouping.input(), estimates).flatMap(joins -> joins.fold(grouping)).orElse(below)
        : below;
  }

  /** Nothing unless the plan is a projection of a filter of links from a table of points. */
  private static Optional<EagerAggregation> over(Plan plan, Estimates estimates) {
    List<Expr> columns = Plans.columns(plan.types(), 0);
    while (plan instanceof Project(Plan input, List<Expr> below) && !Plans.isVolatile(plan)) {
      columns = columns.stream().map(column -> Plans.through(below, column)).toList();
      plan = input;
    }
    Expr condition = Expr.TRUE;
    if (plan instanceof Filter filter) {
      condition = filter.condition();
      plan = filter.input();
    }
    List<Link> links = new ArrayList<>();
    while (plan instanceof SpatialJoin(Plan input, Link link)) {
      links.addFirst(link);
      plan = input;
    }
    if (links.isEmpty() || !(plan instanceof Scan scan)) {
      return Optional.empty();
    }
    Table table = estimates.table(scan);
    int geometry = scan.columns().indexOf(Column.tiledAmong(table.columns()));
    return table.geometry().hasPoints() && table.geometry().shapes() == 0 && geometry >= 0
        ? Optional.of(new EagerAggregation(scan, geometry, links, condition, columns))
        : Optional.empty();
  }

  private Optional<Plan> fold(Aggregate grouping) {
    if (!links.stream().allMatch(this::treatsPointsAlike)
        || !ignoresPoints(condition)
        || !grouping.keys().stream().allMatch(this::ignoresPoints)) {
      return Optional.empty();
    }
    List<AggregateCall> calls = grouping.calls().stream().map(this::overTotals).toList();
    return calls.stream().anyMatch(call -> call == null)
        ? Optional.empty()
        : Optional.of(new Aggregate(joinedTotals(), grouping.keys(), calls));
  }

  private boolean treatsPointsAlike(Link link) {
    Operand probe = link.probe();
    return ignoresPoints(link.residual())
        && !link.atReferencePoint()
        && (link.probesWith(geometry)
            ? link.findsStoredPartnersAtPoints()
            : ignoresPoints(probe.geometry()))
        && (probe.distance() == null || ignoresPoints(probe.distance()));
  }

  private boolean ignoresPoints(int column) {
    return ignoresPoints(columns.get(column));
  }

  private boolean ignoresPoints(Expr expression) {
    return expression.inputs().get(0, scan.types().size()).isEmpty()
        && !Functions.isVolatile(expression);
  }

  /** The call that gives the same result from folded rows; null if none does. */
  private AggregateCall overTotals(AggregateCall call) {
    if (!call.order().isEmpty() || (call.filter() >= 0 && !ignoresPoints(call.filter()))) {
      return null;
    } else if (!call.arguments().stream().allMatch(this::ignoresPoints)) {
      return ofPointColumn(call);
    } else if (call.distinct() || AggregateSignature.isBlindToRepeats(call.function())) {
      return call;
    }
    return call.function().equals("count")
        ? calling(Fold.WEIGHTED_COUNT, Total.ROWS, call.arguments(), call)
        : null;
  }

  private AggregateCall ofPointColumn(AggregateCall call) {
    if (call.distinct()
        || !(columns.get(call.arguments().getFirst()) instanceof Expr.Input(int column, Type type))
        || type.storage() != Type.Storage.LONG
        || column >= scan.columns().size()
        || scan.columns().get(column) == Scan.ROW_ID) {
      return null;
    }
    return switch (call.function()) {
      case "count" -> calling(Fold.WEIGHTED_COUNT, new Total(Kind.COUNT, column), List.of(), call);
      case "min" -> calling("min", new Total(Kind.MIN, column), List.of(), call);
      case "max" -> calling("max", new Total(Kind.MAX, column), List.of(), call);
      case "sum" ->
          call.type() == Type.BIGINT
              ? calling("sum", new Total(Kind.SUM, column), List.of(), call)
              : null;
      default -> null;
    };
  }

  private AggregateCall calling(
      String function, Total total, List<Integer> more, AggregateCall original) {
    if (!totals.contains(total)) {
      totals.add(total);
    }
    int position = columns.size() + totals.indexOf(total);
    List<Integer> arguments = Stream.concat(Stream.of(position), more.stream()).toList();
    return new AggregateCall(
        function, arguments, false, original.filter(), List.of(), original.type());
  }

  private Plan joinedTotals() {
    int width = scan.types().size();
    IntUnaryOperator moved = column -> column < width ? column : column + totals.size();
    Fold fold = new Fold(scan, geometry, List.copyOf(totals));
    Plan joined = fold;
    for (Link link : links) {
      joined = new SpatialJoin(joined, link.renumber(moved));
    }
    return new Project(
        Plans.filter(joined, List.of(condition.renumber(moved))),
        Stream.concat(
                columns.stream().map(column -> column.renumber(moved)),
                Plans.columns(fold.types(), 0).stream().skip(width))
            .toList());
  }
}
