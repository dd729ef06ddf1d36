package org.geoquilt.cluster.write.quorum;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.write.quorum.ReplicaTally.Proof;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;

/**
 * Quorum writes: gets a load's parts onto the replicas of their tiles. Each round compares what the
 * workers have synced with the layout as it now is, and sends the difference, so a restart, a lost
 * message and a moved tile all need the same remedy. A replica counts only if it has the committed
 * rows of its tile too, so each worker that gets rows is probed. A load is refused while any tile,
 * touched or not, has no reachable replica that is up to date. So {@link Witnesses} are probed as
 * well, and the other workers only if those prove too little. A receipt from an earlier call counts
 * only if its worker answers again, since a transaction may stay open while disks are lost.
 */
public final class QuorumWriter {
  private static final Duration ROUND = Duration.ofMillis(100);

  /** For how long after a request its answer shows that the worker is still there. */
  public static final Duration FRESH = Duration.ofSeconds(1);

  private static final Duration LONGEST_COPY = Duration.ofHours(1);

  private final Catalog catalog;
  private final Transport transport;
  private final WritePatience patience;
  private final ReplicaTally tally;
  private long started;
  private boolean hasRefused;

  public QuorumWriter(Catalog catalog, Transport transport) {
    patience = transport.patience();
    this.catalog = catalog;
    tally = new ReplicaTally(catalog);
    this.transport = transport;
  }

  /**
   * Returns once a quorum has synced the parts, or fails within about half a minute of the last
   * progress.
   *
   * @param target gives the snapshot whose layout counts, and is asked again and again
   * @param kept of a snapshot, the logs of the committed rows that the load will leave in it
   * @param checkpoint called in each round; it throws to stop waiting
   */
  public void replicate(
      List<StagedPart> staged,
      Supplier<Snapshot> target,
      Function<Snapshot, List<ChangeLog>> kept,
      Runnable checkpoint) {
    await(staged, Proof.EVERY_TILE, true, target, kept, checkpoint);
  }

  /**
   * Begins to send a part, and waits for nothing. Like the receipts of any earlier call, these
   * count in {@link #replicate} only if their workers answer again, and it sends what is lacking.
   */
  public void sendAhead(StagedPart staged) {
    tally.look(catalog.layout());
    transport.await(Duration.ZERO).forEach(this::absorb);
    for (String worker : inRandomOrder(List.of(staged))) {
      if (tally.stateOf(worker).isKeepingUp()) {
        ship(worker, staged);
      }
    }
    transport.await(Duration.ZERO).forEach(this::absorb);
  }

  /** Asks the workers again if {@link #replicate} began so long ago that some may have gone. */
  public void confirm(List<StagedPart> staged, Function<Snapshot, List<ChangeLog>> kept) {
    confirm(staged, kept, () -> {});
  }

  public void confirm(
      List<StagedPart> staged, Function<Snapshot, List<ChangeLog>> kept, Runnable checkpoint) {
    if (!staged.isEmpty() && transport.nanoTime() - started > FRESH.toNanos()) {
      await(staged, Proof.EVERY_TILE, false, catalog::latest, kept, checkpoint);
    }
  }

  /**
   * For a load that hands over committed parts, and sends nothing. It fails as {@link #replicate}
   * does, unless every tile can be reached and a quorum is up to date where these tables have rows.
   */
  public void requireStored(Set<Long> tables, Runnable checkpoint) {

    Function<Snapshot, List<ChangeLog>> all =
        snapshot -> snapshot.logs().stream().map(ChangeLog::abridged).toList();
    KeyRanges keys =
        tables.stream()
            .flatMap(id -> catalog.latest().table(id).stream())
            .map(table -> table.log().footprint())
            .reduce(KeyRanges.NONE, KeyRanges::union);
    if (!keys.isEmpty()) {
      await(List.of(), Proof.EVERY_TILE, false, catalog::latest, all, checkpoint);
      await(List.of(), new Proof(keys, tally.quorum()), false, catalog::latest, all, checkpoint);
    }
  }

  /** The layout that the parts were last sent by. */
  public Layout layout() {
    return tally.layout();
  }

