package org.geoquilt.optimizer.rule;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.operator.hashjoin.JoinKeys;
import org.geoquilt.optimizer.cost.CardinalityEstimator;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.NearestJoin;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.SpatialPredicate.Reach;
import org.geoquilt.plan.Union;

/**
 * Predicate inference: gives a join whose condition cannot be searched by a weaker one that can.
 */
public record ImpliedConditions(CardinalityEstimator estimates) {
  public Plan rewrite(Plan plan) {
    Plan rewritten = new TransitiveZones(estimates).rewrite(plan).mapInputs(this::rewrite);
    if (rewritten instanceof NearestJoin nearest) {
      return new ZonedNearestJoin(estimates).rewrite(nearest);
    }
    if (rewritten instanceof Scan scan) {
      return withDistanceWindows(scan);
    }
    if (!(rewritten instanceof Join join)) {
      return rewritten;
    }
    List<Expr> conditions = new ArrayList<>();
    List<Plan> branches = new ArrayList<>();
    for (Expr condition : join.condition().conjuncts()) {
      if (!Determinism.canMove(condition)) {
        conditions.add(condition);
        continue;
      }
      BoxSearch search = boxSearch(join, condition);
      if (search != null && demandsEqualSrids(join, search.shapes)) {
        conditions.addAll(search.withinEachSrid(condition));
        continue;
      } else if (search != null && mayKeepSridsApart(join, search.shapes)) {
        conditions.addAll(search.withinEachSrid(condition));
        branches.addAll(SridGuard.of(join, search.shapes));
        continue;
      }
      if (condition instanceof Expr.Call(String function, List<Expr> shapes, _)
          && isSameness(function)) {
        boolean ofBoxes = function.equals("~=");
        // Equal shapes meet, and so do equal boxes, unless both are empty.
        if (eitherIsNeverEmpty(join, shapes)) {
          conditions.add(Expressions.call(ofBoxes ? "&&" : "st_intersects", shapes));
        } else {
          conditions.add(sameBox(shapes));
          branches.addAll(
              ofBoxes || haveOneSrid(join, shapes) ? List.of() : SridGuard.of(join, shapes));
        }
      } else if (condition instanceof Expr.Call call && call.function().equals("st_dwithin")) {
        conditions.addAll(withDistanceInTwo(call, join.left().types().size()));
      } else if (SpatialCondition.of(condition).isEmpty()) {
        conditions.addAll(searchable(join, condition));
      }
      conditions.add(condition);
    }
    branches.add(new Join(join.kind(), join.left(), join.right(), Expr.and(conditions)));
    return branches.size() == 1 ? branches.getFirst() : new Union(branches);
  }

  /** Adds the bounds on the distance from a constant shape that the scan's terms imply. */
  private static Plan withDistanceWindows(Scan scan) {
    List<Expr> terms = new ArrayList<>(scan.filter().conjuncts());
    for (Expr term : scan.filter().conjuncts()) {
      if (term instanceof Expr.Call call && SpatialCondition.of(call).isEmpty()) {
        DistanceBounds.impliedBy(call).filter(ImpliedConditions::isWindow).ifPresent(terms::add);
      }
    }
    return new Scan(scan.table(), scan.name(), scan.columns(), scan.types(), Expr.and(terms));
  }

  private static boolean isWindow(Expr bound) {
    return SpatialCondition.of(bound).stream()
        .anyMatch(
            spatial ->
                spatial.probe() instanceof Expr.Input
                    && spatial.side() instanceof Expr.Constant
                    && spatial.distance() instanceof Expr.Constant);
  }

  /**
   * A search that overlooks SRIDs, mostly by boxes, for all pairs of these shapes that can match.
   */
  private record BoxSearch(List<Expr> shapes, Expr search) {
    /** What replaces the predicate: the search, and the predicate for pairs whose SRIDs agree. */
    List<Expr> withinEachSrid(Expr condition) {
      return PlanBuilder.concat(
          search.conjuncts(), List.of(Expressions.call("case", sameSrid(shapes), condition)));
    }
  }

