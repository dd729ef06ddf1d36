package org.geoquilt.cluster.write.committer;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;

/**
 * Flow control: bounds the bytes of one gateway's small loads that await their verdicts. A load
 * that the committer holds, for a stalled region or a search, is soon set aside, and then keeps
 * nothing that other users or tiny loads need. Thread-safe.
 */
final class LoadAllowance {
  /** Beyond so many bytes of loads that are on their way, this gateway's writers wait. */
  static final int MOVING_BYTES = 8 << 20;

  /** A load counts as held once it has had no verdict for this long, which is several epochs. */
  static final Duration HELD_AFTER = Duration.ofMillis(250);

  /** The number of connections bounds what such loads take, so they wait for no held ones. */
  private static final int TINY_BYTES = 16 << 10;

  /** A user's allowance is a quarter of that for all held loads. */
  private static final int USERS_HELD_AT_ONCE = 4;

  private static final Duration POLL = Duration.ofMillis(50);

  /** One load's share. */
  private static final class Share {
    final int bytes;
    final long since;

    Share(int bytes, long since) {
      this.bytes = bytes;
      this.since = since;
    }
  }

  private final LongSupplier clock;
  private final Semaphore moving = new Semaphore(MOVING_BYTES, true);
  private final LoadingCache<String, Semaphore> ofUsers;

  /** The shares that are taken from {@link #moving}, the oldest first. */
  private final Set<Share> movingShares = new LinkedHashSet<>();

  private long freeForHeld;

  /** The clock counts nanoseconds. Each user's loads may take so many bytes, moving or held. */
  LoadAllowance(int bytesOfAUser, LongSupplier clock) {
    this.clock = clock;
    freeForHeld = (long) USERS_HELD_AT_ONCE * bytesOfAUser;
    ofUsers =
        CacheBuilder.newBuilder()
            .weakValues()
            .build(CacheLoader.from(() -> new Semaphore(bytesOfAUser, true)));
  }

  /**
   * Waits until a load may be sent, and returns what must run after its verdict.
   *
   * @param checkpoint is called during the wait, and throws to end it
   */
  Runnable admit(String user, int bytes, Runnable checkpoint) {
    Semaphore ofUser = ofUsers.getUnchecked(user);
    int counted = bytes <= TINY_BYTES ? 0 : bytes;
    acquire(ofUser, counted, checkpoint);
    try {
      acquire(moving, bytes, checkpoint);
    } catch (RuntimeException stopped) {
      ofUser.release(counted);
      throw stopped;
    }
    Share share = begin(bytes);
    return () -> {
      end(share);
      ofUser.release(counted);
    };
  }

  private void acquire(Semaphore allowance, int bytes, Runnable checkpoint) {
    while (bytes > 0 && !Uninterruptibles.tryAcquireUninterruptibly(allowance, bytes, POLL)) {
      checkpoint.run();
      setHeldAside();
    }
  }

  private synchronized Share begin(int bytes) {
    Share share = new Share(bytes, clock.getAsLong());
    movingShares.add(share);
    return share;
  }

  private synchronized void end(Share share) {
    if (movingShares.remove(share)) {
      moving.release(share.bytes);
    } else {
      freeForHeld += share.bytes;
    }
  }

  private synchronized void setHeldAside() {
    long now = clock.getAsLong();
    for (Iterator<Share> each = movingShares.iterator(); each.hasNext(); ) {
      Share share = each.next();
      if (now - share.since < HELD_AFTER.toNanos() || share.bytes > freeForHeld) {
        return;
      }
      each.remove();
      freeForHeld -= share.bytes;
      moving.release(share.bytes);
    }
  }
}
