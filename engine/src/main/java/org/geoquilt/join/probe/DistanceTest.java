package org.geoquilt.join.probe;

import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.function.spatial.DistanceFunction;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.DistanceRing;
import org.geoquilt.geometry.EdgeDistance.Verdict;
import org.geoquilt.geometry.IndexedShape;
import org.geoquilt.geometry.Metric;
import org.geoquilt.geometry.PointTree;
import org.geoquilt.geometry.Vicinity;
import org.geoquilt.plan.SpatialPredicate;

/**
 * A predicate that only compares a distance with a limit, and so can be decided on indexed shapes.
 * Limits here are not negative. What is too close to call takes the predicate itself.
 *
 * @param strict whether the limit itself is too far
 */
public record DistanceTest(DistanceFunction function, boolean strict) {
  /** Null for any other predicate. */
  public static DistanceTest of(SpatialPredicate predicate) {
    List<Expr> arguments = predicate.test().arguments();
    boolean planar = arguments.getFirst().type() == Type.GEOMETRY;
    return switch (predicate.test().function()) {
      case "<", "<=" -> {
        DistanceFunction function = DistanceFunction.of(arguments.getFirst());
        yield function == null
            ? null
            : new DistanceTest(function, predicate.test().function().equals("<"));
      }
      case "st_dwithin" -> within(planar ? Metric.PLANE : DistanceFunction.onEarth(arguments, 3));
      case "st_intersects" -> within(planar ? null : Metric.SPHEROID);
      default -> null;
    };
  }

  private static DistanceTest within(Metric metric) {
    return metric == null ? null : new DistanceTest(new DistanceFunction(metric, false), false);
  }

  public Metric metric() {
    return function.metric();
  }

  /** Whether gaps can be trusted with this limit. Others may be errors, or hold of all pairs. */
  public static boolean suits(double limit) {
    return limit >= 0 && limit < 1e100;
  }

  public boolean holds(double distance, double limit) {
    double value = function.valueOf(distance);
    return strict ? value < limit : value <= limit;
  }

  public DistanceRing ring(PointTree points, double limit) {
    return new DistanceRing(points, metric(), limit, holds(0, limit));
  }

  /** For a point that no bound could decide. */
  public Verdict measure(IndexedShape shape, double x, double y, double limit) {
    Verdict verdict = shape.compare(x, y, metric(), limit);
    return verdict == Verdict.TOO_CLOSE_TO_CALL
        ? verdict(shape.distance(x, y, metric()), limit)
        : verdict;
  }

  /** For a point, and a shape in this box. */
  public Verdict decide(IndexedShape shape, Box box, double x, double y, double limit) {
    Verdict verdict = decideAll(shape, box, new Box(x, y, x, y), limit);
    return verdict == Verdict.TOO_CLOSE_TO_CALL ? measure(shape, x, y, limit) : verdict;
  }

  /**
   * For all the places in one box, and a shape in another that is known as far as the limit from
   * them. Only bounds are compared.
   */
  public Verdict decideAll(IndexedShape shape, Box shapeBox, Box places, double limit) {
    return vicinity(shape, shapeBox, places, limit).of(places);
  }

  public Vicinity vicinity(IndexedShape shape, Box shapeBox, Box around, double limit) {
    return new Vicinity(shape, shapeBox, metric(), limit, holds(0, limit), around);
  }

  /** The second is whole. */
  public Verdict decide(IndexedShape shape, IndexedShape other, double limit) {
    Verdict verdict = shape.compare(other, metric(), limit);
    return verdict == Verdict.TOO_CLOSE_TO_CALL
        ? verdict(shape.distance(other, metric()), limit)
        : verdict;
  }

  private Verdict verdict(double distance, double limit) {
    if (Double.isNaN(distance)) {
      return Verdict.TOO_CLOSE_TO_CALL;
    }
    return holds(distance, limit) ? Verdict.NEARER : Verdict.FARTHER;
  }
}
