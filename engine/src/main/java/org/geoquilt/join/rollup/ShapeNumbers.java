package org.geoquilt.join.rollup;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.memory.DerivedDataCache;
import org.geoquilt.storage.Segment;

/**
 * Dictionary encoding of one table's row ids, by which cells name the pivot's shapes. An id is
 * never used again and its row never changes, so a number means the same shape in every segment and
 * every rim, and a merge of those spoils no rollup. Thread-safe.
 */
final class ShapeNumbers {
  /** Numbers are never taken back, so they begin anew when they have doubled, and so many more. */
  private static final int SPARE_NUMBERS = 1 << 12;

  private static final int BYTES_A_NUMBER = 40;

  /**
   * The numbers of some segments' rows.
   *
   * @param bound is above all the numbers
   */
  record Numbered(ShapeNumbers all, List<int[]> bySegment, int bound) {}

  static final Numbered NONE = new Numbered(new ShapeNumbers(0), List.of(), 0);

  private record Key(Object lineage) {}

  private record OfSegment(Object token) {}

  /** Stands for this in keys, which would otherwise keep it on the heap uncounted. */
  final Reference<ShapeNumbers> token = new WeakReference<>(this);

  private final Long2IntOpenHashMap numbers = new Long2IntOpenHashMap();
  private final LongArrayList idsByNumber = new LongArrayList();
  private final long mostNumbers;

  private ShapeNumbers(long rows) {
    mostNumbers = 2 * rows + SPARE_NUMBERS;
    numbers.defaultReturnValue(-1);
  }

  /**
   * Numbers the rows of some segments of a table.
   *
   * @param anchor the segment with which the dictionary is kept
   */
  static Numbered of(long table, List<Segment> segments, Segment anchor, TaskContext context) {
    DerivedDataCache cache = context.memory().cache();
    Key key = new Key(context.lineageOf(table));
    ShapeNumbers kept = cache.paid(anchor, key, ShapeNumbers.class);
    ShapeNumbers all =
        kept != null && kept.size() <= kept.mostNumbers
            ? kept
            : new ShapeNumbers(segments.stream().mapToLong(Segment::rows).sum());
    int before = all.size();
    List<int[]> bySegment = new ArrayList<>();
    for (Segment segment : segments) {
      int[] own = cache.paid(segment, new OfSegment(all.token), int[].class);
      if (own == null) {
        own = all.number(segment);
        cache.keepPaid(segment, new OfSegment(all.token), own, (long) Integer.BYTES * own.length);
        context.checkpoint();
      }
      bySegment.add(own);
    }
    int bound = all.size();
    if (before == 0 || bound > before) {
      cache.keepPaid(anchor, key, all, (long) BYTES_A_NUMBER * bound);
    }
    return new Numbered(all, bySegment, bound);
  }

  /** Returns the numbers of some ids, with -1 for one that has none. */
  synchronized long[] find(long[] ids) {
    return Arrays.stream(ids).map(numbers::get).toArray();
  }

  synchronized long[] idsOf(long[] some) {
    return Arrays.stream(some).map(number -> idsByNumber.getLong((int) number)).toArray();
  }

  private synchronized int size() {
    return numbers.size();
  }

  private int[] number(Segment segment) {
    long[] ids = new long[segment.rows()];
    for (int row = 0; row < ids.length; row++) {
      ids[row] = segment.rowId(row);
    }
    int[] own = new int[ids.length];
    synchronized (this) {
      for (int row = 0; row < ids.length; row++) {
        own[row] = numbers.computeIfAbsent(ids[row], (long _) -> numbers.size());
        if (own[row] == idsByNumber.size()) {
          idsByNumber.add(ids[row]);
        }
      }
    }
    return own;
  }
}
