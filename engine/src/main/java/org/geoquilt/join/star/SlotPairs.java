package org.geoquilt.join.star;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Iterator;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.operator.key.RowsByCode;

/**
 * Some pairs of a point with a tuple of its slot. An array that is null stands for all the rows of
 * its side, in order.
 */
record SlotPairs(int size, int[] points, int[] tuples) {

  /** Returns all pairs of two factors. Each point must have a tuple. */
  static Iterator<SlotPairs> of(Factor points, Factor tuples, int slotCount) {
    int[] tupleOfSlot = new int[slotCount];
    Arrays.fill(tupleOfSlot, -1);
    int[] slots = tuples.slots();
    IntArrayList further = new IntArrayList();
    for (int tuple = 0; tuple < slots.length; tuple++) {
      if (tupleOfSlot[slots[tuple]] < 0) {
        tupleOfSlot[slots[tuple]] = tuple;
      } else {
        further.add(tuple);
      }
    }
    // The points need no sorting, and no copy, to be paired with their first tuples.
    SlotPairs firsts =
        new SlotPairs(points.size(), null, RowNumbers.take(tupleOfSlot, points.slots()));
    return further.isEmpty()
        ? Iterators.singletonIterator(firsts)
        : Iterators.concat(
            Iterators.singletonIterator(firsts),
            byTuple(points.slots(), slotCount, slots, further.toIntArray()));
  }

  /** Sorts the points that some tuples are paired with by their slots. */
  private static RowsByCode sort(int[] slotOfPoint, int slotCount, int[] slotOfTuple, int[] some) {
    boolean[] isWanted = new boolean[slotCount];
    for (int tuple : some) {
      isWanted[slotOfTuple[tuple]] = true;
    }
    int[] wanted = pointsOf(isWanted, slotOfPoint);
    RowsByCode sorted = RowsByCode.of(RowNumbers.take(slotOfPoint, wanted), slotCount);
    return new RowsByCode(sorted.starts(), RowNumbers.take(wanted, sorted.rows()));
  }

  /** Returns the points whose slots are wanted. */
  static int[] pointsOf(boolean[] isWanted, int[] slotOfPoint) {
    int[] kept = new int[slotOfPoint.length];
    int count = 0;
    for (int point = 0; point < slotOfPoint.length; point++) {
      kept[count] = point;
      count += isWanted[slotOfPoint[point]] ? 1 : 0;
    }
    return count == kept.length ? kept : Arrays.copyOf(kept, count);
  }

  /** A tuple's pairs are consecutive, so that a grouping by shapes sees runs. */
  private static Iterator<SlotPairs> byTuple(
      int[] slotOfPoint, int slotCount, int[] slotOfTuple, int[] some) {
    RowsByCode points = sort(slotOfPoint, slotCount, slotOfTuple, some);
    int[] starts = points.starts();
    int[] sorted = points.rows();
    return new AbstractIterator<>() {
      private int next;

      @Override
      protected SlotPairs computeNext() {
        int size = 0;
        int end = next;
        for (; end < some.length && size < Batch.TARGET_ROWS; end++) {
          int slot = slotOfTuple[some[end]];
          size += starts[slot + 1] - starts[slot];
        }
        if (size == 0) {
          return endOfData();
        }
        int[] ofPoints = new int[size];
        int[] ofTuples = new int[size];
        for (int at = 0; next < end; next++) {
          int slot = slotOfTuple[some[next]];
          int count = starts[slot + 1] - starts[slot];
          System.arraycopy(sorted, starts[slot], ofPoints, at, count);
          Arrays.fill(ofTuples, at, at + count, some[next]);
          at += count;
        }
        return new SlotPairs(size, ofPoints, ofTuples);
      }
    };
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
