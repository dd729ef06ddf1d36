package org.geoquilt.rpc;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.geoquilt.runtime.Checkpoint;
import org.geoquilt.runtime.HeapGuard;

/**
 * Pacing: a request of a mebibyte or more, such as a task that carries a broadcast, stays on the
 * caller's heap until all of it has gone. So only so many bytes of them are on their way at once.
 */
final class LargeRequests {
  private static final int MOST_MEBIBYTES = (int) ((Runtime.getRuntime().maxMemory() / 8) >> 20);

  /**
   * When none has left for so long, a request goes anyway if the heap has room, so that a peer that
   * has stopped reading holds up no other.
   */
  private static final Duration STANDSTILL = Duration.ofMillis(500);

  /** And so does one that smaller ones keep passing. */
  private static final Duration WAIT_LIMIT = Duration.ofSeconds(10);

  private static final AtomicLong DEPARTURES = new AtomicLong();

  private static final Semaphore ROOM = new Semaphore(MOST_MEBIBYTES, true);

  private LargeRequests() {}

  /**
   * Waits for room, or fails with 53200, or is cancelled. Returns what to run when the request has
   * left the heap.
   */
  static Runnable admit(int bytes) {
    int wanted = Math.min(bytes >> 20, MOST_MEBIBYTES);
    if (wanted == 0) {
      return () -> {};
    }
    long start = System.nanoTime();
    for (long seen = DEPARTURES.get();
        !Uninterruptibles.tryAcquireUninterruptibly(ROOM, wanted, STANDSTILL);
        seen = DEPARTURES.get()) {
      Checkpoint.pass();
      if (seen == DEPARTURES.get() || System.nanoTime() - start > WAIT_LIMIT.toNanos()) {
        new HeapGuard().took((long) MOST_MEBIBYTES << 20);
        return () -> {};
      }
    }
    AtomicInteger held = new AtomicInteger(wanted);
    return () -> {
      int freed = held.getAndSet(0);
      DEPARTURES.addAndGet(freed);
      ROOM.release(freed);
    };
  }
}
