package org.geoquilt.cluster.warmup;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.join.index.AnticipatedIndexes;
import org.geoquilt.operator.memory.DerivedDataCache;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.SegmentSchema;
import org.geoquilt.storage.format.SegmentFile;
import org.geoquilt.storage.store.SegmentRefs;
import org.geoquilt.storage.store.SegmentStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Indexes a load of middling size before it commits, for the joins that queries are running on its
 * table. Otherwise the first queries after the commit would build those indexes on all workers at
 * once, and all others would wait behind them. The catalog does not know the part yet, so segments
 * with the same columns stand for its table. Thread-safe. See
 * journal/a-worker-that-does-not-age.md.
 */
final class LateLoadIndexer {
  /** A query indexes fewer rows in a few milliseconds. */
  private static final int LEAST_POINTS = 1 << 10;

  private static final int LEAST_SHAPES = 4;

  /** A larger load would not be indexed in time, and is indexed when its parts merge. */
  private static final int MOST_ROWS = 1 << 18;

  /** It stops at its first checkpoint after this time. The queries build whatever is left. */
  static final Duration TIME_LIMIT = Duration.ofMillis(600);

  /** After loads have waited, none does for so many times as long. So a stream keeps its rate. */
  static final int RESTS = 9;

  /** A join that no query has run for so long is not worth a writer's time. */
  private static final Duration RECENT = Duration.ofSeconds(10);

  private static final Logger LOG = LoggerFactory.getLogger(LateLoadIndexer.class);

  private final SegmentStore store;
  private final DerivedDataCache cache;
  private final Supplier<List<Segment>> rims;
  private final LongSupplier clock;
  private final Lock turn = new ReentrantLock();

  /** Guarded by {@link #turn}. */
  private long restsUntil;

  /** The clock is {@link System#nanoTime}, but in tests. */
  LateLoadIndexer(
      SegmentStore store,
      DerivedDataCache cache,
      Supplier<List<Segment>> rims,
      LongSupplier clock) {
    this.store = store;
    this.cache = cache;
    this.rims = rims;
    this.clock = clock;
    restsUntil = clock.getAsLong();
  }

  /**
   * Indexes a part that has just been stored, and returns how many indexes it has completed. It
   * never fails, and never waits for another load.
   *
   * @param throttle gives way to queries
   */
  int index(long part, Runnable throttle) {
    if (!turn.tryLock()) {
      return 0;
    }
    long began = clock.getAsLong();
    try {
      return began - restsUntil < 0 ? 0 : index(part, began, throttle);
    } finally {
      turn.unlock();
    }
  }

  private int index(long part, long began, Runnable throttle) {
    Runnable checkpoint =
        () -> {
          throttle.run();
          if (clock.getAsLong() - began > TIME_LIMIT.toNanos()) {
            throw new CancellationException("out of time");
          }
        };
    int indexes = 0;
    try (SegmentRefs refs = store.newRefs()) {
      for (SegmentFile added : refs.files(part)) {
        indexes += suits(added) ? index(added, refs.all(), began, checkpoint) : 0;
      }
    } catch (RuntimeException | OutOfMemoryError e) {
      LOG.debug("left some indexes of part {} to the queries: {}", part, e.toString());
    }
    long ended = clock.getAsLong();
    restsUntil = ended + RESTS * (ended - began);
    return indexes;
  }

  private static boolean suits(SegmentFile added) {
    return added.tiledColumn() >= 0
        && added.rows() >= (added.onlyPoints() ? LEAST_POINTS : LEAST_SHAPES)
        && added.rows() <= MOST_ROWS;
  }

  private int index(SegmentFile added, List<SegmentFile> stored, long began, Runnable checkpoint) {
    SegmentSchema columns = added.schema().ofTable();
    List<Segment> models =
        lasting(stored.stream().filter(old -> old.schema().ofTable().equals(columns))).toList();
    Set<Segment> partners =
        Stream.concat(
                lasting(stored.stream()), rims.get().stream().filter(AnticipatedIndexes::willLast))
            .collect(Collectors.toSet());
    int indexes = 0;
    for (Segment stratum : added.strata()) {
      indexes +=
          AnticipatedIndexes.build(
              stratum,
              models,
              partners,
              usedAt -> began - usedAt < RECENT.toNanos(),
              cache,
              checkpoint);
    }
    return indexes;
  }

  private static Stream<Segment> lasting(Stream<SegmentFile> files) {
    return files.flatMap(file -> file.strata().stream()).filter(AnticipatedIndexes::willLast);
  }
}
