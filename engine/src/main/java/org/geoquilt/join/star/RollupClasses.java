package org.geoquilt.join.star;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import org.geoquilt.join.index.JoinIndexBlock;
import org.geoquilt.plan.JoinKind;

/**
 * The equivalence classes of a {@link Rollup}. Every task finds the same ones. Once all rows have
 * been classified, nothing here changes, and any number of threads may classify those rows again.
 */
final class RollupClasses {
  /** The signature, and the class, of the points that some join is sure to drop. */
  static final int DROPPED = 0;

  private static final int BYTES_AN_ENTRY = 96;

  private final Object2IntOpenHashMap<LongArrayList> signatures = new Object2IntOpenHashMap<>();
  private final Long2IntOpenHashMap classes = new Long2IntOpenHashMap();
  private final IntArrayList representatives = IntArrayList.of(-1);
  private long codeCount;

  /** Returns the number of the set of live matches that a point of the slots' block has. */
  int signatureOf(RollupInput input, MatchSlots slots, int offset) {
    LongArrayList matches = new LongArrayList(4);
    int index = 0;
    for (IndexedEdge edge : input.edges()) {
      int before = matches.size();
      for (int end = index + edge.splits().size(); index < end; ) {
        ShapeCodes codes = input.codes().get(index);
        JoinIndexBlock block = slots.block(index++);
        int list = block.listOf(offset);
        for (int entry = block.start(list); entry < block.start(list + 1); entry++) {
          int code = codes.of(block.shape(entry));
          if (code == ShapeCodes.DEAD) {
            continue;
          }
          if (codes.anyMatchDecides && edge.plan().kind() == JoinKind.ANTI) {
            return DROPPED;
          } else if (!codes.anyMatchDecides || matches.size() == before) {
            matches.add((long) index << Integer.SIZE | Integer.toUnsignedLong(code));
          }
        }
      }
      if (matches.size() == before && edge.plan().needsMatch()) {
        return DROPPED;
      }
    }
    matches.unstableSort(null);
    int known = signatures.getInt(matches);
    if (known == DROPPED) {
      known = signatures.size() + 1;
      signatures.put(matches, known);
      codeCount += matches.size();
    }
    return known;
  }

  /** Returns the class of a row with this signature and this tuple of keys. */
  int classOf(int signature, int keys, int row) {
    long pair = (long) signature << Integer.SIZE | keys;
    int known = signature == DROPPED ? DROPPED : classes.get(pair);
    if (known == DROPPED && signature != DROPPED) {
      known = representatives.size();
      classes.put(pair, known);
      representatives.add(row);
    }
    return known;
  }

  int size() {
    return representatives.size();
  }

  int representativeOf(int number) {
    return representatives.getInt(number);
  }

  long bytes() {
    return (long) BYTES_AN_ENTRY * (signatures.size() + size()) + 2L * Long.BYTES * codeCount;
  }
}
