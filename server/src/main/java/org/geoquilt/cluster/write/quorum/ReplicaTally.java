package org.geoquilt.cluster.write.quorum;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.error.SqlException;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.storage.write.Spool;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.ReplicaSet;
import org.geoquilt.tiling.Tile;

/**
 * Counts the workers' answers to one load, and finds the tiles that lack a quorum. It sends
 * nothing.
 */
final class ReplicaTally {
  private final Catalog catalog;
  private final Map<String, ReplicaState> replicas = new LinkedHashMap<>();
  private final Map<KeyRanges, List<ReplicaSet>> replicaSets = new HashMap<>();
  private List<Member> allMembers = List.of();
  private Map<String, Member> members = Map.of();
  private Layout layout;
  private Map<String, KeyRanges> assigned;

  ReplicaTally(Catalog catalog) {
    this.catalog = catalog;
  }

  Layout layout() {
    return layout;
  }

  Collection<Member> workers() {
    return members.values();
  }

  void forEach(BiConsumer<String, ReplicaState> action) {
    replicas.forEach(action);
  }

  /** So many replicas of each tile at these keys must say that they hold the committed parts. */
  record Proof(KeyRanges keys, int replicas) {
    static final Proof EVERY_TILE = new Proof(KeyRanges.ALL, 1);
  }

  boolean isUp(String worker) {
    return members.containsKey(worker) && members.get(worker).up();
  }

  /** One whose disk has failed still answers from memory, but is no copy to count on. */
  private boolean isSick(String worker) {
    return members.containsKey(worker) && members.get(worker).sickness().isPresent();
  }

  boolean awaitsAny(Tile tile, Set<String> probed) {
    return tile.replicas().stream()
        .anyMatch(worker -> probed.contains(worker) && stateOf(worker).isUnheard());
  }

