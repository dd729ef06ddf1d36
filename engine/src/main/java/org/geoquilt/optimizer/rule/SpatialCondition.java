package org.geoquilt.optimizer.rule;

import static org.geoquilt.expression.function.spatial.DistanceFunction.uncast;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.function.spatial.DistanceFunction;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.JoinOperand;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.SpatialPredicate;
import org.geoquilt.plan.SpatialPredicate.Reach;

/**
 * A condition that an edge can search by, read in one of its two directions.
 *
 * @param condition as it was written
 * @param distance null if it has none
 */
public record SpatialCondition(
    Expr condition, Expr probe, Expr side, Expr distance, SpatialPredicate predicate) {
  public static final Set<String> IMPLY_INTERSECTION =
      Set.of(
          "st_intersects",
          "st_contains",
          "st_containsproperly",
          "st_within",
          "st_covers",
          "st_coveredby",
          "st_touches",
          "st_overlaps",
          "st_crosses");

  /** Stands for any comparison of a distance in metres, of geometries too. It is never called. */
  private static final String WITHIN_METRES = "within_metres";

  /** Both directions of the condition; none if it can hold for geometries that are far apart. */
  public static List<SpatialCondition> of(Expr condition) {
    if (!(condition instanceof Expr.Call call) || !Determinism.canMove(condition)) {
      return List.of();
    }
    Expr.Call within = asWithin(call);
    Reach reach = within == null ? null : reachOf(within);
    return reach == null
        ? List.of()
        : List.of(directed(call, within, reach, 0), directed(call, within, reach, 1));
  }

  /** Those of the conditions by which rows with some columns can probe rows with others. */
  public static Stream<SpatialCondition> between(
      List<Expr> conditions, BitSet probes, BitSet side) {
    return conditions.stream()
        .flatMap(condition -> of(condition).stream())
        .filter(spatial -> isOver(spatial.probe, probes) && spatial.searches(side))
        .filter(
            spatial ->
                spatial.distance == null
                    || PlanBuilder.readsOnly(spatial.distance, probes)
                    || PlanBuilder.readsOnly(spatial.distance, side)
                    || (spatial.distanceFrom(probes) != null
                        && spatial.distanceFrom(side) != null));
  }

  /** Whether these columns give the shape that is searched for, or the distance from a constant. */
  private boolean searches(BitSet columns) {
    return isOver(side, columns)
        || (side instanceof Expr.Constant && distance != null && isOver(distance, columns));
  }

  private static boolean isOver(Expr expression, BitSet columns) {
    return !expression.inputs().isEmpty() && PlanBuilder.readsOnly(expression, columns);
  }

  /** The call itself, or for {@code ST_Distance(a, b) < d} the ST_DWithin that it implies. */
  private static Expr.Call asWithin(Expr.Call call) {
    int side =
        switch (call.function()) {
          case "<", "<=" -> 0;
          case ">", ">=" -> 1;
          default -> -1;
        };
    if (side < 0) {
      return call;
    }
    if (call.arguments().get(side) instanceof Expr.Call measure
        && DistanceFunction.of(measure) != null) {
      List<Expr> arguments = new ArrayList<>(measure.arguments());
      arguments.add(2, call.arguments().get(1 - side));
      String name =
          DistanceFunction.of(measure).metric().isGeodesic() ? WITHIN_METRES : "st_dwithin";
      return new Expr.Call(name, arguments, Type.BOOLEAN);
    }
    return null;
  }

  private static Reach reachOf(Expr.Call call) {
    List<Expr> arguments = call.arguments();
    if (arguments.size() < 2
        || !arguments.get(0).type().isSpatial()
        || arguments.get(0).type() != arguments.get(1).type()) {
      return null;
    }
    boolean planar = arguments.get(0).type() == Type.GEOMETRY;
    if (call.function().equals(WITHIN_METRES)) {
      return arguments.get(2).type() == Type.DOUBLE ? Reach.GEODESIC : null;
    } else if (call.function().equals("st_dwithin")
        && arguments.get(2).type() == Type.DOUBLE
        && arguments.stream().skip(3).allMatch(Expr.Constant.class::isInstance)) {
      return planar ? Reach.PLANAR : Reach.GEODESIC;
    } else if (IMPLY_INTERSECTION.contains(call.function()) && arguments.size() == 2) {
      return planar ? Reach.INTERSECTION : Reach.GEODESIC;
    }
    return planar && call.function().equals("&&") ? Reach.BOXES : null;
  }

  private static SpatialCondition directed(
      Expr.Call condition, Expr.Call call, Reach reach, int probeArgument) {
    List<Expr> given = call.arguments();
    List<Expr> arguments = new ArrayList<>();
    for (int argument = 0; argument < 2; argument++) {
      int column = argument == probeArgument ? SpatialPredicate.PROBE : SpatialPredicate.SIDE;
      Expr shape = given.get(argument);
      Expr input = new Expr.Input(column, uncast(shape).type());
      arguments.add(
          shape.equals(uncast(shape))
              ? input
              : new Expr.Call("cast", List.of(input), shape.type()));
    }
    Expr distance = given.size() > 2 ? given.get(2) : null;
    if (distance != null) {
      arguments.add(new Expr.Input(SpatialPredicate.DISTANCE, Type.DOUBLE));
      arguments.addAll(given.subList(3, given.size()));
    }
    return new SpatialCondition(
        condition,
        uncast(given.get(probeArgument)),
        uncast(given.get(1 - probeArgument)),
        distance,
        new SpatialPredicate(test(condition, call, arguments), reach));
  }

  private static Expr.Call test(Expr.Call condition, Expr.Call call, List<Expr> arguments) {
    if (condition.equals(call)) {
      return new Expr.Call(call.function(), arguments, Type.BOOLEAN);
    }
    boolean measureFirst = condition.function().startsWith("<");
    Expr.Call written = (Expr.Call) condition.arguments().get(measureFirst ? 0 : 1);
    List<Expr> measured = new ArrayList<>(arguments);
    Expr limit = measured.remove(2);
    return new Expr.Call(
        condition.function().replace('>', '<'),
        List.of(new Expr.Call(written.function(), measured, Type.DOUBLE), limit),
        Type.BOOLEAN);
  }

  /** The distance, or one of two terms that add up to it, that these columns give; else null. */
  public Expr distanceFrom(BitSet columns) {
    if (distance == null || isOver(distance, columns)) {
      return distance;
    }
    return distance instanceof Expr.Call(String function, List<Expr> terms, _)
            && function.equals("+")
            && terms.size() == 2
        ? terms.stream()
            .filter(term -> term.type() == Type.DOUBLE && isOver(term, columns))
            .findFirst()
            .orElse(null)
        : null;
  }

  public boolean hasDistanceFrom(BitSet columns) {
    return distance != null && distance.inputs().intersects(columns);
  }

  /** Appends what a broadcast side gives to the predicate to its columns, and refers to them. */
  public JoinOperand appendOperand(BitSet sideIds, List<Expr> columns) {
    Expr geometry = new Expr.Input(columns.size(), side.type());
    columns.add(side);
    if (!hasDistanceFrom(sideIds)) {
      return new JoinOperand(geometry, distance instanceof Expr.Constant ? distance : null);
    }
    columns.add(distanceFrom(sideIds));
    return new JoinOperand(geometry, new Expr.Input(columns.size() - 1, distance.type()));
  }

  public Reach reach() {
    return predicate.reach();
  }
}
