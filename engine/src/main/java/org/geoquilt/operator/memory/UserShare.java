package org.geoquilt.operator.memory;

import java.util.concurrent.atomic.AtomicLong;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.storage.disk.Volume;

/**
 * Resource accounting by user: the memory and the scratch files that all of one user's queries hold
 * on this node. So neither more connections nor more cursors get a user more. Thread-safe.
 */
final class UserShare {
  /** The disk is looked at whenever the user's files have grown by this much. */
  private static final long GROWTH_BYTES = 1 << 20;

  private final AtomicLong memory = new AtomicLong();
  private final AtomicLong temporary = new AtomicLong();

  /** Takes memory, unless the user would then hold more than the limit. */
  boolean take(long bytes, double limit) {
    if (memory.addAndGet(bytes) <= limit) {
      return true;
    }
    giveBack(bytes);
    return false;
  }

  long memoryBytes() {
    return memory.get();
  }

  long fileBytes() {
    return temporary.get();
  }

  void giveBack(long bytes) {
    memory.addAndGet(-bytes);
  }

  /**
   * Counts the growth of a scratch file, or if negative its end. Besides the quota, a user gets no
   * more of a disk than is left for the others.
   */
  void resizeFiles(long bytes, Quota quota, Volume disk) {
    long total = temporary.addAndGet(bytes);
    if (bytes > 0 && total > quota.temporaryBytes()) {
      temporary.addAndGet(-bytes);
      throw new SqlException(
          SqlState.CONFIGURATION_LIMIT_EXCEEDED,
          "temporary file size exceeds temp_file_limit (%dkB)"
              .formatted(quota.temporaryBytes() >> 10),
          "It counts all of the user's queries and cursors on one node.",
          null);
    }
    if (total / GROWTH_BYTES > (total - bytes) / GROWTH_BYTES && total > disk.freeBytes()) {
      temporary.addAndGet(-bytes);
      throw new SqlException(
          SqlState.DISK_FULL,
          "could not write a scratch file: one user may take only half of the free space in "
              + disk.path(),
          "Close cursors, or run fewer large queries at once.",
          null);
    }
  }
}
