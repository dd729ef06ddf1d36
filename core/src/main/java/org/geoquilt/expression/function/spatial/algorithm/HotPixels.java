package org.geoquilt.expression.function.spatial.algorithm;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.locationtech.jts.algorithm.RobustLineIntersector;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateList;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.index.strtree.STRtree;
import org.locationtech.jts.noding.InteriorIntersectionFinderAdder;
import org.locationtech.jts.noding.MCIndexNoder;
import org.locationtech.jts.noding.SegmentStringUtil;

/**
 * Snap rounding (Hobby) of rings whose vertices are whole numbers. A <em>hot pixel</em> is the unit
 * square around a vertex or a rounded crossing, and each edge is bent through the centres of those
 * that it touches. So a part that is under a unit wide collapses. As in PostGIS's vector tiles, a
 * pixel has all four of its sides, where JTS's has two.
 */
final class HotPixels {
  private final STRtree centres = new STRtree();

  private HotPixels(Geometry area) {
    Stream.concat(Stream.of(area.getCoordinates()), crossings(area))
        .distinct()
        .forEach(centre -> centres.insert(new Envelope(centre), centre));
  }

  /** The result may be invalid, since collapsed parts stay as doubled edges. */
  static Geometry snap(Geometry area) {
    HotPixels pixels = new HotPixels(area);
    return Geometries.rebuild(area, area.getSRID(), pixels::bend);
  }

  private static Stream<Coordinate> crossings(Geometry area) {
    InteriorIntersectionFinderAdder found =
        new InteriorIntersectionFinderAdder(new RobustLineIntersector());
    new MCIndexNoder(found).computeNodes(SegmentStringUtil.extractNodedSegmentStrings(area));
    return ((List<?>) found.getInteriorIntersections())
        .stream()
            .map(Coordinate.class::cast)
            .map(at -> new Coordinate(Math.floor(at.x + 0.5), Math.floor(at.y + 0.5)));
  }

  private CoordinateSequence bend(CoordinateSequence ring) {
    CoordinateList bent = new CoordinateList();
    for (int at = 1; at < ring.size(); at++) {
      Coordinate from = ring.getCoordinate(at - 1);
      Coordinate to = ring.getCoordinate(at);
      ((List<?>) centres.query(new Envelope(from, to)))
          .stream()
              .map(Coordinate.class::cast)
              .filter(centre -> touches(from, to, centre))
              .sorted(Comparator.comparingDouble(from::distance))
              .forEach(centre -> bent.add(centre, false));
    }
    return Geometries.vertices(bent, Dimensions.XY);
  }

  /** The centre lies in the edge's box, so only the edge's line can pass the pixel by. */
  private static boolean touches(Coordinate from, Coordinate to, Coordinate centre) {
    double across = to.x - from.x;
    double up = to.y - from.y;
    return 2 * Math.abs(across * (centre.y - from.y) - up * (centre.x - from.x))
        <= Math.abs(across) + Math.abs(up);
  }
}
