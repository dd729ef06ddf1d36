package org.geoquilt.cluster.simulation;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.Member;
import org.geoquilt.metadata.Registration;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.geoquilt.storage.store.Inventory;
import org.geoquilt.storage.store.PartRef;
import org.geoquilt.storage.write.Spool;

/** A worker whose calls take no time, and whose process and disk fail on command. */
public final class SimulatedWorker {
  private final String name;
  private final MemoryEnsemble.Client connection;
  private final Catalog catalog;
  private Disk disk = Disk.EMPTY;
  private Disk oldCopy = Disk.EMPTY;

  /** For each incarnation, what it started with and has synced: its disk, but for later damage. */
  private final Map<Long, Disk> undamaged = new HashMap<>(Map.of(1L, Disk.EMPTY));

  /** By the id of their write, and then by their own. */
  private final Map<Long, Map<Long, Set<SimulatedRow>>> spools = new TreeMap<>();

  private long incarnation = 1;
  private long joinedAs;
  private long promisedVersion;
  private boolean running = true;
  private boolean full;
  private boolean reachable = true;
  private boolean fetches = true;

  SimulatedWorker(String name, MemoryEnsemble ensemble) {
    this.name = name;
    connection = ensemble.connect();
    catalog = new Catalog(connection);
    join();
  }

  String name() {
    return name;
  }

  Disk disk() {
    return disk;
  }

  /** What the catalog may count on: the word of the incarnation that it knows. */
  Disk promised() {
    return undamaged.get(joinedAs);
  }

  public long incarnation() {
    return incarnation;
  }

  public void store(long part, Disk.Share share) {
    requireRunning();
    if (full && !share.coverage().isEmpty()) {
      throw new SqlException(SqlState.DISK_FULL, name + " is full");
    }
    disk = disk.adding(part, share);
    undamaged.compute(incarnation, (_, before) -> before.adding(part, share));
  }

  public KeyRanges held(List<PartRef> parts) {
    return served().held(parts);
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

  /** The disk, for a call that reads it. */
  Disk served() {
    requireRunning();
    return disk;
  }

  Inventory inventory(long version) {
    promisedVersion = Math.max(promisedVersion, version);
    Inventory stored = served().inventory(incarnation);
    Map<Long, KeyRanges> coverage = new HashMap<>(stored.coverage());
    spools.keySet().forEach(write -> coverage.put(write, KeyRanges.NONE));
    return new Inventory(incarnation, stored.bytes(), coverage);
  }

  void trim(long part, KeyRanges kept, long version) {
    if (running && reachable && version >= promisedVersion) {
      spools.remove(part);
      disk = disk.trimming(part, kept);
      undamaged.replaceAll((_, before) -> before.trimming(part, kept));
    }
  }

  private void requireRunning() {
    if (!running || !reachable) {
      throw new SqlException(SqlState.UNAVAILABLE, name + " does not answer");
    }
  }

  void crash() {
    running = false;
    spools.clear();
  }

  /** The catalog notices that it is gone, or wrongly thinks so. */
  void loseSession() {
    connection.expire();
  }

  /** It has forgotten its promises, makes one for the present, and serves before it has joined. */
  void restart() {
    if (!running) {
      running = true;
      undamaged.put(++incarnation, disk);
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

  void setFull(boolean full) {
    this.full = full;
  }

  /** Crashes with its disk emptied, or swapped for a copy from the last time. */
  void loseDisk(boolean forOldCopy) {
    crash();
    Disk lost = disk;
    disk = forOldCopy ? oldCopy : Disk.EMPTY;
    oldCopy = lost;
  }

  /** Finds a segment corrupt, and sets it aside. */
  void losePart(RandomGenerator random) {
    List<Long> parts = List.copyOf(disk.parts().keySet());
    if (!parts.isEmpty()) {
      disk = disk.trimming(parts.get(random.nextInt(parts.size())), KeyRanges.NONE);
    }
  }
}
