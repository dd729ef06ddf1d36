package org.geoquilt.geometry;

/** The Hilbert curve over the {@link Grid}'s steps, walked three levels at a time by table. */
final class HilbertCurve {
  private static final int STRIDE = 3;
  private static final int STRIDE_MASK = (1 << STRIDE) - 1;
  private static final int DIGITS_MASK = (1 << (2 * STRIDE)) - 1;

  // An orientation is two bits: whether the axes are swapped, and whether both are reversed.
  private static final int SWAPPED = 1;
  private static final int REVERSED = 2;

  /** From (column bits, row bits, orientation) to (position bits, next orientation). */
  private static final int[] FORWARD = new int[4 << (2 * STRIDE)];

  private static final int[] BACKWARD = new int[FORWARD.length];

  static {
    for (int entry = 0; entry < FORWARD.length; entry++) {
      int orientation = entry & 3;
      int digits = 0;
      for (int bit = STRIDE - 1; bit >= 0; bit--) {
        int reversed = (orientation & REVERSED) >> 1;
        int column = (entry >> (2 + STRIDE + bit) & 1) ^ reversed;
        int row = (entry >> (2 + bit) & 1) ^ reversed;
        int digit = (orientation & SWAPPED) == 0 ? 3 * column ^ row : 3 * row ^ column;
        digits = digits << 2 | digit;
        orientation ^= digit == 0 ? SWAPPED : digit == 3 ? SWAPPED | REVERSED : 0;
      }
      FORWARD[entry] = digits << 2 | orientation;
      BACKWARD[digits << 2 | (entry & 3)] = (entry & ~3) | orientation;
    }
  }

  private HilbertCurve() {}

  /** It has no loop, into which the build would weave a checkpoint. */
  static long position(int column, int row) {
    long state = nineLevels(0, column >> 18, row >> 18);
    state = nineLevels(state, column >> 9, row >> 9);
    return nineLevels(state, column, row) >> 2;
  }

  private static long nineLevels(long state, int column, int row) {
    long first = stride(state, column >> (2 * STRIDE), row >> (2 * STRIDE));
    return stride(stride(first, column >> STRIDE, row >> STRIDE), column, row);
  }

  /** A state is the position so far, followed by the two bits of the orientation. */
  private static long stride(long state, int column, int row) {
    int bits = (column & STRIDE_MASK) << STRIDE | (row & STRIDE_MASK);
    return (state & ~3L) << (2 * STRIDE) | FORWARD[bits << 2 | (int) (state & 3)];
  }

  /** The inverse of {@link #position}: the column in the high half, the row in the low. */
  static long columnAndRow(long position) {
    long column = 0;
    long row = 0;
    int entry = 0;
    for (int shift = Grid.SPATIAL_LEVELS - STRIDE; shift >= 0; shift -= STRIDE) {
      entry = BACKWARD[(int) (position >> (2 * shift) & DIGITS_MASK) << 2 | (entry & 3)];
      column = column << STRIDE | entry >> (2 + STRIDE);
      row = row << STRIDE | (entry >> 2 & STRIDE_MASK);
    }
    return column << Integer.SIZE | row;
  }
}
