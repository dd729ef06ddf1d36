package org.geoquilt.cluster.lock;

/** The rows of one table, which are named by their ids, or its keys, named by their hashes. */
public record LockSpace(long table, Kind kind) {
  public enum Kind {
    ROWS,
    KEYS
  }

  boolean isOfRows() {
    return kind == Kind.ROWS;
  }
}
