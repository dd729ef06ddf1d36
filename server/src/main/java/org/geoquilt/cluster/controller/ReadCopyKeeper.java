package org.geoquilt.cluster.controller;

import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.ReadCopy;
import org.geoquilt.tiling.placement.ReadCopyPlanner;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes and drops {@link ReadCopy read-only copies}. A worker fetches its keys and warms up in the
 * background, and only then enters the layout. Repair brings it the few loads that it has missed.
 *
 * <p>No change here touches a tile's replicas, so any of them is safe at any moment, and a failed
 * one needs no undoing. It belongs to the thread that moves tiles. See journal/read-copies.md.
 */
final class ReadCopyKeeper {
  /** A worker that has failed to fetch a copy is given no other for so long. */
  private static final Duration REST_AFTER_FAILURE = Duration.ofMinutes(1);

  private static final Logger LOG = LoggerFactory.getLogger(ReadCopyKeeper.class);

  /** One worker's fetch of a copy. Its outcome says whether the worker has the rows. */
  private record Fetch(
      ReadCopy copy, String reader, long began, CompletableFuture<Boolean> outcome) {
    boolean hasSucceeded() {
      return outcome.getNow(false);
    }

    Layout addTo(Layout layout) {
      return layout.withReader(reader, copy.keys());
    }
  }

  private final Catalog catalog;
  private final Lease term;
  private final WorkerFanOut fanOut;
  private final Executor background;
  private final LongSupplier nanos;
  private final List<Fetch> fetches = new ArrayList<>();
  private final Map<String, Long> failedAt = new HashMap<>();
  private Set<String> shortOfSpace = Set.of();

  ReadCopyKeeper(
      Catalog catalog, Lease term, WorkerFanOut fanOut, Executor background, LongSupplier nanos) {
    this.catalog = catalog;
    this.term = term;
    this.fanOut = fanOut;
    this.background = background;
    this.nanos = nanos;
  }

  /** Adds the copies that are being fetched to a layout, so that they are not taken for garbage. */
  Layout withFetches(Layout layout) {
    for (Fetch fetch : fetches) {
      layout = fetch.addTo(layout);
    }
    return layout;
  }

  /** Notes which workers need their disks for their own tiles. */
  void noteSpace(ReplicaReports reports) {
    shortOfSpace =
        reports.inventories().keySet().stream()
            .filter(worker -> reports.inventories().get(worker).layers().shortOfSpace())
            .collect(Collectors.toSet());
  }

  /**
   * Does whatever is due, and waits for no worker.
   *
   * @param isCalm says whether no load is about to change the layout
   */
  void step(ReadCopyDemand demand, BooleanSupplier isCalm) {
    publishFetched(demand);
    demand.take().ifPresent(verdict -> follow(verdict, isCalm));
  }

  private void publishFetched(ReadCopyDemand demand) {
    List<Fetch> ended = fetches.stream().filter(fetch -> fetch.outcome.isDone()).toList();
    if (ended.isEmpty()) {
      return;
    }
    // A move may have taken the keys from their mirrors meanwhile, or drained the reader.
    Set<String> fit = fitWorkers();
    Layout current = catalog.latest().layout();
    List<Fetch> ready =
        ended.stream()
            .filter(Fetch::hasSucceeded)
            .filter(fetch -> fit.contains(fetch.reader) && isInPlace(fetch, current))
            .toList();
    change(
        layout -> {
          for (Fetch fetch : ready) {
            layout = isInPlace(fetch, layout) ? fetch.addTo(layout) : layout;
          }
          return layout;
        });
    fetches.removeAll(ended);
    Set<String> affected = new HashSet<>();
    for (Fetch fetch : ended) {
      affected.add(fetch.reader);
      affected.addAll(fetch.copy.replicas());
      if (!ready.contains(fetch)) {
        failedAt.put(fetch.reader, nanos.getAsLong());
      }
      LOG.info(
          "{} {} a copy of tiles of {} after {} ms",
          fetch.reader,
          ready.contains(fetch) ? "reads" : "gave up",
          fetch.copy.replicas(),
          Duration.ofNanos(nanos.getAsLong() - fetch.began).toMillis());
    }
    demand.rest(affected);
  }

