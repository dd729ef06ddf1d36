package org.geoquilt.geometry;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.locationtech.jts.algorithm.CGAlgorithmsDD;
import org.locationtech.jts.algorithm.Orientation;
import org.locationtech.jts.algorithm.PointLocation;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Dimension;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.LinearRing;
import org.locationtech.jts.geom.Polygon;

/**
 * An intersection, a difference or a union from {@link Crossings}, after Weiler and Atherton: each
 * outline is cut at the crossings, and the pieces on the right side of the other are joined.
 *
 * <p>Law: for whole shapes the result is OverlayNG's, vertex for vertex, except that points are
 * sorted. So nothing that is computed from it shows which of the two made it.
 */
public final class CrossingOverlay {
  /** The test for holes compares all rings, so a result that may have more is left to OverlayNG. */
  private static final int MOST_CROSSINGS = 2048;

  private final Crossings crossings;
  private final GeometryFactory factory;
  private final Coordinate[] places;
  private final List<Piece> pieces = new ArrayList<>();

  /** The crossings are the first nodes, and the starts of chains follow. */
  private int nodes;

  /** A run of a chain between two nodes. */
  private record Piece(int from, List<Coordinate> path, int to) {}

  private CrossingOverlay(Crossings crossings) {
    this.crossings = crossings;
    factory = crossings.first.factory;
    nodes = crossings.size();
    places = new Coordinate[nodes];
    double[] firstXy = crossings.first.chains.xy;
    double[] secondXy = crossings.second.chains.xy;
    for (int node = 0; node < nodes; node++) {
      int one = crossings.firstEdges.getInt(node);
      int other = crossings.secondEdges.getInt(node);
      places[node] =
          CGAlgorithmsDD.intersection(
              vertex(firstXy, one),
              vertex(firstXy, one + 2),
              vertex(secondXy, other),
              vertex(secondXy, other + 2));
    }
  }

  /** Returns null if a line is not simple, or if the result has very many parts. */
  public static Geometry intersection(Crossings crossings) {
    return crossings.size() > MOST_CROSSINGS
        ? null
        : new CrossingOverlay(crossings).overlay(true, true);
  }

  /** Returns the first shape without the second, or null as above, or if the second is a line. */
  public static Geometry difference(Crossings crossings) {
    return crossings.second.isArea() && crossings.size() <= MOST_CROSSINGS
        ? new CrossingOverlay(crossings).overlay(false, true)
        : null;
  }

  /** Returns the union of two whole areas, or null as above, or for any other shapes. */
  public static Geometry union(Crossings crossings) {
    boolean areWholeAreas =
        Stream.of(crossings.first, crossings.second)
            .allMatch(outline -> outline.isArea() && !outline.isPartial());
    return areWholeAreas && crossings.size() <= MOST_CROSSINGS
        ? new CrossingOverlay(crossings).overlay(false, false)
        : null;
  }

  /** Each flag says whether the pieces of one outline are kept that lie inside the other. */
  private Geometry overlay(boolean firstInside, boolean secondInside) {
    Outline first = crossings.first;
    Outline second = crossings.second;
    if (!first.isSimple() || !second.isSimple() || Arrays.asList(places).contains(null)) {
      return null;
    } else if (!first.isArea() && !second.isArea()) {
      return together(Stream.of(places).sorted().map(factory::createPoint).toList(), Dimension.L);
    }
    if (second.isArea()) {
      cut(first, crossings.firstEdges, second, firstInside);
    }
    if (first.isArea()) {
      cut(second, crossings.secondEdges, first, secondInside);
    }
    if (first.isArea() && second.isArea()) {
      return polygons();
    }
    List<Geometry> lines = new ArrayList<>();
    for (Piece piece : pieces) {
      lines.add(factory.createLineString(piece.path.toArray(Coordinate[]::new)));
    }
    return together(lines, Dimension.L);
  }

  private Geometry together(List<? extends Geometry> parts, int dimensionIfNone) {
    return parts.isEmpty() ? factory.createEmpty(dimensionIfNone) : factory.buildGeometry(parts);
  }

