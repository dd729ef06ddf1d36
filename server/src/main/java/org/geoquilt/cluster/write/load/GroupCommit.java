package org.geoquilt.cluster.write.load;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.timing.WriteTimeline;
import org.geoquilt.cluster.write.search.LoadQueries;
import org.geoquilt.cluster.write.search.RowSearch;
import org.geoquilt.error.SqlException;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.CatalogSpace;
import org.geoquilt.metadata.RightsBasis;
import org.geoquilt.metadata.SnapshotPin;
import org.geoquilt.metadata.label.LoadRecord;
import org.geoquilt.metadata.label.LoadRequest;

/**
 * Group commit, as one load sees it: its {@link UnsortedRows} go to a committer, which writes them
 * with those of other loads as one epoch. Whatever the committer cannot decide, the load decides in
 * a {@link Turn} of its own, so that it holds up no other and fails alone.
 */
public final class GroupCommit {
  /** A load whose checks were outdated so often takes a turn, in which nobody can outdate them. */
  private static final int MAX_OUTDATED = 8;

  /**
   * Each change of the committer costs every load two or three attempts. If they all took turns for
   * that, each would cost as much as their epoch did, so only a long series of changes ends so.
   */
  private static final int MAX_ATTEMPTS = 64;

  /**
   * After so many calls without a verdict, a load commits at its own gateway. One broken call is no
   * reason, since that gateway's code is cold, and its epochs must race the committer's.
   */
  private static final int MAX_DOUBTS = 2;

  private final Catalog catalog;
  private final Committers committers;
  private final WriteSet writes;
  private final PartSorters sorters;
  private final UniqueKeyCheck keys;
  private RightsCheck rights = RightsCheck.NONE;

  /** It is empty once the rights are confirmed. */
  private Optional<RightsBasis> presumed = Optional.empty();

  private boolean mayBeVisible;

  GroupCommit(
      Catalog catalog,
      Committers committers,
      WriteSet writes,
      PartSorters sorters,
      UniqueKeyCheck keys) {
    this.catalog = catalog;
    this.committers = committers;
    this.writes = writes;
    this.sorters = sorters;
    this.keys = keys;
  }

  /** Whether the load is small, and does nothing but add and delete rows. */
  boolean isPossible() {
    return sorters.unsorted().isPresent()
        && writes.isBlank()
        && keys.areAllChecked()
        && writes.reads().size() <= UnsortedRows.MAX_ROWS;
  }

  /** Checks the load's rights now, or leaves the last word on them to its epoch. */
  void checkRights(RightsCheck check) {
    rights = check;
    presumed = isPossible() ? check.presume() : Optional.empty();
    if (presumed.isEmpty()) {
      check.confirm();
    }
  }

  /** Must be called before the load commits in any other way than in an epoch. */
  void confirmRights() {
    if (presumed.isPresent()) {
      rights.confirm();
      presumed = Optional.empty();
    }
  }

  boolean mayBeVisible() {
    return mayBeVisible;
  }

  /** Fails with 40001 if a row that an unsorted deletion names is gone in the later snapshot. */
  void checkDeletions(Snapshot later, LoadQueries queries) {
    checkDeletions(writes.base(), later, queries);
  }

  private void checkDeletions(Snapshot seen, Snapshot later, LoadQueries queries) {
    for (Table table : contested(seen, later)) {
      if (!RowSearch.findsAll(table, rows().of(table.id(), true), later, queries)) {
        throw rowConflict(table);
      }
    }
  }

  public static SqlException rowConflict(Table table) {
    return TableEdit.conflict("updated or deleted the same row of", table);
  }

  private List<Table> contested(Snapshot seen, Snapshot later) {
    return sorters.unsorted().map(UnsortedRows::tables).orElse(List.of()).stream()
        .flatMap(id -> later.table(id).stream())
        .filter(
            now ->
                seen.table(now.id())
                    .filter(then -> then.deletions() != now.deletions())
                    .isPresent())
        .filter(now -> !rows().of(now.id(), true).isEmpty())
        .toList();
  }

  private UnsortedRows rows() {
    return sorters.unsorted().orElseThrow();
  }

