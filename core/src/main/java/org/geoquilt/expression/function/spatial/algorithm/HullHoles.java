package org.geoquilt.expression.function.spatial.algorithm;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.LinearRing;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.geom.Triangle;
import org.locationtech.jts.triangulate.DelaunayTriangulationBuilder;
import org.locationtech.jts.triangulate.quadedge.QuadEdge;

/**
 * Erosion of a Delaunay triangulation from within: cuts the holes of a concave hull. No two rings
 * may touch, so the order in which holes begin decides their shapes. PostGIS begins with the
 * smallest triangle that is large enough, and JTS with the largest.
 *
 * <p>An edge stands for the triangle on its left.
 */
public final class HullHoles {
  private static final Comparator<QuadEdge> BY_LENGTH =
      Comparator.comparingDouble(QuadEdge::getLength).thenComparingDouble(HullHoles::area);

  private final Set<Coordinate> onRings;
  private final double shortestEroded;

  private HullHoles(Polygon hull, double shortestEroded) {
    onRings = new HashSet<>(Arrays.asList(hull.getCoordinates()));
    this.shortestEroded = shortestEroded;
  }

  /**
   * Returns the hull of these sites with its holes.
   *
   * @param ratio where the shortest edge that erodes lies between the shortest and the longest
   */
  public static Geometry cut(Polygon hull, Geometry sites, double ratio) {
    DelaunayTriangulationBuilder builder = new DelaunayTriangulationBuilder();
    builder.setSites(sites);
    List<List<QuadEdge>> triangles = new ArrayList<>();
    builder.getSubdivision().visitTriangles(edges -> triangles.add(List.of(edges)), false);
    DoubleSummaryStatistics lengths =
        triangles.stream()
            .flatMap(List::stream)
            .mapToDouble(QuadEdge::getLength)
            .summaryStatistics();
    if (ratio == 1 || triangles.isEmpty()) {
      return hull;
    }
    HullHoles holes =
        new HullHoles(hull, lengths.getMin() + ratio * (lengths.getMax() - lengths.getMin()));
    List<LinearRing> rings = new ArrayList<>();
    for (QuadEdge longest :
        triangles.stream()
            .map(edges -> Collections.max(edges, BY_LENGTH))
            .sorted(BY_LENGTH)
            .toList()) {
      if (holes.canBeginAt(longest)) {
        rings.add(hull.getFactory().createLinearRing(holes.erode(longest)));
      }
    }
    return hull.getFactory()
        .createPolygon(hull.getExteriorRing(), rings.toArray(LinearRing[]::new));
  }

  private boolean canBeginAt(QuadEdge longest) {
    return longest.getLength() >= shortestEroded
        && sides(longest).map(HullHoles::start).noneMatch(onRings::contains);
  }

  /** Returns the ring of a hole that grows from one triangle, over its longest edges first. */
  private Coordinate[] erode(QuadEdge first) {
    Map<Coordinate, Coordinate> successors = new HashMap<>();
    Queue<QuadEdge> front = new PriorityQueue<>(BY_LENGTH.reversed());
    Consumer<QuadEdge> addToRing =
        edge -> {
          onRings.add(start(edge));
          successors.put(start(edge), start(edge.lNext()));
          front.add(edge.sym());
        };
    sides(first).forEach(addToRing);
    while (!front.isEmpty() && front.element().getLength() >= shortestEroded) {
      QuadEdge edge = front.remove();
      if (!onRings.contains(start(edge.lPrev()))) {
        sides(edge).skip(1).forEach(addToRing);
      }
    }
    return Stream.iterate(start(first), successors::get)
        .limit(successors.size() + 1L)
        .toArray(Coordinate[]::new);
  }

  private static Stream<QuadEdge> sides(QuadEdge edge) {
    return Stream.of(edge, edge.lNext(), edge.lPrev());
  }

  private static Coordinate start(QuadEdge edge) {
    return edge.orig().getCoordinate();
  }

  private static double area(QuadEdge edge) {
    return Triangle.area(start(edge), start(edge.lNext()), start(edge.lPrev()));
  }
}
