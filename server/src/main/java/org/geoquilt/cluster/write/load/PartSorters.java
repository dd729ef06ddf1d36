package org.geoquilt.cluster.write.load;

import com.google.common.collect.Sets;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.geoquilt.catalog.Part;
import org.geoquilt.cluster.write.quorum.StagedPart;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.storage.PartIdentity;
import org.geoquilt.storage.SegmentSchema;
import org.geoquilt.storage.write.PartFacts;
import org.geoquilt.storage.write.PartSorter;
import org.geoquilt.tiling.sampling.Sampler;

/**
 * External sorting: a load's sorters, one for each part, which share one budget of heap, and the
 * sample of the rows in them. While the load is small and no part is asked for, its rows stay
 * {@link UnsortedRows}.
 */
public final class PartSorters implements AutoCloseable {
  /** Which sorter a row goes to. */
  public record Target(long table, boolean tombstones) {}

  /** An open sorter at a savepoint. */
  private record Mark(PartSorter sorter, long rows, RedoLog log, int length) {
    boolean describes(PartSorter now) {
      return sorter.equals(now) && rows == now.rows();
    }
  }

  /** The rest of a larger load is one part, since each is a segment on every worker. */
  private static final int MOST_PARTS_SEALED_AHEAD = 4;

  /**
   * Where memory is scarce, a load that buffers more than this spills it, whatever its share is.
   */
  private static final long LEAST_SPILL_BYTES = 128 << 10;

  private final Catalog catalog;
  private final Lease lease;
  private final SortSpace room;
  private final BiConsumer<Long, Part> onSealed;
  private final Map<Target, PartSorter> open = new LinkedHashMap<>();
  private final Map<Long, PartSorter> sealed = new HashMap<>();
  private final Map<Long, Part> parts = new HashMap<>();
  private final UnsortedRows unsorted = new UnsortedRows();
  private final ShortRuns shortRuns;

  /** Whether rows go to sorters. Until they do, all are in {@link #unsorted}. */
  private boolean sorting;

  /** Whether a failure has cut a change short, so that an open sorter may have lost rows. */
  private boolean torn;

  /** These are the open sorters' logs. None is begun before the first savepoint. */
  private final Map<Target, RedoLog> logs = new HashMap<>();

  /**
   * The rows that a return to a savepoint has yet to give to new sorters. Those need ids from the
   * catalog, and the return must not fail for want of them.
   */
  private final Map<Target, RedoLog> toReplay = new LinkedHashMap<>();

  /** It is null until the first savepoint. */
  private RedoLog.Store logged;

  private Sampler sampler;

  /** Each waits for one of the sorts that other threads may still be doing. */
  private final Queue<Runnable> sorts = new ArrayDeque<>();

  private LoadMemory memory = LoadMemory.UNCOUNTED;
  private LongSupplier unsketchedBytes = () -> 0;
  private long chargedBytes;
  private long sortedBytes;
  private int partsSealedAhead;
  private boolean hasEntered;

  /** {@code onSealed} is given each finished part, with its table's id. */
  public PartSorters(
      Catalog catalog, Lease lease, SortSpace room, BiConsumer<Long, Part> onSealed) {
    this.catalog = catalog;
    this.lease = lease;
    this.room = room;
    this.onSealed = onSealed;
    shortRuns = new ShortRuns(room.directory());
  }

  /** Sets the account of the load, and what its statistics keep of the unsorted rows. */
  void chargeTo(LoadMemory account, LongSupplier unsketched) {
    memory = account;
    unsketchedBytes = unsketched;
  }

  /** Brings the account up to date after a write. It fails with 53200 if the user has no room. */
  void charge() {
    if (memory.isScarce()) {
      shortRuns.spill(open.values());
    }
    chargeAtMost(Long.MAX_VALUE);
  }

  private void chargeAtMost(long limit) {
    long ofLogs = logged == null ? 0 : logged.heapBytes();
    long ofUnsorted = Math.max(unsorted.heapBytes(), unsketchedBytes.getAsLong());
    long ofSorters = bufferedBytes() + shortRuns.heapBytes(open.values());
    long bytes = Math.min(limit, ofLogs + ofUnsorted + ofSorters);
    memory.resize(bytes);
    chargedBytes = bytes;
  }

  private long bufferedBytes() {
    return open.values().stream().mapToLong(PartSorter::heapBytes).sum();
  }

