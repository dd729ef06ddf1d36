package org.geoquilt.geometry;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import net.sf.geographiclib.Geodesic;
import net.sf.geographiclib.GeodesicMask;
import org.geoquilt.geometry.ArcTree.Nearest;
import org.geoquilt.geometry.EdgeDistance.Verdict;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Polygon;

/**
 * A geography, indexed for many tests of distance. It is immutable. {@link Geodesy} says what the
 * distances mean.
 *
 * <p>Most tests are decided by the angle alone: a radian is between 6,335 and 6,400 km everywhere.
 * A pair within that 1% of the limit is decided by its chord, and only then by its geodesic.
 */
public final class GeodesicShape {
  /** Places this close, a third of a micrometre, coincide: rounding moves a place far less. */
  private static final double COINCIDENT = 5e-14 * 5e-14;

  private static final double ANYWHERE = 5;

  /** In metres. It is far more than the rounding of a chord, a geodesic or SQL's distances. */
  private static final double CHORD_ERROR = 1e-5;

  /** Below this, two terms of the series give the arc to one part in a billion. */
  private static final double SHORT_CHORD = 0.02;

  /** Places in no particular direction. A ring can hardly pass close to them all. */
  private static final List<UnitVector> LANDMARKS =
      List.of(UnitVector.of(17.3, 41.9), UnitVector.of(131.7, -11.3), UnitVector.of(-97.1, -53.7));

  /**
   * One polygon. Its inside is the side of its shell that has its holes, or else the smaller side.
   *
   * @param spread the separation from the centre within which the whole polygon lies
   * @param holdsAntipode of the centre, from which crossings are counted
   */
  private record Region(ArcTree rings, UnitVector centre, double spread, boolean holdsAntipode) {
    static Region of(ArcTree rings, List<CoordinateSequence> paths) {
      UnitVector sum = rings.start(0).times(1e-100);
      for (int arc = 0; arc < rings.size(); arc++) {
        double length = Math.sqrt(rings.start(arc).separation(rings.end(arc)));
        sum = sum.plus(length, rings.start(arc).plus(1, rings.end(arc)));
      }
      UnitVector centre = sum.unit();
      double spread = 0;
      for (int arc = 0; arc < rings.size(); arc++) {
        spread = Math.max(spread, centre.separation(rings.start(arc)));
      }
      // Only a cap smaller than a hemisphere holds the arcs between its places.
      return spread < 2 ? new Region(rings, centre, spread, false) : wide(rings, paths);
    }

    private static Region wide(ArcTree rings, List<CoordinateSequence> paths) {
      UnitVector centre =
          Collections.max(LANDMARKS, Comparator.comparingDouble(place -> gap(rings, place)))
              .times(-1);
      List<Region> each =
          paths.stream()
              .map(path -> new Region(new ArcTree(List.of(path)), centre, ANYWHERE, false))
              .toList();
      Region shell = each.getFirst();
      boolean holdsAntipode =
          each.size() == 1 ? shell.area() > 2 * Math.PI : !shell.contains(each.get(1).onRing());
      for (Region hole : each.subList(1, each.size())) {
        holdsAntipode ^= hole.contains(shell.onRing());
      }
      return new Region(rings, centre, ANYWHERE, holdsAntipode);
    }

    private static double gap(ArcTree rings, UnitVector place) {
      Nearest nearest = new Nearest(ANYWHERE, 0);
      rings.search(place, nearest);
      return nearest.separation;
    }

    /** A place of one ring where another would not touch it but by chance. */
    private UnitVector onRing() {
      int arc = 0;
      while (arc < rings.size() - 1 && rings.start(arc).separation(rings.end(arc)) < COINCIDENT) {
        arc++;
      }
      return rings.start(arc).plus(Math.E, rings.end(arc)).unit();
    }

    /** Of the side of one ring that lacks the antipode, by signed triangles from the centre. */
    private double area() {
      double sum = 0;
      for (int arc = 0; arc < rings.size(); arc++) {
        UnitVector from = rings.start(arc);
        UnitVector to = rings.end(arc);
        double across = centre.dot(UnitVector.normal(from, to));
        sum += 2 * StrictMath.atan2(across, 1 + from.dot(to) + centre.dot(from.plus(1, to)));
      }
      return Math.abs(sum);
    }

