package org.geoquilt.cluster.dispatch;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.geoquilt.data.codec.ValueCodec;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.operator.memory.OperatorContext;
import org.geoquilt.operator.order.ExternalSort;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.SortKey;
import org.geoquilt.plan.Values;
import org.geoquilt.storage.disk.ScratchFile;

/**
 * A multiset of rows on disk, from which rows can only be removed: a sorted file of digests and
 * counts, under a sparse index. Two rows are the same if 128 bits of their SHA-256 are. In memory
 * it takes about two bits for each row.
 */
final class RowMultiset implements AutoCloseable {
  private static final int PAGE_ENTRIES = 64;

  /** The two halves of a digest, and a count. */
  private static final int ENTRY_BYTES = 3 * Long.BYTES;

  private static final List<Type> DIGEST = List.of(Type.BIGINT, Type.BIGINT);
  private static final Sort BY_DIGEST =
      new Sort(
          new Values(DIGEST, Batch.ofRows(DIGEST, List.of())),
          SortKey.ascending(List.of(0, 1)),
          Long.MAX_VALUE);

  private final OperatorContext context;
  private final ScratchFile pages;
  private final MemoryReservation memory;
  private final ByteBuffer page = ByteBuffer.allocate(PAGE_ENTRIES * ENTRY_BYTES);

  /** The first half of each page's first digest. */
  private final LongArrayList index = new LongArrayList();

  /** By an entry's number: those that are used up, and how many are gone of those partly used. */
  private final BitSet usedUp = new BitSet();

  private final Long2LongOpenHashMap partlyUsed = new Long2LongOpenHashMap();
  private long size;

  /** An empty one. */
  RowMultiset(OperatorContext context) {
    this.context = context;
    pages = context.memory().newScratchFile();
    memory = context.memory().reserve("resuming a result");
  }

  /** Adds the rows. It may be called once. */
  void fill(BatchSource rows) {
    try (BatchSource sorted =
        new ExternalSort(BY_DIGEST, rows.map(RowMultiset::digests), context)) {
      for (Batch batch = sorted.next(); batch != null; batch = sorted.next()) {
        for (int row = 0; row < batch.size(); row++) {
          append((Long) batch.column(0).get(row), (Long) batch.column(1).get(row));
        }
        context.checkpoint();
      }
    }
    writePage();
  }

  private void append(long high, long low) {
    size++;
    int last = page.position() - ENTRY_BYTES;
    if (last >= 0 && page.getLong(last) == high && page.getLong(last + Long.BYTES) == low) {
      page.putLong(last + 2 * Long.BYTES, page.getLong(last + 2 * Long.BYTES) + 1);
      return;
    }
    if (!page.hasRemaining()) {
      writePage();
    }
    page.putLong(high).putLong(low).putLong(1);
  }

  private void writePage() {
    if (page.position() > 0) {
      index.add(page.getLong(0));
      pages.append(page.flip());
      page.clear();
      reserve();
    }
  }

  private void reserve() {
    memory.resize(48L * (index.size() + partlyUsed.size()));
  }

  boolean isEmpty() {
    return size == 0;
  }

  /** Removes one of its own for each of these rows that it has, and returns the other rows. */
  Batch cancel(Batch rows) {
    IntStream.Builder others = IntStream.builder();
    for (int row = 0; row < rows.size(); row++) {
      if (isEmpty() || !remove(digest(rows, row))) {
        others.add(row);
      }
    }
    reserve();
    return rows.take(others.build().toArray());
  }

  private boolean remove(ByteBuffer digest) {
    long high = digest.getLong();
    long low = digest.getLong();
    int found = Arrays.binarySearch(index.elements(), 0, index.size(), high);
    // Digests with the same first half may lie on several pages.
    int number = Math.max(0, found < 0 ? -found - 2 : found);
    while (number > 0 && index.getLong(number) == high) {
      number--;
    }
    for (; number < index.size() && index.getLong(number) <= high; number++) {
      pages.read(number, page);
      for (int at = 0; at < page.limit(); at += ENTRY_BYTES) {
        if (page.getLong(at) == high && page.getLong(at + Long.BYTES) == low) {
          int entry = Math.toIntExact((long) number * PAGE_ENTRIES + at / ENTRY_BYTES);
          return use(entry, page.getLong(at + 2 * Long.BYTES));
        }
      }
    }
    return false;
  }

  private boolean use(int entry, long count) {
    if (usedUp.get(entry)) {
      return false;
    }
    if (partlyUsed.addTo(entry, 1) + 1 == count) {
      partlyUsed.remove(entry);
      usedUp.set(entry);
    }
    size--;
    return true;
  }

  private static Batch digests(Batch rows) {
    long[] high = new long[rows.size()];
    long[] low = new long[rows.size()];
    for (int row = 0; row < rows.size(); row++) {
      ByteBuffer digest = digest(rows, row);
      high[row] = digest.getLong();
      low[row] = digest.getLong();
    }
    return new Batch(rows.size(), List.of(new LongVector(high), new LongVector(low)));
  }

  private static ByteBuffer digest(Batch rows, int row) {
    Hasher hasher = Hashing.sha256().newHasher();
    for (Vector column : rows.columns()) {
      put(column.get(row), hasher);
    }
    return ByteBuffer.wrap(hasher.hash().asBytes());
  }

  /** Value by value, since the codec would tell one geometry twice from two equal ones. */
  private static void put(Object value, Hasher hasher) {
    if (value instanceof List<?> values) {
      hasher.putByte((byte) -1).putInt(values.size());
      values.forEach(each -> put(each, hasher));
    } else {
      boolean anyNaN = value instanceof Double number && number.isNaN();
      hasher.putBytes(ValueCodec.pack(anyNaN ? (Object) Double.NaN : value));
    }
  }

  @Override
  public void close() {
    memory.close();
    pages.close();
  }
}
