package org.geoquilt.operator.key;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.geoquilt.data.order.ShapeOrder;
import org.geoquilt.data.order.ValueOrder;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.plan.SortKey;
import org.locationtech.jts.geom.Geometry;

/**
 * A stable radix sort on normalised keys. As many of the leading keys' bits as fit are packed into
 * one long with the row's position, and those longs are sorted. Only the rows that still tie are
 * looked at again, for the bits and keys that follow.
 */
final class RadixSort {
  /** So few rows are compared directly. */
  private static final int FEW_ROWS = 12;

  /** Below this, clearing and summing the counts costs more than comparing. */
  private static final int LEAST_ROWS_COUNTED = 512;

  private static final int DIGIT_BITS = 11;

  private final RowComparator comparator;
  private final List<SortKey> keys;
  private final List<Type> types;
  private final Batch rows;
  private final Runnable checkpoint;
  private final int[] order;

  /** Positions in the order whose rows are known to be equal in all the keys before one. */
  private record Ties(int from, int to, int key) {}

  private RadixSort(List<SortKey> keys, List<Type> types, Batch rows, Runnable checkpoint) {
    this.comparator = new RowComparator(keys, types);
    this.keys = keys;
    this.types = types;
    this.rows = rows;
    this.checkpoint = checkpoint;
    this.order = RowNumbers.range(0, rows.size());
  }

  /** The numbers of a batch's rows, in order. Its keys' columns must be flat. */
  static int[] sort(List<SortKey> keys, List<Type> types, Batch rows, Runnable checkpoint) {
    RadixSort sort = new RadixSort(keys, types, rows, checkpoint);
    sort.sort(new Ties(0, rows.size(), 0));
    return sort.order;
  }

  private void sort(Ties ties) {
    int size = ties.to - ties.from;
    if (size < 2 || ties.key == keys.size()) {
      return;
    } else if (size <= FEW_ROWS) {
      IntArrays.mergeSort(
          order, ties.from, ties.to, (a, b) -> comparator.compare(rows, a, rows, b));
      return;
    }
    checkpoint.run();
    int[] members = Arrays.copyOfRange(order, ties.from, ties.to);
    int positionBits = bitsOf(size - 1);
    int room = Long.SIZE - 1 - positionBits;
    long[] packed = new long[size];
    int bits = 0;
    int key = ties.key;
    // Once the bits could tell all rows apart many times over, further keys are seldom needed.
    while (key < keys.size() && room - bits > 1 && (bits == 0 || isWorthPacking(key, bits, size))) {
      Normalised column = normalise(keys.get(key), members);
      int taken = Math.min(column.bits(), room - bits);
      column.appendTo(packed, taken);
      bits += taken;
      if (taken < column.bits()) {
        break;
      }
      key++;
    }
    for (int i = 0; i < size; i++) {
      packed[i] = packed[i] << positionBits | i;
    }
    packed = sortBits(packed, positionBits, bits);
    int start = 0;
    for (int i = 0; i < size; i++) {
      order[ties.from + i] = members[(int) (packed[i] & ((1L << positionBits) - 1))];
      if (i + 1 == size || (packed[i] ^ packed[i + 1]) >>> positionBits != 0) {
        if (i > start) {
          sort(new Ties(ties.from + start, ties.from + i + 1, key));
        }
        start = i + 1;
      }
    }
  }

  private boolean isWorthPacking(int key, int bits, int size) {
    return bits < 2 * bitsOf(size)
        && !(rows.column(keys.get(key).column()) instanceof ObjectVector);
  }

  private long[] sortBits(long[] values, int lowest, int count) {
    if (values.length < LEAST_ROWS_COUNTED) {
      Arrays.sort(values);
      return values;
    }
    long[] from = values;
    long[] to = new long[values.length];
    int mask = (1 << DIGIT_BITS) - 1;
    for (int shift = lowest; shift < lowest + count; shift += DIGIT_BITS) {
      checkpoint.run();
      int[] starts = new int[mask + 2];
      for (long value : from) {
        starts[((int) (value >>> shift) & mask) + 1]++;
      }
      for (int digit = 0; digit <= mask; digit++) {
        starts[digit + 1] += starts[digit];
      }
      for (long value : from) {
        to[starts[(int) (value >>> shift) & mask]++] = value;
      }
      long[] sorted = to;
      to = from;
      from = sorted;
    }
    return from;
  }