  /** A tombstone lies where its row does, which depends on the type of the tiled column. */
  public static BiConsumer<PartSorter, Batch> tombstonesOf(SegmentSchema table) {
    return (sorter, rows) -> sorter.appendTombstones(rows, table.isOnGlobe());
  }

  /** Returns what appends rows, and tells the listener the first of their consecutive ids. */
  public static BiConsumer<PartSorter, Batch> numbering(LongConsumer onNumbered) {
    return (sorter, rows) -> {
      onNumbered.accept(sorter.nextRowId());
      sorter.append(rows);
    };
  }

  /**
   * Adds tombstones, or rows that are yet to get their ids. The schema is always the table's.
   *
   * @param onNumbered is told the first of those ids, and again if they change
   */
  void addUnnumbered(Target target, SegmentSchema schema, Batch rows, LongConsumer onNumbered) {
    if (rows.size() > 0 && (sorting || !unsorted.add(target, schema, rows, onNumbered))) {
      add(target, schema, rows, target.tombstones() ? tombstonesOf(schema) : numbering(onNumbered));
    }
  }

  public void add(
      Target target, SegmentSchema schema, Batch rows, BiConsumer<PartSorter, Batch> append) {
    if (rows.size() == 0) {
      return;
    }
    startSorting();
    if (open.containsKey(target) && open.get(target).isFull(rows)) {
      seal(target);
    }
    if (logged != null && !open.containsKey(target)) {
      logs.put(target, new RedoLog(logged));
    }
    if (logs.containsKey(target) && !logs.get(target).add(schema, rows, append)) {
      logs.remove(target);
    }
    sort(target, schema, rows, append);
  }

  private void sort(
      Target target, SegmentSchema schema, Batch rows, BiConsumer<PartSorter, Batch> append) {
    boolean wasTorn = torn;
    torn = true;
    PartSorter sorter =
        open.computeIfAbsent(
            target,
            _ ->
                new PartSorter(
                    PartIdentity.draw(catalog.cluster(), lease.newPartId()),
                    target.tombstones() ? SegmentSchema.TOMBSTONES : schema,
                    room.directory(),
                    room,
                    this::sampler));
    append.accept(sorter, rows);
    long buffered = bufferedBytes();
    if (buffered > SortSpace.LEAST_BYTES && !hasEntered) {
      hasEntered = true;
      room.enter();
    }
    if (buffered > room.heapBytes(sortedBytes)
        || (buffered > LEAST_SPILL_BYTES && memory.isScarce())) {
      PartSorter largest =
          Collections.max(open.values(), Comparator.comparingLong(PartSorter::heapBytes));
      flush(largest);
    }
    torn = wasTorn;
  }

  private void flush(PartSorter sorter) {
    sortedBytes += sorter.heapBytes();
    int atOnce = open.size() == 1 && !memory.isScarce() ? room.sortsAtOnce(sorter.heapBytes()) : 0;
    while (sorts.size() >= Math.max(1, atOnce)) {
      sorts.remove().run();
    }
    if (atOnce > 0) {
      sorts.add(sorter.flushInBackground());
    } else {
      sorter.flush();
    }
  }

  /** Returns all the load's rows, unless any has gone to a sorter. */
  Optional<UnsortedRows> unsorted() {
    return sorting ? Optional.empty() : Optional.of(unsorted);
  }

  private void replay() {
    for (Target target : List.copyOf(toReplay.keySet())) {
      RedoLog log = toReplay.remove(target);
      logs.put(target, log);
      log.entries()
          .forEach(entry -> sort(target, entry.schema(), entry.rows().get(), entry.append()));
    }
  }

  private void startSorting() {
    replay();
    if (!sorting) {
      sorting = true;
      unsorted
          .drain()
          .forEach(
              entry ->
                  addUnnumbered(entry.target(), entry.schema(), entry.rows(), entry.onNumbered()));
    }
  }

  /** A load that has no rows yet may still turn out small. */
  private void sortAnyRows() {
    if (sorting || unsorted.rows() > 0) {
      startSorting();
    }
  }

  /** Ids that are greater than those of all rows so far, and less than those of any to come. */
  long takeIds(long count) {
    startSorting();
    sealAll();
    return lease.newIds(count);
  }

  private Sampler sampler() {
    if (sampler == null) {
      sampler = new Sampler(catalog.members().workers().size());
    }
    return sampler;
  }

  /** Returns the sample of the rows that were added since the last call. */
  Sampler takeSampler() {
    sortAnyRows();
    Sampler taken = sampler == null ? new Sampler(1) : sampler;
    sampler = null;
    return taken;
  }