  /** Returns nothing if the load has not committed, and must take a turn. */
  Optional<LoadRecord> commit(
      LoadRequest request, List<SmallLoad.SequenceOrigin> origins, LoadQueries queries) {
    Snapshot seen = writes.base();
    int doubts = 0;
    int outdated = 0;
    long roomDeadline = CatalogSpace.deadline();
    for (int attempt = 0; attempt < MAX_ATTEMPTS && outdated < MAX_OUTDATED; attempt++) {
      SmallLoad load = describe(request, origins, seen);
      CommitVerdict verdict = submit(load, doubts >= MAX_DOUBTS, queries);
      if (!(verdict instanceof CommitVerdict.Committed)) {
        WriteTimeline.noteRetry(verdict.getClass().getSimpleName());
      }
      switch (verdict) {
        case CommitVerdict.Committed(long version, Map<Long, Long> firstRowIds) -> {
          firstRowIds.forEach(rows()::noteNumbered);
          return Optional.of(LoadRecord.committed(load.ticket().id(), version, load.request()));
        }
        case CommitVerdict.Refused refused -> throw refused.toException();
        case CommitVerdict.CatalogMissed missed -> throw missed.error().toException();
        case CommitVerdict.InDoubt _ -> doubts++;
        case CommitVerdict.Fenced(long token) -> catalog.fence().learn(token);
        case CommitVerdict.RightsOutdated _ -> confirmRights();
        case CommitVerdict.NoRoom _ -> catalog.space().awaitRoom(roomDeadline);
        case CommitVerdict.Outdated _ -> {
          outdated++;
          try (SnapshotPin pin = catalog.pin()) {
            if (!checkAgain(load, seen, pin.snapshot(), queries)) {
              return Optional.empty();
            }
            seen = pin.snapshot();
          }
        }
        case CommitVerdict.Declined _ -> {
          return Optional.empty();
        }
      }
    }
    return Optional.empty();
  }

  /** A load that is still said to be in doubt when this returns has been fenced off for good. */
  private CommitVerdict submit(SmallLoad load, boolean shunsCommitter, LoadQueries queries) {
    CommitVerdict verdict;
    Runnable giveRoomBack = committers.admit(load, queries::checkpoint);
    try {
      mayBeVisible = true;
      verdict = committers.submit(load, shunsCommitter);
    } finally {
      giveRoomBack.run();
    }
    if (verdict instanceof CommitVerdict.InDoubt) {
      verdict =
          catalog
              .fence()
              .resolve(load.ticket())
              .<CommitVerdict>map(found -> new CommitVerdict.Committed(found.version(), Map.of()))
              .orElse(verdict);
    }
    mayBeVisible = verdict instanceof CommitVerdict.Committed;
    return verdict;
  }

  private List<SmallLoad.Edit> edits(Snapshot seen) {
    UnsortedRows rows = rows();
    return rows.tables().stream()
        .map(
            id ->
                new SmallLoad.Edit(
                    Table.Definition.of(writes.edit(id).table(), writes.base().namespace()),
                    rows.of(id, false),
                    rows.of(id, true),
                    seen.table(id).orElseThrow().deletions(),
                    keys.checked(id)))
        .toList();
  }

  private SmallLoad describe(
      LoadRequest request, List<SmallLoad.SequenceOrigin> origins, Snapshot seen) {
    List<SmallLoad.Edit> edits = edits(seen);
    long added = edits.stream().mapToLong(SmallLoad.Edit::addedRows).sum();
    return new SmallLoad(
        catalog.fence().newTicket(writes.base().timeline()).presuming(presumed),
        request.withRows(added),
        edits,
        origins,
        writes.reads().byTable(),
        rows().bytes());
  }

  /** Repeats the load's checks by queries. Returns false if only its own commit can tell. */
  private boolean checkAgain(SmallLoad load, Snapshot seen, Snapshot head, LoadQueries queries) {
    catalog.checkNotCommitted(load.request());
    return tryValidate(load.edits(), seen, head, queries);
  }

  /**
   * Fails if a small load could not follow this pinned version. Returns false if only the queries
   * of a {@link LoadCommitter} can tell.
   */
  boolean tryValidate(Snapshot head, LoadQueries queries) {
    return sorters.unsorted().isPresent()
        && writes.isBlank()
        && tryValidate(edits(writes.base()), writes.base(), head, queries);
  }

  private boolean tryValidate(
      List<SmallLoad.Edit> edits, Snapshot seen, Snapshot head, LoadQueries queries) {
    for (SmallLoad.Edit edit : edits) {
      Optional<Table> now =
          head.table(edit.table().id())
              .filter(table -> Table.Definition.of(table, head.namespace()).equals(edit.table()));
      if (now.isEmpty()
          || (edit.keys().isPresent()
              && !keys.tryAdvance(now.get(), edit.added(), head, queries))) {
        return false;
      }
    }
    checkDeletions(seen, head, queries);
    writes.reads().validate(head, queries);
    return true;
  }
}
