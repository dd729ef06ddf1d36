package org.geoquilt.session.dml;

import com.google.common.collect.Sets;
import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.geoquilt.catalog.Privilege;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.write.load.Load;
import org.geoquilt.cluster.write.load.SkippedRows;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.plan.Plan;
import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.sql.planner.ConflictKeys;
import org.geoquilt.sql.planner.PlannedQuery;
import org.geoquilt.sql.statement.Statement;

/**
 * Runs INSERT ... ON CONFLICT. The proposed rows pass through the gateway in chunks. One query
 * finds the stored rows that a chunk conflicts with, and another computes their new values. Every
 * query reads the snapshot from before the statement. See journal/upserts.md.
 */
final class UpsertExecution {
  private static final int CHUNK_ROWS = 1 << 16;
  private static final long CHUNK_BYTES = 8 << 20;

  private final StatementContext context;
  private final Load load;
  private final Table table;
  private final Runnable checkpoint;
  private final Consumer<Batch> changed;
  private final ConflictKeys arbiters;
  private final List<KeyConflicts> keys;
  private final List<Type> types;
  private final WriteExecution insertion;
  private final Optional<Snapshot> snapshot;
  private final boolean assignsKeys;

  private final List<Batch> pending = new ArrayList<>();
  private long pendingRows;
  private long pendingBytes;
  private long proposedRows;
  private long count;
  private final LongArrayList skipped = new LongArrayList();

  /** The rows that the chunk has written, and the position of the proposed row for each. */
  private final List<Batch> written = new ArrayList<>();

  private final IntArrayList writtenFor = new IntArrayList();

  /** {@code changed} is given the inserted and updated rows, in the order of the proposed ones. */
  UpsertExecution(
      StatementContext context,
      Load load,
      Table table,
      Statement.Upsert upsert,
      Runnable checkpoint,
      Consumer<Batch> changed) {
    this.context = context;
    this.load = load;
    this.table = table;
    this.checkpoint = checkpoint;
    this.changed = changed;
    Plan proposed = context.plan(upsert.insert()).plan();
    arbiters = ConflictKeys.of(upsert, table);
    if (upsert.constraint() != null || !upsert.keyColumns().isEmpty()) {
      context.rights().require(Privilege.SELECT, table, arbiters.keys().getFirst());
      context.rights().noteReadsChangedRows();
    }
    if (upsert.updates()) {
      // A wrong or forbidden update fails the statement even if no row conflicts.
      PlannedQuery _ = context.plan(arbiters.update(List.of()));
    }
    assignsKeys =
        upsert.updates()
            && DuplicateKeys.arePossibleByUpdate(table, upsert.update().apply(List.of()).columns());
    keys = arbiters.keys().stream().map(key -> new KeyConflicts(table, key)).toList();
    types = table.columns().stream().map(Column::type).toList();
    snapshot = Optional.of(context.transaction().contents());
    insertion =
        new WriteExecution(
            context, load, RowChanges.of(table, RowChanges.Kind.INSERT, proposed), checkpoint);
  }

  /** Says that DO UPDATE has failed for rows which others may be changing, or have changed. */
  static final class FailedUpdate extends RuntimeException {
    private final SqlException error;

    FailedUpdate(SqlException error) {
      this.error = error;
    }

    SqlException error() {
      return error;
    }
  }

  /**
   * Returns how many rows were inserted or updated.
   *
   * @throws FailedUpdate after which {@link #skipped} includes the rows in question
   */
  long run() {
    try {
      insertion.propose(this::add);
      writeChunk();
      return count;
    } finally {
      context.memory().release(this);
    }
  }

  /** Returns the stored rows that have conflicted, and were left as they are. */
  SkippedRows skipped() {
    return new SkippedRows(table.id(), skipped.toLongArray(), arbiters.upsert().updates());
  }

  /** Whether its DO UPDATE may give a row another key. */
  boolean assignsKeys() {
    return assignsKeys;
  }

  long proposedRows() {
    return proposedRows;
  }

  private void add(Batch proposed) {
    pending.add(proposed.flat());
    pendingRows += proposed.size();
    proposedRows += proposed.size();
    pendingBytes += HeapSize.of(pending.getLast());
    context
        .memory()
        .resize(
            this,
            pendingBytes
                + (long) Long.BYTES * skipped.size()
                + keys.stream().mapToLong(KeyConflicts::heapBytes).sum());
    if (pendingRows >= CHUNK_ROWS || pendingBytes >= CHUNK_BYTES) {
      writeChunk();
    }
  }

