package org.geoquilt.rpc;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * Load shedding: the calls that hold large answers which their callers have not taken, least
 * recently read first. When together they take too much of the heap, the first fails with 53200.
 * Thread-safe.
 */
final class UnreadCalls {
  /** A call that holds less is not listed. */
  static final int LEAST_BYTES = 32 << 10;

  static final UnreadCalls OF_PROCESS = new UnreadCalls();

  private static final long MOST_BYTES = Runtime.getRuntime().maxMemory() / 4;

  /** A call that can free all that it holds. */
  interface Call {
    void giveUp();
  }

  private final SequencedMap<Call, Long> backlogs = new LinkedHashMap<>();
  private long bytes;

  /** Says how much a call holds now. One that was just read goes to the back. */
  synchronized void update(Call call, long held, boolean justRead) {
    Long before = justRead || held == 0 ? backlogs.remove(call) : backlogs.get(call);
    bytes += held - (before == null ? 0 : before);
    if (held > 0) {
      backlogs.put(call, held);
    }
  }

  /** What their answers take of the heap. */
  synchronized long bytes() {
    return bytes;
  }

  /** Gives up the call that has gone unread for longest, if its memory is needed. */
  void shed() {
    if (bytes() > MOST_BYTES) {
      giveUpOldest();
    }
  }

  static SqlException full() {
    return new SqlException(
        SqlState.OUT_OF_MEMORY,
        "out of memory: the %d MiB of a node's network buffers are full"
            .formatted(MOST_BYTES >> 20),
        "Read results without pausing, close the cursors that you do not need, or try again later.",
        null);
  }

  void giveUpOldest() {
    Map.Entry<Call, Long> oldest;
    synchronized (this) {
      oldest = backlogs.firstEntry();
      if (oldest == null) {
        return;
      }
      update(oldest.getKey(), 0, true);
    }
    oldest.getKey().giveUp();
  }
}
