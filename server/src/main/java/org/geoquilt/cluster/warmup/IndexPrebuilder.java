package org.geoquilt.cluster.warmup;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.replication.BackgroundThrottle;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.join.index.JoinIndexPrebuild;
import org.geoquilt.operator.memory.DerivedDataCache;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.TableSegments;
import org.geoquilt.storage.store.SegmentRefs;
import org.geoquilt.storage.store.SegmentStore;
import org.geoquilt.tiling.Tile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Speculative indexing: builds one worker's indexes for the {@link LikelyJoins}: in the background,
 * and for a merged part before that takes the place of parts whose indexes queries may be using.
 */
public final class IndexPrebuilder {
  /** On one worker. Indexing fewer rows than this delays no query noticeably. */
  private static final int LEAST_ROWS = 4096;

  /** The catalog is read only after the segments have grown or shrunk by this part. */
  private static final double NOTABLE_CHANGE = 0.1;

  /** Segments arrive before their commit, so it is read again after 1, 2, 4... glances. */
  private static final int LAST_LOOK = 64;

  /** A stand-in is needed most when all are busy, so even then this gets a tenth of a core. */
  private static final int RESTS_WHILE_BUSY = 9;

  private static final Duration GLANCE = Duration.ofSeconds(1);
  private static final Duration NOTABLE_TIME = Duration.ofMillis(500);
  private static final Logger LOG = LoggerFactory.getLogger(IndexPrebuilder.class);

  private final String worker;
  private final SegmentStore store;
  private final DerivedDataCache cache;
  private final Supplier<Snapshot> latest;

  public IndexPrebuilder(
      String worker, SegmentStore store, DerivedDataCache cache, Supplier<Snapshot> latest) {
    this.worker = worker;
    this.store = store;
    this.cache = cache;
    this.latest = latest;
  }

  /**
   * Builds what queries have used of the sources; and the likely joins, though only where this
   * worker is the preferred replica, since a load may be waiting. Never fails.
   */
  public void afterMerging(List<Part> sources, Part merged, Runnable pause) {
    try {
      if (!merged.tombstones() && rowsHere(merged) > 0) {
        inherit(sources, merged, pause);
      }
      if (store.bytes() >= JitWarmUp.LEAST_STORED_BYTES && rowsHere(merged) >= LEAST_ROWS) {
        Snapshot snapshot = latest.get();
        build(
            LikelyJoins.afterMerging(snapshot.tables(), sources, merged),
            (probes, shapes) -> probes.equals(merged) || shapes.equals(merged),
            preferred(snapshot),
            pause);
      }
    } catch (RuntimeException e) {
      LOG.info("left the indexes of part {} to the queries: {}", merged.id(), e.toString());
    }
  }

  /** A join reads every part of a table, so the largest speaks for all. */
  private void inherit(List<Part> sources, Part merged, Runnable pause) {
    Part largest =
        sources.stream()
            .filter(part -> !part.tombstones())
            .max(Comparator.comparingLong(Part::rows))
            .orElseThrow();
    try (SegmentRefs refs = store.newRefs()) {
      List<Segment> others = new ArrayList<>();
      latest.get().parts().stream()
          .filter(part -> !part.tombstones() && !sources.contains(part))
          .forEach(part -> others.addAll(segments(refs, part)));
      for (Segment heir : segments(refs, merged)) {
        JoinIndexPrebuild.inherit(heir, segments(refs, largest), others, cache, pause);
      }
    }
  }

  /** Goes on until it is interrupted. {@code busy} says whether queries want the cores. */
  void keepWarm(BooleanSupplier busy) throws InterruptedException {
    long bytes = 0;
    int glances = 0;
    while (true) {
      Thread.sleep(GLANCE);
      if (Math.abs(store.bytes() - bytes) > NOTABLE_CHANGE * bytes) {
        bytes = store.bytes();
        glances = 0;
      }
      boolean looks = Integer.bitCount(glances) == 1;
      Runnable pause = new BackgroundThrottle(busy, RESTS_WHILE_BUSY);
      if (glances <= LAST_LOOK && (!looks || buildAll(() -> requireCalm(pause)))) {
        glances++;
      }
    }
  }

  /** While segments are being written, the parts that are there may not last. */
  private void requireCalm(Runnable pause) {
    pause.run();
    if (store.isWriting() || Thread.currentThread().isInterrupted()) {
      throw new CancellationException();
    }
  }

  /** False if it was stopped. */
  boolean buildAll(Runnable checkpoint) {
    try {
      checkpoint.run();
      Snapshot snapshot = latest.get();
      for (KeyRanges homes : List.of(preferred(snapshot), KeyRanges.ALL)) {
        build(LikelyJoins.of(snapshot.tables()), (_, _) -> true, homes, checkpoint);
      }
    } catch (CancellationException _) {
      return false;
    } catch (RuntimeException e) {
      LOG.info("left some indexes to the queries: {}", e.toString());
    }
    return true;
  }

  private KeyRanges preferred(Snapshot snapshot) {
    return KeyRanges.of(
        snapshot.layout().tiles().stream()
            .filter(tile -> tile.replicas().indexOf(worker) == 0)
            .map(Tile::cell)
            .toList());
  }

  private void build(
      LikelyJoins joins, BiPredicate<Part, Part> wanted, KeyRanges homes, Runnable checkpoint) {
    long started = System.nanoTime();
    try (SegmentRefs refs = store.newRefs()) {
      for (Part part : joins.parts()) {
        List<Segment> others =
            joins.shapes().stream()
                .filter(shapes -> wanted.test(part, shapes))
                .flatMap(shapes -> segments(refs, shapes).stream())
                .toList();
        segments(refs, part).stream()
            .filter(probes -> probes.ownRows() >= LEAST_ROWS)
            .forEach(probes -> JoinIndexPrebuild.build(probes, others, homes, cache, checkpoint));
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

  private long rowsHere(Part part) {
    try (SegmentRefs refs = store.newRefs()) {
      return segments(refs, part).stream().mapToLong(Segment::ownRows).sum();
    }
  }

  private static List<Segment> segments(SegmentRefs refs, Part part) {
    return refs.view(List.of(part.ref())).stratified().rows().stream()
        .map(TableSegments.Split::segment)
        .toList();
  }
}
