package org.geoquilt.scan;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.BitSet;
import org.geoquilt.data.order.ValueOrder;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.runtime.Checkpoint;
import org.geoquilt.storage.Segment;

/**
 * A lossy hash index of one column in one chunk of a segment. It maps a value to the zones of
 * {@link #ZONE_ROWS} rows that may hold it, and never misses a zone that does. It is immutable, and
 * takes 2.2 bytes for each row. See journal/key-index.md.
 *
 * <p>The layout is that of a quotient filter. A value's hash chooses a bucket and a fingerprint.
 * Each row has an entry of 16 bits, with its zone and its fingerprint, and the entries are ordered
 * by bucket. The sizes of the buckets are stored in unary.
 */
final class KeyIndex {
  static final int ZONE_ROWS = 512;

  private static final int FINGERPRINT_BITS = 5;
  private static final int FINGERPRINT_MASK = (1 << FINGERPRINT_BITS) - 1;

  static final int CHUNK_ROWS = ZONE_ROWS << (Character.SIZE - FINGERPRINT_BITS);

  /** With two rows in a bucket, one in 16 searches for an absent value finds a zone. */
  private static final int ROWS_PER_BUCKET = 2;

  private static final int BUCKETS_PER_OFFSET = 64;

  /** The code of a row that is NULL, which gets no entry. */
  private static final int NO_CODE = -1;

  private final int firstZone;
  private final int buckets;
  private final char[] entries;

  /** Each bucket has a 0 bit for each of its entries, and then a 1 bit. */
  private final long[] bucketSizes;

  /** The bit of {@link #bucketSizes} at which every {@link #BUCKETS_PER_OFFSET}th bucket begins. */
  private final int[] offsets;

  /** Indexes the rows [from, to) of a chunk, whose values are hashed as this type. */
  KeyIndex(Segment segment, int column, Type type, int from, int to) {
    firstZone = from / ZONE_ROWS;
    buckets = Math.ceilDiv(to - from, ROWS_PER_BUCKET);
    int[] codes = readCodes(segment, column, type, from, to);
    int[] nextEntry = new int[buckets];
    for (int code : codes) {
      if (code != NO_CODE) {
        nextEntry[code >>> FINGERPRINT_BITS]++;
      }
    }
    bucketSizes = new long[Math.ceilDiv(buckets + codes.length, Long.SIZE)];
    offsets = new int[Math.ceilDiv(buckets, BUCKETS_PER_OFFSET)];
    entries = new char[layOutBuckets(nextEntry)];
    for (int row = 0; row < codes.length; row++) {
      if (codes[row] != NO_CODE) {
        entries[nextEntry[codes[row] >>> FINGERPRINT_BITS]++] =
            (char) ((row / ZONE_ROWS) << FINGERPRINT_BITS | (codes[row] & FINGERPRINT_MASK));
      }
    }
  }

  private int[] readCodes(Segment segment, int column, Type type, int from, int to) {
    int[] codes = new int[to - from];
    for (int done = 0, count; done < codes.length; done += count) {
      Checkpoint.pass();
      count = Math.min(Batch.TARGET_ROWS, codes.length - done);
      Vector values =
          segment.read(column, RowNumbers.range(from + done, from + done + count)).flat();
      for (int row = 0; row < count; row++) {
        codes[done + row] = values.isNull(row) ? NO_CODE : code(hash(type, values, row));
      }
    }
    return codes;
  }

  /** Records the size of each bucket, replaces it by its first entry, and returns their sum. */
  private int layOutBuckets(int[] sizes) {
    int total = 0;
    for (int bucket = 0; bucket < buckets; bucket++) {
      if (bucket % BUCKETS_PER_OFFSET == 0) {
        offsets[bucket / BUCKETS_PER_OFFSET] = total + bucket;
      }
      int size = sizes[bucket];
      sizes[bucket] = total;
      total += size;
      bucketSizes[(total + bucket) / Long.SIZE] |= 1L << (total + bucket);
    }
    return total;
  }

  /** Returns the bucket of a hash, followed by its fingerprint. */
  private int code(long hash) {
    int bucket = (int) Math.unsignedMultiplyHigh(hash, buckets);
    return bucket << FINGERPRINT_BITS | ((int) hash & FINGERPRINT_MASK);
  }

  /** Hashes a value that is not NULL. Values that SQL finds equal have equal hashes. */
  static long hash(Type type, Object value) {
    return HashCommon.murmurHash3(
        value instanceof Long number ? number.longValue() : ValueOrder.hash(type, value));
  }

  /** Hashes a row of a flat vector in the same way, without boxing a number. */
  static long hash(Type type, Vector values, int row) {
    return values instanceof LongVector numbers
        ? HashCommon.murmurHash3(numbers.values()[row])
        : hash(type, values.get(row));
  }

  /** Sets the bit of each of the segment's zones in this chunk that may hold the hashed value. */
  void addZones(long hash, BitSet zones) {
    int code = code(hash);
    int bucket = code >>> FINGERPRINT_BITS;
    for (int bit = firstBit(bucket); (bucketSizes[bit / Long.SIZE] & (1L << bit)) == 0; bit++) {
      int entry = entries[bit - bucket];
      if (((entry ^ code) & FINGERPRINT_MASK) == 0) {
        zones.set(firstZone + (entry >>> FINGERPRINT_BITS));
      }
    }
  }

  private int firstBit(int bucket) {
    int bit = offsets[bucket / BUCKETS_PER_OFFSET];
    int skipped = bucket % BUCKETS_PER_OFFSET;
    if (skipped == 0) {
      return bit;
    }
    int word = bit / Long.SIZE;
    long ends = bucketSizes[word] & (-1L << bit);
    while (Long.bitCount(ends) < skipped) {
      skipped -= Long.bitCount(ends);
      ends = bucketSizes[++word];
    }
    long lastEnd = Long.expand(1L << (skipped - 1), ends);
    return word * Long.SIZE + Long.numberOfTrailingZeros(lastEnd) + 1;
  }

  long heapBytes() {
    return (long) Character.BYTES * entries.length
        + (long) Long.BYTES * bucketSizes.length
        + (long) Integer.BYTES * offsets.length;
  }
}