  private Normalised normalise(SortKey key, int[] members) {
    Vector values = rows.column(key.column()).take(members);
    LongVector ranks =
        values instanceof ObjectVector objects
            ? ranks(types.get(key.column()), objects)
            : OrderedBits.of(values);
    return Normalised.of(ranks, key);
  }

  /** Only the distinct objects are compared, and a shape's place on the curve is found once. */
  private LongVector ranks(Type type, ObjectVector objects) {
    ColumnCoder coder = new ColumnCoder(type);
    int[] codes = coder.encode(objects);
    int[] sorted = RowNumbers.range(0, coder.size());
    Object[] distinct = ((ObjectVector) coder.decode(sorted)).values();
    Comparator<Object> byValue = (a, b) -> ValueOrder.compare(type, a, b);
    if (type.isSpatial()) {
      Arrays.setAll(
          distinct, i -> distinct[i] == null ? null : new ShapeOrder(type, (Geometry) distinct[i]));
      byValue = (a, b) -> ShapeOrder.compare((ShapeOrder) a, (ShapeOrder) b);
    }
    Comparator<Object> withNulls = Comparator.nullsLast(byValue);
    int[] comparisons = {0};
    IntArrays.mergeSort(
        sorted,
        (a, b) -> {
          if (++comparisons[0] % (1 << 16) == 0) {
            checkpoint.run();
          }
          return withNulls.compare(distinct[a], distinct[b]);
        });
    long[] rankOfCode = new long[sorted.length];
    for (int i = 1; i < sorted.length; i++) {
      boolean ties = withNulls.compare(distinct[sorted[i - 1]], distinct[sorted[i]]) == 0;
      rankOfCode[sorted[i]] = ties ? rankOfCode[sorted[i - 1]] : i;
    }
    boolean[] nulls = new boolean[codes.length];
    for (int row = 0; row < nulls.length; row++) {
      nulls[row] = objects.isNull(row);
    }
    return new LongVector(new LongVector(rankOfCode).take(codes).values(), nulls);
  }

  private static int bitsOf(long unsigned) {
    return Long.SIZE - Long.numberOfLeadingZeros(unsigned);
  }

  /**
   * One key of some rows, as unsigned numbers that ascend in its order: a bit for NULL if only some
   * are, and then the distance from the first value.
   */
  private record Normalised(
      LongVector ranks, SortKey key, long first, int valueBits, boolean marksNulls) {
    static Normalised of(LongVector ranks, SortKey key) {
      long least = Long.MAX_VALUE;
      long greatest = Long.MIN_VALUE;
      int present = 0;
      for (int row = 0; row < ranks.size(); row++) {
        if (!ranks.isNull(row)) {
          least = Math.min(least, ranks.values()[row]);
          greatest = Math.max(greatest, ranks.values()[row]);
          present++;
        }
      }
      return new Normalised(
          ranks,
          key,
          key.descending() ? greatest : least,
          present == 0 ? 0 : bitsOf(greatest - least),
          present > 0 && present < ranks.size());
    }

    int bits() {
      return valueBits + (marksNulls ? 1 : 0);
    }

    /** Appends the highest so many bits. */
    void appendTo(long[] packed, int count) {
      if (count == 0) {
        return;
      }
      int kept = marksNulls ? count - 1 : count;
      long ofValues = marksNulls && key.nullsFirst() ? 1L << kept : 0;
      long ofNulls = key.nullsFirst() ? 0 : 1L << kept;
      long[] values = ranks.values();
      for (int row = 0; row < packed.length; row++) {
        long distance = key.descending() ? first - values[row] : values[row] - first;
        long digits = kept == 0 ? 0 : distance >>> (valueBits - kept);
        packed[row] = packed[row] << count | (ranks.isNull(row) ? ofNulls : ofValues | digits);
      }
    }
  }
}
