package org.geoquilt.expression.function.spatial.algorithm;

import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.geoquilt.expression.function.Arguments;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.index.strtree.STRtree;

/**
 * Density-based clusters of shapes (DBSCAN). A shape is <em>core</em> if it has so many within the
 * distance, itself included, and core shapes within the distance share a cluster. Any other shape
 * joins its earliest core neighbour, as in PostGIS: by rank, and then by place. Clusters are
 * numbered by their least core shapes, so the order among shapes of one rank decides nothing.
 */
public final class Dbscan {
  /** The cluster of a shape that is in none. */
  public static final int NOISE = -1;

  /** Those that are not empty, in the order of their places. */
  private final List<Geometry> shapes;

  private final double distance;
  private final STRtree index = new STRtree();
  private final PreparedPair pair = new PreparedPair();

  private Dbscan(List<Geometry> shapes, double distance) {
    this.shapes = shapes;
    this.distance = distance;
    IntStream.range(0, shapes.size())
        .forEach(i -> index.insert(shapes.get(i).getEnvelopeInternal(), i));
  }

  /**
   * The cluster of each shape, from 0.
   *
   * @param shapes some may be null
   */
  public static int[] of(
      List<Geometry> shapes, int[] ranks, double distance, long leastNeighbours) {
    if (!(distance >= 0)) {
      throw Arguments.invalid("the distance must not be negative");
    } else if (shapes.stream().allMatch(shape -> shape == null || shape instanceof Point)) {
      PointDbscan points =
          new PointDbscan(
              ordinates(shapes, Point::getX),
              ordinates(shapes, Point::getY),
              ranks,
              distance,
              leastNeighbours);
      return IntStream.range(0, shapes.size()).map(points::clusterOf).toArray();
    }
    List<Integer> byPlace =
        IntStream.range(0, shapes.size())
            .filter(i -> shapes.get(i) != null && !shapes.get(i).isEmpty())
            .boxed()
            .sorted((a, b) -> shapes.get(a).compareTo(shapes.get(b)))
            .toList();
    int[] found =
        new Dbscan(byPlace.stream().map(shapes::get).toList(), distance)
            .clusters(byPlace.stream().mapToInt(i -> ranks[i]).toArray(), leastNeighbours);
    int[] clusters = new int[shapes.size()];
    Arrays.fill(clusters, NOISE);
    IntStream.range(0, found.length).forEach(i -> clusters[byPlace.get(i)] = found[i]);
    return clusters;
  }

  private static double[] ordinates(List<Geometry> points, ToDoubleFunction<Point> axis) {
    return points.stream()
        .mapToDouble(
            each -> each == null || each.isEmpty() ? Double.NaN : axis.applyAsDouble((Point) each))
        .toArray();
  }

  /** A distance is measured only if it can change something. */
  private int[] clusters(int[] ranks, long leastNeighbours) {
    boolean[] core = new boolean[shapes.size()];
    for (int shape = 0; shape < core.length; shape++) {
      core[shape] = hasNeighbours(shape, leastNeighbours);
    }
    int[] earliestCore = new int[shapes.size()];
    Arrays.fill(earliestCore, -1);
    DisjointSets sets = new DisjointSets(shapes.size());
    for (int shape = 0; shape < core.length; shape++) {
      for (int other : core[shape] ? candidates(shape) : List.<Integer>of()) {
        if (core[other]) {
          if (other > shape && sets.find(shape) != sets.find(other) && areNear(shape, other)) {
            sets.union(shape, other);
          }
        } else if ((earliestCore[other] < 0 || ranks[shape] < ranks[earliestCore[other]])
            && areNear(shape, other)) {
          earliestCore[other] = shape;
        }
      }
    }
    int[] clusters = sets.numbers(shape -> core[shape]);
    for (int shape = 0; shape < core.length; shape++) {
      if (earliestCore[shape] >= 0) {
        clusters[shape] = clusters[earliestCore[shape]];
      }
    }
    return clusters;
  }

  private boolean hasNeighbours(int shape, long least) {
    long found = 1;
    for (Iterator<Integer> others = candidates(shape).iterator();
        found < least && others.hasNext(); ) {
      found += areNear(shape, others.next()) ? 1 : 0;
    }
    return found >= least;
  }

  /** The other shapes whose boxes are near. */
  private List<Integer> candidates(int shape) {
    Envelope reach = shapes.get(shape).getEnvelopeInternal();
    // A little more, since a distance is rounded.
    reach.expandBy(Math.nextUp(distance));
    List<?> found = index.query(reach);
    return found.stream().map(Integer.class::cast).filter(other -> other != shape).toList();
  }

  private boolean areNear(int shape, int other) {
    return pair.of(shapes.get(shape), shapes.get(other)).distance() <= distance;
  }
}
