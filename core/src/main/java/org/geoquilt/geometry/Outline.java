package org.geoquilt.geometry;

import java.util.Arrays;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.Lineal;
import org.locationtech.jts.geom.Location;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.geom.Polygonal;

/**
 * The lines or rings of a shape without repeated vertices, from which {@link Contacts} and {@link
 * Crossings} are found. An outline of a giant area has only its edges in a window, and speaks for
 * it there.
 */
public final class Outline {
  /** The <em>clearance</em> is this share of the coordinates, far more than their rounding. */
  private static final double CLEARANCE = 0x1p-40;

  /** Between these sizes, products of lengths neither overflow nor underflow. */
  private static final double LEAST_MAGNITUDE = 1e-50;

  private static final double GREATEST_MAGNITUDE = 1e50;

  /** A shape must be so many times as large as its clearance. */
  private static final double LEAST_SIZE = 1024;

  /** A window with more edges is no longer small, and the whole giant is indexed instead. */
  private static final int MOST_WINDOW_EDGES = 1 << 15;

  private static final int SWEEP_STEPS = 1 << 24;

  final PreparedFragment chains;
  final GeometryFactory factory;

  /** The giant's fragments around the window, or null for a whole shape. */
  private final PreparedShape giant;

  /** Edges and vertices that are farther apart than this keep clear of each other. */
  final double clearance;

  // These are found on first use. Threads may race to do so, with equal results.
  private volatile Boolean isSimple;
  private volatile Set<Coordinate> oddEnds;

  private Outline(Fragment chains, Box box, PreparedShape giant, GeometryFactory factory) {
    this.chains = new PreparedFragment(chains, box);
    this.giant = giant;
    this.factory = factory;
    double magnitude = box.magnitude();
    for (int at = 0; giant != null && at < this.chains.xy.length; at++) {
      magnitude = Math.max(magnitude, Math.abs(this.chains.xy[at]));
    }
    clearance = CLEARANCE * magnitude;
  }

  /** Returns null unless the shape is lines or polygons that chains suit, and none is a point. */
  public static Outline of(Geometry shape) {
    boolean isOneChain =
        shape instanceof LineString
            || (shape instanceof Polygon polygon && polygon.getNumInteriorRing() == 0);
    return (shape instanceof Lineal || shape instanceof Polygonal)
            && suits(Box.of(shape))
            && (isOneChain || EdgeChains.suit(shape))
        ? ofValid(shape)
        : null;
  }

  /** The same for lines or polygons that chains are known to suit. */
  public static Outline ofValid(Geometry shape) {
    if (shape.getSRID() != shape.getFactory().getSRID() || !suits(Box.of(shape))) {
      return null;
    }
    Fragment given = EdgeChains.of(shape);
    double[] xy = given.coordinates();
    int[] ends = given.chainEnds();
    int kept = 0;
    for (int chain = 0, at = 0; chain < ends.length; chain++) {
      int first = kept;
      for (; at < 2 * ends[chain]; at += 2) {
        if (Double.isNaN(xy[at] + xy[at + 1])) {
          return null;
        } else if (kept == first || xy[at] != xy[kept - 2] || xy[at + 1] != xy[kept - 1]) {
          // Adding zero turns -0 into 0.
          xy[kept++] = xy[at] + 0.0;
          xy[kept++] = xy[at + 1] + 0.0;
        }
      }
      if (kept - first < 4) {
        return null;
      }
      ends[chain] = kept / 2;
    }
    Fragment chains =
        new Fragment(Cell.ROOT, given.dimension(), false, Arrays.copyOf(xy, kept), ends);
    return new Outline(chains, Box.of(shape), null, shape.getFactory());
  }

  /** Returns the box in which a giant must be known, to be compared with this shape. */
  public Box window() {
    double margin = 4 * clearance;
    return chains.box.widen(margin, margin);
  }

  /** Returns the same for a point. */
  public static Box window(double x, double y) {
    Box point = new Box(x, y, x, y);
    return point.widen(4 * CLEARANCE * point.magnitude(), 4 * CLEARANCE * point.magnitude());
  }

  /**
   * Returns the outline of a giant area in another shape's {@link #window}, or null if its edges
   * branch there. It depends on the area and the window alone, and not on the fragments.
   *
   * @param area has at least all its fragments that meet the window
   */
  public static Outline of(PreparedShape area, Box window, GeometryFactory factory) {
    NavigableMap<Coordinate, Coordinate> edges = new TreeMap<>();
    if (area.any(window, fragment -> !addEdges(fragment, window, edges))) {
      return null;
    }
    EdgeChains chains = new EdgeChains(edges.size() + 1);
    Set<Coordinate> openStarts = new TreeSet<>(edges.keySet());
    edges.values().forEach(openStarts::remove);
    openStarts.forEach(start -> moveChain(start, edges, chains));
    while (!edges.isEmpty()) {
      moveChain(edges.firstKey(), edges, chains);
    }
    return new Outline(chains.toFragment(Cell.ROOT, 2, false), window, area, factory);
  }

