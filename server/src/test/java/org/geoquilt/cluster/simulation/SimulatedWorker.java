package org.geoquilt.cluster.simulation;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.geoquilt.cluster.replication.Replicas;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.metadata.member.Registration;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.geoquilt.storage.layer.CatalogView;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.layer.Layer;
import org.geoquilt.storage.layer.LayerCompactor;
import org.geoquilt.storage.layer.LayerMap;
import org.geoquilt.storage.layer.LayerStore;
import org.geoquilt.storage.layer.MergedParts;
import org.geoquilt.storage.layer.Piece;
import org.geoquilt.storage.layer.Rewrite;
import org.geoquilt.storage.layer.Timelines;
import org.geoquilt.storage.layer.VersionSpan;
import org.geoquilt.storage.store.Inventory;
import org.geoquilt.storage.write.Spool;

/** A worker whose calls take no time, and whose process and disk fail on command. */
public final class SimulatedWorker {
  private final String name;
  private final MemoryEnsemble.Client connection;
  private final Catalog catalog;
  private final IntSupplier serials;
  private final LongSupplier nanos;
  private Disk disk = Disk.pooling(List.of());
  private Disk oldCopy = Disk.pooling(List.of());

  /** One run of the worker's process, with the disk as that left it. */
  private record Incarnation(Disk disk, LayerStore layers, LayerCompactor compactor) {}

  private final Map<Long, Incarnation> incarnations = new TreeMap<>();

  /** After so many more steps of writes to layers the process dies; negative for never. */
  private int writesToLive = -1;

  /** By the id of their write, and then by their own. */
  private final Map<Long, Map<Long, Set<SimulatedRow>>> spools = new TreeMap<>();

  private long incarnation = 1;
  private long joinedAs;
  private long promisedVersion;
  private boolean running = true;
  private boolean full;
  private boolean reachable = true;
  private boolean fetches = true;
  private BooleanSupplier missesChanges = () -> false;

  /** It may fail to list the changes that an abridged log leaves out. */
  private final class UnreliableCatalog implements CatalogView {
    @Override
    public Timelines timelines(long version) {
      return catalog.history().timelines(version);
    }

    @Override
    public Optional<ChangeLog> changes(VersionSpan wanted, long snapshot) {
      return missesChanges.getAsBoolean()
          ? Optional.empty()
          : catalog.history().changes(wanted, snapshot);
    }
  }

  SimulatedWorker(String name, MemoryEnsemble ensemble, IntSupplier serials, LongSupplier nanos) {
    this.serials = serials;
    this.nanos = nanos;
    this.name = name;
    connection = ensemble.connect();
    catalog = new Catalog(connection);
    start();
    join();
  }

  private void start() {
    long started = incarnation;
    Disk found = disk;
    disk = new Disk(serials, () -> checkWrite(started));
    disk.addSynced(found);
    LayerStore layers = new LayerStore(disk, disk.manifests(), nanos);
    disk.parts().keySet().removeIf(part -> MergedParts.isMerged(part) && !layers.uses(part));
    layers.follow(new UnreliableCatalog());
    incarnations.put(incarnation, new Incarnation(disk, layers, new LayerCompactor(layers)));
  }

  private void checkWrite(long writer) {
    if (writer != incarnation || !running) {
      return;
    } else if (writesToLive-- == 0) {
      crash();
      requireRunning();
    } else if (full) {
      throw new SqlException(SqlState.DISK_FULL, name + " is full");
    }
  }

  private LayerStore layers() {
    return incarnations.get(incarnation).layers;
  }

  private LayerCompactor compactor() {
    return incarnations.get(incarnation).compactor;
  }

  String name() {
    return name;
  }

  Disk disk() {
    return disk;
  }

  /** What the catalog may count on: the word of the incarnation that it knows. */
  Disk promised() {
    return incarnations.get(joinedAs).disk.undamaged();
  }

  public long incarnation() {
    return incarnation;
  }

  public void store(long part, Disk.Share share) {
    requireRunning();
    if (full && !share.coverage().isEmpty()) {
      throw new SqlException(SqlState.DISK_FULL, name + " is full");
    }
    disk.add(part, share);
  }

  public KeyRanges held(List<ChangeLog> logs) {
    requireRunning();
    return logs.stream()
        .map(log -> layers().held(log, compactor().assigned()))
        .reduce(KeyRanges.ALL, KeyRanges::intersection);
  }

  /**
   * Gives the live rows at those of the keys that it holds, and returns these keys. Even one that
   * has crashed answers, as its process would have.
   */
  KeyRanges read(ChangeLog log, long snapshot, KeyRanges keys, List<SimulatedRow> rows) {
    layers().catchUp(log, snapshot);
    LayerMap.Cover cover = layers().snapshot(log);
    rows.addAll(incarnations.get(incarnation).disk.read(cover, keys));
    return cover.held().intersection(keys);
  }

  /** Fetches what it lacks of a log's rows, as far as the peer has them. */
  void fetch(ChangeLog log, KeyRanges keys, SimulatedWorker peer) {
    requireRunning();
    log.pending().forEach(part -> store(part.id(), peer.disk.share(part.id()).within(keys)));
    fill(log, keys, peer, gap -> peer.layers().filling(log, gap));
  }

