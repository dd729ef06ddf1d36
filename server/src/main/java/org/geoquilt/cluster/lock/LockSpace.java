package org.geoquilt.cluster.lock;

/**
 * The rows of one table, which are named by their ids, its keys, named by their hashes, or the
 * table itself, which has no items.
 *
 * @param table the id of its storage; for the table itself its oid, which outlasts a rewrite
 */
public record LockSpace(long table, Kind kind) {
  public enum Kind {
    ROWS,
    KEYS,
    TABLE
  }

  boolean isOfTable() {
    return kind == Kind.TABLE;
  }

  boolean isOfRows() {
    return kind == Kind.ROWS;
  }
}
