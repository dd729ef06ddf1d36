package org.geoquilt.operator.key;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import org.geoquilt.data.order.ValueOrder;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;

/** Codes integers, and floating-point numbers by their bits. Small integers are never hashed. */
final class LongCoder extends ValueCoder {
  /** Covers years, dates and most codes in a table that still fits a core's cache. */
  private static final int MAX_DIRECT = 1 << 16;

  /** A smaller table is mostly in the core's cache already. */
  private static final int LEAST_SLOTS_PREFETCHED = 1 << 17;

  private static final int SPARSE_SLOTS = 1 << 13;

  private final Type.Storage storage;
  private long[] values = new long[16];
  private int size;
  private int nullCode = ABSENT;

  /**
   * Open addressing, at most half full; 0 is free. The bits that could index the table hold code +
   * 1, and the others those of the hash, so that a collision rarely has to read a value.
   */
  private int[] slots = new int[32];

  /** A shortcut for values that are its indexes: code + 1, or 0. */
  private int[] direct = new int[64];

  @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the reads.
  private long prefetched;

  LongCoder(Type.Storage storage) {
    this.storage = storage;
  }

  @Override
  int[] encode(Vector flat) {
    LongVector longs = flat instanceof DoubleVector doubles ? bits(doubles) : (LongVector) flat;
    long[] keys = longs.values();
    boolean[] nulls = longs.nulls();
    int[] codes = new int[keys.length];
    prefetch(keys);
    for (int row = recall(keys, nulls, codes, 0); row < keys.length; ) {
      long key = keys[row];
      if (nulls != null && nulls[row]) {
        codes[row] = codeOfNull();
      } else {
        codes[row] = key >= 0 && key < MAX_DIRECT ? learnDirect((int) key) : code(key);
      }
      row = recall(keys, nulls, codes, row + 1);
    }
    return codes;
  }

  /** Fills in codes up to the first row that no shortcut knows, and returns that row. */
  private int recall(long[] keys, boolean[] nulls, int[] codes, int from) {
    int[] known = direct;
    int[] table = slots;
    int mask = table.length - 1;
    for (int row = from; row < keys.length; row++) {
      long key = keys[row];
      int code;
      if (nulls != null && nulls[row]) {
        code = nullCode;
      } else if (key >= 0 && key < MAX_DIRECT) {
        code = key < known.length ? known[(int) key] - 1 : ABSENT;
      } else {
        code = (table[hash(key) & mask] & mask) - 1;
        code = code >= 0 && values[code] == key ? code : ABSENT;
      }
      if (code < 0) {
        return row;
      }
      codes[row] = code;
    }
    return keys.length;
  }

  private static LongVector bits(DoubleVector doubles) {
    long[] bits = new long[doubles.size()];
    for (int row = 0; row < bits.length; row++) {
      bits[row] = ValueOrder.canonicalBits(doubles.values()[row]);
    }
    return new LongVector(bits, doubles.nulls());
  }

  private int learnDirect(int key) {
    if (key >= direct.length) {
      direct = Arrays.copyOf(direct, Integer.highestOneBit(key) * 2);
    }
    direct[key] = code(key) + 1;
    return direct[key] - 1;
  }

  private int codeOfNull() {
    if (nullCode == ABSENT && !frozen) {
      nullCode = append(0);
    }
    return nullCode;
  }

  /**
   * Reads the slots at which the searches for these keys will begin. The reads do not depend on
   * each other, so the processor waits for many cache misses at once, where the searches would wait
   * for each in turn.
   */
  void prefetch(long[] keys) {
    if (slots.length >= LEAST_SLOTS_PREFETCHED) {
      int mask = slots.length - 1;
      int[] entries = new int[keys.length];
      for (int i = 0; i < keys.length; i++) {
        entries[i] = slots[hash(keys[i]) & mask];
      }
      long sum = 0;
      for (int entry : entries) {
        sum += values[Math.max(0, (entry & mask) - 1)];
      }
      prefetched = sum;
    }
  }

  int code(long key) {
    int hash = hash(key);
    int mask = slots.length - 1;
    int slot = hash & mask;
    for (int entry = slots[slot]; entry != 0; entry = slots[slot]) {
      if (((entry ^ hash) & ~mask) == 0 && values[(entry & mask) - 1] == key) {
        return (entry & mask) - 1;
      }
      slot = (slot + 1) & mask;
    }
    if (frozen) {
      return ABSENT;
    }
    int code = append(key);
    slots[slot] = (hash & ~mask) | (code + 1);
    // A small table is kept sparse, so that nearly every key is in the first slot that it tries.
    if (size * (slots.length < SPARSE_SLOTS ? 8L : 2L) > slots.length) {
      rehash();
    }
    return code;
  }

  private static int hash(long key) {
    // The bits of a round double differ only at the top.
    return (int) HashCommon.mix(key ^ key >>> Integer.SIZE);
  }

  private int append(long key) {
    if (size == values.length) {
      values = Arrays.copyOf(values, size * 2);
    }
    values[size] = key;
    return size++;
  }

  private void rehash() {
    slots = new int[slots.length * 2];
    int mask = slots.length - 1;
    for (int code = 0; code < size; code++) {
      if (code != nullCode) {
        int hash = hash(values[code]);
        int slot = hash & mask;
        while (slots[slot] != 0) {
          slot = (slot + 1) & mask;
        }
        slots[slot] = (hash & ~mask) | (code + 1);
      }
    }
  }

  long value(int code) {
    return values[code];
  }

  @Override
  Vector decode(int[] codes) {
    long[] keys = new long[codes.length];
    boolean[] nulls = nullCode == ABSENT ? null : new boolean[codes.length];
    for (int row = 0; row < codes.length; row++) {
      keys[row] = values[codes[row]];
      if (codes[row] == nullCode) {
        nulls[row] = true;
      }
    }
    return storage == Type.Storage.LONG
        ? new LongVector(keys, nulls)
        : new DoubleVector(
            Arrays.stream(keys).mapToDouble(Double::longBitsToDouble).toArray(), nulls);
  }

  @Override
  int size() {
    return size;
  }

  @Override
  long bytes() {
    return (long) Long.BYTES * values.length
        + (long) Integer.BYTES * (slots.length + direct.length);
  }
}
