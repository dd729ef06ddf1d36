package org.geoquilt.operator.key;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.Function;
import org.geoquilt.data.vector.DictionaryVector;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;

/**
 * Dictionary-aware hashing: remembers the code of each entry of the latest dictionary, so that a
 * row costs one array read. Only entries that some row uses are looked at, which keeps a lazy
 * dictionary mostly unread.
 */
final class DictionaryMemo {
  /** A memo is made once the rows seen would pay for clearing it: one row for this many entries. */
  private static final int ENTRIES_PER_ROW = 32;

  /** Added to a code in the memo, where 0 means unknown and -1 is a code. */
  private static final int BIAS = 2;

  private final Function<Vector, int[]> entryCoder;
  private Vector dictionary;
  private long rowsSeen;

  /** By id + 1, so that the id of NULL has a place. Null until it is worth making. */
  private int[] memo;

  DictionaryMemo(Function<Vector, int[]> entryCoder) {
    this.entryCoder = entryCoder;
  }

  @SuppressWarnings("ReferenceEquality") // Identity is what says that the entries are the same.
  int[] encode(DictionaryVector vector) {
    if (vector.dictionary() != dictionary) {
      dictionary = vector.dictionary();
      rowsSeen = 0;
      memo = null;
    }
    rowsSeen += vector.size();
    if (memo == null && rowsSeen * ENTRIES_PER_ROW >= dictionary.size()) {
      memo = new int[dictionary.size() + 1];
    }
    int[] ids = vector.ids();
    if (memo == null) {
      return encodeRuns(ids);
    }
    int[] codes = new int[ids.length];
    int known = recall(ids, codes, 0);
    if (known < ids.length) {
      learn(ids, known);
      recall(ids, codes, known);
    }
    return codes;
  }

  /** Fills in codes up to the first row whose entry is unknown, and returns that row. */
  private int recall(int[] ids, int[] codes, int from) {
    int[] known = memo;
    for (int row = from; row < ids.length; row++) {
      int biased = known[ids[row] + 1];
      if (biased == 0) {
        return row;
      }
      codes[row] = biased - BIAS;
    }
    return ids.length;
  }

  private void learn(int[] ids, int from) {
    IntArrayList unknown = new IntArrayList();
    for (int row = from; row < ids.length; row++) {
      if (memo[ids[row] + 1] == 0) {
        memo[ids[row] + 1] = 1;
        unknown.add(ids[row]);
      }
    }
    int[] codes = entryCoder.apply(dictionary.take(unknown.toIntArray()));
    for (int i = 0; i < codes.length; i++) {
      memo[unknown.getInt(i) + 1] = codes[i] + BIAS;
    }
  }

  private int[] encodeRuns(int[] ids) {
    IntArrayList runs = new IntArrayList();
    int[] runOfRow = new int[ids.length];
    for (int row = 0; row < ids.length; row++) {
      if (row == 0 || ids[row] != ids[row - 1]) {
        runs.add(ids[row]);
      }
      runOfRow[row] = runs.size() - 1;
    }
    return RowNumbers.take(entryCoder.apply(dictionary.take(runs.toIntArray())), runOfRow);
  }
}
