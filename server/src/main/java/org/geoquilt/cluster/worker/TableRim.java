package org.geoquilt.cluster.worker;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.TableSegments;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.format.SegmentFile;
import org.geoquilt.storage.layer.Change;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.layer.LayerStore;
import org.geoquilt.storage.layer.Rim;
import org.geoquilt.storage.layer.RimLayer;
import org.geoquilt.tiling.ReplicaSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link Rim} of one table, and the keys that its tasks have missed. A task that finds it out
 * of date has the changes fetched, and all tasks share that fetch. Thread-safe.
 */
final class TableRim {
  private static final Logger LOG = LoggerFactory.getLogger(TableRim.class);

  /** Few ranges also take in the keys between those that were asked for, which come next. */
  private static final int RANGES_OF_A_COPY = 64;

  private static final int REMEMBERED_RANGES = 1024;

  /** After a copy has failed, or was too large, its keys are left alone for up to this long. */
  private static final Duration REST = Duration.ofSeconds(30);

  /** After a restart of everything, the neighbours come back within this time. */
  private static final Duration RESTORING_LIMIT = Duration.ofSeconds(15);

  private static final Duration RESTORING_PAUSE = Duration.ofMillis(500);

  /** The workers that hold other keys. */
  interface Source {
    /** Returns those who hold any of the keys, each with its share. */
    List<ReplicaSet> neighbours(KeyRanges keys);

    /** Returns the changes after a version at those of the keys whose holders have answered. */
    List<Rim.Copy> changes(ChangeLog log, long after, KeyRanges keys, long mostBytes);

    /** Returns the same from any of some mirrors, unless all fail or have more bytes. */
    Optional<Rim.Copy> copy(
        List<String> replicas, ChangeLog log, long after, KeyRanges keys, long mostBytes);
  }

  private final long storage;

  /** Gives the changes after a version that the worker knows, as {@link LayerStore} does. */
  private final LongFunction<List<Change>> changesAfter;

  private final Volume scratch;
  private final Source source;

  /** How many more bytes the rims of all tables may take. */
  private final LongSupplier room;

  /** Gives a merged segment the join indexes of its sources. */
  private final BiConsumer<List<SegmentFile>, SegmentFile> carryIndexes;

  private final AtomicReference<Rim> rim;

  /** Whoever changes the rim's rows or keys holds it. */
  private final ReentrantLock updating = new ReentrantLock();

  /** Whoever adds keys or folds the layers holds it throughout, and takes it first. */
  private final ReentrantLock growing = new ReentrantLock();

  private volatile View lastView;
  volatile long usedAt = System.nanoTime();

  // These are guarded by this.
  private ChangeLog newestLog;
  private CompletableFuture<Void> catchingUp = CompletableFuture.completedFuture(null);
  private KeyRanges missedOnce = KeyRanges.NONE;
  private KeyRanges wanted = KeyRanges.NONE;
  private KeyRanges resting = KeyRanges.NONE;
  private long restingSince;

  /** The copies as the last task saw them. Until a change adds a row, the next sees the same. */
  private record View(List<Object> of, TableSegments copies) {}

  TableRim(
      ChangeLog log,
      LongFunction<List<Change>> changesAfter,
      Volume scratch,
      Source source,
      LongSupplier room,
      BiConsumer<List<SegmentFile>, SegmentFile> carryIndexes) {
    this.carryIndexes = carryIndexes;
    storage = log.storage();
    this.changesAfter = changesAfter;
    this.scratch = scratch;
    this.source = source;
    this.room = room;
    newestLog = log.withPending(List.of());
    rim = new AtomicReference<>(Rim.empty(log.version()));
  }

  Rim current() {
    return rim.get();
  }

  /**
   * Takes an earlier process's rim, once that has caught up with a log. It waits a while for the
   * neighbours, since keys that were lost and copied again would cost the rim its join indexes.
   */
  void restore(Rim stored, ChangeLog log) {
    hear(log);
    growing.lock();
    try {
      Rim first = advanced(stored, newestLog());
      KeyRanges lacking = stored.keys().minus(first.keys());
      long deadline = System.nanoTime() + RESTORING_LIMIT.toNanos();
      while (!areServed(lacking) && System.nanoTime() - deadline < 0) {
        Uninterruptibles.sleepUninterruptibly(RESTORING_PAUSE);
      }
      Rim restored = lacking.isEmpty() ? first : advanced(stored, newestLog());
      update(_ -> advanced(restored, newestLog()));
      LOG.info("the rim of table {} has {} KiB from its files", storage, bytes() >> 10);
    } finally {
      growing.unlock();
    }
  }

