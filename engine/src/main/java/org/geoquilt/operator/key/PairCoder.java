package org.geoquilt.operator.key;

import java.util.Arrays;
import org.geoquilt.data.type.Type;

/** Codes pairs of codes. While both kinds are few, a grid answers without hashing. */
public final class PairCoder {
  private static final int MAX_GRID_BITS = 17;

  private final LongCoder pairs = new LongCoder(Type.Storage.LONG);

  /** Code + 1, or 0, at {@code first << secondBits | second}. Only a shortcut: it may forget. */
  private int[] grid;

  private int firstBits;
  private int secondBits;

  /** Enough bits for the codes below a count, and never so few that tables are often remade. */
  static int bitsFor(int count) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(count - 1, 15));
  }

  static long pack(int first, int second) {
    return (long) first << Integer.SIZE | second;
  }

  /** Codes each row's pair. Every first code is below one count, and every second below another. */
  public int[] encode(int[] firsts, int firstCount, int[] seconds, int secondCount) {
    fitGrid(bitsFor(firstCount), bitsFor(secondCount));
    int[] codes = new int[firsts.length];
    int[] cells = grid;
    int shift = secondBits;
    if (cells == null) {
      long[] packed = new long[codes.length];
      for (int row = 0; row < packed.length; row++) {
        packed[row] = pack(firsts[row], seconds[row]);
      }
      pairs.prefetch(packed);
    }
    for (int row = 0; row < codes.length; row++) {
      int first = firsts[row];
      int second = seconds[row];
      if ((first | second) < 0) {
        codes[row] = ValueCoder.ABSENT;
      } else if (cells == null) {
        codes[row] = pairs.code(pack(first, second));
      } else {
        int cell = first << shift | second;
        if (cells[cell] == 0) {
          cells[cell] = pairs.code(pack(first, second)) + 1;
        }
        codes[row] = cells[cell] - 1;
      }
    }
    return codes;
  }

  private void fitGrid(int first, int second) {
    if (first != firstBits || second != secondBits) {
      firstBits = first;
      secondBits = second;
      grid = first + second <= MAX_GRID_BITS ? new int[1 << (first + second)] : null;
    }
  }

  public int[] firsts(int[] codes) {
    return Arrays.stream(codes).map(code -> (int) (pairs.value(code) >> Integer.SIZE)).toArray();
  }

  public int[] seconds(int[] codes) {
    return Arrays.stream(codes).map(code -> (int) pairs.value(code)).toArray();
  }

  public int size() {
    return pairs.size();
  }

  public long bytes() {
    return pairs.bytes() + (grid == null ? 0 : (long) Integer.BYTES * grid.length);
  }

  void freeze() {
    pairs.frozen = true;
  }
}