  private void await(
      List<StagedPart> staged,
      Proof proof,
      boolean awaitsThird,
      Supplier<Snapshot> target,
      Function<Snapshot, List<ChangeLog>> kept,
      Runnable checkpoint) {
    tally.forEach((_, replica) -> replica.forgetProbe());
    started = transport.nanoTime();
    ConditionTimer hopeless = new ConditionTimer();
    ConditionTimer stalled = new ConditionTimer();
    ConditionTimer saved = new ConditionTimer();
    ConditionTimer sinceRead = new ConditionTimer();
    Snapshot latest = target.get();
    tally.look(latest.layout());
    Set<String> witnesses = Witnesses.of(latest.layout());
    Set<String> probed =
        witnesses.stream().allMatch(tally::isUp) ? witnesses : tally.layout().workers();
    while (true) {
      checkpoint.run();
      tally.look(latest.layout());
      staged.forEach(tally::requireSource);
      Optional<Tile> unproved = tally.unreached(proof, false);
      if (unproved.isPresent()
          && (!tally.awaitsAny(unproved.get(), probed)
              || transport.nanoTime() - started > patience.witnesses().toNanos())) {
        probed = tally.layout().workers();
      }
      Optional<Tile> unsaved = tally.unsaved(staged);
      Optional<Tile> awaited = unsaved.or(() -> unproved);
      Optional<Tile> lost =
          unsaved
              .flatMap(_ -> tally.unsavable(staged))
              .or(() -> unproved.flatMap(_ -> tally.unreached(proof, true)));
      if (hopeless.lasted(lost.isPresent()).compareTo(patience.unreachable()) > 0) {
        throw refusal(lost.orElseThrow(), latest);
      }
      dispatch(staged, kept.apply(latest), probed, lost.isPresent());
      Duration waited = saved.lasted(awaited.isEmpty());
      Duration grace =
          patience
              .thirdReplica()
              .plusNanos((transport.nanoTime() - started - waited.toNanos()) / 2);
      if (awaited.isEmpty()
          && (!awaitsThird || !awaitsShipments() || waited.compareTo(grace) > 0)) {
        return;
      }
      boolean moved = absorbReports(awaited) || awaited.filter(this::isBeingCopied).isPresent();
      if (stalled.lasted(!moved).compareTo(patience.stall()) > 0 && awaited.isPresent()) {
        throw refusal(awaited.get(), latest);
      }
      if (sinceRead.lasted(true).compareTo(ROUND) >= 0) {
        latest = target.get();
        sinceRead.lasted(false);
      }
    }
  }

  private SqlException refusal(Tile tile, Snapshot latest) {
    hasRefused = true;
    return tally.refusal(tile, latest);
  }

  /** Whether it has failed because of the workers, and not of the catalog or its checkpoint. */
  public boolean hasRefused() {
    return hasRefused;
  }

  /** Tells a checkpoint what the write is waiting for. */
  public Stall stall() {
    return tally.layout() == null ? Stall.NONE : tally.stall();
  }

  /**
   * Whether the tile lacks a quorum only until a copy that is under way has ended. That happens
   * without any fault when a cluster of one worker grows, so it is no reason to refuse a load.
   */
  private boolean isBeingCopied(Tile tile) {
    return transport.nanoTime() - started < LONGEST_COPY.toNanos()
        && tile.replicas().stream()
            .map(tally::stateOf)
            .allMatch(replica -> replica.answers() && replica.failure() == null)
        && tally.behind(tile).stream().anyMatch(transport::hasFetched);
  }

  /** See {@link ReplicaTally#holders}. */
  public Optional<List<Member>> holders(List<StagedPart> staged, Layout current) {
    return tally.holders(staged, current);
  }

  /** Asks the workers to delete all that they were sent. */
  public void retract() {
    tally.forEach(
        (worker, replica) -> {
          if (!replica.offered().isEmpty()) {
            transport.retract(worker, replica.offered());
          }
        });
  }

  private void dispatch(
      List<StagedPart> staged, List<ChangeLog> committed, Set<String> probed, boolean probeAgain) {
    for (String worker : inRandomOrder(staged)) {
      KeyRanges keys = tally.layout().rangesByWorker().get(worker);
      ReplicaState replica = tally.stateOf(worker);
      boolean isAsked =
          probed.contains(worker)
              || replica.failure() != null
              || replica.hasUnconfirmedReceipts()
              || staged.stream().anyMatch(each -> !replica.share(each.part(), keys).isEmpty());
      // A replica that is behind is asked until a repair has brought it up to date.
      boolean again = probeAgain || !WriteQuorum.covers(replica.current(), keys);
      if (isAsked && replica.beginProbe(transport.nanoTime(), again)) {
        transport.start(new ReplicaRequest.Probe(worker, committed));
      }
      staged.forEach(each -> ship(worker, each));
    }
  }

