package org.geoquilt.storage.write;

import java.util.HashMap;
import java.util.Map;

/**
 * Exhaustive search over tied votes: two bad sectors cannot outvote each other, so a segment is
 * written once for each way of settling their differences, until its checksums agree. If the ties
 * are too many for that, those in consecutive rows of a field are settled together, as damage comes
 * in bursts. For one thread.
 */
public final class TieBreaks {
  /** Each doubles the attempts, and so the chance that a wrong one passes a checksum. */
  private static final int MOST_BURSTS = 4;

  /** Bounds the memory: two files whose every value differs are beyond help. */
  private static final int MOST_TIES = 1 << 16;

  /** Names a field, of numbers or of blobs. */
  record Field(boolean blob, int index) {}

  private record Tie(Field field, int row) {}

  private boolean joinsNeighbours;

  /** For each, the number of its burst. An attempt that fails early may not have met them all. */
  private final Map<Tie, Integer> ties = new HashMap<>();

  private int bursts;

  /** A bit for each burst, which is set to choose its second values. */
  private int choices;

  <T> T choose(Field field, int row, T first, T second) {
    Tie tie = new Tie(field, row);
    if (bursts <= MOST_BURSTS && ties.size() < MOST_TIES && !ties.containsKey(tie)) {
      Integer before = joinsNeighbours ? ties.get(new Tie(field, row - 1)) : null;
      ties.put(tie, before == null ? bursts++ : before);
    }
    return ties.containsKey(tie) && (choices >> ties.get(tie) & 1) == 1 ? second : first;
  }

  /** Moves on to the next way, unless all have been tried or there are too many. */
  public boolean advance() {
    if (bursts <= MOST_BURSTS) {
      return ++choices < 1 << bursts;
    } else if (joinsNeighbours) {
      return false;
    }
    joinsNeighbours = true;
    ties.clear();
    bursts = 0;
    choices = 0;
    return true;
  }
}
