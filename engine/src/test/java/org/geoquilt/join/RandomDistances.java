package org.geoquilt.join;

import static org.geoquilt.expression.Expressions.call;

import java.util.List;
import java.util.Random;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.AwkwardShapes;
import org.geoquilt.geometry.Box;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.util.AffineTransformation;

/**
 * Random conditions on distances, in every spelling, for shapes on the plane or at one of the
 * globe's awkward places: around a pole, across the antimeridian, or so large that edges bulge.
 */
final class RandomDistances {
  private static final double METRES_PER_DEGREE = 111_195;

  /** Powers of two, so that moving a shape keeps it valid. */
  private static final double[] UNITS = {0x1p-10, 0x1p-4, 0x1p-4, 0.5, 2};

  final AwkwardShapes shapes;
  private final Random random;
  private final boolean onGlobe;
  private final boolean nearAntimeridian;
  private final double latitude;

  RandomDistances(Random random) {
    this.random = random;
    onGlobe = random.nextInt(4) > 0;
    shapes =
        onGlobe
            ? new AwkwardShapes(random, 0, UNITS[random.nextInt(UNITS.length)], false)
            : new AwkwardShapes(random);
    nearAntimeridian = random.nextInt(3) == 0;
    double polar = 90 - 13 * shapes.unit();
    latitude = new double[] {0, 32, -32, polar, -polar}[random.nextInt(5)];
  }

  /** A shape from around the origin, moved to the place. */
  Geometry place(Geometry shape) {
    if (!onGlobe || shape.isEmpty()) {
      return shape;
    }
    Box box = Box.of(shape);
    double up = Math.clamp(latitude, -90 - box.minY(), 90 - box.maxY());
    double east = 180 - Math.max(0, box.maxX());
    double west = -180 - Math.min(0, box.minX());
    double across = !nearAntimeridian ? 64 : box.minX() + box.maxX() < 0 ? east : west;
    return AffineTransformation.translationInstance(across, up).transform(shape);
  }

  Expr between(Expr one, Expr other) {
    return switch (onGlobe ? random.nextInt(5) : random.nextInt(-2, 0)) {
      case -2 -> call("<->", one, other);
      case -1 -> call("st_distance", one, other);
      case 0 -> call("<->", geography(one), geography(other));
      case 1 -> call("st_distancesphere", one, other);
      case 2 -> call("st_distancespheroid", one, other);
      default -> call("st_distance", geography(one), geography(other));
    };
  }

  /** The limit is a constant, or a multiple of a small number. */
  Expr within(Expr one, Expr other, Expr number) {
    double unit = shapes.unit() * (onGlobe ? METRES_PER_DEGREE : 1);
    Expr limit =
        random.nextInt(3) == 0
            ? call("*", number, new Expr.Constant(unit, Type.DOUBLE))
            : new Expr.Constant(
                unit * new double[] {0, 0.1, 1, 1, 3}[random.nextInt(5)], Type.DOUBLE);
    return switch (random.nextInt(5)) {
      case 0 -> call("<", between(one, other), limit);
      case 1 -> call(">=", limit, between(one, other));
      default ->
          onGlobe
              ? call("st_dwithin", geography(one), geography(other), limit)
              : call("st_dwithin", one, other, limit);
    };
  }

  /** An equality or a range of two numbers. */
  Expr band(Expr one, Expr other) {
    Expr by = new Expr.Constant(1L, Type.INTEGER);
    return switch (random.nextInt(4)) {
      case 0 -> call("=", one, other);
      case 1 -> call("<=", call("abs", call("-", one, other)), by);
      case 2 -> call(">", call("-", one, other), by);
      default ->
          Expr.and(
              List.of(call(">=", other, call("-", one, by)), call("<", other, call("+", one, by))));
    };
  }

  private static Expr geography(Expr shape) {
    return Expressions.cast(shape, Type.GEOGRAPHY);
  }
}
