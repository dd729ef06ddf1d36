package org.geoquilt.cluster.lock;

/**
 * The ids that a transaction's updated rows of one table had before, and have now. They stand in
 * for PostgreSQL's chain of row versions, along which a waiter finds the row that it waited for.
 *
 * @param known false if the gateway has not seen them, in which case it lists none
 */
@SuppressWarnings("ArrayRecordComponent")
public record RowSuccessors(long[] oldIds, long[] newIds, boolean known) {
  public static final RowSuccessors UNKNOWN = new RowSuccessors(new long[0], new long[0], false);
  static final RowSuccessors NONE = new RowSuccessors(new long[0], new long[0], true);
}
