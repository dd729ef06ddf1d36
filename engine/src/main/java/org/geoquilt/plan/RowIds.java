package org.geoquilt.plan;

import java.util.Arrays;
import java.util.List;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/** How the tasks of a {@link TableWrite} find ids for new rows without asking anybody. */
public sealed interface RowIds {
  /** The greatest length of the range of one worker. */
  long MAX_RANGE = 1L << 30;

  /** The least such length. */
  long MIN_RANGE = 1L << 22;

  /**
   * Returns a length that should do for so many rows on each worker. Row ids are never used again,
   * so a statement takes {@link #MAX_RANGE} only if it needs that, or has run out once.
   */
  static long rangeFor(double expectedRows) {
    return Math.clamp((long) (4 * expectedRows), MIN_RANGE, MAX_RANGE);
  }

  /**
   * Each of these workers has a range of its own, in their order, from which its tasks take blocks.
   */
  record Allotted(List<String> workers, long first, long range) implements RowIds {}

  /**
   * For rows that have a {@link Rank}, which must be below the length: their ids follow it without
   * a gap.
   */
  record ByRank(long first, long length) implements RowIds {
    public long[] of(long[] ranks) {
      long[] ids = new long[ranks.length];
      for (int row = 0; row < ids.length; row++) {
        if (ranks[row] >= length) {
          throw new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "one statement can add " + length + " rows",
              "Write them in several statements.",
              null);
        }
        ids[row] = first + ranks[row];
      }
      return ids;
    }
  }

  /**
   * A piecewise shift of the ids that the rows had, which keeps their order without a sort. The
   * span of old ids that starts at {@code from[i]} moves to {@code to[i]}.
   *
   * @param from ascending
   * @param to ascending, and one longer: the last is where the last span ends
   */
  record Shifted(long[] from, long[] to) implements RowIds {
    /** For a copy that takes its table's place. */
    public static final Shifted KEPT = new Shifted(new long[] {0}, new long[] {0, Long.MAX_VALUE});

    /** Lays spans, each given by its least and greatest id, end to end from 0 on. */
    public static Shifted packing(long[] least, long[] greatest) {
      long[] to = new long[least.length + 1];
      for (int span = 0; span < least.length; span++) {
        to[span + 1] = to[span] + greatest[span] - least[span] + 1;
      }
      return new Shifted(least, to);
    }

    /** How many ids the spans take. */
    public long length() {
      return to[from.length] - to[0];
    }

    public Shifted plus(long distance) {
      return new Shifted(from, Arrays.stream(to).map(id -> Math.addExact(id, distance)).toArray());
    }

    /** The new ids. Each of the old ones must lie in a span. */
    public long[] of(long[] old) {
      long[] ids = new long[old.length];
      for (int row = 0; row < ids.length; row++) {
        int found = Arrays.binarySearch(from, old[row]);
        int span = found >= 0 ? found : -found - 2;
        if (span < 0 || old[row] - from[span] >= to[span + 1] - to[span]) {
          throw new IllegalStateException("row " + old[row] + " is in no span");
        }
        ids[row] = to[span] + old[row] - from[span];
      }
      return ids;
    }
  }
}
