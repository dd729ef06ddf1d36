package org.geoquilt.geometry;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.Polygon;

/** The edges of a shape with finite coordinates, as an {@link Arrangement} reads them. */
public final class IndexedEdges {
  /**
   * From its lesser end to its greater. A point is an edge of no length, and so is a line's end.
   *
   * @param polygon the number of the polygon whose ring it is in, or {@link #NO_POLYGON}
   */
  record Edge(Coordinate from, Coordinate to, int polygon) {
    boolean isPoint() {
      return from.equals2D(to);
    }

    boolean isOfRing() {
      return polygon != NO_POLYGON;
    }

    int side(Coordinate point) {
      return ExactPoint.side(from, to, point);
    }

    Box box() {
      return new Box(from.x, Math.min(from.y, to.y), to.x, Math.max(from.y, to.y));
    }
  }

  private static final int NO_POLYGON = -1;

  final List<Edge> edges = new ArrayList<>();
  final Box box;

  /** Where an odd number of lines end: their boundary, by the "mod 2" rule. */
  final Set<ExactPoint> oddEnds = new TreeSet<>();

  private final PackedRTree tree;

  /** The edges of rings that a level ray can cross. It may run along thousands of the others. */
  private final List<Edge> sloping;

  private final PackedRTree slopingTree;
  private int polygons;

  public IndexedEdges(Geometry shape) {
    for (Geometry part : Geodesy.simpleParts(shape)) {
      if (part instanceof Polygon polygon) {
        addPath(polygon.getExteriorRing().getCoordinates(), polygons);
        for (int hole = 0; hole < polygon.getNumInteriorRing(); hole++) {
          addPath(polygon.getInteriorRingN(hole).getCoordinates(), polygons);
        }
        if (polygon.getLength() == 0) {
          edges.add(new Edge(part.getCoordinate(), part.getCoordinate(), NO_POLYGON));
        }
        polygons++;
      } else if (part instanceof LineString line) {
        addEnd(line.getCoordinateN(0));
        addPath(line.getCoordinates(), NO_POLYGON);
        addEnd(line.getCoordinateN(line.getNumPoints() - 1));
      } else {
        edges.add(new Edge(part.getCoordinate(), part.getCoordinate(), NO_POLYGON));
      }
    }
    box = Box.of(shape);
    tree = treeOver(edges);
    sloping = edges.stream().filter(edge -> edge.isOfRing() && edge.from.y != edge.to.y).toList();
    slopingTree = sloping.size() == edges.size() ? tree : treeOver(sloping);
  }

  private static PackedRTree treeOver(List<Edge> edges) {
    return PackedRTree.over(edges.stream().map(Edge::box).toArray(Box[]::new));
  }

  private void addPath(Coordinate[] path, int polygon) {
    for (int end = 1; end < path.length; end++) {
      int order = path[end - 1].compareTo(path[end]);
      if (order < 0) {
        edges.add(new Edge(path[end - 1], path[end], polygon));
      } else if (order > 0) {
        edges.add(new Edge(path[end], path[end - 1], polygon));
      }
    }
  }

  private void addEnd(Coordinate end) {
    edges.add(new Edge(end, end, NO_POLYGON));
    if (!oddEnds.remove(new ExactPoint(end))) {
      oddEnds.add(new ExactPoint(end));
    }
  }

  /** Visits at least the edges whose boxes meet the window. */
  void search(Box window, Consumer<Edge> visitor) {
    tree.search(window, leaf -> visitor.accept(edges.get(leaf)));
  }

  /**
   * The polygons that cover the place just after an edge's start, and just left of it. That place
   * is on no edge (a symbolic perturbation), so a ray from it crosses each ring a clear number of
   * times.
   */
  IntSet polygonsBeside(Edge edge) {
    IntSet covering = new IntOpenHashSet(1);
    Coordinate start = edge.from;
    Coordinate towards = edge.isPoint() ? new Coordinate(Double.MAX_VALUE, start.y) : edge.to;
    double level = towards.y < start.y ? Math.nextDown(start.y) : start.y;
    if (!sloping.isEmpty() && box.contains(start.x, start.y)) {
      slopingTree.search(
          new Box(start.x, start.y, box.maxX(), start.y),
          leaf -> {
            Edge other = sloping.get(leaf);
            if ((other.from.y > level) != (other.to.y > level)) {
              int side = other.side(start) != 0 ? other.side(start) : other.side(towards);
              if ((side >= 0) == (other.to.y > level)) {
                toggle(covering, other.polygon);
              }
            }
          });
    }
    return covering;
  }

  static void toggle(IntSet polygons, int polygon) {
    if (!polygons.remove(polygon)) {
      polygons.add(polygon);
    }
  }
}
