package org.geoquilt.storage.layer;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.geoquilt.error.SqlException;
import org.geoquilt.geometry.KeyRanges;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a worker's layers. No other node needs to agree, because a new layer answers every snapshot
 * from the horizon on just as its sources did. There are three steps, for any threads:
 *
 * <ol>
 *   <li>{@link #mergeRecent} keeps a feed's changes in few segments, in memory and without a sync.
 *   <li>{@link #checkpoint} takes the changes into synced layers. Small ones are rewritten as one,
 *       and large ones keep their files.
 *   <li>{@link #mergeSynced} merges those layers, and archives or drops deleted rows.
 * </ol>
 *
 * <p>Each reads its interval through a {@link LayerMap}, so it cannot cross a change that is
 * missing.
 */
public final class LayerCompactor {
  /**
   * After a merge has failed, as on a full disk, only much smaller ones are tried for this long.
   */
  private static final Duration REST = Duration.ofSeconds(10);

  /** Or for so many times as long as it ran, up to a limit. */
  private static final int REST_RATIO = 10;

  private static final Duration LONGEST_REST = Duration.ofMinutes(1);
  private static final int SMALLER_RATIO = 4;

  private static final Logger LOG = LoggerFactory.getLogger(LayerCompactor.class);

  /** A task traces so many recent changes that have no rows here before they are joined. */
  private static final int MOST_RECENT_SLICES = 8;

  private final LayerStore store;
  private final LayerSet set;
  private final LayerFiles files;

  /** Held during a merge in memory. */
  private final ReentrantLock mergingRecent = new ReentrantLock();

  /** Held during a checkpoint. */
  private final ReentrantLock absorbing = new ReentrantLock();

  private final RunningMerges merging = new RunningMerges();

  private record Rest(long until, long mostBytes) {}

  private final Map<Long, Rest> rests = new ConcurrentHashMap<>();
  private volatile KeyRanges assigned = KeyRanges.ALL;

  public LayerCompactor(LayerStore store) {
    this.store = store;
    set = store.set;
    files = store.files;
  }

  /** The keys of the last checkpoint, and all keys before the first. */
  public KeyRanges assigned() {
    return assigned;
  }

  /** What the controller needs to know of the layers. */
  public LayerReport report() {
    Set<Long> usedParts = set.usedParts();
    Map<Long, List<Layer>> synced = new HashMap<>();
    Map<Long, KeyRanges> unsound = new HashMap<>();
    Map<Long, VersionHorizon> horizons = new HashMap<>();
    for (TableLayers table : set.tables()) {
      synced.put(table.storage, new ArrayList<>());
      for (Layer layer : table.synced) {
        Layer sound = layer.held(files::coverage);
        synced.get(table.storage).add(sound.storedAs(List.of()));
        if (!sound.keys().equals(layer.keys())) {
          unsound.merge(table.storage, layer.keys().minus(sound.keys()), KeyRanges::union);
        }
      }
      Optional.ofNullable(table.checkpoint)
          .ifPresent(last -> horizons.put(table.storage, last.horizon()));
    }
    return new LayerReport(synced, unsound, usedParts, horizons, files.isShortOfSpace());
  }

  /**
   * Merges some of a storage's newest changes in memory, if that is due, and says whether it was.
   */
  public boolean mergeRecent(long storage) {
    mergingRecent.lock();
    try {
      int timeline = store.timeline();
      TableLayers table = set.table(storage);
      List<Change> recent =
          table.changes.unbrokenTail(
              table.synced.stream()
                  .mapToLong(Layer::through)
                  .reduce(table.absorbingThrough, Math::max));
      if (recent.size() < 2 || !files.hasRoomInMemory()) {
        return false;
      }
      long from = recent.getFirst().previous();
      long through = recent.getLast().version();
      ChangeLog log =
          new ChangeLog(
              storage,
              timeline,
              0,
              from,
              KeyRanges.ALL,
              through,
              KeyRanges.ALL,
              List.of(recent.getLast()),
              List.of());
      List<Layer> slices = set.map(log, true).cover(assigned, from, through).slices();
      Optional<Layer> merged =
          MergePolicy.IN_MEMORY
              .choose(slices, files::size)
              .map(layer -> rewritten(log, layer, true, () -> {}))
              .or(
                  () ->
                      slices.size() > MOST_RECENT_SLICES
                          ? MergePolicy.chooseBlank(slices, files::size)
                          : Optional.empty());
      merged.ifPresent(layer -> store.installInMemory(log, layer));
      return merged.isPresent();
    } finally {
      mergingRecent.unlock();
    }
  }

  /**
   * Takes a table's changes into synced layers, at those of the worker's keys where it has them.
   */
  public void checkpoint(TableCheckpoint order, KeyRanges keys) {
    ChangeLog log = order.log();
    store.catchUp(log, 0);
    if (!store.learn(log)) {
      return;
    }
    assigned = keys;
    TableLayers table = set.table(log.storage());
    absorbing.lock();
    try {
      reserve(table, log.version());
      absorb(log, keys);
      store.pruner().splitAtFloor(log);
      store.pruner().forgetTruncated(log);
      table.checkpoint = table.checkpoint == null ? order : order.after(table.checkpoint);
      table.settled = false;
      table.changes.forget(0, log.base());
    } finally {
      table.absorbingThrough = 0;
      absorbing.unlock();
    }
  }

  /** Keeps merges in memory from replacing what a checkpoint is about to read. */
  private void reserve(TableLayers table, long through) {
    mergingRecent.lock();
    try {
      table.absorbingThrough = through;
    } finally {
      mergingRecent.unlock();
    }
  }

  private void absorb(ChangeLog log, KeyRanges keys) {
    List<LayerMap.Gap> gaps = store.gaps(log, keys);
    if (gaps.isEmpty()) {
      return;
    }
    TableLayers table = set.table(log.storage());
    List<Change> changes =
        table.changes.between(
            gaps.stream().mapToLong(LayerMap.Gap::from).min().orElseThrow(), log.version());
    for (Change change : changes) {
      for (ChangeLog source : change.attached()) {
        absorb(source, keys);
        set.table(source.storage()).isHandedOn = true;
      }
    }
    List<Layer> made = new ArrayList<>();
    try {
      gaps.forEach(gap -> fill(log, gap, made));
    } catch (RuntimeException e) {
      made.forEach(store::deleteUnused);
      throw e;
    }
    if (!made.isEmpty()) {
      store.install(log, made);
    }
    for (Change change : changes) {
      change.parts().stream()
          .filter(part -> set.isNeedless(table, part, change.version()))
          .forEach(part -> files.delete(part.id()));
    }
  }

  /** Makes layers for as much of a gap as follows its beginning without a break. */
  private void fill(ChangeLog log, LayerMap.Gap gap, List<Layer> made) {
    NavigableSet<Long> ends = new TreeSet<>(List.of(log.base(), gap.through()));
    Set<Long> large = new HashSet<>();
    for (Change change : set.table(log.storage()).changes.between(gap.from(), gap.through())) {
      if (isLarge(change)) {
        ends.addAll(List.of(change.previous(), change.version()));
        large.add(change.version());
      }
    }
    KeyRanges keys = gap.keys();
    long from = gap.from();
    for (long through : ends.subSet(gap.from(), false, gap.through(), true)) {
      Layer layer = set.map(log, true).cover(keys, from, through).joined().orElse(null);
      if (layer == null) {
        return;
      }
      boolean keepsFiles =
          (large.contains(through) || layer.pieces().size() <= 1)
              && layer.pieces().stream().noneMatch(piece -> files.size(piece).inMemory());
      made.add(keepsFiles ? layer : rewritten(log, layer, false, () -> {}));
      keys = layer.keys();
      from = through;
    }
  }

  private boolean isLarge(Change change) {
    return !change.attached().isEmpty()
        || change.parts().stream()
            .map(part -> files.size(Piece.whole(part, change.version())))
            .anyMatch(
                size ->
                    size.rows() > MergePolicy.MOST_ROWS_IN_MEMORY
                        || size.bytes() > MergePolicy.MOST_BYTES_IN_MEMORY);
  }

  /**
   * Makes the merges of synced layers that are due, calling {@code pause} every few thousand rows.
   * While one thread is in a long merge, another that calls this merges the newer layers.
   */
  public void mergeSynced(Runnable pause) {
    mergeSynced(MergePace.of(pause));
  }

  /**
   * The same, but a merge waits for its turn unless it is overdue or the disk is short of space.
   */
  public void mergeSynced(MergePace pace) {
    rests.values().removeIf(rest -> rest.until - set.now() <= 0);
    for (TableLayers table : set.tables()) {
      if (!table.settled && table.checkpoint != null) {
        Duration unchanged = Duration.ofNanos(set.now() - table.changedAt);
        Duration sinceCopy = Duration.ofNanos(set.now() - table.copiedAt);
        MergePolicy.Joining joining = MergePolicy.joining(sinceCopy, table.consolidationDelay);
        table.settled =
            unchanged.compareTo(MergePolicy.SETTLED) >= 0
                && joining == MergePolicy.Joining.ALL_SHAPES
                && !keepsSurplus(table)
                && !merging.concern(table)
                && !rests.containsKey(table.storage);
        merge(table, () -> table.checkpoint, MergePolicy.onDisk(unchanged, joining), pace);
      }
    }
  }

  /** Whether {@link #mergeSynced} would have nothing to look at. */
  public boolean isSettled() {
    return set.tables().stream().allMatch(table -> table.settled || table.checkpoint == null);
  }

  /**
   * Merges a table's synced layers as if its loads had ended, and says whether no merge is left.
   */
  public boolean mergeLoaded(long storage, Runnable pause) {
    return mergeLoaded(storage, pause, pause);
  }

  /** The same, with the pauses of a {@link MergePace}. */
  public boolean mergeLoaded(long storage, Runnable pause, Runnable overduePause) {
    TableLayers table = set.table(storage);
    // No query reads a staging table, so its merge hurries only once it has been published.
    Runnable oncePublished = () -> (table.isHandedOn ? overduePause : pause).run();
    // A warm-up follows, so this is the cheapest moment to be rid of rows that have moved away.
    table.keepsSurplusUntil = set.now();
    if (table.checkpoint != null) {
      merge(
          table,
          () -> table.checkpoint,
          MergePolicy.onDisk(MergePolicy.QUIET, MergePolicy.Joining.BY_SIZE),
          new MergePace(MergeTurns.ALWAYS, pause, oncePublished));
    }
    return !merging.concern(table);
  }

  /**
   * Joins the copies of a log's rows, unless a checkpoint has given the worker keys. Until then no
   * query reads the table here yet, so nothing that was derived is lost.
   */
  public void mergeCopied(ChangeLog log, Runnable pause) {
    TableLayers table = set.table(log.storage());
    TableCheckpoint copied = new TableCheckpoint(log, 0);
    MergePolicy policy = MergePolicy.onDisk(MergePolicy.QUIET, MergePolicy.Joining.ALL_SHAPES);
    merge(
        table,
        () -> table.checkpoint == null ? copied : assigned.isEmpty() ? table.checkpoint : null,
        policy,
        MergePace.of(pause));
  }

  /** Asks for the order before each merge, and stops if that is null. */
  private void merge(
      TableLayers table, Supplier<TableCheckpoint> order, MergePolicy policy, MergePace pace) {
    try {
      // Each merge leaves fewer layers or rows. The limit is for a feed that keeps adding some.
      int left = table.synced.size() + 2;
      while (left > 0 && mergeOnce(table, order.get(), policy, pace)) {
        left--;
      }
    } catch (SqlException e) {
      LOG.warn("the layers of table {} will be merged later: {}", table.storage, e.getMessage());
      table.settled = false;
    }
  }

  private boolean mergeOnce(
      TableLayers table, TableCheckpoint checkpoint, MergePolicy policy, MergePace pace) {
    MergePlan plan;
    long bytes;
    synchronized (merging) {
      boolean mayMerge = checkpoint != null && !table.isHandedOn;
      plan = mayMerge ? choose(table, checkpoint, policy).orElse(null) : null;
      if (plan == null) {
        return false;
      }
      bytes = plan.bytes(files);
      merging.add(plan.rewrite());
    }
    long began = set.now();
    try {
      boolean isOverdue = plan.isOverdue(files);
      Runnable pause = isOverdue ? pace.overduePause() : pace.pause();
      Runnable work = () -> install(table, checkpoint.log(), plan, plan.execute(files, pause));
      if (pace.turns().tryRun(isOverdue || files.isShortOfSpace() ? 0 : bytes, work)) {
        return true;
      }
    } catch (RuntimeException | OutOfMemoryError e) {
      long rest =
          Math.clamp(REST_RATIO * (set.now() - began), REST.toNanos(), LONGEST_REST.toNanos());
      rests.put(table.storage, new Rest(set.now() + rest, bytes / SMALLER_RATIO));
      throw e;
    } finally {
      merging.remove(plan.rewrite());
    }
    // It is not this merge's turn, but a much smaller one need not wait with it.
    table.settled = false;
    return bytes / SMALLER_RATIO < policy.mostBytes()
        && mergeOnce(table, checkpoint, policy.upTo(bytes / SMALLER_RATIO), pace);
  }

  /**
   * A table to which the rows were appended during the merge gets the new segment too. It gets it
   * first, since their old storage may be dropped at any moment.
   */
  private void install(TableLayers table, ChangeLog log, MergePlan plan, Layer merged) {
    absorbing.lock();
    try {
      for (TableLayers heir : set.tables()) {
        if (table.isHandedOn && !heir.isHandedOn && heir.checkpoint != null) {
          List<Layer> inherited =
              heir.synced.stream().flatMap(layer -> plan.applyTo(layer, merged).stream()).toList();
          if (!inherited.isEmpty()) {
            store.install(heir.checkpoint.log(), inherited);
          }
        }
      }
      store.install(log, List.of(merged));
    } finally {
      absorbing.unlock();
    }
  }

  private Optional<MergePlan> choose(
      TableLayers table, TableCheckpoint checkpoint, MergePolicy policy) {
    long busyThrough = merging.busyThrough(table);
    long mostBytes =
        Math.min(
            policy.mostBytes(),
            rests.getOrDefault(table.storage, new Rest(0, Long.MAX_VALUE)).mostBytes);
    return new MergeChoice(table, checkpoint, set.map(checkpoint.log(), false), files)
        .choose(policy, mostBytes, busyThrough, keepsSurplus(table));
  }

  private boolean keepsSurplus(TableLayers table) {
    return table.keepsSurplusUntil - set.now() > 0;
  }

  private Layer rewritten(ChangeLog log, Layer layer, boolean inMemory, Runnable pause) {
    return layer.storedAs(files.rewrite(Rewrite.of(log, layer, 0), inMemory, pause));
  }

  /** Adds a layer that was copied from a peer. */
  public void installCopy(ChangeLog log, Layer layer) {
    TableLayers table = set.table(log.storage());
    table.copiedAt = set.now();
    table.consolidationDelay = MergePolicy.consolidationDelay(table.copiedAt);
    store.install(log, List.of(layer));
  }
}