  /**
   * Whether each neighbour with some of these keys can give the table's rows at one of them. One
   * that can, and refuses the changes all the same, has merged them away for good.
   */
  private boolean areServed(KeyRanges keys) {
    ChangeLog log = newestLog();
    for (ReplicaSet set : source.neighbours(keys)) {
      KeyRanges one = KeyRanges.of(set.keys().firstKey(0), set.keys().firstKey(0) + 1);
      if (source.copy(set.replicas(), log, log.floor(), one, room.getAsLong()).isEmpty()) {
        return false;
      }
    }
    return true;
  }

  List<SegmentFile> rows() {
    return rim.get().rows();
  }

  long bytes() {
    return rim.get().bytes();
  }

  /** Whether a change that a log names has touched the rim, and has not been fetched. */
  boolean isBehind(ChangeLog log) {
    Rim known = rim.get();
    if (log.version() <= known.checked()) {
      return false;
    } else if (known.hasAnyOf(changedKeys(known, log.version()))) {
      return true;
    }
    rim.compareAndSet(known, known.unchangedAt(log.version()));
    return false;
  }

  private KeyRanges changedKeys(Rim known, long version) {
    return version <= known.checked()
        ? KeyRanges.NONE
        : known.changedKeys(changesAfter.apply(known.checked()), version);
  }

  /** Returns the copies that are true of a log, at the keys that the worker does not hold. */
  TableSegments view(ChangeLog log, KeyRanges held) {
    usedAt = System.nanoTime();
    Rim known = rim.get();
    if (log.version() < known.oldest()) {
      return TableSegments.NOTHING;
    }
    KeyRanges unwanted = held;
    for (KeyRanges keys : Lists.transform(log.pending(), PartRef::footprint)) {
      unwanted = unwanted.union(keys);
    }
    KeyRanges changed = changedKeys(known, log.version());
    unwanted = known.hasAnyOf(changed) ? unwanted.union(changed) : unwanted;
    long version = Math.min(log.version(), known.newest());
    List<Object> of = List.of(known.base(), known.recent(), known.added(), version, unwanted);
    View view = lastView;
    if (view == null || !view.of.equals(of)) {
      view = new View(of, known.view(version, unwanted));
      lastView = view;
    }
    return view.copies;
  }

  /** Starts to fetch the changes up to a log's version, unless a fetch is under way. */
  synchronized Future<Void> catchUp(ChangeLog log) {
    hear(log);
    if (catchingUp.isDone()) {
      catchingUp =
          CompletableFuture.runAsync(
              () -> update(known -> advanced(known, newestLog())), Thread::startVirtualThread);
    }
    return catchingUp;
  }

  private synchronized void hear(ChangeLog log) {
    newestLog = log.version() > newestLog.version() ? log.withPending(List.of()) : newestLog;
  }

  private synchronized ChangeLog newestLog() {
    return newestLog;
  }

  /** A rim only saves calls, so one that cannot be updated is given up. */
  private void update(UnaryOperator<Rim> change) {
    updating.lock();
    try {
      Rim before = rim.get();
      Rim after = Rim.empty(before.checked());
      try {
        after = change.apply(before);
      } catch (RuntimeException | OutOfMemoryError e) {
        LOG.warn("the rim of table {} is given up", storage, e);
      }
      if (!after.equals(before)) {
        rim.set(after);
        List<SegmentFile> kept = after.segments().toList();
        before.segments().filter(file -> !kept.contains(file)).forEach(SegmentFile::markClosed);
      }
    } finally {
      updating.unlock();
    }
  }

  /** Returns a rim at a log's version, without the changed keys that could not be fetched. */
  private Rim advanced(Rim known, ChangeLog log) {
    if (log.version() <= known.checked()) {
      return known;
    }
    KeyRanges changed = known.keys().intersection(changedKeys(known, log.version()));
    List<Rim.Copy> copies = source.changes(log, known.checked(), changed, room.getAsLong());
    return known
        .without(lacking(changed, copies))
        .withChanges(copies, log.version(), new RimLayer.Merger(log, scratch));
  }

  private static KeyRanges lacking(KeyRanges keys, List<Rim.Copy> copies) {
    return copies.stream().map(copy -> copy.layer().keys()).reduce(keys, KeyRanges::minus);
  }

  /** Notes that a task had to ask another worker about these keys. */
  synchronized void noteMiss(ChangeLog log, KeyRanges keys) {
    hear(log);
    wanted = wanted.union(missedOnce.intersection(keys)).coarsen(REMEMBERED_RANGES);
    missedOnce = missedOnce.union(keys).coarsen(REMEMBERED_RANGES);
  }

