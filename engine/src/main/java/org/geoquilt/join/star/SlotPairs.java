package org.geoquilt.join.star;

import org.geoquilt.data.vector.RowNumbers;

/**
 * Some pairs of a point with a tuple of its slot. An array that is null stands for all the rows of
 * its side, in order.
 *
 * @param usesAllTuples whether the tuples are listed, and each row of their side equals one of them
 */
record SlotPairs(int size, int[] points, int[] tuples, boolean usesAllTuples) {

  SlotPairs(int size, int[] points, int[] tuples) {
    this(size, points, tuples, false);
  }

  /** Returns some array that has a place for each pair. */
  int[] anyArray(Factor ofPoints) {
    return points == null ? ofPoints.slots() : points;
  }

  SlotPairs take(int[] positions) {
    return positions.length == size
        ? this
        : new SlotPairs(
            positions.length,
            points == null ? positions : RowNumbers.take(points, positions),
            tuples == null ? positions : RowNumbers.take(tuples, positions));
  }
}
