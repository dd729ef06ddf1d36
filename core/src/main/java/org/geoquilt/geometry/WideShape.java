package org.geoquilt.geometry;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * A shape that crosses a good part of its table's extent, and so lies on many workers.
 *
 * @param span the greater of its box's width and height
 */
public record WideShape(long homeKey, double span) {
  /** Each task carries them, for each part of each table that it reads. */
  private static final int MOST = 32;

  private static final double LEAST_SHARE_OF_EXTENT = 1.0 / 8;

  /** The widest of two lists, less those that are small beside the extent. */
  static List<WideShape> merge(List<WideShape> some, List<WideShape> others, Box extent) {
    double least = LEAST_SHARE_OF_EXTENT * spanOf(extent);
    if (others.stream().allMatch(shape -> shape.span < least)
        && (some.isEmpty() || some.getLast().span >= least)) {
      return some;
    }
    return Stream.concat(some.stream(), others.stream())
        .filter(shape -> shape.span >= least)
        .sorted(Comparator.comparingDouble(WideShape::span).reversed())
        .limit(MOST)
        .toList();
  }

  static boolean isWide(Box shape, Box extent) {
    return spanOf(shape) >= LEAST_SHARE_OF_EXTENT * spanOf(extent);
  }

  static double spanOf(Box box) {
    return Math.max(box.maxX() - box.minX(), box.maxY() - box.minY());
  }
}
