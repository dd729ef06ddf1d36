package org.geoquilt.operator.memory;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Optional;
import java.util.PrimitiveIterator;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.ConcatenatedSource;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.runtime.Timers;

/**
 * A materialised shuffle's files on one node: for an exchange and some ranges, the source's rows by
 * partition. A shuffle file is dropped when its query ends. Since it can always be computed again,
 * it is also dropped when it has lain unused for a while, as under an idle cursor.
 */
public final class ShuffleFiles implements AutoCloseable {
  private static final Duration IDLE_LIFE = Duration.ofMinutes(5);

  private static final Duration SWEEP_INTERVAL = Duration.ofSeconds(5);

  private record Key(long query, String exchange, KeyRanges ranges) {}

  private static final class ShuffleFile {
    final ReentrantLock filling = new ReentrantLock();

    /** Null until some task has filled it to the end. */
    volatile SpillFile file;

    int users;
    boolean released;
    long lastUsedNanos;

    boolean hasExpired(long nowNanos) {
      return users == 0
          && (released || file == null || nowNanos - lastUsedNanos > IDLE_LIFE.toNanos());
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
      return read(partition, partition + 1);
    }

    /** The rows of the partitions [from, to). Closing them closes the lease. */
    public BatchSource read(int from, int to) {
      PrimitiveIterator.OfInt partitions = IntStream.range(from, to).iterator();
      return new ConcatenatedSource() {
        @Override
        protected BatchSource nextPhase() {
          return partitions.hasNext() ? output.file.read(partitions.nextInt()) : null;
        }

        @Override
        protected void release() {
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
    ShuffleFile output = enter(new Key(context.queryId(), exchange, ranges));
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
  public synchronized Optional<Lease> leaseIfHere(
      String exchange, KeyRanges ranges, OperatorContext context) {
    Key key = new Key(context.queryId(), exchange, ranges);
    ShuffleFile output = outputs.get(key);
    return output == null || output.file == null
        ? Optional.empty()
        : Optional.of(new Lease(enter(key)));
  }

  public synchronized boolean hasAnyOf(long query) {
    return outputs.keySet().stream().anyMatch(key -> key.query == query);
  }

  /** Drops the files of a query that has ended, as soon as no task uses them. */
  public synchronized void release(long query) {
    outputs.forEach((key, output) -> output.released |= key.query == query);
    drop(output -> output.hasExpired(System.nanoTime()));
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
      var _ =
          Timers.after(
              SWEEP_INTERVAL,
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