  /** Null if there is none. */
  private BoxSearch boxSearch(Join join, Expr condition) {
    if (condition instanceof Expr.Call call && call.function().equals("st_equals")) {
      return new BoxSearch(call.arguments(), sameBox(call.arguments()));
    }
    List<SpatialCondition> own = SpatialCondition.of(condition);
    for (SpatialCondition spatial : own.isEmpty() ? implied(join, condition) : own) {
      List<Expr> shapes = List.of(spatial.probe(), spatial.side());
      if (spatial.reach() == Reach.INTERSECTION) {
        return new BoxSearch(shapes, Expressions.call("&&", shapes));
      } else if (spatial.reach() == Reach.PLANAR && probeGivesDistance(join, spatial)) {
        Expr widened =
            Expressions.call(
                "st_expand", spatial.probe(), DistanceBounds.atLeast(spatial.distance()));
        return new BoxSearch(shapes, Expressions.call("&&", widened, spatial.side()));
      }
    }
    return own.isEmpty() ? null : inOneSrid(join, (Expr.Call) condition, own.getFirst().reach());
  }

  /**
   * For a distance on the globe, or one that reads both sides: the condition itself, of shapes that
   * are given one SRID. Null unless theirs may differ, since stored shapes join far quicker.
   */
  private BoxSearch inOneSrid(Join join, Expr.Call condition, Reach reach) {
    int place = condition.function().startsWith(">") ? 1 : 0;
    boolean compares = !condition.arguments().get(place).type().isSpatial();
    Expr.Call measure = compares ? (Expr.Call) condition.arguments().get(place) : condition;
    List<Expr> shapes = measure.arguments().subList(0, 2);
    if (reach == Reach.BOXES
        || (reach == Reach.GEODESIC && shapes.getFirst().type() != Type.GEOGRAPHY)
        || !mayKeepSridsApart(join, shapes)) {
      return null;
    }
    Expr srid = new Expr.Constant((long) Geometries.WGS_84, Type.INTEGER);
    Expr.Call alike = measure;
    for (int shape = 0; shape < 2; shape++) {
      alike = with(alike, shape, Expressions.call("st_setsrid", shapes.get(shape), srid));
    }
    List<Expr> search = new ArrayList<>(List.of(compares ? with(condition, place, alike) : alike));
    if (alike.function().equals("st_dwithin")) {
      search.addAll(0, withDistanceInTwo(alike, join.left().types().size()));
    }
    return new BoxSearch(shapes, Expr.and(search));
  }

  private static Expr.Call with(Expr.Call call, int place, Expr argument) {
    List<Expr> arguments = new ArrayList<>(call.arguments());
    arguments.set(place, argument);
    return new Expr.Call(call.function(), arguments, call.type());
  }

  private static boolean probeGivesDistance(Join join, SpatialCondition spatial) {
    int width = join.left().types().size();
    BitSet columns = (BitSet) spatial.probe().inputs().clone();
    columns.or(spatial.distance().inputs());
    return spatial.distance().inputs().isEmpty()
        || columns.length() <= width
        || columns.nextSetBit(0) >= width;
  }

  /** Whether some term of the condition lets one side of the join search the other by place. */
  boolean canSearchBy(Join join, Expr condition) {
    BitSet left = PlanBuilder.range(0, PlanBuilder.width(join.left()));
    BitSet right =
        PlanBuilder.range(left.length(), left.length() + PlanBuilder.width(join.right()));
    List<Expr> terms = new ArrayList<>(searchable(join, condition));
    for (Expr term : condition.conjuncts()) {
      terms.add(
          term instanceof Expr.Call(String function, List<Expr> shapes, _) && isSameness(function)
              ? Expressions.call("&&", shapes)
              : term);
    }
    return SpatialCondition.between(terms, left, right).findAny().isPresent()
        || SpatialCondition.between(terms, right, left).findAny().isPresent();
  }

