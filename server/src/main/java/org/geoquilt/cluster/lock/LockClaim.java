package org.geoquilt.cluster.lock;

/**
 * Exclusive locks on some items of one space.
 *
 * @param whole whether it covers every item of the space, and so lists none
 */
@SuppressWarnings("ArrayRecordComponent")
public record LockClaim(LockSpace space, long[] items, boolean whole) {
  /** A transaction locks at most so many items of one space singly. */
  public static final int MAX_ITEMS = 1 << 17;

  /** A claim takes at least as much memory as so many items do. */
  private static final int LEAST_WEIGHT = 4;

  public static LockClaim ofRows(long table, long... ids) {
    return new LockClaim(new LockSpace(table, LockSpace.Kind.ROWS), ids, false);
  }

  public static LockClaim ofAllRows(long table) {
    return new LockClaim(new LockSpace(table, LockSpace.Kind.ROWS), new long[0], true);
  }

  public static LockClaim ofKeys(long table, long... hashes) {
    return new LockClaim(new LockSpace(table, LockSpace.Kind.KEYS), hashes, false);
  }

  /**
   * A writer shares the table with others: its claim has no items, and so conflicts only with one
   * on the whole space, as an intention lock does.
   */
  public static LockClaim ofTable(long oid, boolean exclusive) {
    return new LockClaim(new LockSpace(oid, LockSpace.Kind.TABLE), new long[0], exclusive);
  }

  /** An INSERT outside a block shares this in place of the table, so that it passes a reload. */
  public static LockClaim ofAppends(long oid, boolean exclusive) {
    return new LockClaim(new LockSpace(oid, LockSpace.Kind.APPENDS), new long[0], exclusive);
  }

  boolean isShared() {
    return space.isOfTable() && !whole;
  }

  boolean isEmpty() {
    return !whole && items.length == 0 && !space.isOfTable();
  }

  int weight() {
    return Math.max(LEAST_WEIGHT, items.length);
  }
}
