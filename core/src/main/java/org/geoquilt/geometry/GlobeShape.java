package org.geoquilt.geometry;

import java.util.function.Supplier;
import org.geoquilt.geometry.EdgeDistance.Verdict;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;

/**
 * An {@link IndexedShape} on the globe. A {@link LocalPlane} decides most comparisons by its planar
 * edges, so those and its arcs are each indexed on first use. Threads may race to do so, with equal
 * results.
 */
final class GlobeShape implements IndexedShape {
  /** Places with a smaller gap coincide, whatever side they are on. */
  private static final double TOUCHING = 1e-12;

  /**
   * A bulge of up to this share of the distance leaves too little in doubt to seek a lesser one.
   */
  private static final double CLOSE = 0.002;

  /** A vertex takes about this much in the geometry, among the arcs and among the planar edges. */
  private static final long BYTES_PER_VERTEX = 140;

  /** Null for a whole shape. */
  private final PartialGiant giant;

  private final Box box;

  /** How far any edge strays, apart from the long ones of a giant. */
  private final double bulge;

  private final int vertices;
  private final Supplier<GeodesicShape> makeArcs;
  private final Supplier<PreparedShape> makeFlat;
  private volatile GeodesicShape arcs;
  private volatile PreparedShape flat;
  private volatile boolean hasNoFlat;

  GlobeShape(Geometry whole) {
    giant = null;
    box = Box.of(whole);
    bulge = Geodesy.bulge(whole);
    vertices = whole.getNumPoints();
    makeArcs = () -> Geodesy.prepare(whole);
    makeFlat = () -> PreparedShape.of(whole);
    // An edge between antipodes is an error, whether or not it is ever searched.
    arcs = bulge < Geodesy.UNBOUNDED ? null : makeArcs.get();
  }

  /** The arcs are those of the giant's known edges. */
  GlobeShape(PartialGiant giant, Supplier<GeodesicShape> arcs) {
    this.giant = giant;
    box = giant.fragments().bounds();
    bulge = giant.bulge();
    vertices = 0;
    makeArcs = arcs;
    makeFlat = giant::fragments;
  }

  private GeodesicShape arcs() {
    GeodesicShape known = arcs;
    if (known == null) {
      known = makeArcs.get();
      arcs = known;
    }
    return known;
  }

  /** Returns the shape with straight edges, or null if chains do not suit it. */
  PreparedShape flat() {
    if (flat == null && !hasNoFlat) {
      PreparedShape made = makeFlat.get();
      flat = made;
      hasNoFlat = made == null;
    }
    return flat;
  }

  /**
   * Returns a plane on which {@link #flat} stands for this shape near a box, or null. Only the
   * edges around there need be short.
   */
  LocalPlane planeFor(Metric metric, double distance, Box around, double otherBulge) {
    if (!(bulge < Geodesy.UNBOUNDED && distance > 0) || flat() == null) {
      return null;
    }
    LocalPlane plane =
        hasLongEdges() ? null : LocalPlane.of(metric, distance, around, bulge + otherBulge);
    if (plane != null && bulge < CLOSE * plane.near()) {
      return plane;
    }
    double farthest = metric.greatestGap(distance) + 2 * (bulge + otherBulge);
    Box near = Gauge.of(metric, around, farthest).widen(around, 2 * farthest);
    if (!metric.suits(near)
        || (hasLongEdges() && giant.longEdges().boxes().stream().anyMatch(near::intersects))) {
      return null;
    }
    double longest = flat().edgeTree().longestEdgeIn(near);
    double local = Math.min(bulge, Geodesy.bulge(near.widen(longest, longest), longest));
    return LocalPlane.of(metric, distance, around, local + otherBulge);
  }

  private boolean hasLongEdges() {
    return giant != null && !giant.longEdges().isEmpty();
  }

  @Override
  public double gapToEdges(double x, double y, double limit) {
    return arcs().gapToEdges(UnitVector.of(x, y), limit);
  }

  @Override
  public Side sideOf(double x, double y) {
    if (giant != null) {
      return giant.sideOnGlobe(x, y);
    }
    return arcs().isArea() && arcs().contains(UnitVector.of(x, y)) ? Side.INSIDE : Side.OUTSIDE;
  }

  @Override
  public boolean isKnownIn(Box box) {
    return giant == null || giant.isKnownIn(box);
  }

  @Override
  public double distance(double x, double y, Metric metric) {
    return switch (sideOf(x, y)) {
      case INSIDE -> 0;
      case OUTSIDE -> arcs().metresToEdges(UnitVector.of(x, y), metric.earth);
      case UNKNOWN -> gapToEdges(x, y, 1) < TOUCHING ? 0 : Double.NaN;
    };
  }

  @Override
  public double distance(IndexedShape other, Metric metric) {
    GeodesicShape theirs = ((GlobeShape) other).arcs();
    Side side = sideOfParts(theirs);
    double metres = side == Side.INSIDE ? 0 : arcs().distance(theirs, metric.earth);
    return side == Side.UNKNOWN && metres > 0 ? Double.NaN : metres;
  }

  @Override
  public Verdict compare(double x, double y, Metric metric, double distance) {
    Verdict verdict = arcs().compareToEdges(UnitVector.of(x, y), metric.earth, distance);
    return verdict == Verdict.FARTHER && sideOf(x, y) != Side.OUTSIDE
        ? Verdict.TOO_CLOSE_TO_CALL
        : verdict;
  }

  @Override
  public Verdict compare(IndexedShape other, Metric metric, double distance) {
    GlobeShape theirs = (GlobeShape) other;
    Box smaller = giant == null && box.margin() < theirs.box.margin() ? box : theirs.box;
    LocalPlane plane = planeFor(metric, distance, smaller, theirs.bulge);
    Verdict verdict =
        plane == null || theirs.flat() == null
            ? Verdict.TOO_CLOSE_TO_CALL
            : plane.compare(flat(), theirs.flat());
    return verdict == Verdict.TOO_CLOSE_TO_CALL
        ? compareArcs(theirs.arcs(), metric, distance)
        : verdict;
  }

  private Verdict compareArcs(GeodesicShape theirs, Metric metric, double distance) {
    double error = metric.error(metric.greatestGap(distance), Box.EMPTY);
    double near = metric.leastGap(distance) - error;
    double far = metric.greatestGap(distance) + error;
    Side side = sideOfParts(theirs);
    double gap = side == Side.INSIDE ? 0 : arcs().gap(theirs, near - error, far + error);
    if (gap < near) {
      return Verdict.NEARER;
    }
    return gap > far && side == Side.OUTSIDE ? Verdict.FARTHER : Verdict.TOO_CLOSE_TO_CALL;
  }

  /**
   * Whether a giant holds a part of the other. The arcs of a whole shape see to that themselves.
   */
  private Side sideOfParts(GeodesicShape other) {
    Side all = Side.OUTSIDE;
    for (int part = 0; giant != null && part < other.firstVertices.size(); part++) {
      Coordinate vertex = other.firstVertices.get(part);
      Side side = giant.sideOnGlobe(vertex.x, vertex.y);
      if (side == Side.INSIDE) {
        return side;
      }
      all = side == Side.UNKNOWN ? side : all;
    }
    return all;
  }

  @Override
  public long heapBytes() {
    return 1024 + BYTES_PER_VERTEX * vertices;
  }
}
