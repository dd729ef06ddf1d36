package org.geoquilt.expression.function.spatial.algorithm;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.locationtech.jts.algorithm.LineIntersector;
import org.locationtech.jts.algorithm.RobustLineIntersector;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateList;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.index.strtree.STRtree;
import org.locationtech.jts.noding.MCIndexNoder;
import org.locationtech.jts.noding.SegmentIntersector;
import org.locationtech.jts.noding.SegmentString;
import org.locationtech.jts.noding.SegmentStringUtil;

/**
 * Snap rounding (Hobby) of rings whose vertices are whole numbers. A <em>hot pixel</em> is the unit
 * square around a vertex or a rounded crossing, and each edge is bent through the centres of those
 * that it touches. So a part that is under a unit wide collapses.
 *
 * <p>Ties fall as PostGIS's answers show; see journal/bugs/mvt-geometry-differs.md. A pixel has all
 * four of its sides, where JTS's has two. It lacks its greatest corner if edges cross there, since
 * that crossing is rounded into the opposite pixel.
 */
final class HotPixels {
  private final STRtree centres = new STRtree();
  private final Crossings crossings = new Crossings();

  private HotPixels(Geometry area) {
    new MCIndexNoder(crossings).computeNodes(SegmentStringUtil.extractNodedSegmentStrings(area));
    Set<Coordinate> all = new HashSet<>(Arrays.asList(area.getCoordinates()));
    all.addAll(crossings.rounded);
    all.forEach(centre -> centres.insert(new Envelope(centre), centre));
  }

  /** The result may be invalid, since collapsed parts stay as doubled edges. */
  static Geometry snap(Geometry area) {
    HotPixels pixels = new HotPixels(area);
    return Geometries.rebuild(area, area.getSRID(), pixels::bend);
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
              .sorted(rowByRow(from))
              .forEach(centre -> bent.add(centre, false));
    }
    return Geometries.vertices(bent, Dimensions.XY);
  }

  /** Distances would not do: two pixels that an edge touches in one corner can be equally far. */
  private static Comparator<Coordinate> rowByRow(Coordinate start) {
    return Comparator.<Coordinate>comparingDouble(centre -> Math.abs(centre.y - start.y))
        .thenComparingDouble(centre -> Math.abs(centre.x - start.x));
  }

  /** The centre lies in the edge's box, so only the edge's line can pass the pixel by. */
  private boolean touches(Coordinate from, Coordinate to, Coordinate centre) {
    double across = to.x - from.x;
    double up = to.y - from.y;
    double twiceTheGap = 2 * (across * (centre.y - from.y) - up * (centre.x - from.x));
    boolean grazesGreatestCorner = across * up < 0 && twiceTheGap == up - across;
    return Math.abs(twiceTheGap) <= Math.abs(across) + Math.abs(up)
        && !(grazesGreatestCorner
            && crossings.exact.contains(new Coordinate(centre.x + 0.5, centre.y + 0.5)));
  }

  /** Collects the points at which two edges cross. */
  private static final class Crossings implements SegmentIntersector {
    private final LineIntersector intersector = new RobustLineIntersector();
    private final Set<Coordinate> exact = new HashSet<>();
    private final Set<Coordinate> rounded = new HashSet<>();

    /** Halves are rounded up, except that along a horizontal edge they go away from zero. */
    @Override
    public void processIntersections(
        SegmentString one, int first, SegmentString other, int second) {
      Coordinate from = one.getCoordinate(first);
      Coordinate to = one.getCoordinate(first + 1);
      Coordinate otherFrom = other.getCoordinate(second);
      Coordinate otherTo = other.getCoordinate(second + 1);
      intersector.computeIntersection(from, to, otherFrom, otherTo);
      if (intersector.isProper()) {
        Coordinate at = intersector.getIntersection(0).copy();
        boolean halvesGoLeft = at.x < 0 && (from.y == to.y || otherFrom.y == otherTo.y);
        exact.add(at);
        // Adding zero turns -0 into 0.
        rounded.add(
            new Coordinate(
                halvesGoLeft ? Math.ceil(at.x - 0.5) + 0.0 : Math.floor(at.x + 0.5),
                Math.floor(at.y + 0.5)));
      }
    }

    @Override
    public boolean isDone() {
      return false;
    }
  }
}
