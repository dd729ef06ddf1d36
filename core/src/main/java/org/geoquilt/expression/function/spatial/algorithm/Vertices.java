package org.geoquilt.expression.function.spatial.algorithm;

import java.util.List;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateXYZM;

/** Vertices with all four of their ordinates. */
public final class Vertices {
  private Vertices() {}

  /** The place at a fraction of an edge. Every new vertex with Z or M is made here. */
  public static Coordinate between(Coordinate from, Coordinate to, double fraction) {
    return new CoordinateXYZM(
        from.x + (to.x - from.x) * fraction,
        from.y + (to.y - from.y) * fraction,
        from.getZ() + (to.getZ() - from.getZ()) * fraction,
        from.getM() + (to.getM() - from.getM()) * fraction);
  }

  /** Equal for vertices that are alike in all they have. */
  static List<Double> ordinates(Coordinate vertex) {
    return List.of(vertex.x + 0.0, vertex.y + 0.0, vertex.getZ() + 0.0, vertex.getM() + 0.0);
  }
}
