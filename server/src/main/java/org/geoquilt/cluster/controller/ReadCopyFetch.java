package org.geoquilt.cluster.controller;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.replication.Replicas;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.ReadCopy;

/**
 * Brings the rows of one {@link ReadCopy} to its new readers, and warms those up. It changes
 * nothing in the catalog.
 *
 * <p>An export takes much of a mirror's core, and every wide query waits for a group whose mirrors
 * all export. So one reader fetches from one mirror, at half the rate, and the others then fetch
 * from that reader. Only where queries wait anyway do all fetch at once.
 */
final class ReadCopyFetch {
  private final Catalog catalog;
  private final WorkerFanOut fanOut;
  private final ReadCopy copy;
  private final List<String> sources;

  /** The sources are the copy's replicas, with the one that queries would miss least first. */
  ReadCopyFetch(Catalog catalog, WorkerFanOut fanOut, ReadCopy copy, List<String> sources) {
    this.catalog = catalog;
    this.fanOut = fanOut;
    this.copy = copy;
    this.sources = sources;
  }

  /** Returns for each reader whether it has got all but the very latest rows. None ever fails. */
  Map<String, CompletableFuture<Boolean>> start(boolean isUrgent, Executor background) {
    Snapshot snapshot = catalog.latest();
    CopyRate usual = CopyRate.throttled(catalog, 1);
    CopyRate gentle = new CopyRate(1, Math.ceilDiv(usual.bytesPerSecond(), 2));
    Map<String, CompletableFuture<Boolean>> bulk = new LinkedHashMap<>();
    for (String reader : copy.readers()) {
      CompletableFuture<Boolean> first = isUrgent ? null : bulk.get(copy.readers().getFirst());
      CopyRate rate = isUrgent || first != null ? usual : gentle;
      bulk.put(
          reader,
          run(() -> (first == null || first.join()) && fill(reader, snapshot, rate), background));
    }
    Map<String, CompletableFuture<Boolean>> outcomes = new LinkedHashMap<>();
    bulk.forEach(
        (reader, own) -> {
          BooleanSupplier catchUp =
              () -> {
                // The first reader gets no queries while the others fetch from it.
                (isUrgent ? List.of(own) : bulk.values()).forEach(CompletableFuture::join);
                return own.join() && fill(reader, catalog.latest(), CopyRate.UNLIMITED);
              };
          outcomes.put(reader, run(catchUp, background));
        });
    return outcomes;
  }

  private static CompletableFuture<Boolean> run(BooleanSupplier step, Executor background) {
    CompletableFuture<Boolean> outcome = new CompletableFuture<>();
    background.execute(
        () -> {
          try {
            outcome.complete(step.getAsBoolean());
          } finally {
            outcome.complete(false);
          }
        });
    return outcome;
  }

  /** Returns whether the reader has the snapshot's rows. A throttled fetch ends with a warm-up. */
  private boolean fill(String reader, Snapshot snapshot, CopyRate rate) {
    Layout wanted = onlyOn(reader, snapshot.layout());
    Layout asked =
        snapshot
            .layout()
            .withReader(copy.readers().getFirst(), copy.keys())
            .withReader(reader, copy.keys());
    ReplicaReports before = fanOut.reportsAt(asked, copy.keys());
    List<Replicas.Copy> order =
        RepairPlan.copies(wanted, snapshot.keptLogs(), before)
            .getOrDefault(reader, List.of())
            .stream()
            .map(table -> inTurn(table, reader, before))
            .toList();
    if (!order.isEmpty()) {
      fanOut.copy(Map.of(reader, order), rate);
    }
    ReplicaReports after = fanOut.reportsAt(wanted, copy.keys());
    return snapshot.logs().stream().allMatch(log -> after.held(reader, log).contains(copy.keys()));
  }

  /** Returns a layout in which the worker has the copy's keys, and nobody has any other. */
  private Layout onlyOn(String worker, Layout layout) {
    return new Layout(
        layout.tiles().stream()
            .map(tile -> tile.withReaders(List.of()))
            .map(
                tile ->
                    tile.withReplicas(
                        copy.keys().contains(tile.cell()) ? List.of(worker) : List.of()))
            .toList());
  }

  /**
   * A reader that has all the rows is asked before the mirrors, which the new readers take in turn.
   */
  private Replicas.Copy inTurn(Replicas.Copy table, String reader, ReplicaReports reports) {
    List<String> mirrors = new ArrayList<>(sources);
    Collections.rotate(mirrors, -copy.readers().indexOf(reader));
    List<String> peers = new ArrayList<>(table.peers());
    peers.sort(
        Comparator.comparing(
                (String peer) ->
                    !mirrors.contains(peer)
                        && !reports.held(peer, table.log()).contains(table.ranges()))
            .thenComparingInt(mirrors::indexOf));
    return new Replicas.Copy(table.log(), table.ranges(), peers);
  }
}
