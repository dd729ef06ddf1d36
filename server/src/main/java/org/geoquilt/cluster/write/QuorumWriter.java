package org.geoquilt.cluster.write;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.Member;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.write.Spool;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.ReplicaSet;
import org.geoquilt.tiling.Tile;

/**
 * Quorum writes: gets a load's parts onto the replicas of their tiles. Each round compares what the
 * workers have synced with the layout as it now is, and sends the difference, so a restart, a lost
 * message and a moved tile all need the same remedy. A load is refused while any tile, touched or
 * not, has no reachable replica that is up to date. So {@link Witnesses} are probed as well, and
 * the other workers only if those prove too little. A receipt from an earlier call counts only if
 * its worker answers again, since a transaction may stay open while disks are lost.
 */
final class QuorumWriter {
  private static final Duration ROUND = Duration.ofMillis(100);

  /** For how long after a request its answer shows that the worker is still there. */
  private static final Duration FRESH = Duration.ofSeconds(1);

  /** So many replicas of each tile at these keys must say that they hold the committed parts. */
  private record Proof(KeyRanges keys, int replicas) {
    static final Proof EVERY_TILE = new Proof(KeyRanges.ALL, 1);
  }

  /** A part cannot be saved, because the workers that made its rows no longer have them all. */
  static final class SpoolLostException extends RuntimeException {
    private static final long serialVersionUID = 1;

    final String worker;

    SpoolLostException(Spool.Loss loss) {
      super(loss.reason(), null, false, false);
      worker = loss.worker();
    }
  }

  private final Catalog catalog;
  private final Transport transport;
  private final WritePatience patience;
  private final Map<String, ReplicaState> replicas = new LinkedHashMap<>();
  private List<Member> allMembers = List.of();
  private Map<String, Member> members = Map.of();
  private Layout layout;
  private Map<String, KeyRanges> assigned;
  private final Map<KeyRanges, List<ReplicaSet>> replicaSets = new HashMap<>();
  private Proof proof = Proof.EVERY_TILE;
  private long started;