  /** Loads that began with the same workers would all wait for those few. */
  private List<String> inRandomOrder(List<StagedPart> staged) {
    List<String> workers = new ArrayList<>(tally.layout().workers());
    long seed = staged.isEmpty() ? 0 : staged.getFirst().part().id();
    Collections.shuffle(workers, new SplittableRandom(seed));
    return workers;
  }

  /** Begins to send the worker what it lacks of a part, if it can take that now. */
  private void ship(String worker, StagedPart staged) {
    ReplicaState replica = tally.stateOf(worker);
    if (replica.isShipping(staged.part().id())) {
      return;
    }
    KeyRanges share = replica.share(staged.part(), tally.layout().rangesByWorker().get(worker));
    KeyRanges synced = tally.synced(worker, staged);
    KeyRanges lacking = synced.equals(share) ? KeyRanges.NONE : share.minus(synced);
    if (!lacking.isEmpty()
        && replica.lostSpool(staged).isEmpty()
        && replica.beginShipment(staged.part().id(), lacking)) {
      transport.start(shipment(worker, staged, lacking));
    }
  }

  private ReplicaRequest shipment(String worker, StagedPart staged, KeyRanges keys) {
    return switch (staged) {
      case StagedPart.Sorted sorted -> new ReplicaRequest.Ship(worker, sorted.sorter(), keys);
      case StagedPart.Spooled spooled ->
          new ReplicaRequest.Assemble(worker, spooled.identity(), keys, spooled.spoolsFor(keys));
      case StagedPart.Stored(Part part) ->
          new ReplicaRequest.Copy(worker, part.ref(), keys, tally.peers(worker, part, keys));
    };
  }

  /** Whether more workers are still writing than may be left behind. */
  private boolean awaitsShipments() {
    return tally.workers().stream()
            .filter(
                member ->
                    member.up()
                        && tally.stateOf(member.name()).isShipping()
                        && !transport.isLagging(member.name()))
            .count()
        > (int) (patience.stragglers() * tally.workers().size());
  }

  /**
   * Waits for a round at most, and says whether any segment got further. A decision takes time in
   * proportion to the workers, so it goes on waiting until the reports may settle the matter.
   *
   * @param awaited a tile that lacks answers, or nothing if only third replicas are awaited
   */
  private boolean absorbReports(Optional<Tile> awaited) {
    long left = Comparators.min(ROUND, patience.thirdReplica()).toNanos();
    long deadline = transport.nanoTime() + left;
    boolean shipped = false;
    boolean heardOfTile = false;
    for (boolean due = false; !due && left > 0; left = deadline - transport.nanoTime()) {
      List<ReplicaRequest.Report> reports = transport.await(Duration.ofNanos(left));
      for (ReplicaRequest.Report report : reports) {
        String worker = report.request().worker();
        absorb(report);
        boolean done = report instanceof ReplicaRequest.Done;
        shipped |= done && report.request() instanceof ReplicaRequest.Shipment;
        heardOfTile |= awaited.isPresent() && awaited.get().replicas().contains(worker);
        due |= !done;
      }
      due |=
          reports.isEmpty()
              || (awaited.isEmpty()
                  ? !awaitsShipments()
                  : heardOfTile && !tally.isAnyQuorumShipping());
    }
    return transport.hasProgressed() || shipped;
  }

  private void absorb(ReplicaRequest.Report report) {
    String worker = report.request().worker();
    Member member = catalog.members().named(worker).orElseThrow(() -> forgotten(worker));
    tally.stateOf(worker).absorb(report, member, transport.nanoTime());
  }

  /** No member is ever removed, so the catalog has gone back. */
  private static SqlException forgotten(String worker) {
    return new SqlException(SqlState.UNAVAILABLE, "the catalog no longer lists " + worker);
  }

  /** Times how long a condition has held without a break. */
  private final class ConditionTimer {
    private boolean held;
    private long since;

    Duration lasted(boolean holds) {
      since = held && holds ? since : transport.nanoTime();
      held = holds;
      return Duration.ofNanos(transport.nanoTime() - since);
    }
  }
}
