package org.geoquilt.cluster.worker;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.geoquilt.cluster.dispatch.Dispatcher;
import org.geoquilt.cluster.health.ClusterDirectory;
import org.geoquilt.cluster.health.PeerMonitor;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.AddedColumn;
import org.geoquilt.storage.TableSegments;
import org.geoquilt.storage.TableSegments.Split;
import org.geoquilt.storage.format.SegmentFile;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.layer.LayerStore;
import org.geoquilt.storage.layer.Rim;
import org.geoquilt.tiling.ReplicaSet;

/**
 * Ghost cells, on demand: a worker's copies of the shapes just beyond its border. Keys that its
 * tasks have asked a neighbour about twice are copied in the background, so no query waits for a
 * copy. See journal/rims.md. Thread-safe.
 */
public final class RimCache {
  /** How often {@link #refresh} is to be called. */
  public static final Duration REFRESH_PAUSE = Duration.ofMillis(200);

  private static final long MOST_BYTES = Runtime.getRuntime().maxMemory() / 16;
  private static final long MOST_BYTES_OF_A_COPY = 24 << 20;

  /** Insertions of more than this, and a quarter of their copy, have the rim copied anew. */
  private static final long SMALL_BYTES = 64 << 10;

  /** Few ranges also take in the keys between those that were asked for, which come next. */
  private static final int RANGES_OF_A_COPY = 64;

  private static final int ATTEMPTS = 2;
  private static final int REMEMBERED_RANGES = 1024;

  /** After a copy has failed, or was too large, its keys are left alone for up to this long. */
  private static final Duration REST = Duration.ofSeconds(30);

  private static final Duration IDLE_LIMIT = Duration.ofMinutes(10);

  /** Where copies come from. */
  public interface Source {
    Optional<Rim> copy(String peer, ChangeLog log, long after, KeyRanges keys, long mostBytes);
  }

  /** Logs that agree in these differ only by changes and pending parts. */
  private record History(long storage, int timeline, long floor, List<AddedColumn> added) {
    History(ChangeLog log) {
      this(log.storage(), log.timeline(), log.floor(), log.addedColumns());
    }
  }

  private final LayerStore layers;
  private final ClusterDirectory directory;
  private final PeerMonitor peers;
  private final Map<History, TableRims> tables = new ConcurrentHashMap<>();

  RimCache(LayerStore layers, Dispatcher dispatcher) {
    this.layers = layers;
    this.directory = dispatcher.directory();
    this.peers = dispatcher.peers();
  }

  /** Adds to the worker's own view of a log the copies that are true of it. */
  TableSegments extend(ChangeLog log, TableSegments own) {
    TableRims table = tables.get(new History(log));
    if (table == null) {
      return own;
    }
    KeyRanges held = own.held();
    List<Split> rows = new ArrayList<>();
    List<Split> tombstones = new ArrayList<>();
    table.usedAt = System.nanoTime();
    for (Rim rim : table.at(log.version())) {
      KeyRanges keys = rim.keysOf(log).minus(held);
      if (!keys.isEmpty()) {
        addSplits(rim.rows(), keys, rows);
        addSplits(rim.tombstones(), keys, tombstones);
        held = held.union(keys);
      }
    }
    // What is derived from a view with rims needs its keys, so a gap is mended before it is met.
    KeyRanges outdated = table.extensibleKeys().minus(held);
    if (log.pending().isEmpty()) {
      noteMiss(log, outdated);
    }
    return own.with(new TableSegments(held.minus(own.held()), rows, tombstones));
  }

  private static void addSplits(List<SegmentFile> segments, KeyRanges keys, List<Split> splits) {
    segments.stream()
        .filter(segment -> segment.rows() > 0)
        .forEach(segment -> splits.add(new Split(segment, keys)));
  }

  /** Notes that a task had to ask another worker about a table at these keys. */
  void noteMiss(ChangeLog log, KeyRanges keys) {
    if (log.version() > log.floor() && !keys.isEmpty()) {
      tables
          .computeIfAbsent(new History(log), _ -> new TableRims(log.withPending(List.of())))
          .noteMiss(log.withPending(List.of()), keys);
    }
  }

  /** Copies the keys that are wanted, and forgets the tables that are not. For one thread. */
  public void refresh(Source source) {
    tables.forEach(
        (history, table) -> {
          if (System.nanoTime() - table.usedAt > IDLE_LIMIT.toNanos()) {
            tables.remove(history);
            table.remove(KeyRanges.ALL);
          } else {
            refresh(table, source);
          }
        });
  }

  private void refresh(TableRims table, Source source) {
    KeyRanges missed = table.takeWanted();
    if (missed.isEmpty()) {
      // This keeps the copies checked against changes that the worker may soon forget.
      table.catchUp();
      return;
    }
    ChangeLog log = table.log;
    KeyRanges kept =
        table.at(Long.MAX_VALUE).stream().map(Rim::keys).reduce(KeyRanges.NONE, KeyRanges::union);
    KeyRanges stale = missed.minus(kept);
    // Every query asks the neighbours until this is done, so all copies are extended at once.
    List<CompletableFuture<KeyRanges>> extended =
        table.wholeCopies().entrySet().stream()
            .filter(copy -> copy.getValue().undeleted().intersects(stale))
            .map(
                copy ->
                    CompletableFuture.supplyAsync(
                        () -> addInsertions(table, copy.getKey(), copy.getValue(), source),
                        Thread::startVirtualThread))
            .toList();
    KeyRanges left = extended.stream().map(CompletableFuture::join).reduce(stale, KeyRanges::minus);
    copyWhole(table, log, left, source);
  }