  private static boolean isSameness(String function) {
    return function.equals("st_equals") || function.equals("~=");
  }

  private List<SpatialCondition> implied(Join join, Expr condition) {
    return searchable(join, condition).stream()
        .flatMap(each -> SpatialCondition.of(each).stream())
        .toList();
  }

  private static Expr sameSrid(List<Expr> shapes) {
    return Expressions.call(
        "=", shapes.stream().map(shape -> Expressions.call("st_srid", shape)).toList());
  }

  private boolean demandsEqualSrids(Join join, List<Expr> shapes) {
    return !haveOneSrid(join, shapes)
        && Stream.of(shapes, shapes.reversed())
            .anyMatch(both -> join.condition().conjuncts().contains(sameSrid(both)));
  }

  /** Whether there may be several SRIDs, and the join has an equality, as of zones. */
  private boolean mayKeepSridsApart(Join join, List<Expr> shapes) {
    return SridGuard.hasKeys(join, shapes) && new SridEstimator(estimates).mayDiffer(join, shapes);
  }

  /** Whether the catalog knows that. */
  private boolean haveOneSrid(Join join, List<Expr> shapes) {
    return summary(join, shapes.getFirst())
        .flatMap(one -> summary(join, shapes.getLast()).map(one::merge))
        .filter(both -> both.srids().size() <= 1)
        .isPresent();
  }

  /** Spatial conditions that hold whenever the condition does. */
  private List<Expr> searchable(Join join, Expr condition) {
    if (!(condition instanceof Expr.Call call)) {
      return List.of();
    }
    String function = call.function();
    List<Expr> arguments = call.arguments();
    return switch (function) {
      case "and" -> arguments.stream().flatMap(term -> searchable(join, term).stream()).toList();
      case "or" ->
          arguments.stream()
              .map(term -> searchable(join, term))
              .reduce((some, others) -> some.stream().filter(others::contains).toList())
              .orElseThrow();
      case "&&" ->
          arguments.getFirst().type() == Type.GEOGRAPHY
              ? ofGeocentricBoxes(arguments)
              : onPlane("&&", arguments);
      case "~", "@" -> onPlane("&&", arguments);
      case "~=" -> eitherIsNeverEmpty(join, arguments) ? onPlane("&&", arguments) : List.of();
      case "st_relate" ->
          demandsIntersection(arguments) ? onPlane("st_intersects", arguments) : List.of();
      default ->
          SpatialCondition.IMPLY_INTERSECTION.contains(function)
              ? onPlane("st_intersects", arguments)
              : DistanceBounds.impliedBy(call)
                  .filter(bound -> isWorthOffering(join, bound))
                  .stream()
                  .toList();
    };
  }

  /**
   * A join with keys has a good plan already. A search would always win against a key of unknown
   * selectivity, and would compare shapes whose SRIDs the keys may keep apart.
   */
  private boolean isWorthOffering(Join join, Expr bound) {
    List<Expr> keys = JoinKeys.of(join).left();
    return keys.isEmpty()
        || (!new SridEstimator(estimates).mayDifferIn(join, bound)
            && haveStatistics(join.left(), keys)
            && haveStatistics(join.right(), JoinKeys.of(join).right()));
  }

  private boolean haveStatistics(Plan side, List<Expr> keys) {
    return keys.stream()
        .allMatch(
            key ->
                key instanceof Expr.Input(int column, _)
                    && estimates.hasMoreValues(side, column, 0));
  }

  /** With its shapes in one order, however they were written. */
  private static List<Expr> onPlane(String function, List<Expr> arguments) {
    List<Expr> shapes =
        arguments.stream()
            .filter(shape -> shape.type() == Type.GEOMETRY)
            .sorted(Comparator.comparingInt(shape -> shape.inputs().length()))
            .toList();
    return shapes.size() == 2 ? List.of(Expressions.call(function, shapes)) : List.of();
  }

