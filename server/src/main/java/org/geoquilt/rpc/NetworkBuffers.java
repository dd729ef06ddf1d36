package org.geoquilt.rpc;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.netty.shaded.io.netty.buffer.PooledByteBufAllocator;
import io.grpc.netty.shaded.io.netty.util.internal.PlatformDependent;
import java.time.Duration;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * Admission control and load shedding for the memory of all the process's connections, which lies
 * outside the heap and is capped by the JVM. Reaching the cap would break a connection that all
 * queries share, so it is kept away from: a large message waits for room before it is sent, and
 * calls that nobody reads are given up. Either fails one call, with 53200. Small messages pass
 * without a look.
 */
final class NetworkBuffers {
  static final int LARGE_BYTES = 32 << 10;

  private static final int PAGE_BYTES = 8192;

  /** For chunks of 2 MiB, as in gRPC's own allocator. */
  private static final int CHUNK_ORDER = 8;

  private static final int ARENAS = Math.min(4, Runtime.getRuntime().availableProcessors());

  static final PooledByteBufAllocator ALLOCATOR =
      new PooledByteBufAllocator(
          true,
          ARENAS,
          ARENAS,
          PAGE_BYTES,
          CHUNK_ORDER,
          PooledByteBufAllocator.defaultSmallCacheSize(),
          PooledByteBufAllocator.defaultNormalCacheSize(),
          false);

  private static final long CAP = PlatformDependent.maxDirectMemory();
  private static final long HIGH = CAP / 2;
  private static final long CRITICAL = CAP / 4 * 3;
  private static final long MOST_UNREAD_ON_HEAP = Runtime.getRuntime().maxMemory() / 4;

  /** A call that was read more recently is given up only when nothing else helps. */
  private static final Duration NEGLECT = Duration.ofSeconds(1);

  private static final Duration WAIT_LIMIT = Duration.ofSeconds(10);
  private static final Duration PAUSE = Duration.ofMillis(5);

  static final UnreadCalls UNREAD = new UnreadCalls();

  private NetworkBuffers() {}

  /** Waits until a message of this size may be sent, or fails. Not for the event loop. */
  static void awaitRoom(int bytes) {
    if (bytes < LARGE_BYTES) {
      return;
    }
    for (long start = System.nanoTime(); isAbove(HIGH); ) {
      if (System.nanoTime() - start > WAIT_LIMIT.toNanos()) {
        throw full();
      }
      shed();
      Uninterruptibles.sleepUninterruptibly(PAUSE);
    }
  }

  /** Gives up the call that has gone unread for longest, if its memory is needed. */
  static void shed() {
    if (UNREAD.bytes() > MOST_UNREAD_ON_HEAP || isAbove(CRITICAL)) {
      UNREAD.giveUpOldest(Duration.ZERO);
    } else if (isAbove(HIGH)) {
      UNREAD.giveUpOldest(NEGLECT);
    }
  }

  /** The first figure includes the free room in the allocator's chunks, but is quicker to get. */
  private static boolean isAbove(long bytes) {
    return ALLOCATOR.metric().usedDirectMemory() > bytes && ALLOCATOR.pinnedDirectMemory() > bytes;
  }

  static SqlException full() {
    return new SqlException(
        SqlState.OUT_OF_MEMORY,
        "out of memory: the %d MiB of a node's network buffers are full".formatted(CAP >> 20),
        "Read results without pausing, close the cursors that you do not need, or try again later.",
        null);
  }
}
