package org.geoquilt.storage.write;

import java.util.function.LongUnaryOperator;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * Gives each id of the catalog a block of row ids. The blocks follow each other without a gap, so
 * rows that are written under later ids sort after all earlier ones.
 *
 * <p>Every commit takes an id. With blocks of 2^28 alone, a long would last 2^35 commits, which is
 * a year at 1,000 a second. So only the first quarter of the row ids is dealt in such blocks, and
 * the rest in blocks of 2^22, which last for 50 years. See journal/counters.md.
 */
public final class RowIdSpace {
  private static final int LARGE_BITS = PartSorter.ORDINAL_BITS;
  private static final int SMALL_BITS = 22;

  /** The first id with a small block. */
  public static final long BORDER = 1L << 33;

  private static final long FIRST_SMALL_ROW = BORDER << LARGE_BITS;
  private static final long LAST_ID = BORDER + ((Long.MAX_VALUE - FIRST_SMALL_ROW) >> SMALL_BITS);

  private RowIdSpace() {}

  /** The first row id of the id's block. */
  public static long first(long id) {
    if (id >= LAST_ID) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "this cluster has used up its row ids",
          "Back it up, and restore it into a new cluster.",
          null);
    }
    return id < BORDER ? id << LARGE_BITS : FIRST_SMALL_ROW + ((id - BORDER) << SMALL_BITS);
  }

  /** How many row ids the id's block has. */
  public static long size(long id) {
    return 1L << (id < BORDER ? LARGE_BITS : SMALL_BITS);
  }

  /**
   * Takes a run of ids and returns the first. The blocks of those after the first {@code spare}
   * have at least so many row ids.
   *
   * @param takeIds given a count, returns the first of so many new ids
   */
  public static long reserve(long spare, long rowIds, LongUnaryOperator takeIds) {
    long count = spare + Math.ceilDiv(rowIds, 1L << LARGE_BITS);
    long id = takeIds.applyAsLong(count);
    if (first(id + count) - first(id + spare) >= rowIds) {
      return id;
    }
    count = spare + Math.ceilDiv(rowIds, 1L << SMALL_BITS);
    id = takeIds.applyAsLong(count);
    // This throws if the run passes the last id.
    first(id + count);
    return id;
  }
}
