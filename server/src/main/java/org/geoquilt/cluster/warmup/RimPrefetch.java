package org.geoquilt.cluster.warmup;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.worker.RimCache;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.join.index.JoinIndexPrebuild;
import org.geoquilt.join.remote.SegmentBorder;
import org.geoquilt.operator.memory.DerivedDataCache;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.store.SegmentRefs;
import org.geoquilt.storage.store.SegmentStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Prefetching: copies the rims that the likely joins of shapes need, and builds those joins'
 * indexes. Queries would copy a rim in many steps, and each step would spoil its indexes and the
 * rollups that read it. For one thread. See journal/first-seconds.md.
 */
final class RimPrefetch {
  private static final Logger LOG = LoggerFactory.getLogger(RimPrefetch.class);

  private final SegmentStore store;
  private final RimCache rims;
  private final DerivedDataCache cache;

  /** The tables whose rims it has last copied. */
  private List<ChangeLog> copiedLogs = List.of();

  private volatile long version;

  RimPrefetch(SegmentStore store, RimCache rims, DerivedDataCache cache) {
    this.store = store;
    this.rims = rims;
    this.cache = cache;
  }

  /** Returns the version of the last snapshot for which it has run to its end, or 0. */
  long version() {
    return version;
  }

  /** Keeps its rims from being forgotten for want of use. */
  void keep() {
    rims.keep(copiedLogs);
  }

  /**
   * Copies the rims, and builds their indexes.
   *
   * @param kept the worker counts as holding none but these keys
   * @param checkpoint is called often. It may pause, or throw to stop
   */
  void run(Snapshot snapshot, KeyRanges kept, Runnable checkpoint) {
    long began = System.nanoTime();
    long bytes = rims.bytes();
    copy(snapshot, kept, checkpoint);
    long copied = System.nanoTime();
    List<Table> tables = LikelyJoins.ofShapes(snapshot.tables());
    try (SegmentRefs refs = store.newRefs()) {
      // Rims from files come with the indexes that queries use, and those queries are waiting.
      for (Table probes : rims.areJustRestored() ? List.<Table>of() : tables) {
        index(probes, tables, refs, checkpoint);
      }
    }
    version = snapshot.version();
    if (rims.bytes() > bytes) {
      LOG.info(
          "copied rims of {} KiB ahead in {} ms, and indexed them in {} ms",
          rims.bytes() >> 10,
          Duration.ofNanos(copied - began).toMillis(),
          Duration.ofNanos(System.nanoTime() - copied).toMillis());
    }
  }

  /** Does the same without the indexes, for a caller whose tasks will build those that they use. */
  void copy(Snapshot snapshot, KeyRanges kept, Runnable checkpoint) {
    List<Table> tables = LikelyJoins.ofShapes(snapshot.tables());
    rims.forgetAllBut(snapshot.tables().stream().map(Table::log).toList());
    copiedLogs = tables.stream().map(Table::log).toList();
    try (SegmentRefs refs = store.newRefs()) {
      for (Table side : tables) {
        KeyRanges keys = keysOf(side, tables, kept, refs);
        rims.copyAhead(side.log(), keys, checkpoint);
        if (!side.equals(tables.getLast())) {
          KeyRanges held = refs.view(side.log()).held().intersection(kept);
          rims.copyAhead(side.log(), keysOfGiants(side, keys).minus(held), checkpoint);
        }
      }
    }
  }

  /**
   * In a chain, the shapes that were found in a rim probe the next table. Only the rims of larger
   * tables count as such probes, or each rim would widen the others without end.
   */
  private KeyRanges keysOf(Table side, List<Table> tables, KeyRanges kept, SegmentRefs refs) {
    KeyRanges keys = KeyRanges.NONE;
    for (Table probes : tables) {
      if (LikelyJoins.isLikely(probes, side)) {
        KeyRanges held = refs.view(probes.log()).held().intersection(kept);
        for (Segment segment : own(probes, refs)) {
          boolean onlyGiants = probes.id() == side.id() && !LikelyJoins.isLikely(segment, segment);
          keys = keys.union(border(segment, held, side).keys(onlyGiants));
        }
        if (tables.indexOf(probes) < tables.indexOf(side)) {
          for (Segment segment : rims.segments(probes.log())) {
            keys =
                keys.union(segment.coverage())
                    .union(border(segment, KeyRanges.ALL, side).keys(false));
          }
        }
      }
    }
    return keys.minus(refs.view(side.log()).held().intersection(kept));
  }

  /**
   * A giant that a chain finds in a rim can probe the next table only with all its own fragments.
   * This returns their keys, for the giants at some of the rim's.
   */
  private KeyRanges keysOfGiants(Table table, KeyRanges found) {
    return rims.segments(table.log()).stream()
        .map(segment -> border(segment, found, table).keys(true))
        .reduce(KeyRanges.NONE, KeyRanges::union);
  }

  private SegmentBorder border(Segment probes, KeyRanges held, Table side) {
    return new SegmentBorder(
        probes, probes.coverage().intersection(held), side.geometry().extent(), cache);
  }

  private void index(Table probes, List<Table> tables, SegmentRefs refs, Runnable checkpoint) {
    for (Segment segment : withRim(probes, refs)) {
      List<Segment> sides = new ArrayList<>();
      for (Table side : tables) {
        if (LikelyJoins.isLikely(probes, side)
            && (probes.id() != side.id() || LikelyJoins.isLikely(segment, segment))) {
          sides.addAll(withRim(side, refs));
        }
      }
      JoinIndexPrebuild.build(segment, sides, KeyRanges.ALL, cache, checkpoint);
    }
  }

  private List<Segment> withRim(Table table, SegmentRefs refs) {
    return Stream.concat(own(table, refs).stream(), rims.segments(table.log()).stream()).toList();
  }

  private static List<Segment> own(Table table, SegmentRefs refs) {
    return LikelyJoins.of(List.of(table), each -> IndexPrebuilder.segments(refs, each)).segments();
  }
}
