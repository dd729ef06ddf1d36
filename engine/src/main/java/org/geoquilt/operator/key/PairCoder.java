package org.geoquilt.operator.key;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.geoquilt.data.type.Type;

/**
 * Codes pairs of codes. While a grid of all possible pairs is small, or well filled, it answers
 * without hashing. Rows that lie near each other mostly have codes that do, so even a large grid
 * misses the cache far less than a hash table.
 */
public final class PairCoder {
  private static final int FREE_GRID_BITS = 17;
  private static final int MOST_GRID_BITS = 23;

  /** A larger grid may have so many cells for each pair. */
  private static final int CELLS_A_PAIR = 32;

  /** The pairs by their codes, while there is a grid. */
  private final LongArrayList listed = new LongArrayList();

  /** Code + 1, or 0, at {@code first << secondBits | second}. */
  private int[] grid;

  /** Null until the grid has been given up, which is for good. */
  private LongCoder hashed;

  private int firstBits;
  private int secondBits;
  private boolean frozen;

  /** Enough bits for the codes below a count, and never so few that tables are often remade. */
  static int bitsFor(int count) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(count - 1, 15));
  }

  static long pack(int first, int second) {
    return (long) first << Integer.SIZE | second;
  }

  /** Codes each row's pair. Every first code is below one count, and every second below another. */
  public int[] encode(int[] firsts, int firstCount, int[] seconds, int secondCount) {
    if (hashed == null && (bitsFor(firstCount) > firstBits || bitsFor(secondCount) > secondBits)) {
      grow(Math.max(firstBits, bitsFor(firstCount)), Math.max(secondBits, bitsFor(secondCount)));
    }
    return hashed == null ? encodeByGrid(firsts, seconds) : encodeByHash(firsts, seconds);
  }

  private int[] encodeByGrid(int[] firsts, int[] seconds) {
    int[] codes = new int[firsts.length];
    int[] cells = grid;
    int shift = secondBits;
    for (int row = 0; row < codes.length; row++) {
      int cell = firsts[row] << shift | seconds[row];
      int biased = cell < 0 ? 0 : cells[cell];
      if (biased == 0 && cell >= 0 && !frozen) {
        listed.add(pack(firsts[row], seconds[row]));
        biased = listed.size();
        cells[cell] = biased;
      }
      codes[row] = biased - 1;
    }
    return codes;
  }

  private int[] encodeByHash(int[] firsts, int[] seconds) {
    long[] packed = new long[firsts.length];
    for (int row = 0; row < packed.length; row++) {
      packed[row] = pack(firsts[row], seconds[row]);
    }
    hashed.prefetch(packed);
    int[] codes = new int[packed.length];
    for (int row = 0; row < codes.length; row++) {
      codes[row] = packed[row] < 0 ? ValueCoder.ABSENT : hashed.code(packed[row]);
    }
    return codes;
  }

  private void grow(int first, int second) {
    firstBits = first;
    secondBits = second;
    int bits = first + second;
    if (bits <= FREE_GRID_BITS
        || (bits <= MOST_GRID_BITS && 1 << bits <= (long) CELLS_A_PAIR * listed.size())) {
      grid = new int[1 << bits];
      for (int code = 0; code < listed.size(); code++) {
        long pair = listed.getLong(code);
        grid[(int) (pair >> Integer.SIZE) << second | (int) pair] = code + 1;
      }
      return;
    }
    grid = null;
    hashed = new LongCoder(Type.Storage.LONG);
    listed.forEach(hashed::code);
    hashed.frozen = frozen;
    listed.clear();
    listed.trim();
  }

  private long pair(int code) {
    return hashed == null ? listed.getLong(code) : hashed.value(code);
  }

  public int[] firsts(int[] codes) {
    int[] firsts = new int[codes.length];
    for (int i = 0; i < firsts.length; i++) {
      firsts[i] = (int) (pair(codes[i]) >> Integer.SIZE);
    }
    return firsts;
  }

  public int[] seconds(int[] codes) {
    int[] seconds = new int[codes.length];
    for (int i = 0; i < seconds.length; i++) {
      seconds[i] = (int) pair(codes[i]);
    }
    return seconds;
  }

  public int size() {
    return hashed == null ? listed.size() : hashed.size();
  }

  public long bytes() {
    return hashed != null
        ? hashed.bytes()
        : (long) Long.BYTES * listed.elements().length
            + (grid == null ? 0 : (long) Integer.BYTES * grid.length);
  }

  void freeze() {
    frozen = true;
    if (hashed != null) {
      hashed.frozen = true;
    }
  }
}
