package org.geoquilt.cluster.write.load;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Sequence;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.lock.RowSuccessors;
import org.geoquilt.cluster.timing.WriteStep;
import org.geoquilt.cluster.timing.WriteTimeline;
import org.geoquilt.cluster.write.quorum.Transport;
import org.geoquilt.cluster.write.search.DuplicateKey;
import org.geoquilt.cluster.write.search.LoadQueries;
import org.geoquilt.cluster.write.search.RowSearch;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.SnapshotPin;
import org.geoquilt.metadata.label.LoadRecord;
import org.geoquilt.metadata.label.LoadRequest;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.storage.SegmentSchema;
import org.geoquilt.storage.write.RowIdSpace;
import org.geoquilt.tiling.sampling.Sample;

/**
 * A transaction under snapshot isolation: one atomic write to any number of tables. A small one
 * that only adds and deletes rows keeps them as they are, and takes part in a {@link GroupCommit}.
 * Any other gathers a {@link WriteSet}, whose rows are sorted at the gateway and go to the workers
 * when the load reads them, or when its {@link LoadCommitter} commits it. Those of a {@link
 * ParallelWrite} never come here. For one thread at a time; after any error it can only be closed,
 * or go back to a {@link #savepoint}.
 */
public final class Load implements AutoCloseable {
  private final Catalog catalog;
  private final Transport transport;
  private final PartSorters sorters;
  private final WriteSet writes;
  private final UniqueKeyCheck keys;
  private final ReplicatedParts parts;
  private final LoadCommitter committer;
  private final GroupCommit group;
  private final DefinitionEdits ddl;
  private final UpdatedRows updated = new UpdatedRows();

  /** The tables that are to be truncated, each with the snapshot whose rows must go. */
  private final Map<Long, Snapshot> truncations = new TreeMap<>();

  /** It is stored before any part takes its id, which keeps garbage collection away from them. */
  private final Lease lease;

  private Sample expected = Sample.NONE;
  private LongConsumer onCommit = _ -> {};
  private Optional<WrittenItems> recorded = Optional.empty();
  private boolean closed;

  public Load(
      Catalog catalog,
      Snapshot base,
      String label,
      LoadPreparation preparation,
      Transport transport,
      SortSpace room,
      Committers committers) {
    this.catalog = catalog;
    writes = new WriteSet(base);
    this.transport = transport;
    lease = catalog.openLoadLazily(label);
    sorters =
        new PartSorters(
            catalog, lease, room, (table, part) -> writes.put(writes.edit(table).adding(part)));
    keys = new UniqueKeyCheck(writes, room);
    parts = new ReplicatedParts(catalog, lease, writes, sorters, transport);
    committer =
        new LoadCommitter(
            catalog,
            lease,
            writes,
            sorters,
            keys,
            preparation,
            parts,
            committers,
            transport::nanoTime);
    group = new GroupCommit(catalog, committers, writes, sorters, keys);
    ddl =
        new DefinitionEdits(
            catalog,
            lease,
            writes,
            sorters,
            keys,
            committer.givenValues(),
            committer.sequenceRestarts());
  }

  /** Charges the rows that it keeps on the heap to an account. Call it before the first write. */
  public void chargeTo(LoadMemory memory) {
    sorters.chargeTo(memory, writes.statistics()::heapBytes);
  }

  /** Returns what creates, alters and drops objects as part of this load. */
  public DefinitionEdits ddl() {
    return ddl;
  }

  /** All that this load has left so far, though some of its rows may be lacking. */
  public Snapshot definitions() {
    return writes.applyToBase();
  }

  /**
   * Reads a later snapshot from now on, as READ COMMITTED does with each statement. The caller
   * keeps that one pinned instead. It fails if others have committed what the load conflicts with.
   */
  public void rebase(Snapshot later, LoadQueries queries) {
    if (later.version() != writes.base().version()) {
      completeEdits();
      if (RowConflicts.arePossible(writes, later)) {
        committer.checkDeletions(queries);
      }
      group.checkDeletions(later, queries);
      writes.rebase(later);
    }
    truncations.replaceAll((_, _) -> later);
  }

  /** Conflicts are found by the edits, so these must show all that is still in the sorters. */
  private void completeEdits() {
    sorters.sealTombstones();
    sorters.openTables().forEach(table -> writes.put(writes.edit(table)));
  }