  /** Turns every open sorter into a part. */
  public void sealAll() {
    sortAnyRows();
    List.copyOf(open.keySet()).forEach(this::seal);
    chargeAtMost(chargedBytes);
  }

  void sealTombstones() {
    replay();
    List.copyOf(open.keySet()).stream().filter(Target::tombstones).forEach(this::seal);
  }

  /** Those that have rows which are not yet in a part. */
  List<Long> openTables() {
    replay();
    return sorting ? open.keySet().stream().map(Target::table).toList() : unsorted.tables();
  }

  /**
   * Ends the target's part, if the function wants one of so many rows and there is room to sort it
   * in the background. The rows that follow begin another part.
   */
  Optional<StagedPart> sealAhead(Target target, LongPredicate isWanted) {
    PartSorter sorter = open.get(target);
    // It asks only when a run has just ended, so the part needs no further one.
    if (sorter == null
        || sorter.heapBytes() > 0
        || sorts.isEmpty()
        || partsSealedAhead == MOST_PARTS_SEALED_AHEAD
        || !isWanted.test(sorter.rows())) {
      return Optional.empty();
    }
    partsSealedAhead++;
    seal(target, PartSorter::finishInBackground);
    return Optional.of(staged(parts.get(sorter.part())));
  }

  private void seal(Target target) {
    seal(target, PartSorter::finish);
  }

  private void seal(Target target, Function<PartSorter, PartFacts> finish) {
    PartSorter sorter = open.get(target);
    boolean wasTorn = torn;
    torn = true;
    PartFacts facts = finish.apply(sorter);
    sealed.put(sorter.part(), open.remove(target));
    shortRuns.noteSealed(sorter);
    logs.remove(target);
    Part part = Part.of(sorter.part(), sorter.nonce(), target.tombstones, facts);
    parts.put(part.id(), part);
    onSealed.accept(target.table, part);
    torn = wasTorn;
  }

  /**
   * Returns what takes back the rows that are added from now on, after the write set has been put
   * back. A sorter cannot give up rows, so one that has no {@link RedoLog} is sealed.
   */
  Runnable savepoint() {
    replay();
    if (logged == null) {
      logged = new RedoLog.Store(room.directory(), memory);
    }
    List.copyOf(Sets.difference(open.keySet(), logs.keySet())).forEach(this::seal);
    Map<Target, Mark> marks = new LinkedHashMap<>();
    open.forEach(
        (target, sorter) -> {
          RedoLog log = logs.get(target);
          marks.put(target, new Mark(sorter, sorter.rows(), log, log.entries().size()));
        });
    boolean wasSorting = sorting;
    Runnable ofUnsorted = unsorted.savepoint();
    return () -> {
      sorting = wasSorting;
      ofUnsorted.run();
      for (Target target : List.copyOf(open.keySet())) {
        if (torn || !marks.containsKey(target) || !marks.get(target).describes(open.get(target))) {
          discard(target);
        }
      }
      torn = false;
      sorts.clear();
      toReplay.clear();
      marks.forEach((target, mark) -> restore(target, mark));
    };
  }

  private void restore(Target target, Mark mark) {
    if (open.containsKey(target)) {
      return;
    }
    Part part = parts.get(mark.sorter.part());
    if (part != null && mark.sorter.rows() == mark.rows) {
      onSealed.accept(target.table, part);
    } else {
      toReplay.put(target, mark.log.first(mark.length));
    }
  }

  private void discard(Target target) {
    logs.remove(target);
    Optional.ofNullable(open.remove(target)).ifPresent(PartSorter::close);
  }

  /** Throws away a table's rows that are not yet in a part. */
  void abandon(long table) {
    sortAnyRows();
    for (Target target : List.of(new Target(table, false), new Target(table, true))) {
      discard(target);
    }
  }

  /** A part that has no sorter was made by the workers. */
  StagedPart staged(Part part) {
    PartSorter sorter = sealed.get(part.id());
    return sorter == null ? new StagedPart.Stored(part) : new StagedPart.Sorted(part, sorter);
  }

  @Override
  public void close() {
    memory.resize(0);
    if (hasEntered) {
      hasEntered = false;
      room.leave();
    }
    Optional.ofNullable(logged).ifPresent(RedoLog.Store::close);
    open.values().forEach(PartSorter::close);
    sealed.values().forEach(PartSorter::close);
    shortRuns.close();
  }
}
