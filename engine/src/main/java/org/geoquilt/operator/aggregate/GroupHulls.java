package org.geoquilt.operator.aggregate;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.expression.function.spatial.algorithm.ShapeChecks;
import org.geoquilt.geometry.IncrementalHull;

/**
 * The convex hulls of many groups. A group's first vertices are only listed, in arrays that all
 * share, so that millions of small groups need no objects. One with more gets a hull of its own.
 */
final class GroupHulls {
  private static final int MOST_LISTED = 12;

  // A group's header: how many vertices it has listed, the position of the last, and their SRID.
  private static final int COUNT = 0;
  private static final int LAST = 1;
  private static final int SRID = 2;
  private static final int HEADER = 3;

  /** In place of a count: the group has a hull. */
  private static final int HAS_HULL = -1;

  private final DoubleArrayList ordinates = new DoubleArrayList();
  private final IntArrayList previous = new IntArrayList();
  private int[] headers = {};
  private IncrementalHull[] hulls = {};
  private long hullBytes;

  @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the reads.
  private int prefetched;

  void grow(int capacity) {
    headers = Arrays.copyOf(headers, HEADER * capacity);
    hulls = Arrays.copyOf(hulls, capacity);
  }

  /** Reads the groups' headers, whose cache misses overlap here and would not in {@link #add}. */
  void prefetch(int[] groups) {
    int sum = 0;
    for (int group : groups) {
      sum += count(group);
    }
    prefetched = sum;
  }

  /** Both ordinates must be finite. It fails if the group's other vertices have another SRID. */
  void add(int group, double x, double y, int srid) {
    int count = count(group);
    if (count != 0 && srid(group) != srid) {
      ShapeChecks.requireSameSrid(
          Geometries.point(x, y, srid(group)), Geometries.point(x, y, srid));
    }
    if (count == HAS_HULL) {
      hullBytes -= hulls[group].bytes();
      hulls[group].add(x, y);
      hullBytes += hulls[group].bytes();
      return;
    }
    ordinates.add(x);
    ordinates.add(y);
    previous.add(headers[HEADER * group + LAST]);
    headers[HEADER * group + COUNT] = count + 1;
    headers[HEADER * group + LAST] = previous.size() - 1;
    headers[HEADER * group + SRID] = srid;
    if (count == MOST_LISTED) {
      hulls[group] = hull(group);
      hullBytes += hulls[group].bytes();
      headers[HEADER * group + COUNT] = HAS_HULL;
    }
  }

  private int count(int group) {
    return headers[HEADER * group + COUNT];
  }

  int srid(int group) {
    return headers[HEADER * group + SRID];
  }

  /** Whether more than one vertex has been added, equal or not. */
  boolean hasSeveralVertices(int group) {
    return count(group) > 1 || count(group) == HAS_HULL;
  }

  /** False only if the group has three different vertices. */
  boolean mayHaveFewPlaces(int group) {
    return count(group) != HAS_HULL || hulls[group].hasFewPlaces();
  }

  /** For reading only. */
  IncrementalHull hull(int group) {
    if (count(group) == HAS_HULL) {
      return hulls[group];
    }
    IncrementalHull hull = new IncrementalHull();
    int at = headers[HEADER * group + LAST];
    for (int left = count(group); left > 0; left--, at = previous.getInt(at)) {
      hull.add(ordinates.getDouble(2 * at), ordinates.getDouble(2 * at + 1));
    }
    return hull;
  }

  long bytes() {
    return hullBytes
        + (long) Integer.BYTES * (headers.length + hulls.length + previous.elements().length)
        + (long) Double.BYTES * ordinates.elements().length;
  }
}
