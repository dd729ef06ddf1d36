package org.geoquilt.storage.write;

import java.util.ArrayList;
import java.util.List;

/**
 * Exhaustive search over tied votes: two bad blocks cannot outvote each other, so a segment is
 * written once for each way of settling their differences, until its checksums agree. For one
 * thread.
 */
public final class TieBreaks {
  /** Each doubles the attempts, and so the chance that a wrong one passes a checksum. */
  private static final int MOST_TIES = 4;

  private record Tie(int row, Object first, Object second) {}

  /** In the order in which they were met, which an attempt that fails early may cut short. */
  private final List<Tie> ties = new ArrayList<>();

  /** A bit for each tie, which is set to choose its second value. */
  private int choices;

  <T> T choose(int row, T first, T second) {
    Tie tie = new Tie(row, first, second);
    if (ties.size() <= MOST_TIES && !ties.contains(tie)) {
      ties.add(tie);
    }
    int bit = ties.indexOf(tie);
    return bit >= 0 && (choices >> bit & 1) == 1 ? second : first;
  }

  /** Moves on to the next way, unless all have been tried or there are too many. */
  public boolean advance() {
    return ties.size() <= MOST_TIES && ++choices < 1 << ties.size();
  }
}
