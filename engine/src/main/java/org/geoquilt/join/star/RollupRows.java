package org.geoquilt.join.star;

import java.util.Arrays;
import java.util.BitSet;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.scan.BlockRows;
import org.geoquilt.storage.Segment;

/**
 * Reads what a {@link Rollup} needs of consecutive rows, whether or not they pass the scan's filter
 * or are deleted. For one thread.
 */
final class RollupRows {
  private static final int UNKNOWN = -1;

  // These have a place for each row that was last read.
  final int[] classes;
  final int[] tuples;
  final long[][] terms;

  private final RollupInput input;
  private final RollupClasses known;
  private final MatchSlots slots;

  RollupRows(RollupInput input, RollupClasses known, int mostRows) {
    this.input = input;
    this.known = known;
    classes = new int[mostRows];
    tuples = new int[mostRows];
    terms = new long[input.summedColumns().size()][mostRows];
    slots = new MatchSlots(input.edges(), new Numbering());
  }

  /** Reads the rows [from, to) of one block. Returns false if some join index cannot have it. */
  boolean read(int from, int to) {
    if (!slots.open(from / BlockRows.SIZE, BlockRows.SIZE)) {
      return false;
    }
    Segment segment = input.scan().segment;
    input.keys().read(from, to, tuples);
    classify(
        from,
        to - from,
        segment.foreignRows(),
        input.hidden().map(rows -> rows.rowsIn(from, to)).orElse(new int[0]));
    input.dimensions().read(from, to, tuples);
    for (int sum = 0; sum < terms.length; sum++) {
      segment.packed(input.summedColumns().get(sum)).values().copy(from, to, terms[sum], 0);
    }
    return true;
  }

  /**
   * Meanwhile {@link #tuples} has the rows' keys. A hidden row gets no class, and so never
   * represents one.
   */
  private void classify(int from, int count, BitSet foreign, int[] hidden) {
    int passedHidden = 0;
    int firstOffset = from % BlockRows.SIZE;
    int[] slotOfRow = new int[count];
    int[] offsets = RowNumbers.range(firstOffset, firstOffset + count);
    int[] signatures = new int[slots.assign(offsets, count, slotOfRow)];
    Arrays.fill(signatures, UNKNOWN);
    int lastSlot = UNKNOWN;
    for (int i = 0; i < count; i++) {
      boolean isHidden = passedHidden < hidden.length && hidden[passedHidden] == from + i;
      passedHidden += isHidden ? 1 : 0;
      int slot = isHidden || foreign.get(from + i) ? UNKNOWN : slotOfRow[i];
      if (slot == UNKNOWN) {
        classes[i] = RollupClasses.DROPPED;
      } else if (slot == lastSlot && tuples[i] == tuples[i - 1]) {
        classes[i] = classes[i - 1];
      } else {
        if (signatures[slot] == UNKNOWN) {
          signatures[slot] = known.signatureOf(input, slots, firstOffset + i);
        }
        classes[i] = known.classOf(signatures[slot], tuples[i], from + i);
      }
      lastSlot = slot;
    }
  }
}
