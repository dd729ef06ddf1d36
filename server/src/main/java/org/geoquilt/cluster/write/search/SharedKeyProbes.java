package org.geoquilt.cluster.write.search;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.BiPredicate;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * Request coalescing for the check of new keys. While one query looks for values of a key, the
 * statements that need the same search gather, and then share the next query. It only rules
 * duplicates out: if it finds any value, or fails, each statement searches by itself. Thread-safe.
 *
 * <p>The shared query reads the latest of their snapshots. A key that is absent there is free,
 * whatever an earlier snapshot had, and the commit checks what is written later still.
 */
public final class SharedKeyProbes {
  /** A statement with more values than this searches by itself. */
  public static final int MAX_VALUES = 256;

  /** Nobody waits longer than this for a query of another's, which may be held up by its limits. */
  private static final Duration MAX_WAIT = Duration.ofMillis(500);

  private record Subject(long table, UniqueKey key) {}

  private static final class Probe {
    final List<Batch> values = new ArrayList<>();
    final CompletableFuture<Boolean> absent = new CompletableFuture<>();
    Snapshot snapshot;
    boolean started;
  }

  /** For each subject, the last probe that has not ended. */
  private final Map<Subject, Probe> latest = new HashMap<>();

  /**
   * Returns true if none of the values is stored, and false if that is not known.
   *
   * @param snapshot a committed one, which the caller keeps pinned
   * @param findsAny runs the query for some values at a snapshot
   */
  public boolean areAbsent(
      long table,
      UniqueKey key,
      Batch values,
      Snapshot snapshot,
      BiPredicate<Batch, Snapshot> findsAny) {
    Subject subject = new Subject(table, key);
    Probe earlier;
    Probe probe;
    synchronized (this) {
      earlier = latest.get(subject);
      probe = earlier == null || earlier.started ? new Probe() : earlier;
      probe.values.add(values);
      if (probe.snapshot == null || snapshot.version() > probe.snapshot.version()) {
        probe.snapshot = snapshot;
      }
      latest.put(subject, probe);
    }
    if (probe.equals(earlier)) {
      return await(probe, MAX_WAIT.multipliedBy(2));
    }
    try {
      if (earlier != null) {
        await(earlier, MAX_WAIT);
      }
      synchronized (this) {
        probe.started = true;
      }
      boolean absent = !findsAny.test(Batch.concat(key.types(), probe.values), probe.snapshot);
      probe.absent.complete(absent);
      return absent;
    } catch (SqlException failure) {
      // The statement that had pinned the snapshot may have stopped waiting, and released it.
      if (failure.state() == SqlState.UNAVAILABLE
          && probe.snapshot.version() > snapshot.version()) {
        return false;
      }
      throw failure;
    } finally {
      synchronized (this) {
        latest.remove(subject, probe);
      }
      probe.absent.complete(false);
    }
  }

  private static boolean await(Probe probe, Duration limit) {
    try {
      return Uninterruptibles.getUninterruptibly(probe.absent, limit);
    } catch (ExecutionException | TimeoutException _) {
      return false;
    }
  }
}