  /** Adds the pieces of an outline that lie on one side of an area. */
  private void cut(Outline own, IntArrayList edges, Outline area, boolean keepsInside) {
    double[] xy = own.chains.xy;
    int[] order = alongChains(xy, edges);
    int next = 0;
    int at = 0;
    for (int end : own.chains.chainEnds()) {
      boolean isKept = area.holds(xy[at], xy[at + 1]) == keepsInside;
      int start = nodes++;
      int from = start;
      List<Coordinate> path = new ArrayList<>();
      for (; at < 2 * end; at += 2) {
        if (isKept) {
          path.add(vertex(xy, at));
        }
        for (; next < order.length && edges.getInt(order[next]) == at; next++) {
          path.add(places[order[next]]);
          if (isKept) {
            pieces.add(new Piece(from, path, order[next]));
            path = new ArrayList<>();
          }
          from = order[next];
          isKept = !isKept;
        }
      }
      if (isKept) {
        pieces.add(new Piece(from, path, start));
      }
    }
  }

  private int[] alongChains(double[] xy, IntArrayList edges) {
    int[] order = new int[edges.size()];
    Arrays.setAll(order, node -> node);
    IntArrays.quickSort(
        order,
        (one, other) -> {
          int edge = edges.getInt(one);
          return edge != edges.getInt(other)
              ? Integer.compare(edge, edges.getInt(other))
              : Double.compare(
                  places[one].distance(vertex(xy, edge)), places[other].distance(vertex(xy, edge)));
        });
    return order;
  }

  /** Two pieces meet at each node, so following them makes rings. */
  private Geometry polygons() {
    // The sum of the numbers of a node's two pieces gives either from the other.
    int[] sums = new int[nodes];
    for (int piece = 0; piece < pieces.size(); piece++) {
      sums[pieces.get(piece).from] += piece;
      sums[pieces.get(piece).to] += piece;
    }
    boolean[] used = new boolean[pieces.size()];
    List<Ring> rings = new ArrayList<>();
    for (int first = 0; first < used.length; first++) {
      List<Coordinate> ring = new ArrayList<>();
      for (int at = first, node = pieces.get(first).from; !used[at]; at = sums[node] - at) {
        used[at] = true;
        Piece piece = pieces.get(at);
        List<Coordinate> path = piece.from == node ? piece.path : piece.path.reversed();
        for (int vertex = 0; vertex < path.size() - 1; vertex++) {
          ring.add(path.get(vertex));
        }
        node = piece.from == node ? piece.to : piece.from;
      }
      if (!ring.isEmpty()) {
        rings.add(new Ring(ring, pieces.get(first).path.size()));
      }
    }
    return rings.size() > MOST_CROSSINGS ? null : together(nested(rings), Dimension.A);
  }

  /** A closed path of the result, which meets no other. */
  private static final class Ring {
    final Coordinate[] vertices;
    final Envelope envelope = new Envelope();
    final List<LinearRing> holes = new ArrayList<>(0);

    /** How many of the other rings lie around this one. */
    int depth;

    private final int firstPiece;

    Ring(List<Coordinate> path, int firstPiece) {
      this.firstPiece = firstPiece;
      vertices = path.toArray(new Coordinate[path.size() + 1]);
      vertices[path.size()] = vertices[0];
      path.forEach(envelope::expandToInclude);
    }

    boolean surrounds(Ring other) {
      return !equals(other)
          && envelope.covers(other.envelope)
          && PointLocation.isInRing(other.vertices[0], vertices);
    }

    /**
     * As in OverlayNG, it has the area on its right, and starts at its first piece's second vertex.
     */
    LinearRing oriented(GeometryFactory factory) {
      int size = vertices.length - 1;
      boolean isReversed = Orientation.isCCW(vertices) == (depth % 2 == 0);
      Coordinate[] ordered = new Coordinate[size + 1];
      for (int at = 0; at <= size; at++) {
        ordered[at] = vertices[(isReversed ? size + firstPiece - 2 - at : at + 1) % size];
      }
      return factory.createLinearRing(ordered);
    }
  }

  /** A ring inside an odd number of others is a hole in the innermost of those. */
  private List<Polygon> nested(List<Ring> rings) {
    for (Ring ring : rings) {
      for (Ring other : rings) {
        ring.depth += other.surrounds(ring) ? 1 : 0;
      }
    }
    for (Ring ring : rings) {
      for (Ring other : ring.depth % 2 == 0 ? List.<Ring>of() : rings) {
        if (other.depth == ring.depth - 1 && other.surrounds(ring)) {
          other.holes.add(ring.oriented(factory));
        }
      }
    }
    List<Polygon> polygons = new ArrayList<>();
    for (Ring ring : rings) {
      if (ring.depth % 2 == 0) {
        polygons.add(
            factory.createPolygon(ring.oriented(factory), ring.holes.toArray(LinearRing[]::new)));
      }
    }
    return polygons;
  }

  private static Coordinate vertex(double[] xy, int at) {
    return new Coordinate(xy[at], xy[at + 1]);
  }
}
