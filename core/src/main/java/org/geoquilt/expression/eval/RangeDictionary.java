package org.geoquilt.expression.eval;

import java.util.stream.LongStream;
import org.geoquilt.data.vector.DictionaryVector;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;

/**
 * Frame-of-reference encoding: presents numbers that lie close together, such as dates or codes, as
 * a dictionary of all the numbers between them. The dictionary stays the same for as long as they
 * stay inside it.
 */
final class RangeDictionary {
  private static final int MOST_ENTRIES = 1 << 15;

  /** So that a window that follows sorted values is not made anew for each batch. */
  private static final int GRAIN = 1 << 10;

  private long rowsSeen;
  private long first = Long.MAX_VALUE;
  private long last = Long.MIN_VALUE;
  private LongVector entries;

  /** The same values: as they are, if they lie too far apart or there have been too few. */
  Vector present(LongVector numbers) {
    rowsSeen += numbers.size();
    if (rowsSeen < GRAIN) {
      return numbers;
    }
    int[] covered =
        entries == null || numbers.nulls() != null ? null : idsIfCovered(numbers.values());
    if (covered != null) {
      return new DictionaryVector(entries, covered);
    } else if (!cover(numbers)) {
      return numbers;
    }
    long[] values = numbers.values();
    int[] ids = new int[values.length];
    for (int row = 0; row < ids.length; row++) {
      ids[row] = (int) (values[row] - first);
    }
    for (int row = 0; numbers.nulls() != null && row < ids.length; row++) {
      ids[row] = numbers.nulls()[row] ? -1 : ids[row];
    }
    return new DictionaryVector(entries, ids);
  }

  /** The usual case, in one pass with no branch. Returns null if some value has no entry. */
  private int[] idsIfCovered(long[] values) {
    int[] ids = new int[values.length];
    long least = first;
    long span = last - first;
    long signs = 0;
    for (int row = 0; row < ids.length; row++) {
      long id = values[row] - least;
      signs |= id | (span - id);
      ids[row] = (int) id;
    }
    return signs < 0 ? null : ids;
  }

  private boolean cover(LongVector numbers) {
    long least = first;
    long greatest = last;
    long[] values = numbers.values();
    boolean[] nulls = numbers.nulls();
    // Numbers that lie far apart mostly show it in their first rows.
    for (int row = 0; row < values.length && (least > greatest || isNarrow(least, greatest)); ) {
      for (int end = Math.min(values.length, row + GRAIN / 4); row < end; row++) {
        if (nulls == null || !nulls[row]) {
          least = Math.min(least, values[row]);
          greatest = Math.max(greatest, values[row]);
        }
      }
    }
    if (least > greatest || !isNarrow(least, greatest)) {
      return false;
    }
    if (least < first || greatest > last) {
      first = least & -GRAIN;
      last = greatest | (GRAIN - 1);
      entries = new LongVector(LongStream.rangeClosed(first, last).toArray());
    }
    return true;
  }

  private static boolean isNarrow(long least, long greatest) {
    return Long.compareUnsigned(greatest - least, MOST_ENTRIES) < 0;
  }
}
