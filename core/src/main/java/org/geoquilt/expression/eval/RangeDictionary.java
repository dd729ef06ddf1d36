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
    if (rowsSeen < GRAIN || !cover(numbers)) {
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

  private boolean cover(LongVector numbers) {
    long least = first;
    long greatest = last;
    for (int row = 0; row < numbers.size(); row++) {
      if (!numbers.isNull(row)) {
        least = Math.min(least, numbers.values()[row]);
        greatest = Math.max(greatest, numbers.values()[row]);
      }
    }
    if (least > greatest || Long.compareUnsigned(greatest - least, MOST_ENTRIES) >= 0) {
      return false;
    }
    if (least < first || greatest > last) {
      first = least & -GRAIN;
      last = greatest | (GRAIN - 1);
      entries = new LongVector(LongStream.rangeClosed(first, last).toArray());
    }
    return true;
  }
}
