package org.geoquilt.rpc;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Metadata;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.geoquilt.runtime.HeapGuard;

/**
 * Admission control: keeps large requests, such as tasks that carry a broadcast, from filling the
 * network buffers at either end, which would break a connection that all queries share. The caller
 * announces the size, and has only so many bytes on their way. The server makes room before it
 * reads, or refuses.
 */
final class LargeRequests {
  private static final Metadata.Key<String> MEBIBYTES =
      Metadata.Key.of("mebibytes", Metadata.ASCII_STRING_MARSHALLER);

  private static final int LEAST_MEBIBYTES = 2;

  /** The message, the request decoded from it, and what that decodes to. */
  private static final long COPIES = 3;

  /** Network buffers may take as much as the heap. */
  private static final int MOST_ON_THEIR_WAY = (int) ((Runtime.getRuntime().maxMemory() / 4) >> 20);

  /** Then a request goes anyway, so that a peer that has stopped reading holds up no other. */
  private static final Duration WAIT_LIMIT = Duration.ofMillis(500);

  private static final Semaphore ROOM = new Semaphore(MOST_ON_THEIR_WAY, true);

  private LargeRequests() {}

  /** Waits for room if the request is large. Returns what to run when it has arrived or failed. */
  static Runnable announce(int bytes, Metadata headers) {
    int mebibytes = bytes >> 20;
    if (mebibytes < LEAST_MEBIBYTES) {
      return () -> {};
    }
    headers.put(MEBIBYTES, Integer.toString(mebibytes));
    int wanted = Math.min(mebibytes, MOST_ON_THEIR_WAY);
    boolean granted = Uninterruptibles.tryAcquireUninterruptibly(ROOM, wanted, WAIT_LIMIT);
    AtomicInteger held = new AtomicInteger(granted ? wanted : 0);
    return () -> ROOM.release(held.getAndSet(0));
  }

  /** Room for the request that the headers announce, or null if none; or it fails with 53200. */
  static HeapGuard admit(Metadata headers) {
    String announced = headers.get(MEBIBYTES);
    if (announced == null) {
      return null;
    }
    HeapGuard room = new HeapGuard();
    room.expect((COPIES * Integer.parseInt(announced)) << 20);
    return room;
  }
}
