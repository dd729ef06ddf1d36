package org.geoquilt.geometry;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.CoordinateSequenceFilter;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.LineSegment;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.operation.polygonize.Polygonizer;

/**
 * Rectangle clipping from an edge index: makes of a giant area a small one that stands in for it in
 * an overlay with anything inside a window. The area is cut along a <em>frame</em> around the
 * window, wide enough that no cut shifts an edge which touches the window.
 *
 * <p>Laws: in the window, the two have the same points, vertices and edges. The result depends on
 * the area and the window alone, not on how the area was cut into fragments.
 */
public final class WindowClip {
  /** Not a round number, so that a frame seldom passes through a vertex. */
  private static final double MARGIN = 0.0123456789;

  private static final double LEAST_RELATIVE_MARGIN = 1e-9;

  private final PreparedShape area;
  private final Box frame;

  /** For an area with at least all its fragments that meet the window. */
  public WindowClip(PreparedShape area, Box window) {
    this.area = area;
    Box[] reach = {window};
    forEachEdge(
        window,
        edge -> {
          // Cutting an edge that runs along an axis does not shift it.
          if (!edge.isHorizontal() && !edge.isVertical()) {
            reach[0] = reach[0].union(new Box(edge.minX(), edge.minY(), edge.maxX(), edge.maxY()));
          }
        });
    double margin = MARGIN * reach[0].margin() + LEAST_RELATIVE_MARGIN * (1 + reach[0].magnitude());
    frame = reach[0].widen(margin, margin);
  }

  /** All the fragments that meet this box are needed for {@link #clipped}. */
  public Box frame() {
    return frame;
  }

  /** The stand-in, unless the area is invalid here, or rounding on the frame would make it so. */
  public Optional<Geometry> clipped(GeometryFactory factory) {
    Set<LineSegment> edges = new TreeSet<>();
    forEachEdge(frame, edges::add);
    List<LineSegment> pieces = edges.stream().map(this::cut).toList();
    List<LineSegment> rim = rimBetween(pieces);
    if (pieces.isEmpty()) {
      Coordinate[] ring = new Coordinate[rim.size() + 1];
      for (int corner = 0; corner < ring.length; corner++) {
        ring[corner] = rim.get(corner % rim.size()).p0;
      }
      return Optional.of(factory.createPolygon(holds(ring[0]) ? ring : null));
    }
    Polygonizer faces = new Polygonizer();
    pieces.forEach(piece -> faces.add(piece.toGeometry(factory)));
    rim.forEach(side -> faces.add(side.toGeometry(factory)));
    Polygon[] inside =
        ((Collection<?>) faces.getPolygons())
            .stream()
                .map(Polygon.class::cast)
                .filter(face -> holds(face.getInteriorPoint()))
                .toArray(Polygon[]::new);
    Geometry standIn = factory.createMultiPolygon(inside).norm();
    return edgesOffTheFrame(standIn) == pieces.size() && standIn.isValid()
        ? Optional.of(standIn)
        : Optional.empty();
  }

  /** An edge comes once for each of its fragments. */
  private void forEachEdge(Box box, Consumer<LineSegment> visitor) {
    area.any(
        box,
        fragment ->
            fragment.anyEdge(
                box,
                edge -> {
                  Coordinate start = vertex(fragment.xy, edge);
                  Coordinate end = vertex(fragment.xy, edge + 2);
                  if (!start.equals2D(end) && EdgePredicates.touches(fragment.xy, edge, box)) {
                    visitor.accept(new LineSegment(start, end));
                  }
                  return false;
                }));
  }

  private static Coordinate vertex(double[] xy, int at) {
    return new Coordinate(xy[at] + 0.0, xy[at + 1] + 0.0);
  }

  private LineSegment cut(LineSegment edge) {
    return new LineSegment(entry(edge.p0, edge.p1), entry(edge.p1, edge.p0));
  }

  /** Where an edge that touches the frame is first in it, as Liang and Barsky find that. */
  private Coordinate entry(Coordinate from, Coordinate to) {
    double x = Math.clamp(from.x, frame.minX(), frame.maxX());
    double y = Math.clamp(from.y, frame.minY(), frame.maxY());
    double alongToX = x == from.x ? 0 : (x - from.x) / (to.x - from.x);
    double alongToY = y == from.y ? 0 : (y - from.y) / (to.y - from.y);
    if (alongToX > alongToY) {
      y = Math.clamp(from.y + alongToX * (to.y - from.y), frame.minY(), frame.maxY());
    } else if (alongToY > alongToX) {
      x = Math.clamp(from.x + alongToY * (to.x - from.x), frame.minX(), frame.maxX());
    }
    return new Coordinate(x, y);
  }

  /** The frame, in order, with a vertex wherever a piece ends on it. */
  private List<LineSegment> rimBetween(List<LineSegment> pieces) {
    Set<Coordinate> stops =
        new TreeSet<>(
            Comparator.comparing(this::isOnTheWayBack)
                .thenComparing((a, b) -> isOnTheWayBack(a) ? b.compareTo(a) : a.compareTo(b)));
    for (double x : new double[] {frame.minX(), frame.maxX()}) {
      stops.add(new Coordinate(x, frame.minY()));
      stops.add(new Coordinate(x, frame.maxY()));
    }
    for (LineSegment piece : pieces) {
      List.of(piece.p0, piece.p1).stream()
          .filter(end -> isAlongTheFrame(end, end))
          .forEach(stops::add);
    }
    List<Coordinate> ring = List.copyOf(stops);
    List<LineSegment> rim = new ArrayList<>();
    for (int stop = 0; stop < ring.size(); stop++) {
      rim.add(new LineSegment(ring.get(stop), ring.get((stop + 1) % ring.size())));
    }
    return rim;
  }

  /** The way out is along the bottom and up the right side. */
  private boolean isOnTheWayBack(Coordinate onFrame) {
    return onFrame.y != frame.minY() && onFrame.x != frame.maxX();
  }

  private boolean isAlongTheFrame(Coordinate a, Coordinate b) {
    return (a.x == b.x && (a.x == frame.minX() || a.x == frame.maxX()))
        || (a.y == b.y && (a.y == frame.minY() || a.y == frame.maxY()));
  }

  private boolean holds(Point point) {
    return !point.isEmpty() && holds(point.getCoordinate());
  }

  private boolean holds(Coordinate at) {
    return area.any(
        new Box(at.x, at.y, at.x, at.y),
        fragment -> fragment.box.contains(at.x, at.y) && fragment.isInside(at.x, at.y));
  }

  /** Each piece must bound exactly one of the faces that are kept. */
  private int edgesOffTheFrame(Geometry faces) {
    int[] count = {0};
    faces.apply(
        new CoordinateSequenceFilter() {
          @Override
          public void filter(CoordinateSequence ring, int end) {
            if (end > 0 && !isAlongTheFrame(ring.getCoordinate(end - 1), ring.getCoordinate(end))) {
              count[0]++;
            }
          }

          @Override
          public boolean isDone() {
            return false;
          }

          @Override
          public boolean isGeometryChanged() {
            return false;
          }
        });
    return count[0];
  }
}
