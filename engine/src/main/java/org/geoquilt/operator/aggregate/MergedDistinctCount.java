package org.geoquilt.operator.aggregate;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.operator.aggregate.PackedValues.Bitmap;

/**
 * Deferred deduplication: counts each group's distinct integers, where the states of {@link
 * DistinctAccumulator} meet. Those have few repeats and may be millions, so a lookup for each would
 * miss the cache and find nothing. They are appended instead, and repeats are dropped only when a
 * group's array is full, or is read.
 */
final class MergedDistinctCount implements Accumulator {
  /** A bitmap of so many bits for each value is no larger than a hash set, and much faster. */
  private static final int BITS_PER_VALUE = 256;

  /** So few values take less room than finding their repeats is worth. */
  private static final int FEW_VALUES = 16;

  private static final int ARRAY_HEADER_BYTES = 16;
  private static final long[] EMPTY = {};

  private final Type type;
  private long[][] values = {};
  private int[] sizes = {};

  /** The groups that have got no value since their repeats were dropped. */
  private boolean[] distinct = {};

  private long valueBytes;

  MergedDistinctCount(Type type) {
    this.type = type;
  }

  @Override
  public List<Type> stateTypes() {
    return List.of(Type.BYTEA);
  }

  @Override
  public void grow(int capacity) {
    values = Arrays.copyOf(values, capacity);
    Arrays.fill(values, sizes.length, capacity, EMPTY);
    sizes = Arrays.copyOf(sizes, capacity);
    distinct = Arrays.copyOf(distinct, capacity);
  }

  @Override
  public void add(int[] groups, List<Vector> arguments) {
    long[] added = ((LongVector) arguments.getFirst().flat()).values();
    for (int row = 0; row < groups.length; row++) {
      int group = groups[row];
      // Neighbouring points mostly lie in the same shape.
      if (sizes[group] == 0 || values[group][sizes[group] - 1] != added[row]) {
        makeRoom(group, 1);
        values[group][sizes[group]++] = added[row];
      }
    }
  }

  @Override
  public void merge(int[] groups, List<Vector> states) {
    for (int row = 0; row < groups.length; row++) {
      Vector more = PackedValues.unpack(type, (byte[]) states.getFirst().get(row));
      append(groups[row], ((LongVector) more).values());
    }
  }

  private void makeRoom(int group, int more) {
    if (more > values[group].length - sizes[group]) {
      int size = sizes[group];
      int left = size < FEW_VALUES ? size : dropRepeats(group);
      // Where few values repeat, few will in the next ones, so the next search may wait longer.
      int room = Math.addExact(Math.multiplyExact(2 * left > size ? 3 : 2, left), more);
      valueBytes += (long) Long.BYTES * (room - values[group].length);
      values[group] = Arrays.copyOf(values[group], room);
    }
    distinct[group] = false;
  }

  /** Counts the values of all groups, with some repeats. */
  long size() {
    return Arrays.stream(sizes).asLongStream().sum();
  }

  /** Keeps only those of a group's values that pass, and returns how many distinct ones went. */
  int retain(int group, LongPredicate test) {
    int before = dropRepeats(group);
    return before - filter(group, test);
  }

  private void append(int group, long[] more) {
    makeRoom(group, more.length);
    System.arraycopy(more, 0, values[group], sizes[group], more.length);
    sizes[group] += more.length;
  }

  /** Returns how many values are left. */
  private int dropRepeats(int group) {
    int size = sizes[group];
    if (size > 1 && !distinct[group]) {
      size = size <= FEW_VALUES ? sortAndDropRepeats(group) : dropRepeatsOfMany(group);
      distinct[group] = true;
    }
    return size;
  }

  private int sortAndDropRepeats(int group) {
    long[] all = values[group];
    Arrays.sort(all, 0, sizes[group]);
    int kept = 1;
    for (int i = 1; i < sizes[group]; i++) {
      if (all[i] != all[kept - 1]) {
        all[kept++] = all[i];
      }
    }
    sizes[group] = kept;
    return kept;
  }

  private int filter(int group, LongPredicate test) {
    long[] all = values[group];
    int size = sizes[group];
    int kept = 0;
    for (int i = 0; i < size; i++) {
      if (test.test(all[i])) {
        all[kept++] = all[i];
      }
    }
    sizes[group] = kept;
    return kept;
  }

  /** Values that lie close together come out in order, which spares their state a sort. */
  private int dropRepeatsOfMany(int group) {
    long[] all = values[group];
    int size = sizes[group];
    long least = all[0];
    long greatest = all[0];
    for (int i = 1; i < size; i++) {
      least = Math.min(least, all[i]);
      greatest = Math.max(greatest, all[i]);
    }
    long mostBits = Math.min(Integer.MAX_VALUE, (long) BITS_PER_VALUE * size);
    if (Long.compareUnsigned(greatest - least, mostBits) >= 0) {
      return filter(group, new LongOpenHashSet(size)::add);
    }
    long firstWord = least >> 6;
    long[] words = new long[(int) ((greatest >> 6) - firstWord) + 1];
    for (int i = 0; i < size; i++) {
      words[(int) ((all[i] >> 6) - firstWord)] |= 1L << all[i];
    }
    sizes[group] = new Bitmap(firstWord, words).copyTo(all);
    return sizes[group];
  }

  @Override
  public List<Vector> states(int from, int to) {
    return List.of(Accumulator.tabulate(Type.BYTEA, from, to, this::state));
  }

  private byte[] state(int group) {
    int size = dropRepeats(group);
    return PackedValues.packSet(Arrays.copyOf(values[group], size));
  }

  @Override
  public Vector results(int from, int to) {
    long[] counts = new long[to - from];
    Arrays.setAll(counts, i -> dropRepeats(from + i));
    return new LongVector(counts);
  }

  @Override
  public long bytes() {
    return valueBytes + (long) (ARRAY_HEADER_BYTES + 2 * Integer.BYTES + 1) * sizes.length;
  }
}
