package org.geoquilt.join.star;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Iterator;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.aggregate.WeightedRows;
import org.geoquilt.operator.key.RowsByCode;

/**
 * Gives a pass every pair of a point with a tuple of its slot. Each point is paired with its slot's
 * first tuple in place. Further tuples are taken in the same way, one <em>layer</em> after another,
 * unless slots have so many that sorting their points pays.
 */
record SlotPairing(Pass pass, int slotCount, TaskContext context) {
  /** With more further tuples for each slot that has any, the points are sorted. */
  private static final int MOST_LAYERS = 2;

  /** With fewer, ordering the tuples by slot costs more than finding each point's tuple. */
  private static final int LEAST_POINTS_A_SLOT = 2;

  /** Each point must have a tuple, and each tuple a point. */
  Iterator<WeightedRows> rows(Factor points, Factor tuples) {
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
    Iterator<WeightedRows> firsts =
        Iterators.transform(
            Iterators.singletonIterator(tupleOfSlot), own -> withFirst(points, tuples, own));
    return further.isEmpty()
        ? firsts
        : Iterators.concat(firsts, withFurther(points, tuples, further.toIntArray()));
  }

  private WeightedRows withFirst(Factor points, Factor tuples, int[] tupleOfSlot) {
    context.checkpoint();
    if (!context.takesFastPath(points.size() >= LEAST_POINTS_A_SLOT * slotCount)) {
      int[] ofPoints = RowNumbers.take(tupleOfSlot, points.slots());
      return pass.rows(points, tuples, new SlotPairs(points.size(), null, ofPoints));
    }
    // A slot that has no point repeats the first tuple, so that it makes no group of its own.
    for (int slot = 0; slot < slotCount; slot++) {
      tupleOfSlot[slot] = Math.max(0, tupleOfSlot[slot]);
    }
    return pass.rows(
        points,
        tuples.take(tupleOfSlot, pass.operands),
        new SlotPairs(points.size(), null, points.slots(), true));
  }

  private Iterator<WeightedRows> withFurther(Factor points, Factor tuples, int[] further) {
    boolean[] isWanted = new boolean[slotCount];
    int wantedSlots = 0;
    for (int tuple : further) {
      wantedSlots += isWanted[tuples.slots()[tuple]] ? 0 : 1;
      isWanted[tuples.slots()[tuple]] = true;
    }
    int[] wanted = pointsOf(isWanted, points.slots());
    // Each layer takes at least half of the tuples that are left, so there are few.
    if (further.length <= MOST_LAYERS * wantedSlots && context.takesFastPath(true)) {
      return rows(points.take(wanted, pass.operands), tuples.take(further, pass.operands));
    }
    return Iterators.transform(
        byTuple(sort(points.slots(), slotCount, wanted), tuples.slots(), further),
        pairs -> {
          context.checkpoint();
          return pass.rows(points, tuples, pairs);
        });
  }

  /** Sorts some points by their slots. */
  private static RowsByCode sort(int[] slotOfPoint, int slotCount, int[] wanted) {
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
  private static Iterator<SlotPairs> byTuple(RowsByCode points, int[] slotOfTuple, int[] some) {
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
}
