package org.geoquilt.cluster.warmup;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.health.SlowStart;
import org.geoquilt.cluster.worker.BackgroundBudget;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.join.index.JoinIndexPrebuild;
import org.geoquilt.operator.memory.DerivedDataCache;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.TableSegments;
import org.geoquilt.storage.store.SegmentRefs;
import org.geoquilt.storage.store.SegmentStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Speculative indexing: builds one worker's indexes for the {@link LikelyJoins}: in the background,
 * and for a merged segment before that takes the place of segments whose indexes queries may be
 * using.
 */
final class IndexPrebuilder {
  /** On one worker. Indexing fewer rows than this delays no query noticeably. */
  private static final int LEAST_ROWS = 4096;

  /** The catalog is read only after the segments have grown or shrunk by this part. */
  private static final double NOTABLE_CHANGE = 0.1;

  /** Segments arrive before their commit, so it is read again after 1, 2, 4... glances. */
  private static final int LAST_LOOK = 64;

  /** An index is needed most when all are busy, so even then this gets a tenth of a core. */
  private static final int RESTS_WHILE_BUSY = 9;

  private static final Duration GLANCE = Duration.ofSeconds(1);
  private static final Duration NOTABLE_TIME = Duration.ofMillis(500);
  private static final Logger LOG = LoggerFactory.getLogger(IndexPrebuilder.class);

  private final String worker;
  private final SegmentStore store;
  private final DerivedDataCache cache;
  private final Supplier<Snapshot> latest;
  private final Supplier<List<Segment>> rims;

  IndexPrebuilder(
      String worker,
      SegmentStore store,
      DerivedDataCache cache,
      Supplier<Snapshot> latest,
      Supplier<List<Segment>> rims) {
    this.rims = rims;
    this.worker = worker;
    this.store = store;
    this.cache = cache;
    this.latest = latest;
  }

  /**
   * Builds what queries have used of the sources, and the likely joins at all keys that the layout
   * gives this worker. Never fails.
   */
  void afterMerging(long storage, List<Segment> sources, Segment merged, Runnable pause) {
    try (SegmentRefs refs = store.newRefs()) {
      Segment largest = Collections.max(sources, Comparator.comparingInt(Segment::rows));
      List<Segment> others =
          Stream.concat(
                  refs.all().stream()
                      .filter(other -> !sources.contains(other))
                      .flatMap(other -> other.strata().stream()),
                  rims.get().stream())
              .toList();
      List<Segment> old = sources.stream().flatMap(source -> source.strata().stream()).toList();
      boolean buildsAhead =
          store.bytes() >= SlowStart.LEAST_STORED_BYTES
              && merged.rows() >= LEAST_ROWS
              && store.layers().partsOf(storage).stream()
                  .flatMap(part -> refs.files(part.id()).stream())
                  .allMatch(other -> other.rows() <= largest.rows());
      for (Segment heir : merged.strata()) {
        JoinIndexPrebuild.inherit(heir, old, others, buildsAhead, cache, pause);
      }
      if (buildsAhead) {
        Snapshot snapshot = latest.get();
        LikelyJoins joins =
            LikelyJoins.of(
                snapshot.tables(),
                table -> table.id() == storage ? List.of(merged) : segments(refs, table));
        build(
            joins,
            (probes, shapes) ->
                merged.strata().contains(probes) || merged.strata().contains(shapes),
            snapshot.layout().rangesByWorker().getOrDefault(worker, KeyRanges.NONE),
            pause);
      }
    } catch (RuntimeException e) {
      LOG.info("left the indexes of table {} to the queries: {}", storage, e.toString());
    }
  }

  /**
   * Goes on until the checkpoint throws.
   *
   * @param afterGlance is told every second or so whether the indexes have just been built
   */
  void keepWarm(BackgroundBudget budget, Runnable checkpoint, Consumer<Boolean> afterGlance) {
    long bytes = 0;
    int glances = 0;
    while (true) {
      checkpoint.run();
      LockSupport.parkNanos(GLANCE.toNanos());
      if (Math.abs(store.bytes() - bytes) > NOTABLE_CHANGE * bytes) {
        bytes = store.bytes();
        glances = 0;
      }
      boolean looks = Integer.bitCount(glances) == 1;
      Runnable pause = budget.throttle(() -> RESTS_WHILE_BUSY);
      boolean built = looks && glances <= LAST_LOOK && buildWhileCalm(pause, checkpoint);
      if (glances <= LAST_LOOK && (!looks || built)) {
        glances++;
      }
      afterGlance.accept(built);
    }
  }

  /**
   * Returns false if it stopped because segments are being written, since those here may not last.
   */
  private boolean buildWhileCalm(Runnable pause, Runnable checkpoint) {
    Runnable requireCalm =
        () -> {
          pause.run();
          checkpoint.run();
          if (store.isWriting()) {
            throw new CancellationException();
          }
        };
    try {
      requireCalm.run();
      buildAll(latest.get(), requireCalm);
    } catch (CancellationException _) {
      return false;
    } catch (RuntimeException e) {
      LOG.info("left some indexes to the queries: {}", e.toString());
    }
    return true;
  }

  /** Builds what is missing of the likely joins among a snapshot's tables. */
  void buildAll(Snapshot snapshot, Runnable checkpoint) {
    try (SegmentRefs refs = store.newRefs()) {
      build(
          LikelyJoins.of(snapshot.tables(), table -> segments(refs, table)),
          (_, _) -> true,
          KeyRanges.ALL,
          checkpoint);
    }
  }

  private void build(
      LikelyJoins joins,
      BiPredicate<Segment, Segment> wanted,
      KeyRanges homes,
      Runnable checkpoint) {
    long started = System.nanoTime();
    for (Segment probes : joins.segments()) {
      if (probes.ownRows() >= LEAST_ROWS) {
        List<Segment> others =
            joins.shapes().stream()
                .filter(
                    shapes -> LikelyJoins.isLikely(probes, shapes) && wanted.test(probes, shapes))
                .toList();
        JoinIndexPrebuild.build(probes, others, homes, cache, checkpoint);
      }
    }
    Duration took = Duration.ofNanos(System.nanoTime() - started);
    if (took.compareTo(NOTABLE_TIME) > 0) {
      LOG.info(
          "indexed ahead for {} ms; join indexes take {} KiB",
          took.toMillis(),
          cache.indexBytes() >> 10);
    }
  }

  static List<Segment> segments(SegmentRefs refs, Table table) {
    return refs.view(table.log()).rows().stream().map(TableSegments.Split::segment).toList();
  }
}
