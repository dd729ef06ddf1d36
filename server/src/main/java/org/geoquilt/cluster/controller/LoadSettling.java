package org.geoquilt.cluster.controller;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.replication.Replicas;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.layer.TableCheckpoint;
import org.geoquilt.tiling.Layout;

/**
 * A large load's waits for the workers to make its rows ready for queries. A worker that fails or
 * goes down is not waited for. Thread-safe. See journal/settled-loads.md.
 */
final class LoadSettling {
  /** Queries would notice the merging of a load with this many rows on each worker. */
  private static final long BULKY_ROWS_PER_WORKER = 1 << 17;

  /**
   * The client of a load that has committed cannot cancel a wait, so it lasts this long at most.
   */
  private static final Duration LIMIT_AFTER_COMMIT = Duration.ofMinutes(1);

  /** Workers that differ by less than this are not stragglers. */
  private static final Duration LEAST_PATIENCE = Duration.ofMinutes(1);

  /** Ends the wait for the workers that are left. */
  private static final class OnlyStragglersException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final Catalog catalog;
  private final WorkerFanOut fanOut;
  private final Replicas replicas;
  private final LongSupplier clock;

  LoadSettling(Catalog catalog, WorkerFanOut fanOut, Replicas replicas, LongSupplier clock) {
    this.catalog = catalog;
    this.fanOut = fanOut;
    this.replicas = replicas;
    this.clock = clock;
  }

  /** Lets the workers merge some committed parts with those of the loads that ran beside theirs. */
  void awaitMerging(List<Part> added, Snapshot base, Duration loadTook) {
    Set<Long> large =
        added.stream()
            .filter(part -> isBulky(part.rows()))
            .map(Part::id)
            .collect(Collectors.toSet());
    if (large.isEmpty() || LayoutReservation.active(catalog).isPresent()) {
      return;
    }
    List<Table> shared = new ArrayList<>();
    for (Table table : catalog.latest().tables()) {
      Set<Long> listed = table.log().listedParts().map(PartRef::id).collect(Collectors.toSet());
      long own =
          added.stream()
              .filter(part -> !part.tombstones() && listed.contains(part.id()))
              .mapToLong(Part::rows)
              .sum();
      if (!Collections.disjoint(large, listed)
          && isBulky(base.table(table.id()).map(table::since).orElse(table).rows() - own)) {
        shared.add(table);
      }
    }
    if (!shared.isEmpty()) {
      fanOut.checkpoint(
          orders(shared, catalog.latest().layout()),
          Comparators.min(loadTook, LIMIT_AFTER_COMMIT),
          () -> {});
    }
  }

  /**
   * Lets the workers merge the segments of large tables before readers get to see them. It waits
   * for as long as their merges go on. But once two mirrors of every tile are ready, the others get
   * only as long again, since those two can answer.
   *
   * @param checkpoint called often; it throws to stop waiting
   */
  void awaitMerged(List<Table> tables, Runnable checkpoint) {
    List<Table> bulky = tables.stream().filter(table -> isBulky(table.rows())).toList();
    if (!bulky.isEmpty()) {
      Layout layout = catalog.latest().layout();
      awaitMerged(orders(bulky, layout), layout, checkpoint);
    }
  }

  void awaitMerged(Map<String, Replicas.Checkpoints> orders, Layout layout, Runnable checkpoint) {
    Set<String> ready = ConcurrentHashMap.newKeySet();
    long began = clock.getAsLong();
    long[] lackedQuorumFor = {0};
    try {
      fanOut.each(
          orders.keySet(),
          Replicas.WHILE_IT_PROGRESSES,
          worker -> {
            replicas.checkpoint(worker, orders.get(worker));
            return ready.add(worker);
          },
          () -> {
            checkpoint.run();
            long waited = clock.getAsLong() - began;
            if (!isQuorum(ready, layout)) {
              lackedQuorumFor[0] = waited;
            } else if (waited
                > lackedQuorumFor[0] + Math.max(lackedQuorumFor[0], LEAST_PATIENCE.toNanos())) {
              throw new OnlyStragglersException();
            }
          });
    } catch (OnlyStragglersException _) {
      // Their merges go on, and the tables that get the rows get the merged segments too.
    }
  }

  private static boolean isQuorum(Set<String> ready, Layout layout) {
    return layout.replicaSets(KeyRanges.ALL).stream()
        .allMatch(
            set ->
                set.replicas().stream().filter(ready::contains).count()
                    >= Math.min(Cutover.QUORUM, set.replicas().size()));
  }

  /** Lets the workers derive what needs the tables to which these have just been appended. */
  void awaitWarmUp(List<Table> appended) {
    if (appended.stream().anyMatch(table -> isBulky(table.rows()))) {
      fanOut.each(
          catalog.latest().layout().workers(),
          LIMIT_AFTER_COMMIT,
          worker -> {
            replicas.warmUpForPublished(worker);
            return worker;
          });
    }
  }

  private boolean isBulky(long rows) {
    return rows >= BULKY_ROWS_PER_WORKER * Math.max(1, catalog.members().workers().size());
  }

  private static Map<String, Replicas.Checkpoints> orders(List<Table> tables, Layout layout) {
    List<TableCheckpoint> logs =
        tables.stream()
            .map(table -> new TableCheckpoint(table.committed().log().abridged(), 0))
            .toList();
    return Maps.transformValues(
        layout.rangesByWorker(), keys -> new Replicas.Checkpoints(logs, keys, true));
  }
}
