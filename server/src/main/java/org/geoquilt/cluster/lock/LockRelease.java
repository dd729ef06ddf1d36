package org.geoquilt.cluster.lock;

import java.util.Map;

/**
 * Gives up a transaction's claims with the numbers in [from, to).
 *
 * @param version the version that has its changes, {@link #UNCHANGED} or {@link #IN_DOUBT}
 * @param successors for each table in which it has updated rows
 */
record LockRelease(
    long transaction, int from, int to, long version, Map<Long, RowSuccessors> successors) {
  static final long UNCHANGED = 0;
  static final long IN_DOUBT = -1;

  static LockRelease ofClaims(long transaction, int from, int to) {
    return new LockRelease(transaction, from, to, UNCHANGED, Map.of());
  }

  static LockRelease atEnd(long transaction, long version, Map<Long, RowSuccessors> successors) {
    return new LockRelease(transaction, 0, Integer.MAX_VALUE, version, successors);
  }

  boolean endsTransaction() {
    return to == Integer.MAX_VALUE;
  }

  RowSuccessors successorsIn(LockSpace space) {
    return space.isOfRows()
        ? successors.getOrDefault(space.table(), RowSuccessors.NONE)
        : RowSuccessors.NONE;
  }
}
