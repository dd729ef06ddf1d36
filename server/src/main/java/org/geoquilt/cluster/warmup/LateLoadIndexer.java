package org.geoquilt.cluster.warmup;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.stream.Stream;
import org.geoquilt.data.type.Type;
import org.geoquilt.join.index.JoinIndexPrebuild;
import org.geoquilt.operator.memory.DerivedDataCache;
import org.geoquilt.operator.memory.DerivedDataCache.PairIndex;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.format.SegmentFile;
import org.geoquilt.storage.store.SegmentRefs;
import org.geoquilt.storage.store.SegmentStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Indexes a small load before it commits, for the joins that queries are running on its table, so
 * that no query has to. A segment does not name its table, and the catalog does not know it yet, so
 * segments with the same columns stand for the table. See journal/sides-and-late-loads.md.
 */
public final class LateLoadIndexer {
  /** A larger load would not be indexed in time, and is indexed when its parts merge. */
  private static final int MOST_ROWS = 1 << 17;

  /** The load waits this long at most. The queries build whatever is left. */
  private static final Duration TIME_LIMIT = Duration.ofMillis(250);

  private static final Logger LOG = LoggerFactory.getLogger(LateLoadIndexer.class);

  private final SegmentStore store;
  private final DerivedDataCache cache;

  public LateLoadIndexer(SegmentStore store, DerivedDataCache cache) {
    this.store = store;
    this.cache = cache;
  }

  /** Indexes a part whose segment has just been stored. It never fails. */
  public void afterReceiving(long part) {
    long deadline = System.nanoTime() + TIME_LIMIT.toNanos();
    Runnable checkpoint =
        () -> {
          if (System.nanoTime() - deadline > 0) {
            throw new CancellationException("out of time");
          }
        };
    List<PairIndex> used = JoinIndexPrebuild.inUse(cache);
    if (used.isEmpty()) {
      return;
    }
    try (SegmentRefs refs = store.newRefs()) {
      for (SegmentFile added : refs.files(part)) {
        if (added.tiledColumn() >= 0 && added.rows() > 0 && added.rows() <= MOST_ROWS) {
          index(added, used, open(used, refs), checkpoint);
        }
      }
    } catch (RuntimeException e) {
      LOG.debug("left some indexes of part {} to the queries: {}", part, e.toString());
    }
  }

  /** Keeps the indexes' segments open, and returns the columns of those that are still stored. */
  private static Map<Segment, List<Type>> open(List<PairIndex> used, SegmentRefs refs) {
    Map<Segment, List<Type>> schemas = new HashMap<>();
    used.stream()
        .flatMap(pair -> Stream.of(pair.one().part(), pair.other().part()))
        .distinct()
        .flatMap(part -> refs.files(part).stream())
        .forEach(
            file -> file.strata().forEach(stratum -> schemas.put(stratum, file.schema().types())));
    return schemas;
  }

  private void index(
      SegmentFile added, List<PairIndex> used, Map<Segment, List<Type>> open, Runnable checkpoint) {
    List<PairIndex> stored =
        used.stream()
            .filter(pair -> open.containsKey(pair.one()) && open.containsKey(pair.other()))
            .toList();
    for (Segment stratum : added.strata()) {
      JoinIndexPrebuild.anticipate(
          stratum,
          stored,
          other -> open.get(other).equals(added.schema().types()),
          cache,
          checkpoint);
    }
  }
}