  /**
   * Fragments share edges. Returns false if two different ones begin at one place, or there are too
   * many.
   */
  private static boolean addEdges(
      PreparedFragment fragment, Box window, Map<Coordinate, Coordinate> edges) {
    Set<Coordinate> own = new TreeSet<>();
    double[] xy = fragment.xy;
    return !fragment.anyEdge(
        window,
        edge -> {
          Coordinate start = new Coordinate(xy[edge] + 0.0, xy[edge + 1] + 0.0);
          Coordinate end = new Coordinate(xy[edge + 2] + 0.0, xy[edge + 3] + 0.0);
          return !start.equals2D(end)
              && EdgePredicates.touches(xy, edge, window)
              && !(own.add(start)
                  && edges.computeIfAbsent(start, _ -> end).equals2D(end)
                  && edges.size() <= MOST_WINDOW_EDGES);
        });
  }

  private static void moveChain(
      Coordinate start, Map<Coordinate, Coordinate> edges, EdgeChains chains) {
    for (Coordinate at = start; at != null; at = edges.remove(at)) {
      chains.addVertex(at.x, at.y);
    }
    chains.endChain();
  }

  /** Whether a shape in this box can be compared by its outline. */
  public static boolean suits(Box box) {
    return !box.isEmpty()
        && box.margin() > LEAST_SIZE * CLEARANCE * box.magnitude()
        && box.magnitude() > LEAST_MAGNITUDE
        && box.magnitude() < GREATEST_MAGNITUDE;
  }

  int vertices() {
    return chains.xy.length / 2;
  }

  public int srid() {
    return factory.getSRID();
  }

  public boolean isArea() {
    return chains.isArea;
  }

  /** Whether this is only a window on a giant, the rest of which lies outside the other shape. */
  boolean isPartial() {
    return giant != null;
  }

  /** Whether this is an area with the point inside. A point on an edge counts as nudged. */
  boolean holds(double x, double y) {
    return isArea()
        && chains.box.contains(x, y)
        && (giant == null ? chains.isInside(x, y) : giant.holds(x, y));
  }

  boolean isOnChains(double x, double y) {
    return chains.box.contains(x, y)
        && chains.anyEdge(new Box(x, y, x, y), edge -> EdgePredicates.holds(chains.xy, edge, x, y));
  }

  /** Locates a point of the chains. The boundary of lines is where an odd number of them end. */
  int placeOnChains(double x, double y) {
    return isArea() || oddEnds().contains(new Coordinate(x + 0.0, y + 0.0))
        ? Location.BOUNDARY
        : Location.INTERIOR;
  }

  private Set<Coordinate> oddEnds() {
    Set<Coordinate> ends = oddEnds;
    if (ends == null) {
      ends = new HashSet<>(4);
      int start = 0;
      for (int end : chains.chainEnds()) {
        for (int at : new int[] {start, 2 * end - 2}) {
          Coordinate place = new Coordinate(chains.xy[at], chains.xy[at + 1]);
          if (!ends.remove(place)) {
            ends.add(place);
          }
        }
        start = 2 * end;
      }
      oddEnds = ends;
    }
    return ends;
  }

  /** About what it takes of the heap, once it has been used. */
  public long heapBytes() {
    return 512 + 12L * chains.xy.length + (isArea() ? 0 : 160L * chains.chainEnds().length);
  }

  /** Whether a chain, given by the offsets of its first and last x, ends where it begins. */
  private boolean isClosed(int first, int last) {
    return chains.xy[first] == chains.xy[last] && chains.xy[first + 1] == chains.xy[last + 1];
  }

  /** Whether all edges keep clear of each other, but where one follows another. */
  public boolean isSimple() {
    if (isSimple == null) {
      isSimple = findWhetherSimple();
    }
    return isSimple;
  }

  /** Sweeps from west to east, and compares the edges whose boxes meet. */
  private boolean findWhetherSimple() {
    double[] xy = chains.xy;
    int[] following = new int[vertices()];
    int first = 0;
    for (int end : chains.chainEnds()) {
      for (int vertex = first; vertex < end - 2; vertex++) {
        following[vertex] = 2 * vertex + 2;
      }
      following[end - 2] = isClosed(2 * first, 2 * end - 2) ? 2 * first : -1;
      first = end;
    }
    long[] order = fromTheWest();
    for (int at = 0; at < order.length; at++) {
      int edge = (int) order[at];
      int next = following[edge / 2];
      if (next >= 0 && EdgeContact.foldsBack(xy, edge, next, clearance)) {
        return false;
      }
      Box near = EdgePredicates.box(xy, edge).widen(clearance, clearance);
      long last = sweepKey(near.maxX(), Integer.MAX_VALUE);
      for (int later = at + 1; later < order.length && order[later] <= last; later++) {
        int other = (int) order[later];
        if (EdgePredicates.near(xy, other, near)
            && other != next
            && following[other / 2] != edge
            && EdgeContact.of(xy, edge, xy, other, clearance) != EdgeContact.APART) {
          return false;
        }
      }
    }
    return true;
  }

  private long[] fromTheWest() {
    long[] order = new long[chains.edges.length];
    for (int at = 0; at < order.length; at++) {
      int edge = chains.edges[at];
      order[at] = sweepKey(Math.min(chains.xy[edge], chains.xy[edge + 2]), edge);
    }
    Arrays.sort(order);
    return order;
  }

  /** The high half never falls as x rises, and the low half is the edge. */
  private long sweepKey(double x, int edge) {
    double share = (x - chains.box.minX()) / chains.box.margin();
    return (long) (int) (share * SWEEP_STEPS) << Integer.SIZE | edge;
  }
}
