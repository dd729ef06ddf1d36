package org.geoquilt.expression.function.spatial.algorithm;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.GeometryType;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.function.Arguments;
import org.geoquilt.runtime.HeapGuard;
import org.locationtech.jts.algorithm.locate.IndexedPointInAreaLocator;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Location;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygonal;

/** Rejection sampling of points in polygons, for ST_GeneratePoints. */
public final class RandomPoints {
  private static final long POINT_BYTES = 150;

  /** A polygon that fills a ten-thousandth of its box practically never needs so many. */
  private static final int MAX_TRIES = 1_000_000;

  private RandomPoints() {}

  /** Returns evenly distributed points, or null if the shape is empty or the count not positive. */
  public static Geometry in(Geometry shape, long count, RandomGenerator random) {
    if (count < 0) {
      return null;
    } else if (!(shape instanceof Polygonal)) {
      throw Arguments.invalid("ST_GeneratePoints takes only polygons");
    } else if (count == 0 || shape.isEmpty()) {
      return null;
    } else if (!(shape.getArea() > 0 && Double.isFinite(shape.getArea()))) {
      throw noRoom();
    }
    HeapGuard.require(count * POINT_BYTES);
    NavigableMap<Double, Supplier<Point>> byArea = new TreeMap<>();
    double area = 0;
    for (Geometry part : Geometries.parts(shape)) {
      if (part.getArea() > 0) {
        IndexedPointInAreaLocator locator = new IndexedPointInAreaLocator(part);
        byArea.put(area, () -> draw(part, locator, random));
        area += part.getArea();
      }
    }
    List<Point> points = new ArrayList<>();
    while (points.size() < count) {
      points.add(byArea.floorEntry(area * random.nextDouble()).getValue().get());
    }
    return GeometryType.MULTIPOINT.collect(shape.getFactory(), points);
  }

  private static Point draw(
      Geometry polygon, IndexedPointInAreaLocator locator, RandomGenerator random) {
    Envelope box = polygon.getEnvelopeInternal();
    for (int tries = 0; tries < MAX_TRIES; tries++) {
      double x = box.getMinX() + box.getWidth() * random.nextDouble();
      double y = box.getMinY() + box.getHeight() * random.nextDouble();
      if (locator.locate(new Coordinate(x, y)) == Location.INTERIOR) {
        return Geometries.point(x, y, polygon.getSRID());
      }
    }
    throw noRoom();
  }

  private static SqlException noRoom() {
    return Arguments.invalid("ST_GeneratePoints: the polygon has next to no area");
  }
}
