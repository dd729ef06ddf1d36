package org.geoquilt.expression.function.spatial.algorithm;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.geoquilt.geometry.Geodesy;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateList;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.LineSegment;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.index.strtree.STRtree;
import org.locationtech.jts.operation.buffer.BufferParameters;
import org.locationtech.jts.operation.buffer.OffsetCurve;

/**
 * The offset curve of a line that crosses itself or turns tightly. As in PostGIS 3.3, it is one
 * piece of the outline of a buffer with flat ends: it starts where the raw offset first runs along
 * that, and ends where the two first part. The raw offset is joined to both ends of the line. JTS
 * would give the later pieces too.
 */
public final class TrimmedOffset {
  /** An edge runs along the raw offset if it is within this share of the distance. */
  private static final double NEARNESS = 1e-4;

  private final Coordinate[] raw;
  private final double tolerance;

  private TrimmedOffset(Coordinate[] raw, double distance) {
    this.raw = raw;
    tolerance = NEARNESS * Math.abs(distance);
  }

  /** A positive distance is to the left. */
  public static Geometry of(LineString line, double distance) {
    Coordinate[] path = StyledBuffer.path(line);
    if (path.length < 3 || !Double.isFinite(distance * distance)) {
      return OffsetCurve.getCurve(line, distance);
    }

    StyledBuffer style = new StyledBuffer(Math.abs(distance), unsmoothed());
    LineString nothing = line.getFactory().createLineString();
    if (!(Geodesy.simpleParts(style.around(line)).stream()
            .max(Comparator.comparingDouble(Geometry::getArea))
            .orElse(nothing)
        instanceof Polygon largest)) {
      return nothing;
    }

    Polygon buffer = distance < 0 ? largest.reverse() : largest;
    CoordinateList raw = new CoordinateList();
    raw.add(path[0], false);
    raw.add(new StyledBuffer(distance, unsmoothed()).rawOffset(path), false);
    raw.add(path[path.length - 1], false);
    TrimmedOffset offset = new TrimmedOffset(raw.toCoordinateArray(), distance);
    LineString outer = offset.pieceOf(buffer.getExteriorRing());
    return !outer.isEmpty()
        ? outer
        : IntStream.range(0, buffer.getNumInteriorRing())
            .mapToObj(buffer::getInteriorRingN)
            .max(Comparator.comparingDouble(Geometry::getLength))
            .map(offset::pieceOf)
            .orElse(nothing);
  }

  private static BufferParameters unsmoothed() {
    BufferParameters style = new BufferParameters();
    style.setSimplifyFactor(0);
    style.setEndCapStyle(BufferParameters.CAP_FLAT);
    return style;
  }

  private LineString pieceOf(LineString outline) {
    Coordinate[] ring = outline.getCoordinates();
    STRtree edges = new STRtree();
    for (int edge = 0; edge < ring.length - 1; edge++) {
      edges.insert(new Envelope(ring[edge], ring[edge + 1]), edge);
    }
    int[] followed =
        IntStream.range(1, raw.length)
            .flatMap(at -> edgesAlong(new LineSegment(raw[at - 1], raw[at]), ring, edges))
            .toArray();
    BitSet untaken = new BitSet();
    IntStream.of(followed).forEach(untaken::set);

    CoordinateList piece = new CoordinateList();
    for (int edge = followed.length == 0 ? 0 : followed[0];
        untaken.get(edge);
        edge = (edge + 1) % (ring.length - 1)) {
      untaken.clear(edge);
      piece.add(ring[edge], false);
      piece.add(ring[edge + 1], false);
    }
    return outline.getFactory().createLineString(piece.toCoordinateArray());
  }

  /** Returns the ring's edges that lie on a segment, in the segment's direction. */
  private IntStream edgesAlong(LineSegment segment, Coordinate[] ring, STRtree edges) {
    Envelope around = new Envelope(segment.p0, segment.p1);
    around.expandBy(tolerance);
    return ((List<?>) edges.query(around))
        .stream()
            .map(Integer.class::cast)
            .filter(
                edge ->
                    Math.max(segment.distance(ring[edge]), segment.distance(ring[edge + 1]))
                        <= tolerance)
            .sorted(
                Comparator.comparingDouble(
                    edge ->
                        Math.min(
                            segment.segmentFraction(ring[edge]),
                            segment.segmentFraction(ring[edge + 1]))))
            .mapToInt(edge -> edge);
  }
}
