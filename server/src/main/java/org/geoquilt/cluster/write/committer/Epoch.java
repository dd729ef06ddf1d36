package org.geoquilt.cluster.write.committer;

import static java.util.stream.Collectors.toMap;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.write.load.PartSorters;
import org.geoquilt.cluster.write.load.ReplicatedParts;
import org.geoquilt.cluster.write.load.SmallLoad;
import org.geoquilt.cluster.write.load.SortSpace;
import org.geoquilt.cluster.write.load.WriteSet;
import org.geoquilt.cluster.write.quorum.EpochEvent;
import org.geoquilt.cluster.write.quorum.Stall;
import org.geoquilt.cluster.write.quorum.Transport;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.CommitOutcome;
import org.geoquilt.metadata.CommitState;
import org.geoquilt.metadata.label.LoadRequest;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.storage.SegmentSchema;

/**
 * One attempt to commit some small loads as a single write: each table gets at most one part of
 * rows and one of tombstones, and the catalog one version.
 */
final class Epoch implements AutoCloseable {
  private final Catalog catalog;
  private final Transport transport;
  private final Map<Long, LoadRequest> requests = new LinkedHashMap<>();
  private final Map<Long, List<SmallLoad.Edit>> editsByTable = new TreeMap<>();
  private final IdentityHashMap<SmallLoad.Edit, Long> firstRowIds = new IdentityHashMap<>();
  private final Lease lease;
  private final WriteSet writes;
  private final PartSorters sorters;
  private final ReplicatedParts parts;

  /** The head that the last attempt followed, and what that attempt made of it. */
  private Snapshot before;

  private Snapshot after;
  private boolean closed;

  /**
   * The loads must have been admitted together at this head. It closes the transport and the lease.
   *
   * @param avoided keys that no load touches. A footprint has few ranges, and might include them
   */
  Epoch(
      Catalog catalog,
      Snapshot head,
      List<SmallLoad> loads,
      KeyRanges avoided,
      Lease lease,
      Transport transport,
      SortSpace room) {
    this.catalog = catalog;
    this.transport = transport;
    for (SmallLoad load : loads) {
      requests.put(load.ticket().id(), load.request());
      load.edits()
          .forEach(
              edit ->
                  editsByTable
                      .computeIfAbsent(edit.table().id(), _ -> new ArrayList<>())
                      .add(edit));
    }
    this.lease = lease;
    writes = new WriteSet(head);
    sorters =
        new PartSorters(
            catalog,
            lease,
            room,
            (table, part) -> writes.put(writes.edit(table).adding(part.avoiding(avoided))));
    parts = new ReplicatedParts(catalog, lease, writes, sorters, transport);
  }

  /** Returns how many parts an epoch of these loads has. */
  static int countParts(List<SmallLoad> loads) {
    return countTables(loads, SmallLoad.Edit::added) + countTables(loads, SmallLoad.Edit::deleted);
  }

  private static int countTables(
      List<SmallLoad> loads, Function<SmallLoad.Edit, List<Batch>> kind) {
    return (int)
        loads.stream()
            .flatMap(load -> load.edits().stream())
            .filter(edit -> !kind.apply(edit).isEmpty())
            .map(edit -> edit.table().id())
            .distinct()
            .count();
  }

  void sort(EpochStatistics statistics) {
    editsByTable.forEach((id, edits) -> sort(writes.edit(id).table(), edits, statistics));
    sorters.sealAll();
  }

  /**
   * Returns when a quorum has synced the sorted rows.
   *
   * @param checkpoint called every so often while it waits; it throws to stop waiting
   */
  void replicate(Runnable checkpoint) {
    parts.replicateFromBase(checkpoint);
  }

  void describeCalls(EpochEvent event) {
    transport.describeCalls(event);
  }

  /** Tells a checkpoint what the epoch is waiting for. */
  Stall stall() {
    return parts.writer().stall();
  }

  /** Whether it has failed because some tile had no quorum for too long. */
  boolean wasRefused() {
    return parts.writer().hasRefused();
  }

  /**
   * Commits the loads; see {@link Catalog#commitAll}.
   *
   * @param check is given each state that the epoch is about to follow, and throws to give up
   */
  CommitOutcome commit(
      Supplier<CommitState> states,
      ToIntFunction<CommitState> nextIds,
      Consumer<CommitState> check) {
    return parts.publish(
        () ->
            catalog.commitAll(
                lease,
                requests,
                states,
                nextIds,
                state -> {
                  check.accept(state);
                  return follow(state.snapshot());
                }));
  }

  private CatalogChange follow(Snapshot head) {
    noteCheckedAt(head);
    before = head;
    after = countKeyWrites(writes.statistics().applyTo(writes.validate(head), writes.edits()));
    return new CatalogChange(after, parts.holders(head));
  }

  /** The loads conflict with no deletion up to this head, such as those of overlapping epochs. */
  private void noteCheckedAt(Snapshot head) {
    for (long table : editsByTable.keySet()) {
      writes.put(writes.edit(table).havingSeen(head.table(table).orElseThrow()));
    }
  }

  private void sort(Table table, List<SmallLoad.Edit> edits, EpochStatistics statistics) {
    SegmentSchema schema = SegmentSchema.of(table.columns()).withIds(table.log().columnIds());
    List<Batch> added = edits.stream().flatMap(edit -> edit.added().stream()).toList();
    if (!added.isEmpty()) {
      Batch rows = Batch.concat(schema.types(), added);
      sorters.add(
          new PartSorters.Target(table.id(), false),
          schema,
          rows,
          PartSorters.numbering(first -> noteNumbered(edits, first)));
      statistics.add(table, rows).ifPresent(due -> writes.statistics().add(table.id(), due));
    }
    for (SmallLoad.Edit edit : edits) {
      for (Batch rows : edit.deleted()) {
        sorters.add(
            new PartSorters.Target(table.id(), true),
            schema,
            rows,
            PartSorters.tombstonesOf(schema));
      }
    }
  }

  private void noteNumbered(List<SmallLoad.Edit> edits, long firstId) {
    long next = firstId;
    for (SmallLoad.Edit edit : edits) {
      firstRowIds.put(edit, next);
      next += edit.addedRows();
    }
  }

  /** Returns, for each table, the id that the load's first new row has got. */
  Map<Long, Long> firstRowIdsOf(SmallLoad load) {
    return load.edits().stream()
        .filter(firstRowIds::containsKey)
        .collect(toMap(edit -> edit.table().id(), firstRowIds::get));
  }

  private Snapshot countKeyWrites(Snapshot next) {
    for (Map.Entry<Long, List<SmallLoad.Edit>> each : editsByTable.entrySet()) {
      if (each.getValue().stream()
          .flatMap(edit -> edit.keys().stream())
          .anyMatch(SmallLoad.CheckedKeys::chosen)) {
        next = next.withTable(next.table(each.getKey()).orElseThrow().counting(0, 1));
      }
    }
    return next;
  }

  /** Tells the validator what was written. The epoch must have committed. */
  void reportTo(EpochValidator validator) {
    editsByTable.forEach(
        (id, edits) ->
            validator.remember(
                before.table(id).orElseThrow(), after.table(id).orElseThrow(), edits));
    validator.trim(after);
  }

  /** Whether it has committed, or may have. */
  boolean mayBeVisible() {
    return parts.mayBeVisible();
  }

  @Override
  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    transport.close();
    lease.close();
    parts.retractUnlessVisible();
    sorters.close();
  }
}
