package org.geoquilt.expression.function.spatial;

import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.Metric;

/**
 * What one of SQL's many spellings of the distance between two shapes measures.
 *
 * @param rounded whether it rounds as PostGIS does on geography
 */
public record DistanceFunction(Metric metric, boolean rounded) {
  /** PostGIS rounds a distance on geography to hundredths of a micrometre. */
  private static final double STEPS_PER_METRE = 1e8;

  /** Null unless this is the distance between its first two arguments, by a constant metric. */
  public static DistanceFunction of(Expr expression) {
    if (!(expression instanceof Expr.Call(String function, List<Expr> arguments, _))
        || arguments.size() < 2
        || !arguments.getFirst().type().isSpatial()) {
      return null;
    }
    boolean planar = arguments.getFirst().type() == Type.GEOMETRY;
    Metric metric =
        switch (function) {
          case "<->" -> planar ? Metric.PLANE : Metric.SPHERE;
          case "st_distance" -> planar ? Metric.PLANE : onEarth(arguments, 2);
          case "st_distancesphere" -> Metric.SPHERE;
          case "st_distancespheroid" ->
              arguments.size() == 2 || GeometryMeasures.namesWgs84(arguments.get(2))
                  ? Metric.SPHEROID
                  : null;
          default -> null;
        };
    boolean rounded =
        function.equals("st_distancesphere") || (function.equals("st_distance") && !planar);
    return metric == null ? null : new DistanceFunction(metric, rounded);
  }

  /** By the optional argument {@code use_spheroid}; null if that is not a constant. */
  public static Metric onEarth(List<Expr> arguments, int position) {
    if (arguments.size() <= position) {
      return Metric.SPHEROID;
    }
    return arguments.get(position) instanceof Expr.Constant(Long spheroid, _)
        ? (spheroid == 0 ? Metric.SPHERE : Metric.SPHEROID)
        : null;
  }

  /** The function's value for a distance by its metric. */
  public double valueOf(double distance) {
    return rounded ? round(distance) : distance;
  }

  static double round(double metres) {
    return Math.rint(metres * STEPS_PER_METRE) / STEPS_PER_METRE;
  }

  /** A cast to geography keeps coordinates that are in range, so a search can look through it. */
  public static Expr uncast(Expr shape) {
    return shape instanceof Expr.Call(String function, List<Expr> arguments, Type type)
            && function.equals("cast")
            && type == Type.GEOGRAPHY
            && arguments.size() == 1
            && arguments.getFirst().type() == Type.GEOMETRY
        ? arguments.getFirst()
        : shape;
  }
}