  /**
   * For a distance like {@code (a.radius + b.radius) * 2}, a little more as a sum of one double
   * from each side of the join.
   */
  private static List<Expr> withDistanceInTwo(Expr.Call within, int width) {
    List<Expr> arguments = new ArrayList<>(within.arguments());
    List<Expr> terms = terms(arguments.get(2));
    boolean oneEach =
        terms.size() == 2
            && terms.stream().noneMatch(term -> term.inputs().isEmpty())
            && terms.stream().anyMatch(term -> term.inputs().length() <= width)
            && terms.stream().anyMatch(term -> term.inputs().nextSetBit(0) >= width);
    if (!oneEach || ((Expr.Call) arguments.get(2)).function().equals("+")) {
      return List.of();
    }
    List<Expr> generous =
        terms.stream()
            .map(
                term ->
                    Expressions.call("*", Expressions.call("abs", term), DistanceBounds.ROUNDING))
            .toList();
    arguments.set(2, Expressions.call("+", generous));
    return List.of(Expressions.call(within.function(), arguments));
  }

  /** Doubles that add up to a number, but for rounding. */
  private static List<Expr> terms(Expr number) {
    if (number instanceof Expr.Call(String function, List<Expr> operands, Type type)) {
      if (function.equals("+")) {
        return operands.stream().map(term -> Expressions.cast(term, Type.DOUBLE)).toList();
      } else if (function.equals("cast") && (type == Type.DOUBLE || type == Type.NUMERIC)) {
        return terms(operands.getFirst());
      } else if (function.equals("*")
          && operands.stream().anyMatch(Expr.Constant.class::isInstance)) {
        int constant = operands.getFirst() instanceof Expr.Constant ? 0 : 1;
        Expr factor = Expressions.cast(operands.get(constant), Type.DOUBLE);
        return terms(operands.get(1 - constant)).stream()
            .map(term -> Expressions.call("*", term, factor))
            .toList();
      }
    }
    return List.of(Expressions.cast(number, Type.DOUBLE));
  }

  private static List<Expr> ofGeocentricBoxes(List<Expr> shapes) {
    List<Expr> reaches =
        shapes.stream().map(shape -> Expressions.call("geocentric_reach", shape)).toList();
    return shapes.stream().anyMatch(shape -> shape.inputs().isEmpty())
        ? List.of()
        : List.of(
            Expressions.call(
                "st_dwithin", shapes.getFirst(), shapes.getLast(), Expressions.call("+", reaches)));
  }

  /** Whether a DE-9IM pattern wants an interior or a boundary to meet another. */
  private static boolean demandsIntersection(List<Expr> arguments) {
    return arguments.getLast() instanceof Expr.Constant(String pattern, _)
        && pattern.length() == 9
        && IntStream.of(0, 1, 3, 4).anyMatch(cell -> "Tt012".indexOf(pattern.charAt(cell)) >= 0);
  }

  private static Expr sameBox(List<Expr> shapes) {
    return Expressions.call(
        "=", shapes.stream().map(shape -> Expressions.call("box_key", shape)).toList());
  }

  private boolean eitherIsNeverEmpty(Join join, List<Expr> shapes) {
    return shapes.stream()
        .flatMap(shape -> summary(join, shape).stream())
        .anyMatch(summary -> !summary.hasEmpties());
  }

  /** Of a table's tiled column, if the shape is one. For a join, the shape is of its condition. */
  Optional<GeometrySummary> summary(Plan plan, Expr shape) {
    if (!(shape instanceof Expr.Input(int column, Type type))) {
      return Optional.empty();
    }
    return switch (plan) {
      case Scan scan ->
          Optional.of(estimates.table(scan))
              .filter(table -> scan.columns().get(column) == Scan.placing(table.columns()))
              .map(Table::geometry);
      case Filter filter -> summary(filter.input(), shape);
      case Project project -> summary(project.input(), project.expressions().get(column));
      case Join join -> {
        int width = join.left().types().size();
        yield column < width
            ? summary(join.left(), shape)
            : summary(join.right(), new Expr.Input(column - width, type));
      }
      default -> Optional.empty();
    };
  }
}
