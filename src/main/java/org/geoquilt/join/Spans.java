package org.geoquilt.join;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Ascending stretches of a segment's rows that are yet to be read. */
final class Spans {
  /** The first row and the end of each. */
  private final IntArrayList bounds = new IntArrayList();

  private int position;

  /** Adds rows that follow all the others. */
  void add(int from, int to) {
    if (from < to && !bounds.isEmpty() && bounds.topInt() == from) {
      bounds.set(bounds.size() - 1, to);
    } else if (from < to) {
      bounds.add(from);
      bounds.add(to);
    }
  }

  boolean isEmpty() {
    return position == bounds.size();
  }

  int first() {
    return bounds.getInt(position);
  }

  /** The end of the first stretch. */
  int firstEnd() {
    return bounds.getInt(position + 1);
  }

  /** Takes away the rows before one that is in the first stretch, or is its end. */
  void dropBefore(int row) {
    bounds.set(position, row);
    position += row == firstEnd() ? 2 : 0;
  }
}
