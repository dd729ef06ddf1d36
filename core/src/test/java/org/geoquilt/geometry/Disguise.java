package org.geoquilt.geometry;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.geoquilt.data.format.Ewkb;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.Geometry;

/**
 * A metamorphic change of a shape that no predicate or distance may notice: some of its zeros
 * become -0, and it may gain a Z, an M or both. The engine gets the disguise, the reference the
 * plain shape. Equal shapes get equal disguises.
 */
public final class Disguise {
  private Disguise() {}

  /** NULL and empty shapes stay as they are. */
  public static Geometry of(Geometry plain) {
    if (plain == null || plain.isEmpty()) {
      return plain;
    }
    SplittableRandom random = new SplittableRandom(Arrays.hashCode(Ewkb.write(plain)));
    Dimensions dimensions = Dimensions.values()[Math.max(0, random.nextInt(-4, 4))];
    return Geometries.rebuild(
        plain, plain.getSRID(), path -> of(path, dimensions, random.nextLong()));
  }

  /** Within a path each place has one disguise, so that a ring stays closed bit for bit. */
  private static CoordinateSequence of(CoordinateSequence path, Dimensions dimensions, long seed) {
    double[] ordinates = new double[path.size() * dimensions.count()];
    for (int vertex = 0, next = 0; vertex < path.size(); vertex++) {
      double[] place = {path.getX(vertex), path.getY(vertex)};
      SplittableRandom random = new SplittableRandom(seed + Arrays.hashCode(place));
      for (double ordinate : place) {
        ordinates[next++] = ordinate == 0 && random.nextBoolean() ? -0.0 : ordinate;
      }
      for (int position = 2; position < dimensions.count(); position++) {
        ordinates[next++] = random.nextInt(-50, 50);
      }
    }
    return dimensions.vertices(ordinates);
  }

  /** The same text for a shape and for its disguise. */
  public static String seenThrough(Geometry shape) {
    return shape.getGeometryType()
        + Arrays.stream(shape.getCoordinates())
            .map(at -> (at.x + 0.0) + " " + (at.y + 0.0))
            .toList();
  }
}
