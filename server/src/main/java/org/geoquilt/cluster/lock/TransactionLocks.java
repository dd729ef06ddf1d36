package org.geoquilt.cluster.lock;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** The row locks of one transaction, at its gateway. For one thread at a time. */
public final class TransactionLocks implements AutoCloseable {
  /** A long run of inserts stops locking its keys, since each statement would pay for a call. */
  private static final int MAX_OFFERS = 100;

  private final Supplier<LockServer> currentServer;
  private final long id = ThreadLocalRandom.current().nextLong();

  /** There are several only if the cluster's lock server has changed during the transaction. */
  private final Set<LockServer> asked = new HashSet<>();

  private int steps;
  private int offers;
  private long committedVersion;

  public TransactionLocks(Supplier<LockServer> currentServer) {
    this.currentServer = currentServer;
  }

  /**
   * Waits for the locks, and returns whether the items are known to be unchanged since that
   * version. They are not if the server is lost.
   *
   * @param checkpoint called while it waits; it throws to stop waiting
   */
  public boolean acquire(long[] items, long version, Duration takeover, Runnable checkpoint) {
    if (items.length == 0) {
      return true;
    }
    Runnable withdraw = savepoint();
    LockRequest request =
        new LockRequest(id, steps++, items, version, true, TimeUnit.NANOSECONDS.convert(takeover));
    LockServer server = currentServer.get();
    asked.add(server);
    LockOutcome outcome = server.acquire(request);
    try {
      while (outcome == LockOutcome.WAITING) {
        checkpoint.run();
        outcome = server.acquire(request);
      }
    } catch (RuntimeException stopped) {
      withdraw.run();
      throw stopped;
    }
    return outcome == LockOutcome.GRANTED;
  }

  public boolean mayOffer() {
    return offers < MAX_OFFERS;
  }

  /** Takes those of the locks that are free, and waits for none. */
  public void offer(long[] items) {
    if (items.length > 0) {
      offers++;
      LockServer server = currentServer.get();
      asked.add(server);
      LockOutcome _ = server.acquire(new LockRequest(id, steps++, items, 0, false, 0));
    }
  }

  /** Returns what releases all the locks that are taken from now on. */
  public Runnable savepoint() {
    int from = steps;
    return () -> {
      if (steps > from) {
        asked.forEach(server -> server.release(new LockRelease(id, from, 0)));
      }
    };
  }

  public void noteCommit(long version) {
    committedVersion = version;
  }

  /** Releases all locks in the background, so that the client does not wait for that. */
  @Override
  public void close() {
    LockRelease all = new LockRelease(id, 0, committedVersion);
    asked.forEach(server -> Thread.startVirtualThread(() -> server.release(all)));
    asked.clear();
  }
}