  QuorumWriter(Catalog catalog, Transport transport) {
    patience = transport.patience();
    this.catalog = catalog;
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
  void replicate(
      List<StagedPart> staged,
      Supplier<Snapshot> target,
      Function<Snapshot, List<ChangeLog>> kept,
      Runnable checkpoint) {
    await(staged, Proof.EVERY_TILE, true, target, kept, checkpoint);
  }

  /** Asks the workers again if {@link #replicate} began so long ago that some may have gone. */
  void confirm(List<StagedPart> staged, Function<Snapshot, List<ChangeLog>> kept) {
    if (!staged.isEmpty() && transport.nanoTime() - started > FRESH.toNanos()) {
      await(staged, Proof.EVERY_TILE, false, catalog::latest, kept, () -> {});
    }
  }

  /**
   * For a load that hands over committed parts, and sends nothing. It fails as {@link #replicate}
   * does, unless every tile can be reached and a quorum still holds these tables.
   */
  void requireStored(Set<Long> tables, Runnable checkpoint) {
    Function<Snapshot, List<ChangeLog>> handed =
        snapshot ->
            tables.stream()
                .flatMap(id -> snapshot.table(id).stream())
                .map(table -> table.log().abridged())
                .toList();
    Function<Snapshot, List<ChangeLog>> all =
        snapshot -> snapshot.logs().stream().map(ChangeLog::abridged).toList();
    KeyRanges keys =
        handed.apply(catalog.latest()).stream()
            .map(ChangeLog::footprint)
            .reduce(KeyRanges.NONE, KeyRanges::union);
    if (!keys.isEmpty()) {
      await(List.of(), Proof.EVERY_TILE, false, catalog::latest, all, checkpoint);
      await(List.of(), new Proof(keys, quorum()), false, catalog::latest, handed, checkpoint);
    }
  }

  /** The layout that the parts were last sent by. */
  Layout layout() {
    return layout;
  }

  private void await(
      List<StagedPart> staged,
      Proof wanted,
      boolean awaitsThird,
      Supplier<Snapshot> target,
      Function<Snapshot, List<ChangeLog>> kept,
      Runnable checkpoint) {
    replicas.values().forEach(ReplicaState::forgetProbe);
    proof = wanted;
    started = transport.nanoTime();
    ConditionTimer hopeless = new ConditionTimer();
    ConditionTimer stalled = new ConditionTimer();
    ConditionTimer saved = new ConditionTimer();
    ConditionTimer sinceRead = new ConditionTimer();
    Snapshot latest = target.get();
    look(latest.layout());
    Set<String> witnesses = Witnesses.of(latest.layout());
    Set<String> probed = witnesses.stream().allMatch(this::isUp) ? witnesses : assigned.keySet();
    while (true) {
      checkpoint.run();
      look(latest.layout());
      staged.forEach(this::requireSource);
      Optional<Tile> unproved = unreached(false);
      if (unproved.isPresent()
          && (!awaitsAny(unproved.get(), probed)
              || transport.nanoTime() - started > patience.witnesses().toNanos())) {
        probed = assigned.keySet();
      }
      Optional<Tile> awaited = unsaved(staged).or(() -> unproved);
      Optional<Tile> lost = unsavable(staged).or(() -> unproved.flatMap(_ -> unreached(true)));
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
      boolean moved = absorbReports(awaited);
      if (stalled.lasted(!moved).compareTo(patience.stall()) > 0 && awaited.isPresent()) {
        throw refusal(awaited.get(), latest);
      }
      if (sinceRead.lasted(true).compareTo(ROUND) >= 0) {
        latest = target.get();
        sinceRead.lasted(false);
      }
    }
  }

  private boolean isUp(String worker) {
    return members.containsKey(worker) && members.get(worker).up();
  }

  /** One whose disk has failed still answers from memory, but is no copy to count on. */
  private boolean isSick(String worker) {
    return members.containsKey(worker) && members.get(worker).sickness().isPresent();
  }

  private boolean awaitsAny(Tile tile, Set<String> probed) {
    return tile.replicas().stream()
        .anyMatch(worker -> probed.contains(worker) && stateOf(worker).isUnheard());
  }

  /** Throws if a part's rows are beyond the reach of a quorum for good. */
  private void requireSource(StagedPart staged) {
    if (staged instanceof StagedPart.Sorted sorted) {
      sorted.sorter().requireIntact();
    }
    Optional<Spool.Loss> loss =
        replicas.values().stream().flatMap(replica -> replica.lostSpool(staged).stream()).findAny();
    if (loss.isPresent() && unsavable(List.of(staged)).isPresent()) {
      throw new SpoolLostException(loss.get());
    }
  }

  /** The members on whose disks the parts are saved under this layout; empty if they are not. */
  Optional<List<Member>> holders(List<StagedPart> staged, Layout current) {
    look(current);
    if (unsaved(staged).isPresent()) {
      return Optional.empty();
    }
    return Optional.of(
        members.values().stream()
            .filter(
                member -> staged.stream().anyMatch(each -> !synced(member.name(), each).isEmpty()))
            .toList());
  }

  /** Asks the workers to delete all that they were sent. */
  void retract() {
    replicas.forEach(
        (worker, replica) -> {
          if (!replica.offered().isEmpty()) {
            transport.retract(worker, replica.offered());
          }
        });
  }

  private void look(Layout current) {
    if (!current.equals(layout)) {
      layout = current;
      assigned = current.rangesByWorker();
      replicaSets.clear();
    }
    List<Member> all = catalog.members().all();
    if (!all.equals(allMembers)) {
      allMembers = all;
      members = new LinkedHashMap<>();
      all.stream()
          .filter(member -> member.role() == Member.Role.WORKER)
          .forEach(member -> members.put(member.name(), member));
    }
  }

  private List<ReplicaSet> setsAt(KeyRanges keys) {
    return replicaSets.computeIfAbsent(keys, layout::replicaSets);
  }

  private ReplicaState stateOf(String worker) {
    return replicas.computeIfAbsent(worker, _ -> new ReplicaState());
  }

  private KeyRanges synced(String worker, StagedPart staged) {
    Member member = members.get(worker);
    return member == null ? KeyRanges.NONE : stateOf(worker).synced(member, staged.part().id());
  }

  private KeyRanges confirmed(String worker, StagedPart staged) {
    return stateOf(worker).answers() && !isSick(worker) ? synced(worker, staged) : KeyRanges.NONE;
  }

  private Optional<Tile> unsaved(List<StagedPart> staged) {
    return shortfall(staged, this::confirmed);
  }

  /** A tile that would lack a quorum even if every worker that has not failed came through. */
  private Optional<Tile> unsavable(List<StagedPart> staged) {
    return shortfall(
        staged,
        (worker, each) ->
            stateOf(worker).failure() == null
                    && !isSick(worker)
                    && stateOf(worker).lostSpool(each).isEmpty()
                ? KeyRanges.ALL
                : confirmed(worker, each));
  }

  private int quorum() {
    // The list of members may be older than the layout.
    return WriteQuorum.needed(Math.max(members.size(), assigned.size()));
  }

  private Optional<Tile> shortfall(
      List<StagedPart> staged, BiFunction<String, StagedPart, KeyRanges> has) {
    int needed = quorum();
    return staged.stream()
        .flatMap(
            each ->
                WriteQuorum.shortfall(
                    layout,
                    setsAt(each.part().footprint()),
                    needed,
                    worker -> has.apply(worker, each))
                    .stream())
        .findFirst();
  }

  /**
   * A tile for which too few replicas have answered as up to date, or, if hopeful, are likely to.
   */
  private Optional<Tile> unreached(boolean hopeful) {
    return WriteQuorum.shortfall(
        layout,
        setsAt(proof.keys()),
        proof.replicas(),
        worker -> {
          if (proof.replicas() > 1 && isSick(worker)) {
            return KeyRanges.NONE;
          }
          return hopeful && stateOf(worker).isUnheard() ? KeyRanges.ALL : stateOf(worker).current();
        });
  }

  private void dispatch(
      List<StagedPart> staged, List<ChangeLog> committed, Set<String> probed, boolean probeAgain) {
    // Loads that began with the same workers would all wait for those few.
    List<String> workers = new ArrayList<>(assigned.keySet());
    long seed = staged.isEmpty() ? 0 : staged.getFirst().part().id();
    Collections.shuffle(workers, new SplittableRandom(seed));
    workers.forEach(
        worker -> {
          KeyRanges keys = assigned.get(worker);
          ReplicaState replica = stateOf(worker);
          if ((probed.contains(worker)
                  || replica.failure() != null
                  || replica.hasUnconfirmedReceipts())
              && replica.beginProbe(transport.nanoTime(), probeAgain)) {
            transport.start(new ReplicaRequest.Probe(worker, committed));
          }
          for (StagedPart each : staged) {
            if (replica.isShipping(each.part().id())) {
              continue;
            }
            KeyRanges share = replica.share(each.part(), keys);
            KeyRanges synced = synced(worker, each);
            KeyRanges lacking = synced.equals(share) ? KeyRanges.NONE : share.minus(synced);
            if (!lacking.isEmpty()
                && replica.lostSpool(each).isEmpty()
                && replica.beginShipment(each.part().id(), lacking)) {
              transport.start(shipment(worker, each, lacking));
            }
          }
        });
  }

  private ReplicaRequest shipment(String worker, StagedPart staged, KeyRanges keys) {
    return switch (staged) {
      case StagedPart.Sorted sorted -> new ReplicaRequest.Ship(worker, sorted.sorter(), keys);
      case StagedPart.Spooled spooled ->
          new ReplicaRequest.Assemble(worker, spooled.identity(), keys, spooled.spoolsFor(keys));
      case StagedPart.Stored(Part part) ->
          new ReplicaRequest.Copy(worker, part.ref(), keys, peers(worker, part, keys));
    };
  }

  /**
   * The others that may have a part at some of the keys. Those that seem well come first. One that
   * was drained has handed the part over to the replicas of its time, which may be any workers.
   */
  private List<String> peers(String worker, Part part, KeyRanges keys) {
    List<String> offered =
        replicas.keySet().stream()
            .filter(peer -> stateOf(peer).offered(part.id()).intersects(keys))
            .sorted(Comparator.comparing(peer -> stateOf(peer).failure() != null))
            .toList();
    boolean drained =
        members.values().stream()
            .anyMatch(peer -> peer.draining() && offered.contains(peer.name()));
    return Stream.concat(
            offered.stream(), members.keySet().stream().filter(peer -> drained && isUp(peer)))
        .filter(peer -> !peer.equals(worker))
        .distinct()
        .toList();
  }

  /** Whether more workers are still writing than may be left behind. */
  private boolean awaitsShipments() {
    return members.values().stream()
            .filter(
                member ->
                    member.up()
                        && stateOf(member.name()).isShipping()
                        && !transport.isLagging(member.name()))
            .count()
        > (int) (patience.stragglers() * members.size());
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
        Member member = catalog.members().named(worker).orElseThrow(() -> forgotten(worker));
        stateOf(worker).absorb(report, member, transport.nanoTime());
        boolean done = report instanceof ReplicaRequest.Done;
        shipped |= done && report.request() instanceof ReplicaRequest.Shipment;
        heardOfTile |= awaited.isPresent() && awaited.get().replicas().contains(worker);
        due |= !done;
      }
      due |=
          reports.isEmpty()
              || (awaited.isEmpty() ? !awaitsShipments() : heardOfTile && !isAnyQuorumShipping());
    }
    return transport.hasProgressed() || shipped;
  }

  /** Whether two replicas of some tile have yet to answer. */
  private boolean isAnyQuorumShipping() {
    for (ReplicaSet set : layout.replicaSets()) {
      int shipping = 0;
      for (String worker : set.replicas()) {
        shipping += stateOf(worker).isShipping() ? 1 : 0;
      }
      if (shipping > 1) {
        return true;
      }
    }
    return false;
  }

  /** No member is ever removed, so the catalog has gone back. */
  private static SqlException forgotten(String worker) {
    return new SqlException(SqlState.UNAVAILABLE, "the catalog no longer lists " + worker);
  }

  private SqlException refusal(Tile tile, Snapshot latest) {
    List<SqlException> failures =
        tile.replicas().stream()
            .map(worker -> stateOf(worker).failure())
            .filter(Objects::nonNull)
            .toList();
    boolean reached = tile.replicas().stream().anyMatch(each -> isCurrent(each, tile));
    return LoadRefusal.of(tile, failures, reached, latest);
  }

  private boolean isCurrent(String worker, Tile tile) {
    return stateOf(worker).current().contains(tile.cell());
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