  /** Fetches the beginnings of the gaps that no peer could fill. */
  void fetchPrefixes(ChangeLog log, KeyRanges keys, SimulatedWorker peer) {
    requireRunning();
    fill(log, keys, peer, gap -> peer.layers().fillingPrefix(log, gap));
  }

  private void fill(
      ChangeLog log,
      KeyRanges keys,
      SimulatedWorker peer,
      Function<LayerMap.Gap, Optional<Rewrite>> ask) {
    KeyRanges lacking = keys.minus(layers().snapshot(log).held());
    for (LayerMap.Gap gap : peer.running ? layers().gaps(log, lacking) : List.<LayerMap.Gap>of()) {
      ask.apply(gap).ifPresent(given -> install(log, given.layer(), peer.disk.merged(given)));
    }
  }

  private void install(ChangeLog log, Layer layer, Map<Piece, Disk.Share> parts) {
    parts.forEach((piece, share) -> store(piece.part().id(), share));
    compactor().installCopy(log, layer.storedAs(List.copyOf(parts.keySet())));
  }

  void checkpoint(Replicas.Checkpoints order) {
    requireRunning();
    order.tables().forEach(table -> compactor().checkpoint(table, order.keys()));
  }

  /** Makes the merges that are due. Anything may happen during the pause of one on disk. */
  void merge(Runnable afterMergeInMemory, Runnable pause) {
    if (running) {
      compactor().report().synced().keySet().stream()
          .filter(compactor()::mergeRecent)
          .forEach(_ -> afterMergeInMemory.run());
      compactor().mergeSynced(pause);
    }
  }

  /** Keeps a task's rows, if it is well enough to run one. */
  boolean spool(Spool spool, Set<SimulatedRow> rows) {
    if (running && reachable) {
      spools.computeIfAbsent(spool.write(), _ -> new HashMap<>()).put(spool.id(), rows);
    }
    return running && reachable;
  }

  public Optional<Set<SimulatedRow>> spooled(Spool spool) {
    return Optional.ofNullable(spools.getOrDefault(spool.write(), Map.of()).get(spool.id()))
        .filter(_ -> reachable);
  }

  boolean hasSpools() {
    return !spools.isEmpty();
  }

  Inventory inventory(long version) {
    promisedVersion = Math.max(promisedVersion, version);
    requireRunning();
    Map<Long, KeyRanges> coverage =
        new HashMap<>(Maps.transformValues(disk.parts(), Disk.Share::coverage));
    coverage.keySet().removeIf(MergedParts::isMerged);
    spools.keySet().forEach(write -> coverage.put(write, KeyRanges.NONE));
    return new Inventory(
        incarnation, disk.parts().size(), coverage, Map.of(), compactor().report(), 0);
  }

  void discard(Replicas.Discard order) {
    if (running && reachable && order.version() >= promisedVersion) {
      spools.keySet().removeAll(order.deleted());
      for (Incarnation each : incarnations.values()) {
        order.deleted().stream()
            .filter(part -> !each.layers.uses(part))
            .forEach(each.disk::discard);
        try {
          order.applyTo(each.layers, () -> true);
        } catch (SqlException _) {
          // The manifest could not be written. What is left is discarded again later.
        }
      }
    }
  }

  private void requireRunning() {
    if (!running || !reachable) {
      throw new SqlException(SqlState.UNAVAILABLE, name + " does not answer");
    }
  }

  void crash() {
    running = false;
    writesToLive = -1;
    spools.clear();
    // Whatever the dead process was in the middle of no longer reaches the disk.
    disk = Disk.pooling(List.of(disk));
  }

  /** Makes the process die between two steps of a checkpoint, a merge or a copy. */
  void crashAfterWrites(int count) {
    writesToLive = count;
  }

  /** The catalog notices that it is gone, or wrongly thinks so. */
  void loseSession() {
    connection.expire();
  }

  /** It has forgotten its promises, makes one for the present, and serves before it has joined. */
  void restart() {
    if (!running) {
      running = true;
      incarnation++;
      start();
      promisedVersion = catalog.latest().version();
    }
  }

  void join() {
    if (running) {
      joinedAs = incarnation;
      catalog.members().join(new Registration(name, Member.Role.WORKER, name, name, incarnation));
    }
  }

  /** No call gets through, by any route, but it keeps its session with the catalog. */
  void setReachable(boolean reachable) {
    this.reachable = reachable;
  }

  boolean isReachable() {
    return reachable;
  }

  /** It answers and takes loads, but no copy from a peer succeeds any more. */
  void stopFetching() {
    fetches = false;
  }

  boolean fetches() {
    return fetches;
  }

  void missChangesWhen(BooleanSupplier condition) {
    missesChanges = condition;
  }

  void setFull(boolean full) {
    this.full = full;
  }

  /** Crashes with its disk emptied, or swapped for a copy from the last time. */
  void loseDisk(boolean forOldCopy) {
    crash();
    Disk lost = disk;
    disk = forOldCopy ? oldCopy : Disk.pooling(List.of());
    oldCopy = lost;
  }

  /** Finds a segment corrupt, and sets it aside. */
  void losePart(RandomGenerator random) {
    List<Long> parts = List.copyOf(disk.parts().keySet());
    if (!parts.isEmpty()) {
      disk.damage(parts.get(random.nextInt(parts.size())));
    }
  }
}
