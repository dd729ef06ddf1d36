package org.geoquilt.cluster.warmup;

import static org.geoquilt.cluster.warmup.WarmUpStep.attempt;
import static org.geoquilt.cluster.warmup.WarmUpStep.millisSince;

import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.health.SlowStart;
import org.geoquilt.cluster.worker.RimCache;
import org.geoquilt.join.index.StoredIndexes;
import org.geoquilt.join.rollup.StoredRollups;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.storage.disk.CacheFiles;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.format.SegmentFile;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.layer.Rim;
import org.geoquilt.storage.layer.RimFiles;
import org.geoquilt.storage.store.SegmentRefs;
import org.geoquilt.storage.store.SegmentStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps what a worker has dearly derived across a restart: its rims, its join indexes and its
 * rollups. Any of the files may be missing or damaged, which only costs time. Thread-safe.
 */
final class DerivedFiles {
  private static final Logger LOG = LoggerFactory.getLogger(DerivedFiles.class);

  private final SegmentStore store;
  private final RimCache rims;
  private final RimFiles rimFiles;
  private final StoredIndexes indexes;
  private final StoredRollups rollups;

  /** It ends when the rims that were read are in use, or have been given up. */
  private CompletableFuture<?> restoring = CompletableFuture.completedFuture(null);

  /** Each kind has a subdirectory of the worker's home. */
  DerivedFiles(Volume home, SegmentStore store, MemoryBudget memory, RimCache rims) {
    this.store = store;
    this.rims = rims;
    Function<String, CacheFiles> directory =
        name -> new CacheFiles(home.resolve(name), BuildFingerprint.get());
    rimFiles = new RimFiles(directory.apply("rims"));
    indexes = new StoredIndexes(directory.apply("indexes"), memory);
    rollups = new StoredRollups(directory.apply("rollups"), memory.cache());
  }

  /** Reads what an earlier process has left. The rims catch up with their tables meanwhile. */
  synchronized void load(Supplier<Snapshot> latest, Runnable checkpoint) {
    long began = System.nanoTime();
    try (SegmentRefs refs = store.newRefs()) {
      List<SegmentFile> segments = new ArrayList<>(refs.all());
      rollups.load(segments);
      attempt("reading rims", () -> loadRims(latest.get(), segments));
      int blocks = indexes.load(segments, checkpoint);
      LOG.info("read {} blocks of join indexes in {} ms", blocks, millisSince(began));
    }
  }

  /** Adds the rims' large segments to the worker's own. */
  private void loadRims(Snapshot snapshot, List<SegmentFile> segments) {
    // Full rims are a little over their limit. Far larger ones are of a process with more memory.
    if (segments.isEmpty() || rimFiles.bytes() > RimCache.MOST_BYTES / 4 * 5) {
      return;
    }
    for (ChangeLog log : snapshot.logs()) {
      Rim rim = rimFiles.read(nameOf(RimCache.historyOf(log), segments)).orElse(null);
      if (rim != null && rim.checked() <= log.version()) {
        segments.addAll(rim.base().rows());
        Runnable restore = () -> attempt("restoring a rim", () -> rims.restore(log, rim));
        restoring =
            CompletableFuture.allOf(
                restoring, CompletableFuture.runAsync(restore, Thread::startVirtualThread));
      }
    }
  }

  /** Another cluster's tables have the same ids, so the name has that of the worker's segments. */
  private static String nameOf(String history, List<SegmentFile> own) {
    return Hashing.sha256().hashUnencodedChars(own.getFirst().identity().cluster() + history)
        + ".rim";
  }

  /**
   * Writes what has changed, and deletes what is obsolete. It is to be called about every 15 s.
   *
   * @param isOpen says whether the store still is. A closed one lists no segments
   * @param hasHadQueries false while the rollups may be those of made-up queries
   */
  synchronized void save(BooleanSupplier isOpen, boolean hasHadQueries) {
    try (SegmentRefs refs = store.newRefs()) {
      List<SegmentFile> own = refs.all();
      if (isOpen.getAsBoolean() && restoring.isDone()) {
        Map<String, Rim> named = new HashMap<>();
        List<SegmentFile> all = new ArrayList<>(own);
        // A worker with few rows reads no file when it starts.
        if (store.bytes() >= SlowStart.LEAST_STORED_BYTES && !own.isEmpty()) {
          rims.byHistory().forEach((history, rim) -> named.put(nameOf(history, own), rim));
          named.values().forEach(rim -> all.addAll(rim.base().rows()));
        }
        rimFiles.replaceAll(named);
        indexes.save(all);
        rollups.save(own, hasHadQueries);
      }
    }
  }
}