  private void writeChunk() {
    Batch proposed = Batch.concat(types, pending);
    pending.clear();
    pendingRows = 0;
    pendingBytes = 0;
    if (proposed.size() == 0) {
      return;
    }
    keys.forEach(key -> key.findStored(proposed, this::query));
    IntList conflicting = insertNewRows(proposed);
    try {
      while (arbiters.upsert().updates() && !conflicting.isEmpty()) {
        conflicting = updateOnce(proposed, conflicting);
      }
    } catch (SqlException error) {
      boolean blamesRows = error.blamesStatement() || error.state().code().startsWith("23");
      throw blamesRows ? new FailedUpdate(error) : error;
    } finally {
      for (int row : conflicting) {
        keys.forEach(key -> key.storedRowId(proposed, row).ifPresent(id -> skipped.add((long) id)));
      }
    }
    int[] order = RowNumbers.range(0, writtenFor.size());
    IntArrays.radixSortIndirect(order, writtenFor.toIntArray(), false);
    changed.accept(Batch.concat(types, written).take(order));
    count += order.length;
    written.clear();
    writtenFor.clear();
  }

  private long query(Plan plan, Consumer<Batch> rows) {
    return DmlStatements.drain(DmlStatements.run(context, plan, snapshot), checkpoint, rows);
  }

  /** Inserts each row that conflicts with none before it, and returns the others' positions. */
  private IntList insertNewRows(Batch proposed) {
    IntList fresh = new IntArrayList();
    IntList conflicting = new IntArrayList();
    for (int row : RowNumbers.range(0, proposed.size())) {
      if (keys.stream()
          .anyMatch(
              key -> key.wasWritten(proposed, row) || key.storedRowId(proposed, row).isPresent())) {
        conflicting.add(row);
      } else {
        fresh.add(row);
        keys.forEach(key -> key.noteWritten(proposed, row));
      }
    }
    if (!fresh.isEmpty()) {
      written.add(proposed.take(fresh.toIntArray()).flat());
      writtenFor.addAll(fresh);
      load.append(table.id(), written.getLast());
    }
    return conflicting;
  }

  /**
   * Updates each stored row from the first proposed row that conflicts with it, and returns the
   * later ones. Those get their turn only where the statement's WHERE has rejected the first.
   */
  private IntList updateOnce(Batch proposed, IntList conflicting) {
    KeyConflicts key = keys.getFirst();
    Map<Long, Integer> firstByRowId = new LinkedHashMap<>();
    IntList later = new IntArrayList();
    for (int row : conflicting) {
      if (key.wasWritten(proposed, row)) {
        throw new SqlException(
            SqlState.CARDINALITY_VIOLATION,
            "ON CONFLICT DO UPDATE command cannot affect row a second time",
            "Ensure that no two of the proposed rows have the same key.",
            null);
      } else if (firstByRowId.putIfAbsent(key.storedRowId(proposed, row).orElseThrow(), row)
          != null) {
        later.add(row);
      }
    }
    Set<Long> updated = new HashSet<>();
    update(
        proposed.take(Ints.toArray(firstByRowId.values())),
        (stored, oldIds) -> {
          written.add(stored);
          for (int row = 0; row < stored.size(); row++) {
            key.noteWritten(stored, row);
            updated.add((Long) oldIds.get(row));
            writtenFor.add(firstByRowId.get((Long) oldIds.get(row)).intValue());
          }
        });
    updated.forEach(key::noteReplaced);
    Sets.difference(firstByRowId.keySet(), updated).forEach(id -> skipped.add((long) id));
    for (int row : later) {
      if (updated.contains(key.storedRowId(proposed, row).orElseThrow())
          && !key.wasWritten(proposed, row)) {
        throw SqlException.unsupported("proposing a key again after DO UPDATE has changed it");
      }
    }
    return later;
  }

  private Plan plan(String part, Statement.OverRows change) {
    return context
        .plan(change.with(context.initPlans().forPlanning(List.of(this, part), this::query)))
        .plan();
  }

  /** The consumer is given the updated rows as they are stored, and their old ids. */
  private void update(Batch excluded, BiConsumer<Batch, Vector> updated) {
    if (context.rights().isSubjectToPolicies(table)) {
      Plan permitted = plan("USING", arbiters.updatableRows(List.of(excluded)));
      if (query(permitted, _ -> {}) < excluded.size()) {
        throw NewRowPolicies.forbiddenTarget(table);
      }
    }
    Plan plan = plan("DO UPDATE", arbiters.update(List.of(excluded)));
    RowChanges changes =
        RowChanges.of(table, RowChanges.Kind.UPDATE, plan)
            .assigning(arbiters.upsert().update().apply(List.of()).columns());
    WriteExecution execution = new WriteExecution(context, load, changes, snapshot, checkpoint);
    Supplier<Long> write =
        () ->
            execution.throughGateway(
                (given, stored) ->
                    updated.accept(stored.flat(), given.column(changes.oldId()).flat()));
    long _ = assignsKeys ? write.get() : load.keepingKeys(write);
  }
}