    /** Either answer may be given for a place on a ring. */
    boolean contains(UnitVector place) {
      if (centre.separation(place) > spread) {
        return false;
      }
      UnitVector normal = place.cross(place.plus(-1, centre));
      if (normal.dot(normal) < COINCIDENT) {
        normal =
            place.cross(
                Math.abs(place.z()) < 0.5 ? new UnitVector(0, 0, 1) : new UnitVector(1, 0, 0));
      }
      return (rings.crossings(place, centre.times(-1), normal.unit()) % 2 == 1) != holdsAntipode;
    }
  }

  private final Geodesic earth;
  private final List<ArcTree> trees = new ArrayList<>();
  private final List<Region> regions = new ArrayList<>();

  /** One place of each connected part, from south to north. */
  private final List<UnitVector> samples = new ArrayList<>();

  /** The same places, in degrees. */
  final List<Coordinate> firstVertices = new ArrayList<>();

  GeodesicShape(Geometry geometry, Geodesic earth) {
    this.earth = earth;
    List<CoordinateSequence> paths = new ArrayList<>();
    for (Geometry part : Geodesy.simpleParts(Irregularities.placed(geometry))) {
      List<CoordinateSequence> own = Geodesy.paths(part);
      samples.add(UnitVector.of(own.getFirst().getX(0), own.getFirst().getY(0)));
      firstVertices.add(new Coordinate(own.getFirst().getX(0), own.getFirst().getY(0)));
      if (part instanceof Polygon) {
        trees.add(new ArcTree(own));
        regions.add(Region.of(trees.getLast(), own));
      } else {
        paths.addAll(own);
      }
    }
    samples.sort(Comparator.comparingDouble(UnitVector::z));
    if (!paths.isEmpty()) {
      trees.add(new ArcTree(paths));
    }
  }

  /** The union of shapes on WGS 84, which shares their indexes. */
  GeodesicShape(List<GeodesicShape> parts) {
    earth = Geodesic.WGS84;
    for (GeodesicShape part : parts) {
      trees.addAll(part.trees);
      regions.addAll(part.regions);
      samples.addAll(part.samples);
      firstVertices.addAll(part.firstVertices);
    }
    samples.sort(Comparator.comparingDouble(UnitVector::z));
  }

  /** The edges of some fragments, as lines. */
  public static GeodesicShape ofEdges(PreparedShape fragments) {
    return Geodesy.prepare(PartialGiant.edges(fragments, new double[0]));
  }

  /** About what it takes of the heap. */
  public long heapBytes() {
    return 512 + 64L * trees.stream().mapToInt(ArcTree::size).sum() + 96L * samples.size();
  }

  /** Whether a place is at most so many metres away. */
  public boolean isWithin(double longitude, double latitude, double metres) {
    UnitVector place = UnitVector.of(longitude, latitude);
    if (contains(place)) {
      return metres >= 0;
    }
    return isWithin(searchEdges(place, searchWithin(metres)), metres);
  }

  /** False if either is empty. */
  public boolean isWithin(GeodesicShape other, double metres) {
    return isWithin(search(other, searchWithin(metres)), metres);
  }

  /** In metres; infinite if either is empty. */
  public double distance(GeodesicShape other) {
    return distance(other, earth);
  }

  double distance(GeodesicShape other, Geodesic on) {
    return metres(search(other, new Nearest(ANYWHERE, COINCIDENT)), on);
  }

  double metresToEdges(UnitVector place, Geodesic on) {
    return metres(searchEdges(place, new Nearest(ANYWHERE, COINCIDENT)), on);
  }

  /** In degrees of arc; the limit if that is less. */
  double gapToEdges(UnitVector place, double limit) {
    return degrees(searchEdges(place, new Nearest(atLeast(limit), 0)), limit);
  }

  /** Likewise to a shape, but any gap of at most {@code enough} may stand for a smaller one. */
  double gap(GeodesicShape other, double enough, double limit) {
    return degrees(search(other, new Nearest(atLeast(limit), atMost(enough))), limit);
  }

  private Nearest searchEdges(UnitVector place, Nearest nearest) {
    for (ArcTree tree : trees) {
      tree.search(place, nearest);
    }
    return nearest;
  }

  /** The separation of places so many degrees apart, or more. */
  private static double atLeast(double degrees) {
    return Math.toRadians(degrees) * Math.toRadians(degrees);
  }

  private static double atMost(double degrees) {
    double arc = Math.clamp(Math.toRadians(degrees), 0, 2);
    double chord = arc - arc * arc * arc / 24;
    return chord * chord;
  }

