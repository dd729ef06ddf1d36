package org.geoquilt.operator.memory;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
 * A materialised shuffle's files on one node: for an {@link Exchange} and some ranges, the source's
 * rows by partition. A shuffle file can always be computed again, so it is dropped when it has lain
 * unused for a while.
 */
public final class ShuffleFiles implements AutoCloseable {
  private static final Duration UNREAD_LIFE = Duration.ofMinutes(5);

  /** After every partition has been read, only a retry could want it. */
  private static final Duration READ_LIFE = Duration.ofSeconds(20);

  private static final Duration SWEEP_INTERVAL = Duration.ofSeconds(5);

  private record Key(String exchange, KeyRanges ranges) {}

  private static final class ShuffleFile {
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

  /** Keeps a complete shuffle file from being dropped, until it is closed. */
  public final class Lease implements AutoCloseable {
    private final ShuffleFile output;

    private Lease(ShuffleFile output) {
      this.output = output;
    }

    /** For an exchange that has streams of its own in place of partitions. */
    public SpillFile file() {
      return output.file;
    }

    /** One partition's rows. Closing them closes the lease. */
    public BatchSource read(int partition) {
      Iterator<BatchSource> rows = List.of(output.file.read(partition)).iterator();
      return new ConcatenatedSource() {
        @Override
        protected BatchSource nextPhase() {
          return rows.hasNext() ? rows.next() : null;
        }

        @Override
        protected void release() {
          synchronized (ShuffleFiles.this) {
            output.partitionsRead.set(partition);
          }
          Lease.this.close();
        }
      };
    }

    @Override
    public void close() {
      synchronized (ShuffleFiles.this) {
        output.users--;
        output.lastUsedNanos = System.nanoTime();
      }
    }
  }

  private final Map<Key, ShuffleFile> outputs = new HashMap<>();
  private boolean sweeping;

  /**
   * The shuffle file, which this caller fills if nobody has. Other callers wait for that,
   * cancellably.
   */
  public Lease lease(
      String exchange, KeyRanges ranges, OperatorContext context, Consumer<SpillFile> filler) {
    ShuffleFile output = enter(new Key(exchange, ranges));
    Lease lease = new Lease(output);
    boolean complete = false;
    try {
      while (output.file == null) {
        context.checkpoint();
        tryToFill(output, context, filler);
      }
      complete = true;
      return lease;
    } finally {
      if (!complete) {
        lease.close();
      }
    }
  }

  /** The shuffle file, if this node has it complete. */
  public synchronized Optional<Lease> leaseIfHere(String exchange, KeyRanges ranges) {
    Key key = new Key(exchange, ranges);
    ShuffleFile output = outputs.get(key);
    return output == null || output.file == null
        ? Optional.empty()
        : Optional.of(new Lease(enter(key)));
  }

  private static void tryToFill(
      ShuffleFile output, OperatorContext context, Consumer<SpillFile> filler) {
    // Whoever is filling it may need this very core.
    if (!output.filling.tryLock()
        && !context.idle(
            () ->
                Uninterruptibles.tryLockUninterruptibly(output.filling, Duration.ofMillis(100)))) {
      return;
    }
    SpillFile file = new SpillFile(context.memory());
    try {
      if (output.file == null) {
        filler.accept(file);
        output.file = file;
      }
    } finally {
      if (output.file == null) {
        file.close();
      }
      output.filling.unlock();
    }
  }

  private synchronized ShuffleFile enter(Key key) {
    ShuffleFile output = outputs.computeIfAbsent(key, _ -> new ShuffleFile());
    output.users++;
    if (!sweeping) {
      sweepLater();
    }
    return output;
  }

  private synchronized void sweepLater() {
    sweeping = !outputs.isEmpty();
    if (sweeping) {
      CompletableFuture.delayedExecutor(SWEEP_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
          .execute(
              () -> {
                drop(output -> output.hasExpired(System.nanoTime()));
                sweepLater();
              });
    }
  }

  private synchronized void drop(Predicate<ShuffleFile> unwanted) {
    for (Iterator<ShuffleFile> all = outputs.values().iterator(); all.hasNext(); ) {
      ShuffleFile output = all.next();
      if (unwanted.test(output)) {
        all.remove();
        if (output.file != null) {
          output.file.close();
        }
      }
    }
  }

  /** Drops every shuffle file that is not in use. */
  @Override
  public void close() {
    drop(output -> output.users == 0);
  }
}