  private static boolean isInPlace(Fetch fetch, Layout layout) {
    return layout.workers().contains(fetch.reader)
        && layout.replicaSets(fetch.copy.keys()).stream()
            .allMatch(set -> set.replicas().equals(fetch.copy.replicas()));
  }

  private void follow(ReadCopyDemand.Verdict verdict, BooleanSupplier isCalm) {
    if (verdict.hot().isEmpty() && catalog.layout().readCopies().isEmpty()) {
      return;
    }
    boolean isAllowed = Balancer.followsWork(catalog);
    change(
        layout ->
            layout.keepingReaders(
                (tile, reader) ->
                    isAllowed
                        && !verdict.idle().contains(tile.replicas())
                        && !shortOfSpace.contains(reader)));
    if (isAllowed && !verdict.hot().isEmpty() && isCalm.getAsBoolean()) {
      begin(verdict);
    }
  }

  private void begin(ReadCopyDemand.Verdict verdict) {
    Layout layout = catalog.latest().layout();
    // What a fetch will do to the work of its two groups is not known before it has ended.
    Set<String> involved = new HashSet<>();
    for (Fetch fetch : fetches) {
      involved.add(fetch.reader);
      involved.addAll(layout.mirrorsOf(fetch.reader));
      involved.addAll(fetch.copy.replicas());
    }
    failedAt.values().removeIf(then -> nanos.getAsLong() - then >= REST_AFTER_FAILURE.toNanos());
    Set<String> takers = new HashSet<>(Sets.intersection(fitWorkers(), layout.workers()));
    List.of(involved, verdict.cold(), failedAt.keySet()).forEach(takers::removeAll);
    Set<List<String>> givers =
        Sets.filter(verdict.hot(), set -> Collections.disjoint(set, involved));
    if (givers.isEmpty()) {
      return;
    }
    KeyRanges beingFetched =
        fetches.stream().map(fetch -> fetch.copy.keys()).reduce(KeyRanges.NONE, KeyRanges::union);
    ReadCopyPlanner planner = new ReadCopyPlanner(layout, verdict.profiles());
    for (ReadCopy copy : planner.plan(givers, takers, beingFetched)) {
      LOG.info(
          "{} are {}% busy, and hot from {}%, so {} copy {} of their tiles",
          copy.replicas(),
          Math.round(100 * planner.utilisation(copy.replicas())),
          Math.round(100 * planner.hotLimit()),
          copy.readers(),
          layout.countTouching(copy.keys()));
      start(copy, verdict, planner.utilisation(copy.replicas()) >= ReadCopyDemand.SATURATED);
    }
  }

  private void start(ReadCopy copy, ReadCopyDemand.Verdict verdict, boolean isUrgent) {
    List<String> sources =
        copy.replicas().stream()
            .filter(verdict.profiles()::containsKey)
            .sorted(
                Comparator.comparingDouble(mirror -> verdict.profiles().get(mirror).cpuSeconds()))
            .toList();
    new ReadCopyFetch(catalog, fanOut, copy, sources)
        .start(isUrgent, background)
        .forEach(
            (reader, outcome) -> fetches.add(new Fetch(copy, reader, nanos.getAsLong(), outcome)));
  }

  private Set<String> fitWorkers() {
    return catalog.members().workers().stream()
        .filter(worker -> worker.up() && !worker.draining() && fanOut.isPresent(worker))
        .map(Member::name)
        .filter(worker -> !shortOfSpace.contains(worker))
        .collect(Collectors.toSet());
  }

  private void change(UnaryOperator<Layout> ofReaders) {
    Layout before = catalog.latest().layout();
    if (!ofReaders.apply(before).equals(before)) {
      Layout after =
          catalog
              .update(
                  term, base -> new CatalogChange(base.withLayout(ofReaders.apply(base.layout()))))
              .layout();
      LOG.info("the layout has {} read-only copies", after.readCopies().size());
    }
  }
}