  /**
   * Returns what undoes all that follows, and can do so repeatedly. If that fails, the load must be
   * closed. It goes back to the present snapshot too, so a load that was rebased must be so again
   * before it reads. Parts that the workers were sent meanwhile are left to garbage collection.
   */
  public Runnable savepoint() {
    Runnable ofSorters = sorters.savepoint();
    Runnable ofWrites = writes.savepoint();
    Runnable ofKeys = keys.savepoint();
    Runnable ofCommitter = committer.savepoint();
    Runnable ofUpdated = updated.savepoint();
    Set<Long> keptTruncations = Set.copyOf(truncations.keySet());
    return () -> {
      ofWrites.run();
      ofSorters.run();
      ofKeys.run();
      ofCommitter.run();
      ofUpdated.run();
      truncations.keySet().retainAll(keptTruncations);
    };
  }

  /** Sends the rows written so far to the workers, and returns a snapshot that includes them. */
  public Snapshot snapshot() {
    committer.seal();
    return parts.replicateForReading();
  }

  /** Says that the writes so far belong to earlier statements. */
  public void beginStatement() {
    keys.beginStatement();
  }

  /**
   * Returns the {@link #snapshot} for a statement, or fails with 23505 if it has a key twice.
   *
   * @param recoverable whether the client can undo the statement and go on. It would take 23505 for
   *     that statement's fault, so an earlier one's key then gives 40001
   */
  public Snapshot snapshotWithUniqueKeys(LoadQueries queries, boolean recoverable) {
    Snapshot own = snapshot();
    try {
      keys.checkBase(own, queries);
    } catch (SqlException failure) {
      if (failure.state() != SqlState.UNIQUE_VIOLATION || !recoverable || keys.statementHasKeys()) {
        throw failure;
      }
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access: another transaction has committed a key that this one had written",
          "Run the whole transaction again.",
          failure);
    }
    return own;
  }

  /**
   * Deletes every row that this load sees. It conflicts as {@link #delete} does. Rows that others
   * append are spared.
   */
  public void truncate(long table) {
    ddl.abandonRows(table);
    writes.put(writes.seen(table).truncated());
  }

  /**
   * Notes which rows a {@link #truncate} must remove: those that are committed by now.
   *
   * @return the conflict, if others have changed its rows since the snapshot. After a {@link
   *     #rebase} there is none
   */
  public Optional<SqlException> prepareTruncation(long table) {
    return writes
        .base()
        .table(table)
        .filter(seen -> toTruncate(table).filter(now -> now.hasRowsOf(seen)).isEmpty())
        .map(seen -> TableEdit.conflict("wrote to", seen));
  }

  private Optional<Table> toTruncate(long table) {
    if (!truncations.containsKey(table)) {
      try (SnapshotPin latest = catalog.pin()) {
        truncations.put(table, latest.snapshot());
      }
    }
    return truncations.get(table).table(table);
  }

  /** Adds valid rows, with all the table's columns. */
  public void append(long table, Batch rows) {
    appendUnnumbered(table, rows, _ -> {});
  }

  /** Adds rows that take the place of those with these ids, which the load deletes. */
  public void appendUpdated(long table, Batch rows, long[] oldIds) {
    if (rows.size() > 0) {
      appendUnnumbered(table, rows, updated.add(table, oldIds));
    }
  }

  private void appendUnnumbered(long table, Batch rows, LongConsumer onNumbered) {
    Table defined = writes.edit(table).defined();
    PartSorters.Target target = new PartSorters.Target(table, false);
    sorters.addUnnumbered(target, schemaOf(table), rows, onNumbered);
    if (sorters.unsorted().isPresent()) {
      writes.statistics().addLazily(defined, rows);
    } else {
      writes.statistics().addInBackground(defined, rows);
    }
    keys.noteRows(table, rows);
    recorded.ifPresent(items -> items.noteAdded(defined, rows));
    committer.sendAhead(target);
    sorters.charge();
  }

  /** Adds rows with ids that {@link #reserveRowIds} has given. */
  public void append(long table, Batch rows, long[] rowIds) {
    sorters.add(
        new PartSorters.Target(table, false),
        schemaOf(table),
        rows,
        (sorter, batch) -> sorter.append(batch, rowIds));
    keys.noteRows(table, rows);
    writes.statistics().addInBackground(writes.edit(table).defined(), rows);
    sorters.charge();
  }

  /** The first of so many ids, which come after those of all rows so far. */
  public long reserveRowIds(long count) {
    return RowIdSpace.first(RowIdSpace.reserve(0, Math.max(1, count), sorters::takeIds));
  }

  private SegmentSchema schemaOf(long table) {
    Table defined = writes.edit(table).defined();
    return SegmentSchema.of(defined.columns()).withIds(defined.log().columnIds());
  }

  /** The workers that may run a task just now. */
  public List<String> workers() {
    return catalog.members().workers().stream().map(Member::name).toList();
  }

  /** Begins an attempt at a statement whose rows the workers write, with so many ids for them. */
  public ParallelWrite beginParallelWrite(long table, long rowIds) {
    keys.noteUnknownRows(table);
    return new ParallelWrite(catalog, transport, writes, sorters, committer, table, rowIds);
  }

  /**
   * Deletes rows, each given once: its id and then, if the table has one, its tiled geometry. The
   * commit fails with 40001 if another load has deleted one of them since this one's snapshot.
   */
  public void delete(long table, Batch rows) {
    sorters.addUnnumbered(new PartSorters.Target(table, true), schemaOf(table), rows, _ -> {});
    recorded.ifPresent(items -> items.noteDeleted(rows));
    sorters.charge();
  }

  /** Runs a statement's write, and records the rows and keys that the statement must lock. */
  public <T> T recording(WrittenItems items, Supplier<T> write) {
    recorded = Optional.of(items);
    try {
      return write.get();
    } finally {
      recorded = Optional.empty();
    }
  }

  /** Returns what {@link #recording} fills just now. */
  public Optional<WrittenItems> recorded() {
    return recorded;
  }

  /** Says that the workers have given rows of the table new ids. */
  public void noteUpdateByWorkers(long table, RowSuccessors rows) {
    updated.add(table, rows);
  }

  /** Returns, by table, which ids the updated rows have. The load must have committed. */
  public Map<Long, RowSuccessors> successors() {
    return updated.byTable();
  }

  /** Returns the committed version on top of which the load puts its changes. */
  public Snapshot base() {
    return writes.base();
  }

  /** Fails with 40001 or 23505 if its rows or keys conflict with what is committed by now. */
  public void validateNow(LoadQueries queries) {
    try (SnapshotPin latest = catalog.pin()) {
      keys.checkAhead(
          () -> {
            if (!group.tryValidate(latest.snapshot(), queries)) {
              committer.validateNow(latest.snapshot(), queries);
            }
          });
    }
  }

  /** Makes the commit fail with 40001 if others have by then changed one of these rows. */
  public void requireAtCommit(SkippedRows rows, LoadQueries queries) {
    addCommitted(rows.table(), rows.ids(), writes.reads(), queries);
  }

  /**
   * Whether nobody else has by now changed any of these rows, which the load's base or itself has.
   */
  public boolean areLive(long table, long[] ids, LoadQueries queries) {
    ReadSet reads = new ReadSet();
    addCommitted(table, ids, reads, queries);
    if (reads.size() == 0) {
      return true;
    }
    try (SnapshotPin latest = catalog.pin()) {
      return latest.snapshot().table(table).isPresent()
          && reads.findLoss(latest.snapshot(), queries).isEmpty();
    }
  }

  public boolean hasTruncated(long table) {
    return writes.edit(table).kind() == TableEdit.Kind.TRUNCATE;
  }

  /** Whether it has itself added every row that it deletes from the table. */
  public boolean deletesOnlyOwnRows(long table, LoadQueries queries) {
    Snapshot own = snapshot();
    return RowConflicts.deletesOnlyOwnRows(own.table(table).orElseThrow(), own, queries);
  }

  /** Returns how many of the rows with these distinct ids the load's snapshot has. */
  public int countSeen(long table, long[] ids, LoadQueries queries) {
    Snapshot own = snapshot();
    return RowSearch.liveAmong(ids, own.table(table).orElseThrow(), own, queries).length;
  }

  /** Nobody else can change the load's own rows, so those are left out. */
  private void addCommitted(long id, long[] rows, ReadSet reads, LoadQueries queries) {
    base()
        .table(id)
        .ifPresent(
            table ->
                reads.add(
                    table,
                    writes.edit(id).addedRows() == 0
                        ? rows
                        : RowSearch.liveAmong(rows, table, base(), queries)));
  }

  /** Returns the bytes of the smallest heap that must hold this load's rows later. */
  public long smallestWorkerHeap() {
    return catalog.members().smallestWorkerHeap();
  }

  public GivenColumnValues givenValues() {
    return committer.givenValues();
  }

  public SequenceRestarts sequenceRestarts() {
    return committer.sequenceRestarts();
  }

  /** Says that its definitions come from a backup. */
  public void noteRestore() {
    committer.noteRestore();
  }

  /** Says that a key of the table is about to get values that did not come from its counter. */
  public void noteChosenKeys(long table) {
    keys.noteChosenValues(table);
    recorded.ifPresent(WrittenItems::noteChosenKeys);
  }

  /** Runs an UPDATE that assigns to no column of any key, so that its keys need no check. */
  public long keepingKeys(Supplier<Long> update) {
    return keys.keepingKeys(update);
  }

  /**
   * Looks for a key that was written since the last call, and occurs twice in what this load sees.
   * It may then be rebased and checked again. The commit checks whatever this has not.
   */
  public Optional<DuplicateKey> findDuplicate(LoadQueries queries) {
    return keys.checkStatement(queries, parts::replicateForReading, this::snapshot);
  }

  /** Takes the rows that were added since the last call for a sample of so many times as many. */
  public void expect(double factor) {
    expected = Sample.merge(List.of(expected, sorters.takeSampler().sample().times(factor)));
  }

  /** All that {@link #expect} was told of. */
  public Sample expected() {
    return expected;
  }

  /** Sets who is told the version once the load has committed. It must not throw. */
  public void onCommit(LongConsumer listener) {
    onCommit = listener;
  }

  /**
   * Sets a check of the definitions before and after the load, which may throw. It runs inside each
   * attempt to commit, unless the load only changes rows in an epoch.
   */
  public void checkInCommit(BiConsumer<Namespace, Namespace> check) {
    committer.checkInCommit(check);
  }

  /** Call it just before the commit. It or the commit then throws if the check does. */
  public void checkRoom(RoomCheck check) {
    committer.checkRoom(check);
  }

  /** Call it after the last write. It or the commit then throws if a right is gone. */
  public void checkRights(RightsCheck check) {
    group.checkRights(check);
  }

  /** Returns the id of its lease. */
  public long id() {
    return lease.id();
  }

  /**
   * Makes it all visible at once.
   *
   * @throws SqlException 08007 if the outcome is unknown; after any other, nothing has changed.
   *     23G01 if another load has committed the label
   */
  public LoadRecord commit(LoadRequest request, LoadQueries queries) {
    try {
      LoadRecord committed =
          tryGroupCommit(request, queries).orElseGet(() -> commitAlone(request, queries));
      onCommit.accept(committed.version());
      return committed;
    } catch (RuntimeException | OutOfMemoryError failure) {
      if (failure instanceof SqlException || !(parts.mayBeVisible() || group.mayBeVisible())) {
        throw failure;
      }
      throw new SqlException(
          SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
          "the gateway failed during the commit, which may have succeeded: " + failure,
          "Look for the load in system.loads, or send it again under the same geoquilt.load_label.",
          failure);
    }
  }

  /** For a load of no user's, whose tables have no keys. */
  public LoadRecord commit(String label) {
    return commit(LoadRequest.of(label), LoadQueries.NONE);
  }

  private LoadRecord commitAlone(LoadRequest request, LoadQueries queries) {
    WriteTimeline.noteRetry("Alone");
    group.confirmRights();
    try (WriteStep.Span _ = WriteStep.OWN_COMMIT.begin()) {
      return committer.commit(request, queries);
    }
  }

  private Optional<LoadRecord> tryGroupCommit(LoadRequest request, LoadQueries queries) {
    if (!group.isPossible() || !committer.mayShareCommit() || !lease.isHeld()) {
      return Optional.empty();
    }
    lease.expectEnd();
    givenValues().moveSequences(writes.base().namespace());
    List<Sequence> used =
        PlanBuilder.concat(
            givenValues().sequencesIn(writes.base().namespace()), sequenceRestarts().drawnFrom());
    try (WriteStep.Span _ = WriteStep.RETRY.begin()) {
      return group.commit(
          request, used.stream().map(SmallLoad.SequenceOrigin::of).toList(), queries);
    }
  }

  /**
   * Aborts, unless it has committed. Garbage collection deletes whatever the workers are not told
   * of here.
   */
  @Override
  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    try (sorters;
        keys) {
      transport.close();
      lease.close();
      parts.retractUnlessVisible();
    }
  }
}