  /** Returns the keys that need no new copy. */
  private KeyRanges addInsertions(TableRims table, RimVersions versions, Rim whole, Source source) {
    ChangeLog log = table.log;
    List<ReplicaSet> sets = List.copyOf(directory.layout().replicaSets(whole.undeleted()));
    if (log.version() <= whole.copied()) {
      return whole.undeleted();
    } else if (log.version() > whole.checked() || sets.size() != 1) {
      return KeyRanges.NONE;
    }
    Optional<Rim> inserted =
        copy(
            source,
            sets.getFirst(),
            log,
            whole.copied(),
            whole.undeleted(),
            whole.bytes() / 4 + SMALL_BYTES);
    inserted.ifPresent(rows -> table.extend(versions, rows));
    return inserted.map(Rim::keys).orElse(KeyRanges.NONE);
  }

  private void copyWhole(TableRims table, ChangeLog log, KeyRanges wanted, Source source) {
    KeyRanges kept = table.extensibleKeys();
    if (wanted.isEmpty()) {
      return;
    }
    for (ReplicaSet set : directory.layout().replicaSets()) {
      if (set.keys().intersects(wanted)) {
        // One copy replaces the earlier one of that neighbour, so that a table has few.
        KeyRanges keys = wanted.union(kept).intersection(set.keys()).coarsen(RANGES_OF_A_COPY);
        copy(source, set, log, log.floor(), keys.intersection(set.keys()), MOST_BYTES_OF_A_COPY)
            .ifPresentOrElse(table::add, () -> table.rest(wanted.intersection(set.keys())));
      }
    }
  }

  private Optional<Rim> copy(
      Source source, ReplicaSet set, ChangeLog log, long after, KeyRanges keys, long mostBytes) {
    List<String> mirrors = new ArrayList<>(set.replicas());
    Collections.shuffle(mirrors);
    long room = Math.min(mostBytes, MOST_BYTES - bytes());
    return mirrors.stream()
        .filter(mirror -> room > 0 && peers.health().isHealthy(mirror))
        .limit(ATTEMPTS)
        .flatMap(mirror -> source.copy(mirror, log, after, keys, room).stream())
        .findFirst();
  }

  /** The size of all copies. */
  public long bytes() {
    return tables.values().stream().mapToLong(TableRims::bytes).sum();
  }

  /** One table's copies, whose keys are disjoint, and the keys that its tasks have missed. */
  private final class TableRims {
    private final List<RimVersions> rims = new ArrayList<>();
    private KeyRanges missedOnce = KeyRanges.NONE;
    private KeyRanges wanted = KeyRanges.NONE;
    private KeyRanges resting = KeyRanges.NONE;
    private long restingSince;

    /** The newest that a task has missed keys of. */
    volatile ChangeLog log;

    volatile long usedAt = System.nanoTime();

    TableRims(ChangeLog log) {
      this.log = log;
    }

    /** Checks the copies against every change that the worker has heard of. */
    synchronized void catchUp() {
      rims.forEach(
          each -> each.update(rim -> rim.after(layers.changesAfter(log.storage(), rim.checked()))));
    }

    synchronized List<Rim> at(long version) {
      catchUp();
      return rims.stream().flatMap(each -> each.at(version).stream()).toList();
    }

    synchronized Map<RimVersions, Rim> wholeCopies() {
      return Maps.toMap(rims, RimVersions::whole);
    }

    /** Returns the keys at which the whole copies lack nothing but later insertions. */
    synchronized KeyRanges extensibleKeys() {
      return rims.stream().map(each -> each.whole().undeleted()).reduce(KeyRanges.NONE, KeyRanges::union);
    }

    synchronized long bytes() {
      return rims.stream().mapToLong(RimVersions::bytes).sum();
    }

    synchronized void noteMiss(ChangeLog at, KeyRanges keys) {
      log = at.version() >= log.version() ? at : log;
      // The worker has forgotten or missed a change that these would have to be checked against.
      at(Long.MAX_VALUE).stream()
          .filter(rim -> rim.checked() < at.version())
          .forEach(rim -> remove(rim.undeleted()));
      wanted = wanted.union(missedOnce.intersection(keys)).coarsen(REMEMBERED_RANGES);
      missedOnce = missedOnce.union(keys).coarsen(REMEMBERED_RANGES);
    }

    synchronized KeyRanges takeWanted() {
      resting = System.nanoTime() - restingSince > REST.toNanos() ? KeyRanges.NONE : resting;
      KeyRanges taken = wanted.minus(resting);
      wanted = KeyRanges.NONE;
      return taken;
    }

    synchronized void rest(KeyRanges keys) {
      restingSince = resting.isEmpty() ? System.nanoTime() : restingSince;
      resting = resting.union(keys);
    }

    synchronized void add(Rim rim) {
      remove(rim.keys());
      rims.add(new RimVersions(rim));
    }

    synchronized void extend(RimVersions versions, Rim inserted) {
      versions.extend(inserted);
    }

    synchronized void remove(KeyRanges keys) {
      rims.forEach(each -> each.update(rim -> rim.without(keys)));
      rims.removeIf(RimVersions::closeIfUseless);
    }
  }
}