  /** Throws if a part's rows are beyond the reach of a quorum for good. */
  void requireSource(StagedPart staged) {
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

  /** Counts by this layout from now on, and by the members as they now are. */
  void look(Layout current) {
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

  ReplicaState stateOf(String worker) {
    return replicas.computeIfAbsent(worker, _ -> new ReplicaState());
  }

  KeyRanges synced(String worker, StagedPart staged) {
    Member member = members.get(worker);
    return member == null ? KeyRanges.NONE : stateOf(worker).synced(member, staged.part().id());
  }

  private KeyRanges confirmed(String worker, StagedPart staged) {
    return stateOf(worker).answers() && !isSick(worker) ? synced(worker, staged) : KeyRanges.NONE;
  }

  /** Finds a tile in which too few replicas have both the load and all the committed rows. */
  Optional<Tile> unsaved(List<StagedPart> staged) {
    return shortfall(staged, this::confirmed, worker -> stateOf(worker).current());
  }

  /** A tile that would lack a quorum even if every worker that has not failed came through. */
  Optional<Tile> unsavable(List<StagedPart> staged) {
    return shortfall(
        staged,
        (worker, each) ->
            stateOf(worker).failure() == null
                    && !isSick(worker)
                    && stateOf(worker).lostSpool(each).isEmpty()
                ? KeyRanges.ALL
                : confirmed(worker, each),
        _ -> KeyRanges.ALL);
  }

  int quorum() {
    // The list of members may be older than the layout.
    return WriteQuorum.needed(Math.max(members.size(), assigned.size()));
  }

  /**
   * Finds a tile that lacks a quorum. A replica counts only if it has every part of the load there.
   */
  private Optional<Tile> shortfall(
      List<StagedPart> staged,
      BiFunction<String, StagedPart, KeyRanges> has,
      Function<String, KeyRanges> current) {
    KeyRanges touched =
        staged.stream()
            .map(each -> each.part().footprint())
            .reduce(KeyRanges.NONE, KeyRanges::union);
    Function<String, KeyRanges> withAllParts =
        worker ->
            hasAllShares(worker, staged, has)
                ? KeyRanges.ALL
                : staged.stream()
                    .map(each -> each.part().footprint().minus(has.apply(worker, each)))
                    .reduce(touched, KeyRanges::minus);
    Map<String, KeyRanges> known = new HashMap<>();
    Function<String, KeyRanges> complete = worker -> known.computeIfAbsent(worker, withAllParts);
    return WriteQuorum.shortfall(layout, setsAt(touched), quorum(), complete)
        .or(() -> WriteQuorum.wholeShortfall(layout, setsAt(touched), quorum(), complete, current));
  }

  /**
   * A worker is counted only in its own tiles, so one that has its share of every part lacks
   * nothing. It has mostly synced the very ranges that it was sent, which is much quicker to see.
   */
  private boolean hasAllShares(
      String worker, List<StagedPart> staged, BiFunction<String, StagedPart, KeyRanges> has) {
    ReplicaState replica = stateOf(worker);
    return staged.stream()
        .allMatch(
            each ->
                has.apply(worker, each).contains(replica.share(each.part(), assigned.get(worker))));
  }

  /**
   * A tile for which too few replicas have answered as up to date, or, if hopeful, are likely to.
   */
  Optional<Tile> unreached(Proof proof, boolean hopeful) {
    List<ReplicaSet> sets = setsAt(proof.keys());
    // A quorum is worth waiting for as long as a repair may bring it about.
    Predicate<ReplicaState> isLikely =
        proof.replicas() == 1 ? ReplicaState::isUnheard : replica -> replica.failure() == null;
    Function<String, KeyRanges> current =
        worker ->
            hopeful && isLikely.test(stateOf(worker)) ? KeyRanges.ALL : stateOf(worker).current();
    return proof.replicas() == 1
        ? WriteQuorum.shortfall(layout, sets, 1, current)
        : WriteQuorum.wholeShortfall(
            layout,
            sets,
            proof.replicas(),
            worker -> isSick(worker) ? KeyRanges.NONE : KeyRanges.ALL,
            current);
  }

  /**
   * The others that may have a part at some of the keys. Those that seem well come first. One that
   * was drained has handed the part over to the replicas of its time, which may be any workers.
   */
  List<String> peers(String worker, Part part, KeyRanges keys) {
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

  /** Returns where a write would have to wait just now, as far as the workers were asked. */
  Stall stall() {
    KeyRanges keys = KeyRanges.NONE;
    Set<String> awaited = new HashSet<>();
    for (ReplicaSet set : layout.replicaSets()) {
      List<String> late =
          set.replicas().stream()
              .filter(worker -> isSick(worker) || stateOf(worker).isLate(set.keys()))
              .toList();
      if (!WriteQuorum.isMet(set.replicas(), quorum(), worker -> !late.contains(worker))) {
        keys = late.size() == set.replicas().size() ? KeyRanges.ALL : keys.union(set.keys());
        awaited.addAll(late);
      }
    }
    return new Stall(keys, Set.copyOf(awaited));
  }

  /** Whether two replicas of some tile have yet to answer. */
  boolean isAnyQuorumShipping() {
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

  SqlException refusal(Tile tile, Snapshot latest) {
    List<SqlException> failures =
        tile.replicas().stream()
            .map(worker -> stateOf(worker).failure())
            .filter(Objects::nonNull)
            .toList();
    List<Tile> lost =
        layout.tiles().stream()
            .filter(each -> tile.replicas().containsAll(each.replicas()) && !isReached(each))
            .toList();
    return LoadRefusal.of(tile, failures, isReached(tile), behind(tile), tablesIn(lost, latest));
  }

  private boolean isReached(Tile tile) {
    return tile.replicas().stream().anyMatch(each -> isCurrent(each, tile));
  }

  private static List<Table> tablesIn(List<Tile> tiles, Snapshot latest) {
    return latest.tables().stream()
        .filter(table -> tiles.stream().anyMatch(tile -> table.footprint().intersects(tile.cell())))
        .toList();
  }

  /** Returns the tile's replicas that have answered, but lack some of its committed rows. */
  List<String> behind(Tile tile) {
    return tile.replicas().stream()
        .filter(each -> stateOf(each).answers() && !isCurrent(each, tile))
        .toList();
  }

  private boolean isCurrent(String worker, Tile tile) {
    return stateOf(worker).current().contains(tile.cell());
  }
}
