package org.geoquilt.scan;

import static org.geoquilt.scan.BlockRows.SIZE;

import java.util.HashMap;
import java.util.Map;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.scan.PackedCondition.Field;
import org.geoquilt.storage.PackedColumn.Lanes;
import org.geoquilt.storage.Segment;

/**
 * One scan's view of what the cache has for a <em>chunk</em> of a segment's blocks and one key: the
 * {@link Postings}, and copies of other fields in their order. Each is {@link Amortized} by itself.
 * Work is counted in words of 64 rows. For one thread.
 */
final class PostingsChunk {
  /** The unit of building and of eviction. Sorting it takes about 8 ms. */
  static final int BLOCKS = 256;

  /**
   * Postings are built after so many scans of its chunk, plus up to {@link #SCANS_OF_SPREAD} more.
   * The spread keeps any one query from building all of a segment's.
   */
  private static final int LEAST_SCANS = 4;

  private static final int SCANS_OF_SPREAD = 8;

  private final TaskContext context;
  private final Segment segment;
  private final int chunk;
  private final int rows;
  private final Field key;
  private final Amortized<Postings> order;
  private final Map<Field, Amortized<long[]>> copies = new HashMap<>(4);

  private record OrderKey(int chunk, Field key) {}

  private record CopyKey(int chunk, Field key, Field copied) {}

  PostingsChunk(TaskContext context, Segment segment, int chunk, Field key) {
    this.context = context;
    this.segment = segment;
    this.chunk = chunk;
    this.key = key;
    rows = Math.min(BLOCKS * SIZE, segment.rows() - chunk * BLOCKS * SIZE);
    order = new Amortized<>(context, segment, new OrderKey(chunk, key), Postings.class);
  }

  /** Null until it has been paid for. */
  Postings postings() {
    return order.get();
  }

  void payForPostings(Lanes keys, int work) {
    order.pay(
        work,
        (LEAST_SCANS + chunk % SCANS_OF_SPREAD) * (rows / Long.SIZE),
        () -> new Postings(keys, chunk * BLOCKS * SIZE, rows),
        Postings::heapBytes);
  }

  /**
   * A field's lanes in the order of the postings, which must exist. If they are missing, this pays
   * towards them.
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
          () -> postings().copy(lanes),
          words -> (long) Long.BYTES * words.length);
    }
    return copy.get();
  }
}
