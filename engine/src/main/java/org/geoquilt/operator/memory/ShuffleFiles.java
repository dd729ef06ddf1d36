package org.geoquilt.operator.memory;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.ConcatenatedSource;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.plan.Exchange;

/**
 * The outboxes on one node: for an {@link Exchange} and some ranges, the source's rows by
 * partition. An outbox can always be computed again, so it is dropped when it has lain unused for a
 * while.
 */
public final class ShuffleFiles implements AutoCloseable {
  private static final Duration UNREAD_LIFE = Duration.ofMinutes(5);

  /** After every partition has been read, only a retry could want it. */
  private static final Duration READ_LIFE = Duration.ofSeconds(20);

  private static final Duration SWEEP_INTERVAL = Duration.ofSeconds(5);

  private record Key(String exchange, KeyRanges ranges) {}

  private static final class Outbox {
    final ReentrantLock filling = new ReentrantLock();
    final BitSet partitionsRead = new BitSet();

    /** Null until some task has filled it to the end. */
    volatile SpillFile file;

    int users;
    long lastUsedNanos;

    boolean hasExpired(long nowNanos) {
      boolean spent = file == null || partitionsRead.cardinality() == Exchange.PARTITIONS;
      return users == 0 && nowNanos - lastUsedNanos > (spent ? READ_LIFE : UNREAD_LIFE).toNanos();
    }
  }

  /** Keeps a complete outbox from being dropped, until it is closed. */
  public final class Lease implements AutoCloseable {
    private final Outbox outbox;

    private Lease(Outbox outbox) {
      this.outbox = outbox;
    }

    /** One partition's rows. Closing them closes the lease. */
    public BatchSource read(int partition) {
      Iterator<BatchSource> rows = List.of(outbox.file.read(partition)).iterator();
      return new ConcatenatedSource() {
        @Override
        protected BatchSource nextPhase() {
          return rows.hasNext() ? rows.next() : null;
        }

        @Override
        protected void release() {
          synchronized (ShuffleFiles.this) {
            outbox.partitionsRead.set(partition);
          }
          Lease.this.close();
        }
      };
    }

    @Override
    public void close() {
      synchronized (ShuffleFiles.this) {
        outbox.users--;
        outbox.lastUsedNanos = System.nanoTime();
      }
    }
  }

  private final Map<Key, Outbox> outboxes = new HashMap<>();
  private boolean sweeping;

  /**
   * The outbox, which this caller fills if nobody has. Other callers wait for that, cancellably.
   */
  public Lease lease(
      String exchange, KeyRanges ranges, OperatorContext workspace, Consumer<SpillFile> filler) {
    Outbox outbox = enter(new Key(exchange, ranges));
    Lease lease = new Lease(outbox);
    boolean complete = false;
    try {
      while (outbox.file == null) {
        workspace.checkpoint();
        tryToFill(outbox, workspace, filler);
      }
      complete = true;
      return lease;
    } finally {
      if (!complete) {
        lease.close();
      }
    }
  }

  private static void tryToFill(
      Outbox outbox, OperatorContext workspace, Consumer<SpillFile> filler) {
    // Whoever is filling it may need this very core.
    if (!outbox.filling.tryLock()
        && !workspace.idle(
            () ->
                Uninterruptibles.tryLockUninterruptibly(outbox.filling, Duration.ofMillis(100)))) {
      return;
    }
    SpillFile file = new SpillFile(workspace.memory());
    try {
      if (outbox.file == null) {
        filler.accept(file);
        outbox.file = file;
      }
    } finally {
      if (outbox.file == null) {
        file.close();
      }
      outbox.filling.unlock();
    }
  }

  private synchronized Outbox enter(Key key) {
    Outbox outbox = outboxes.computeIfAbsent(key, _ -> new Outbox());
    outbox.users++;
    if (!sweeping) {
      sweepLater();
    }
    return outbox;
  }

  private synchronized void sweepLater() {
    sweeping = !outboxes.isEmpty();
    if (sweeping) {
      CompletableFuture.delayedExecutor(SWEEP_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
          .execute(
              () -> {
                drop(outbox -> outbox.hasExpired(System.nanoTime()));
                sweepLater();
              });
    }
  }

  private synchronized void drop(Predicate<Outbox> unwanted) {
    for (Iterator<Outbox> all = outboxes.values().iterator(); all.hasNext(); ) {
      Outbox outbox = all.next();
      if (unwanted.test(outbox)) {
        all.remove();
        if (outbox.file != null) {
          outbox.file.close();
        }
      }
    }
  }

  /** Drops every outbox that is not in use. */
  @Override
  public void close() {
    drop(outbox -> outbox.users == 0);
  }
}
