package org.geoquilt.scan;

import static org.geoquilt.scan.BlockRows.SIZE;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.scan.PackedCondition.Field;
import org.geoquilt.storage.PackedColumn.Lanes;
import org.geoquilt.storage.Segment;

/**
 * One scan's view of what the cache has for a <em>chunk</em> of a segment's blocks and one key: the
 * {@link BlockOrder}, and copies of other fields in that order. Each is {@link Amortized} by
 * itself. Work is counted in words of 64 rows. For one thread.
 */
final class OrderedChunk {
  /** The unit of building and of eviction. Sorting it takes about 2 ms. */
  static final int BLOCKS = 64;

  /**
   * An order is built after so many scans of its chunk, plus up to {@link #SCANS_OF_SPREAD} more.
   * The spread keeps any one query from building all of a segment's.
   */
  private static final int LEAST_SCANS = 4;

  private static final int SCANS_OF_SPREAD = 8;

  private final TaskContext context;
  private final Segment segment;
  private final int chunk;
  private final int rows;
  private final Field key;
  private final Amortized<BlockOrder> order;
  private final Map<Field, Amortized<long[]>> copies = new HashMap<>(4);

  /** The copies that this scan has used, and the widths of their lanes. */
  private final List<Copy> used = new ArrayList<>();

  /** It is never read. Storing to it keeps the compiler from dropping the prefetching loads. */
  @SuppressWarnings("unused")
  private long prefetchedSum;

  private record Copy(long[] words, int bits, boolean isKey) {}

  private record OrderKey(int chunk, Field key) {}

  private record CopyKey(int chunk, Field key, Field copied) {}

  OrderedChunk(TaskContext context, Segment segment, int chunk, Field key) {
    this.context = context;
    this.segment = segment;
    this.chunk = chunk;
    this.key = key;
    rows = Math.min(BLOCKS * SIZE, segment.rows() - chunk * BLOCKS * SIZE);
    order = new Amortized<>(context, segment, new OrderKey(chunk, key), BlockOrder.class);
  }

  /** Null until it has been paid for. */
  BlockOrder order() {
    return order.get();
  }

  void payForOrder(Lanes keys, int work) {
    order.pay(
        work,
        (LEAST_SCANS + chunk % SCANS_OF_SPREAD) * (rows / Long.SIZE),
        () -> new BlockOrder(keys, chunk * BLOCKS * SIZE, rows),
        BlockOrder::heapBytes);
  }

  /**
   * A field's lanes in the order, which must exist. If they are missing, this pays towards them.
   */
  long[] copy(Field field, Lanes lanes, int work) {
    Amortized<long[]> copy = copies.get(field);
    if (copy != null && copy.get() != null) {
      return copy.get();
    }
    if (copy == null) {
      copy = new Amortized<>(context, segment, new CopyKey(chunk, key, field), long[].class);
      copies.put(field, copy);
    }
    if (copy.get() == null) {
      copy.pay(
          work,
          rows / Long.SIZE,
          () -> order().copy(lanes),
          words -> (long) Long.BYTES * words.length);
    }
    if (copy.get() != null) {
      used.add(new Copy(copy.get(), lanes.bits(), field.equals(key)));
    }
    return copy.get();
  }

  /** Reads each cache line that the order and the used copies have for some words of a block. */
  void prefetch(int firstWord, long candidates, long edges) {
    short[] offsets = order().offsets;
    long sum = 0;
    for (long left = candidates; left != 0; left &= left - 1) {
      int position = (firstWord + Long.numberOfTrailingZeros(left)) * Long.SIZE;
      sum += offsets[position] + offsets[Math.min(position + Long.SIZE / 2, offsets.length - 1)];
    }
    for (int i = 0; i < used.size(); i++) {
      Copy copy = used.get(i);
      sum += touch(copy.words, copy.bits, firstWord, copy.isKey ? edges : candidates);
    }
    prefetchedSum = sum;
  }

  private static long touch(long[] words, int bits, int firstWord, long wanted) {
    long sum = 0;
    for (; wanted != 0; wanted &= wanted - 1) {
      int at = (firstWord + Long.numberOfTrailingZeros(wanted)) * bits;
      sum += words[at] + words[at + bits / 2] + words[at + bits - 1];
    }
    return sum;
  }
}
