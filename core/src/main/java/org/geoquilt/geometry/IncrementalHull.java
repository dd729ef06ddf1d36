package org.geoquilt.geometry;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import org.locationtech.jts.algorithm.CGAlgorithmsDD;

/**
 * An incremental convex hull. A point that lies inside the last hull is dropped after a binary
 * search; the others are kept, and are reduced by Andrew's monotone chain when they fill the array.
 *
 * <p>Law: {@link #vertices} depends only on the set of points, unless they are all in one line.
 * Then it has the two ends, and one point between them if there is any.
 */
public final class IncrementalHull {
  private static final int FIRST_CAPACITY = 4;

  /** Interleaved: the last hull, counter-clockwise, and then the points that fell outside it. */
  private double[] points = new double[2 * FIRST_CAPACITY];

  private int size;

  /** How many vertices the last hull has; 0 while it has no area. */
  private int corners;

  /** Whether fewer than three different points have come. */
  public boolean hasFewPlaces() {
    return size < 3;
  }

  /** Both ordinates must be finite. */
  public void add(double x, double y) {
    if (corners > 0 ? covers(x, y) : isKept(x, y)) {
      return;
    }
    if (2 * size == points.length) {
      reduce();
    }
    points[2 * size] = x + 0.0;
    points[2 * size++ + 1] = y + 0.0;
  }

  private boolean isKept(double x, double y) {
    for (int i = 0; i < size; i++) {
      if (points[2 * i] == x && points[2 * i + 1] == y) {
        return true;
      }
    }
    return false;
  }

  /** Finds the point's triangle in the fan from the first corner. */
  private boolean covers(double x, double y) {
    int low = 1;
    int high = corners - 1;
    while (high - low > 1) {
      int middle = (low + high) >>> 1;
      if (turn(0, middle, x, y) >= 0) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return turn(low, high, x, y) >= 0
        && (low > 1 || turn(0, 1, x, y) >= 0)
        && (high < corners - 1 || turn(high, 0, x, y) >= 0);
  }

  /** Positive if the place is to the left of the line from one point to another. */
  private int turn(int from, int to, double x, double y) {
    return CGAlgorithmsDD.orientationIndex(
        points[2 * from], points[2 * from + 1], points[2 * to], points[2 * to + 1], x, y);
  }

  private void reduce() {
    int[] sorted = new int[size];
    Arrays.setAll(sorted, i -> i);
    IntArrays.quickSort(sorted, this::compare);
    int[] kept = size < 3 ? sorted : chain(sorted);
    corners = kept.length < 3 ? 0 : kept.length;
    if (size >= 3 && corners == 0) {
      kept = new int[] {sorted[0], sorted[1], sorted[size - 1]};
    }
    double[] reduced = new double[2 * Math.max(FIRST_CAPACITY, 3 * kept.length)];
    for (size = 0; size < kept.length; size++) {
      System.arraycopy(points, 2 * kept[size], reduced, 2 * size, 2);
    }
    points = reduced;
  }

  private int compare(int a, int b) {
    int byX = Double.compare(points[2 * a], points[2 * b]);
    return byX != 0 ? byX : Double.compare(points[2 * a + 1], points[2 * b + 1]);
  }

  /** The lower chain from left to right, then the upper one back. */
  private int[] chain(int[] sorted) {
    int[] hull = new int[2 * size];
    int count = 0;
    for (int side = 0; side < 2; side++) {
      int start = count;
      for (int i = 0; i < size; i++) {
        int next = sorted[side == 0 ? i : size - 1 - i];
        while (count >= start + 2
            && turn(hull[count - 2], hull[count - 1], points[2 * next], points[2 * next + 1])
                <= 0) {
          count--;
        }
        hull[count++] = next;
      }
      count--;
    }
    return Arrays.copyOf(hull, count);
  }

  /** Interleaved x and y, starting at the least. */
  public double[] vertices() {
    reduce();
    return Arrays.copyOf(points, 2 * size);
  }

  public long bytes() {
    return Double.BYTES * (points.length + 6L);
  }
}
