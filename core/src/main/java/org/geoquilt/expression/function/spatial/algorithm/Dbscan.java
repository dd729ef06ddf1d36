package org.geoquilt.expression.function.spatial.algorithm;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.expression.function.Arguments;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.index.strtree.STRtree;

/** Density-based clusters of shapes (DBSCAN). */
public final class Dbscan {
  /** The cluster of a shape that is in none. */
  public static final int NOISE = -1;

  private final List<Geometry> shapes;
  private final double distance;
  private final STRtree index = new STRtree();

  private Dbscan(List<Geometry> shapes, double distance) {
    if (!(distance >= 0)) {
      throw Arguments.invalid("the distance must not be negative");
    }
    this.shapes = shapes;
    this.distance = distance;
    present().forEach(i -> index.insert(shapes.get(i).getEnvelopeInternal(), i));
  }

  /**
   * The cluster of each shape, from 0. A cluster grows from each shape that has so many within the
   * distance, itself included. The shapes' places decide the numbers, and their order does not.
   *
   * @param shapes some may be null
   */
  public static int[] of(List<Geometry> shapes, double distance, long leastNeighbours) {
    Dbscan clusters = new Dbscan(shapes, distance);
    int[] cluster = new int[shapes.size()];
    Arrays.fill(cluster, NOISE);
    int count = 0;
    for (int seed :
        clusters.present().sorted((a, b) -> shapes.get(a).compareTo(shapes.get(b))).toList()) {
      count +=
          cluster[seed] == NOISE && clusters.grow(seed, count, leastNeighbours, cluster) ? 1 : 0;
    }
    return cluster;
  }

  private Stream<Integer> present() {
    return IntStream.range(0, shapes.size())
        .filter(i -> shapes.get(i) != null && !shapes.get(i).isEmpty())
        .boxed();
  }

  /** Whether the seed had enough neighbours to start a cluster. */
  private boolean grow(int seed, int number, long leastNeighbours, int[] cluster) {
    Deque<Integer> open = new ArrayDeque<>(List.of(seed));
    while (!open.isEmpty()) {
      List<Integer> near = neighbours(shapes.get(open.pop()));
      for (int other : near.size() >= leastNeighbours ? near : List.<Integer>of()) {
        if (cluster[other] == NOISE) {
          cluster[other] = number;
          open.push(other);
        }
      }
    }
    return cluster[seed] == number;
  }

  private List<Integer> neighbours(Geometry shape) {
    Envelope reach = shape.getEnvelopeInternal();
    reach.expandBy(distance);
    List<?> candidates = index.query(reach);
    return candidates.stream()
        .map(Integer.class::cast)
        .filter(i -> shape.isWithinDistance(shapes.get(i), distance))
        .toList();
  }
}
