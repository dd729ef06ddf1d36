package org.geoquilt.operator.window;

import java.util.BitSet;

/** A forward cursor over runs of rows: partitions, or sets of peers. */
final class RunCursor {
  private final BitSet starts;
  private final int rows;
  private int index = -1;
  private int start;
  private int end;

  RunCursor(BitSet starts, int rows) {
    this.starts = starts;
    this.rows = rows;
  }

  /** Moves to the run that holds a row. */
  RunCursor at(int row) {
    while (row >= end) {
      advance();
    }
    return this;
  }

  /** The first row of the run with this number; an end of the rows if there is none. */
  int startOf(long run) {
    while (index < run && start < rows) {
      advance();
    }
    return run < 0 ? 0 : start;
  }

  private void advance() {
    index++;
    start = end;
    int next = starts.nextSetBit(start + 1);
    end = next < 0 ? rows : next;
  }

  int index() {
    return index;
  }

  int start() {
    return start;
  }

  int end() {
    return end;
  }
}
