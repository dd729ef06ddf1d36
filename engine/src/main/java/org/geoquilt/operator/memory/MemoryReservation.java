package org.geoquilt.operator.memory;

import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/** The bytes that one operator holds of a budget. For one thread at a time. */
public final class MemoryReservation implements AutoCloseable {
  /** Those who can spill do so early, which leaves the rest to those who cannot. */
  private static final double SPILLABLE_SHARE = 0.7;

  private final MemoryBudget budget;
  private final String purpose;
  private long bytes;

  MemoryReservation(MemoryBudget budget, String purpose) {
    this.budget = budget;
    this.purpose = purpose;
  }

  public long bytes() {
    return bytes;
  }

  /** Holds this many bytes from now on, or fails with SQLSTATE 53200. */
  public void resize(long total) {
    if (!resize(total, 1) && !budget.preempt(total - bytes)) {
      throw new SqlException(
          SqlState.OUT_OF_MEMORY,
          "out of memory: %s needs %d MiB, and %s"
              .formatted(purpose, Math.ceilDiv(total, 1 << 20), budget.describeLimit()),
          "Narrow the query, run it when the node is less busy, or give the node more memory.",
          null);
    }
    bytes = total;
  }

  /** Holds this many bytes more, or fails with SQLSTATE 53200. */
  public void add(long more) {
    resize(bytes + more);
  }

  /**
   * Holds this many bytes from now on, for a caller that can spill. If it may not, nothing changes.
   * A small amount is granted while the budget lasts, so that spills are never tiny.
   */
  public boolean tryResize(long total) {
    return resize(total, total <= budget.limit() / 32 ? 1 : SPILLABLE_SHARE);
  }

  private boolean resize(long total, double share) {
    if (total < bytes) {
      budget.giveBack(bytes - total);
    } else if (total > bytes && !budget.take(total - bytes, share)) {
      return false;
    }
    bytes = total;
    return true;
  }

  /** Gives everything back. The reservation may be used again. */
  @Override
  public void close() {
    resize(0, 1);
  }
}
