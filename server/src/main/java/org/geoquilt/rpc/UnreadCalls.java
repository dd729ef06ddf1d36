package org.geoquilt.rpc;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The calls that hold large answers which their callers have not taken, least recently read first.
 * Behind each, a window's worth may lie in the network buffers. Thread-safe.
 */
final class UnreadCalls {
  /** A call that can free all that it holds. */
  interface Call {
    void giveUp();
  }

  private record Backlog(long since, long bytes) {}

  private final SequencedMap<Call, Backlog> backlogs = new LinkedHashMap<>();
  private long bytes;

  /** Says how much a call holds now. One that was just read goes to the back. */
  synchronized void update(Call call, long held, boolean justRead) {
    Backlog before = justRead || held == 0 ? backlogs.remove(call) : backlogs.get(call);
    bytes += held - (before == null ? 0 : before.bytes);
    if (held > 0) {
      long since = before == null || justRead ? System.nanoTime() : before.since;
      backlogs.put(call, new Backlog(since, held));
    }
  }

  /** What their answers take of the heap. */
  synchronized long bytes() {
    return bytes;
  }

  void giveUpOldest(Duration unreadFor) {
    Map.Entry<Call, Backlog> oldest;
    synchronized (this) {
      oldest = backlogs.firstEntry();
      if (oldest == null || System.nanoTime() - oldest.getValue().since < unreadFor.toNanos()) {
        return;
      }
      update(oldest.getKey(), 0, true);
    }
    oldest.getKey().giveUp();
  }
}