  private static double degrees(Nearest nearest, double limit) {
    if (nearest.first == null) {
      return limit;
    }
    double chord = Math.sqrt(nearest.separation);
    double arc =
        chord < SHORT_CHORD
            ? chord + chord * chord * chord / 24
            : 2 * Math.asin(Math.min(1, chord / 2));
    return Math.min(limit, Math.toDegrees(arc));
  }

  List<ArcTree> trees() {
    return trees;
  }

  /** Returns whether a place lies inside the shape or on one of its edges. */
  boolean covers(UnitVector place) {
    return contains(place) || searchEdges(place, searchWithin(0)).isSettled();
  }

  boolean isArea() {
    return !regions.isEmpty();
  }

  private static Nearest searchWithin(double metres) {
    // A chord is never longer than its arc, and shorter by at most a 24th of the arc's cube.
    double widest = metres / Geodesy.LEAST_RADIUS;
    double narrowest = Math.min(metres / Geodesy.GREATEST_RADIUS, 2);
    double certain = narrowest - narrowest * narrowest * narrowest / 24;
    return new Nearest(widest * widest + 2 * COINCIDENT, Math.max(certain * certain, COINCIDENT));
  }

  private boolean isWithin(Nearest nearest, double metres) {
    if (!(metres >= 0) || nearest.first == null || nearest.isSettled()) {
      return metres >= 0 && nearest.first != null;
    }
    Verdict verdict = byChord(nearest, earth, metres);
    return verdict == Verdict.TOO_CLOSE_TO_CALL
        ? metres(nearest, earth) <= metres
        : verdict == Verdict.NEARER;
  }

  /** Compares the distance from a place to the edges with another, and solves no geodesic. */
  Verdict compareToEdges(UnitVector place, Geodesic on, double metres) {
    double widest = (metres + CHORD_ERROR) / Geodesy.LEAST_RADIUS;
    Nearest nearest = searchEdges(place, new Nearest(widest * widest, COINCIDENT));
    return nearest.first == null ? Verdict.FARTHER : byChord(nearest, on, metres);
  }

  /**
   * A geodesic is no shorter than its chord through the Earth. By Schur's theorem it is no longer
   * than the arc over that chord which has the ellipsoid's least radius.
   */
  private static Verdict byChord(Nearest nearest, Geodesic on, double metres) {
    double chord = Math.sqrt(nearest.first.onSurface(on).separation(nearest.second.onSurface(on)));
    double angle = chord / Geodesy.LEAST_RADIUS;
    if (chord > metres + CHORD_ERROR) {
      return Verdict.FARTHER;
    }
    return angle < 1 && chord * (1 + angle * angle / 20) < metres - CHORD_ERROR
        ? Verdict.NEARER
        : Verdict.TOO_CLOSE_TO_CALL;
  }

  private Nearest search(GeodesicShape other, Nearest nearest) {
    if (holdsPartOf(other) || other.holdsPartOf(this)) {
      nearest.offer(samples.getFirst(), samples.getFirst());
    }
    for (ArcTree tree : trees) {
      for (ArcTree theirs : other.trees) {
        tree.search(theirs, nearest);
      }
    }
    return nearest;
  }

  private boolean holdsPartOf(GeodesicShape other) {
    List<UnitVector> places = other.samples;
    for (Region region : regions) {
      double rise = Math.sqrt(region.spread) + 1e-12;
      for (int at = other.firstSampleFrom(region.centre.z() - rise);
          at < places.size() && places.get(at).z() <= region.centre.z() + rise;
          at++) {
        if (region.contains(places.get(at))) {
          return true;
        }
      }
    }
    return false;
  }

  private int firstSampleFrom(double z) {
    int low = 0;
    for (int high = samples.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (samples.get(middle).z() < z) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  boolean contains(UnitVector place) {
    for (Region region : regions) {
      if (region.contains(place)) {
        return true;
      }
    }
    return false;
  }

  private static double metres(Nearest nearest, Geodesic on) {
    return nearest.first == null
        ? Double.POSITIVE_INFINITY
        : metres(nearest.first, nearest.second, on);
  }

  static double metres(UnitVector from, UnitVector to, Geodesic on) {
    if (on.Flattening() == 0 && from.separation(to) > COINCIDENT) {
      double apart = Math.sqrt(from.separation(to));
      double opposite = Math.sqrt(from.separation(to.times(-1)));
      return 2 * on.EquatorialRadius() * Math.atan2(apart, opposite);
    }
    return from.separation(to) <= COINCIDENT
        ? 0
        : on.Inverse(
                from.latitude(),
                from.longitude(),
                to.latitude(),
                to.longitude(),
                GeodesicMask.DISTANCE)
            .s12;
  }
}