  private synchronized KeyRanges takeWanted() {
    resting = System.nanoTime() - restingSince > REST.toNanos() ? KeyRanges.NONE : resting;
    KeyRanges taken = wanted.minus(resting);
    wanted = KeyRanges.NONE;
    return taken;
  }

  private synchronized void rest(KeyRanges keys) {
    restingSince = resting.isEmpty() ? System.nanoTime() : restingSince;
    resting = resting.union(keys);
  }

  /**
   * Copies keys that no task has missed yet, in so many bytes at most, and merges the layers. Keys
   * that cannot be copied are left to the tasks. The checkpoint is passed before each neighbour.
   */
  void copyAhead(ChangeLog log, KeyRanges keys, long mostBytes, Runnable checkpoint) {
    hear(log);
    usedAt = System.nanoTime();
    growing.lock();
    try {
      KeyRanges _ = addKeys(keys.minus(rim.get().keys()), mostBytes, checkpoint);
      fold();
    } finally {
      growing.unlock();
    }
  }

  /** Copies the keys that have been missed twice, and merges the layers. */
  void refresh() {
    if (growing.tryLock()) {
      try {
        refreshAlone();
      } finally {
        growing.unlock();
      }
    }
  }

  private void refreshAlone() {
    KeyRanges missed = takeWanted();
    if (!missed.isEmpty()) {
      rest(addKeys(missed.minus(rim.get().keys()), room.getAsLong(), () -> {}));
    }
    if (rim.get().isMostlyDead()) {
      close();
    } else {
      fold();
    }
    // The worker may soon forget the changes that it has heard of.
    Rim known = rim.get();
    for (Change change : changesAfter.apply(known.checked())) {
      if (change.previous() != known.checked() || known.hasAnyOf(change.footprint())) {
        break;
      }
      rim.compareAndSet(known, known.unchangedAt(change.version()));
      known = rim.get();
    }
  }

  /** No query waits while the layers are merged, or finds the new base without its indexes. */
  private void fold() {
    Rim before = rim.get();
    try {
      Rim folded = before.compacted(new RimLayer.Merger(newestLog(), scratch));
      if (!folded.equals(before)) {
        folded.rows().stream()
            .filter(heir -> !before.rows().contains(heir))
            .forEach(heir -> carryIndexes.accept(before.rows(), heir));
        // A first base is an old layer as it is, which a change may have replaced meanwhile.
        update(
            now ->
                folded.segments().anyMatch(SegmentFile::isClosed)
                    ? now
                    : advanced(folded, newestLog()));
      }
    } catch (RuntimeException | OutOfMemoryError e) {
      LOG.warn("the rim of table {} is given up", storage, e);
      close();
    }
  }

  /**
   * Returns the keys that could not be copied. No query waits for the large copies, so only their
   * last step excludes other updates.
   */
  private KeyRanges addKeys(KeyRanges missing, long mostBytes, Runnable checkpoint) {
    ChangeLog log = newestLog();
    List<Rim.Copy> copies = new ArrayList<>();
    KeyRanges failed = KeyRanges.NONE;
    long left = mostBytes;
    for (ReplicaSet set : source.neighbours(KeyRanges.ALL)) {
      KeyRanges share = missing.intersection(log.footprint()).intersection(set.keys());
      if (!share.isEmpty()) {
        checkpoint.run();
        KeyRanges around = share.coarsen(RANGES_OF_A_COPY).intersection(log.footprint());
        KeyRanges keys = around.intersection(set.keys()).minus(rim.get().keys());
        Optional<Rim.Copy> copy = source.copy(set.replicas(), log, log.floor(), keys, left);
        copy.ifPresent(copies::add);
        failed = copy.isPresent() ? failed : failed.union(share);
        LOG.info(
            "the rim of table {} has {} KiB, and {} from {}",
            storage,
            bytes() >> 10,
            copy.map(made -> "gets " + (made.layer().bytes() >> 10)).orElse("could get no more"),
            set.replicas().getFirst());
        left -= copy.map(made -> made.layer().bytes()).orElse(0L);
      }
    }
    if (!copies.isEmpty()) {
      add(Rim.of(copies, log.version(), new RimLayer.Merger(log, scratch)));
    }
    return failed;
  }

  private void add(Rim copied) {
    update(
        known -> {
          ChangeLog newest = newestLog();
          // The old keys may have been checked against changes that no task has named yet. None
          // of those has touched them, so they are just as true of the earlier version.
          return advanced(known, newest)
              .unchangedAt(newest.version())
              .plus(advanced(copied, newest), new RimLayer.Merger(newest, scratch));
        });
  }

  /** Lets go of the segments. */
  void close() {
    update(known -> Rim.empty(known.checked()));
  }
}
