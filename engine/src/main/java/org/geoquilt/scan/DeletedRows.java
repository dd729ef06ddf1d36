package org.geoquilt.scan;

import com.google.common.collect.MapMaker;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A delete vector: the rows of a segment that a scan leaves out. A few scattered rows of a large
 * segment are a list, which stays in the processor's cache and is quick to extend, as a bit for
 * every row is not. Immutable.
 */
public final class DeletedRows {
  static final DeletedRows NONE = new DeletedRows(new BitSet(0));

  /** Vectors with fewer bits are read as they are. */
  private static final int LEAST_LISTED_LENGTH = BlockRows.SIZE;

  /** A list takes at most a quarter of the memory that bits would. */
  private static final int BITS_A_LISTED_ROW = 4 * Integer.SIZE;

  private static final int[] NO_ROWS = {};

  /** Tasks share their bit sets, so the list of each is made once. */
  private static final Map<BitSet, Optional<DeletedRows>> LISTS =
      new MapMaker().weakKeys().makeMap();

  /** It is null if the rows are listed. */
  private final BitSet bits;

  /** The listed rows in ascending order, and for each block the place of its first. */
  private final int[] rows;

  private final int[] blockStarts;

  /** One more than the last row. */
  private final int end;

  /** It is null until somebody has asked for it. */
  private volatile HashCode fingerprint;

  private DeletedRows(BitSet bits) {
    this.bits = bits;
    rows = null;
    blockStarts = null;
    end = bits.length();
  }

  private DeletedRows(int[] ascending) {
    bits = null;
    rows = ascending;
    end = ascending[ascending.length - 1] + 1;
    blockStarts = new int[Math.ceilDiv(end, BlockRows.SIZE) + 1];
    for (int row : ascending) {
      blockStarts[row / BlockRows.SIZE + 1]++;
    }
    for (int block = 1; block < blockStarts.length; block++) {
      blockStarts[block] += blockStarts[block - 1];
    }
  }

  /** Returns the rows of a set that will not change any more. */
  static DeletedRows of(BitSet bits) {
    if (bits.length() < LEAST_LISTED_LENGTH) {
      return bits.isEmpty() ? NONE : new DeletedRows(bits);
    }
    return LISTS.computeIfAbsent(bits, DeletedRows::listOf).orElseGet(() -> new DeletedRows(bits));
  }

  private static Optional<DeletedRows> listOf(BitSet bits) {
    return areFew(bits.cardinality(), bits.length())
        ? Optional.of(new DeletedRows(bits.stream().toArray()))
        : Optional.empty();
  }

  private static boolean areFew(long count, int end) {
    return end >= LEAST_LISTED_LENGTH && count <= end / BITS_A_LISTED_ROW;
  }

  /** Returns these rows and some others, which ascend. Some rows may be among both. */
  DeletedRows plus(int[] others) {
    if (others.length == 0) {
      return this;
    }
    int newEnd = Math.max(end, others[others.length - 1] + 1);
    if (areFew((long) countIn(0, end) + others.length, newEnd)) {
      return new DeletedRows(merge(rowsIn(0, end), others));
    }
    BitSet both = toBits(newEnd);
    for (int row : others) {
      both.set(row);
    }
    return new DeletedRows(both);
  }

  DeletedRows union(DeletedRows other) {
    if (isEmpty() || other.isEmpty()) {
      return isEmpty() ? other : this;
    } else if (bits == null || other.bits == null) {
      return bits == null ? other.plus(rows) : plus(other.rows);
    }
    BitSet both = toBits(Math.max(end, other.end));
    both.or(other.bits);
    return new DeletedRows(both);
  }

  private BitSet toBits(int length) {
    BitSet copy = new BitSet(length);
    if (bits == null) {
      IntStream.of(rows).forEach(copy::set);
    } else {
      copy.or(bits);
    }
    return copy;
  }

  private static int[] merge(int[] one, int[] other) {
    int[] both = new int[one.length + other.length];
    int count = 0;
    for (int i = 0, j = 0; i + j < both.length; ) {
      int next =
          j == other.length || (i < one.length && one[i] <= other[j]) ? one[i++] : other[j++];
      if (count == 0 || both[count - 1] != next) {
        both[count++] = next;
      }
    }
    return count == both.length ? both : Arrays.copyOf(both, count);
  }

  /** Whether both have the same rows. It may overlook that if only one of them is a list. */
  boolean hasSameRows(DeletedRows other) {
    return Objects.equals(bits, other.bits) && Arrays.equals(rows, other.rows);
  }

  boolean isEmpty() {
    return end == 0;
  }

  boolean anyIn(int from, int to) {
    return from < end && (to >= end || countIn(from, to) > 0);
  }

  /** Returns how many rows of [from, to) are deleted. */
  public int countIn(int from, int to) {
    if (from >= end) {
      return 0;
    }
    return bits == null ? placeOf(to) - placeOf(from) : bits.get(from, to).cardinality();
  }

  /** Returns the deleted rows of [from, to) in ascending order. */
  public int[] rowsIn(int from, int to) {
    int count = countIn(from, to);
    if (count == 0) {
      return NO_ROWS;
    } else if (bits == null) {
      int first = placeOf(from);
      return Arrays.copyOfRange(rows, first, first + count);
    }
    int[] found = new int[count];
    for (int i = 0; i < count; i++) {
      found[i] = bits.nextSetBit(i == 0 ? from : found[i - 1] + 1);
    }
    return found;
  }

  /** Returns the deleted ones of some rows, in ascending order. */
  public int[] among(RowRanges some) {
    IntList bounds = some.bounds();
    IntArrayList found = new IntArrayList();
    for (int i = 0; i < bounds.size() && bounds.getInt(i) < end; i += 2) {
      found.addElements(found.size(), rowsIn(bounds.getInt(i), bounds.getInt(i + 1)));
    }
    return found.toIntArray();
  }

  /** Returns a digest that is equal only for the same rows. */
  public HashCode fingerprint() {
    HashCode known = fingerprint;
    if (known == null) {
      Hasher digest = Hashing.sha256().newHasher().putBoolean(bits == null);
      if (bits == null) {
        IntStream.of(rows).forEach(digest::putInt);
      } else {
        digest.putBytes(bits.toByteArray());
      }
      known = digest.hash();
      fingerprint = known;
    }
    return known;
  }

  /** Returns how many listed rows come before this one. */
  private int placeOf(int row) {
    if (row >= end) {
      return rows.length;
    }
    int block = row / BlockRows.SIZE;
    if (row % BlockRows.SIZE == 0) {
      return blockStarts[block];
    }
    int place = Arrays.binarySearch(rows, blockStarts[block], blockStarts[block + 1], row);
    return place < 0 ? ~place : place;
  }

  /** Clears the deleted rows from a bitmap that begins at a multiple of 64. */
  void clearFrom(int firstRow, long[] bitmap, int words) {
    int to = (int) Math.min(end, firstRow + (long) words * Long.SIZE);
    if (firstRow < to && bits == null) {
      for (int place = placeOf(firstRow); place < rows.length && rows[place] < to; place++) {
        bitmap[(rows[place] - firstRow) / Long.SIZE] &= ~(1L << rows[place]);
      }
    } else if (firstRow < to) {
      long[] dead = bits.get(firstRow, to).toLongArray();
      for (int word = 0; word < dead.length; word++) {
        bitmap[word] &= ~dead[word];
      }
    }
  }

  void clearFrom(BitSet wanted) {
    if (bits == null) {
      IntStream.of(rows).forEach(wanted::clear);
    } else {
      wanted.andNot(bits);
    }
  }
}
