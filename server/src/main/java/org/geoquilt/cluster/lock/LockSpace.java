package org.geoquilt.cluster.lock;

/**
 * The rows of one table, which are named by their ids, its keys, named by their hashes, or the
 * table itself or the right to append to it outside a block, neither of which has items.
 *
 * @param table the id of its storage; for those last two its oid, which outlasts a rewrite
 */
public record LockSpace(long table, Kind kind) {
  public enum Kind {
    ROWS,
    KEYS,
    TABLE,
    APPENDS
  }

  public boolean isOfTable() {
    return kind == Kind.TABLE || kind == Kind.APPENDS;
  }

  boolean isOfRows() {
    return kind == Kind.ROWS;
  }
}
