package org.geoquilt.expression.function.spatial.algorithm;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.expression.function.Arguments;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Point;

/**
 * Lloyd's k-means from farthest-first seeds, for ST_ClusterKMeans. As in PostGIS, a shape stands
 * for its centroid, and a point's Z counts and its M is its weight. No chance is involved, and the
 * order of the shapes has no effect.
 */
public final class KMeans {
  /** The cluster of a shape that is null or empty. */
  public static final int NONE = -1;

  private static final int MAX_ITERATIONS = 1000;

  private static final Comparator<Site> BY_PLACE =
      Comparator.comparingDouble(Site::x)
          .thenComparingDouble(Site::y)
          .thenComparingDouble(Site::z)
          .thenComparingDouble(Site::weight);

  private record Site(double x, double y, double z, double weight) {
    double squaredDistance(Site other) {
      return (x - other.x) * (x - other.x)
          + (y - other.y) * (y - other.y)
          + (z - other.z) * (z - other.z);
    }

    /** Returns the centre of mass of both. */
    Site merge(Site other) {
      double share = other.weight / (weight + other.weight);
      return new Site(
          x + share * (other.x - x),
          y + share * (other.y - y),
          z + share * (other.z - z),
          weight + other.weight);
    }
  }

  private KMeans() {}

  /** Returns each shape's cluster, from 0. There are no more clusters than different places. */
  public static int[] of(List<Geometry> shapes, long clusters) {
    Site[] given =
        shapes.stream()
            .map(shape -> shape == null || shape.isEmpty() ? null : siteOf(shape))
            .toArray(Site[]::new);
    // The order breaks ties among seeds and rounds the means, and rows arrive in any.
    int[] placed =
        IntStream.range(0, given.length)
            .filter(at -> given[at] != null)
            .boxed()
            .sorted(Comparator.comparing(at -> given[at], BY_PLACE))
            .mapToInt(at -> at)
            .toArray();
    List<Site> sites = Arrays.stream(placed).mapToObj(at -> given[at]).toList();
    int[] assigned = new int[shapes.size()];
    Arrays.fill(assigned, NONE);
    Site[] centres = sites.isEmpty() ? new Site[0] : seeds(sites, clusters);
    boolean changed = true;
    for (int iteration = 0; changed && iteration < MAX_ITERATIONS; iteration++) {
      changed = false;
      Site[] means = new Site[centres.length];
      for (int at = 0; at < placed.length; at++) {
        Site site = sites.get(at);
        int cluster = nearest(centres, site);
        changed |= assigned[placed[at]] != cluster;
        assigned[placed[at]] = cluster;
        means[cluster] = means[cluster] == null ? site : means[cluster].merge(site);
      }
      Arrays.setAll(centres, at -> Objects.requireNonNullElse(means[at], centres[at]));
    }
    return assigned;
  }

  private static Site siteOf(Geometry shape) {
    Point point = shape instanceof Point given ? given : shape.getCentroid();
    Dimensions dimensions = Dimensions.of(point);
    double weight = dimensions.hasM() ? point.getCoordinateSequence().getM(0) : 1;
    double z = dimensions.hasZ() ? point.getCoordinateSequence().getZ(0) : 0;
    if (point.isEmpty()
        || !(weight > 0 && Double.isFinite(point.getX() + point.getY() + z + weight))) {
      throw Arguments.invalid("ST_ClusterKMeans needs finite coordinates, and an M above 0");
    }
    return new Site(point.getX(), point.getY(), z, weight);
  }

  /** The first seed is the westernmost site, and each next one the farthest from all before it. */
  private static Site[] seeds(List<Site> sites, long count) {
    List<Site> seeds = new ArrayList<>();
    double[] gaps = new double[sites.size()];
    Arrays.fill(gaps, Double.POSITIVE_INFINITY);
    Site next = sites.getFirst();
    while (next != null && seeds.size() < count) {
      seeds.add(next);
      next = null;
      double widest = 0;
      for (int at = 0; at < gaps.length; at++) {
        gaps[at] = Math.min(gaps[at], sites.get(at).squaredDistance(seeds.getLast()));
        if (gaps[at] > widest) {
          widest = gaps[at];
          next = sites.get(at);
        }
      }
    }
    return seeds.toArray(Site[]::new);
  }

  private static int nearest(Site[] centres, Site site) {
    int best = 0;
    for (int at = 1; at < centres.length; at++) {
      if (site.squaredDistance(centres[at]) < site.squaredDistance(centres[best])) {
        best = at;
      }
    }
    return best;
  }
}
