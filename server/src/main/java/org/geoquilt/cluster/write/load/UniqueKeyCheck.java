package org.geoquilt.cluster.write.load;

import com.google.common.collect.Lists;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.write.search.DuplicateKey;
import org.geoquilt.cluster.write.search.KeyFilter;
import org.geoquilt.cluster.write.search.KeySearch;
import org.geoquilt.cluster.write.search.KeySearch.Wanted;
import org.geoquilt.cluster.write.search.LoadQueries;
import org.geoquilt.cluster.write.search.SharedKeyProbes;
import org.geoquilt.cluster.write.search.UniqueKey;
import org.geoquilt.data.vector.Batch;

/**
 * Keeps a load's keys unique, in two steps. Each statement checks its own keys against what the
 * load sees, so that a duplicate fails that statement. The commit checks the load's keys against
 * the parts that others have committed since, and whatever no statement has checked.
 *
 * <p>Values that the client chose may collide with any row. Numbers that came fresh from a counter
 * collide only with values that another client chose and committed after this load's snapshot,
 * since earlier ones had already moved the counter. So statements do not check those.
 */
final class UniqueKeyCheck implements AutoCloseable {
  /** The rows of a table whose keys are yet to be checked against what the load sees. */
  private enum Unchecked {
    NONE,
    NEW_ROWS,
    ALL_ROWS
  }

  /**
   * What is known of one table's keys.
   *
   * @param seen a committed state of the table, whose rows the checked keys do not collide with
   * @param chosen whether any value did not come fresh from a counter
   */
  private record Progress(Table seen, boolean chosen, Unchecked unchecked) {
    Progress leaving(Unchecked more) {
      return new Progress(seen, true, unchecked == Unchecked.ALL_ROWS ? unchecked : more);
    }

    /** Whether others may have written one of the checked keys by this state of the table. */
    boolean mayCollideWith(Table now) {
      boolean othersWrote = chosen ? !now.hasRowsOf(seen) : now.keyWrites() != seen.keyWrites();
      return othersWrote && now.since(seen).rows() > 0;
    }
  }

  private final WriteSet writes;
  private final SortSpace room;
  private final Map<Long, Progress> progress = new HashMap<>();
  private final Map<Long, KeyFilter> filters = new HashMap<>();

  /** Only the first check of a table shares its probe. For later ones, the filter can do better. */
  private final Set<Long> probedTables = new HashSet<>();

  private long filterBytes;
  private boolean keepingKeys;

  /** Whether the statement at hand has written keys, or defined one. */
  private boolean statementHasKeys;

  UniqueKeyCheck(WriteSet writes, SortSpace room) {
    this.writes = writes;
    this.room = room;
  }

  /** Runs a statement each of whose new rows has the keys of a row that it deletes. */
  <T> T keepingKeys(Supplier<T> statement) {
    keepingKeys = true;
    try {
      return statement.get();
    } finally {
      keepingKeys = false;
    }
  }

  void beginStatement() {
    statementHasKeys = false;
  }

  boolean statementHasKeys() {
    return statementHasKeys;
  }

  void noteChosenValues(long table) {
    if (hasNewKeys(table)) {
      progress.put(table, progress(table).leaving(Unchecked.NEW_ROWS));
    }
  }

  /** Says that the gateway adds these rows, after {@link #noteChosenValues} if that applies. */
  void noteRows(long table, Batch rows) {
    if (hasNewKeys(table) && progress(table).chosen) {
      statementHasKeys = true;
      noteChosenValues(table);
      filter(table).add(UniqueKey.of(writes.edit(table).defined()), rows);
    } else {
      noteUnknownRows(table);
    }
  }

  /** Says that rows are added which the gateway does not see, or need not look at. */
  void noteUnknownRows(long table) {
    if (hasNewKeys(table)) {
      statementHasKeys = true;
      filter(table).addUnknown();
      if (progress(table).chosen) {
        noteChosenValues(table);
      }
    }
  }

  /** Says that a table is about to get this definition. */
  void noteDefinition(Table next) {
    Table old = writes.edit(next.id()).defined();
    if (UniqueKey.hasMore(next, old)) {
      statementHasKeys = true;
      progress.put(next.id(), progress(next.id()).leaving(Unchecked.ALL_ROWS));
    }
    if (UniqueKey.hasMore(next, old) || UniqueKey.hasMore(old, next)) {
      filter(next.id()).invalidate();
    }
  }

  private boolean hasNewKeys(long table) {
    return !keepingKeys && hasKeys(writes.edit(table));
  }

  private static boolean hasKeys(TableEdit edit) {
    return !edit.removes() && !UniqueKey.of(edit.defined()).isEmpty();
  }

  private Progress progress(long table) {
    return progress.computeIfAbsent(
        table,
        _ -> new Progress(current(writes.edit(table), writes.base()), false, Unchecked.NONE));
  }

  private KeyFilter filter(long table) {
    return filters.computeIfAbsent(table, _ -> new KeyFilter(this::tryReserve));
  }

  private boolean tryReserve(long bytes) {
    boolean granted = room.tryTake(bytes, 0);
    filterBytes += granted ? bytes : 0;
    return granted;
  }

  /**
   * Looks for a key that was written since the last call, and occurs twice in what the load sees.
   * If it finds one, it may be called again, on a later snapshot.
   *
   * @param sealed gives what the load sees, but for the rows that are in no part yet
   * @param whole gives all that it sees
   */
  Optional<DuplicateKey> checkStatement(
      LoadQueries queries, Supplier<Snapshot> sealed, Supplier<Snapshot> whole) {
    for (Map.Entry<Long, Progress> each : progress.entrySet()) {
      long id = each.getKey();
      Unchecked unchecked = each.getValue().unchecked;
      if (unchecked != Unchecked.NONE) {
        Table table = writes.applyToBase().table(id).orElse(null);
        if (table != null
            && hasKeys(writes.edit(id))
            && (unchecked == Unchecked.ALL_ROWS || mayRepeat(table, queries, sealed))) {
          Optional<DuplicateKey> found = searchExactly(id, unchecked, queries, whole.get());
          if (found.isPresent()) {
            return found;
          }
        }
        each.setValue(new Progress(each.getValue().seen, true, Unchecked.NONE));
      }
      filter(id).endStatement();
    }
    return Optional.empty();
  }

  private boolean mayRepeat(Table table, LoadQueries queries, Supplier<Snapshot> sealed) {
    KeyFilter filter = filter(table.id());
    if (filter.hasMatch()) {
      return true;
    }
    Table unknown = filter.unknownAmong(table);
    if (unknown.log().isEmpty()) {
      return false;
    }
    // A shared probe reads the committed table, which lacks any column that this load has added.
    if (probedTables.add(table.id())
        && current(writes.edit(table.id()), writes.base()).columns().size()
            == table.columns().size()
        && table.pending().isEmpty()
        && UniqueKey.of(table).stream()
            .allMatch(key -> isRuledOutBySharedProbe(table.id(), key, queries))) {
      return false;
    }
    Snapshot snapshot = unknown.pending().isEmpty() ? writes.base() : sealed.get();
    return filter.mayOccurIn(
        unknown, UniqueKey.of(table), key -> new KeySearch(queries, snapshot, table, key));
  }

  private boolean isRuledOutBySharedProbe(long id, UniqueKey key, LoadQueries queries) {
    return filter(id).statementKeys(key, List.of()) instanceof Wanted.Listed(Batch values)
        && values.size() <= SharedKeyProbes.MAX_VALUES
        && room.keyProbes()
            .areAbsent(
                id,
                key,
                values,
                writes.base(),
                (all, snapshot) -> {
                  Table stored = snapshot.table(id).orElseThrow();
                  return new KeySearch(queries, snapshot, stored, key)
                      .findsAny(new Wanted.Listed(all), stored);
                });
  }

  private Optional<DuplicateKey> searchExactly(
      long id, Unchecked unchecked, LoadQueries queries, Snapshot snapshot) {
    Table table = snapshot.table(id).orElseThrow();
    List<Part> own = withRows(writes.edit(id).added());
    for (UniqueKey key : UniqueKey.of(table)) {
      Optional<DuplicateKey> found =
          new KeySearch(queries, snapshot, table, key)
              .findDuplicate(
                  unchecked == Unchecked.ALL_ROWS
                      ? new Wanted.All()
                      : filter(id).statementKeys(key, own));
      if (found.isPresent()) {
        return found;
      }
    }
    filter(id).completeWith(own);
    return Optional.empty();
  }

  /** Whether {@link #checkCommit} must search before the load may follow this version. */
  boolean needsSearch(Snapshot head) {
    return writes.edits().stream().anyMatch(edit -> needsSearch(edit, head));
  }

  private boolean needsSearch(TableEdit edit, Snapshot head) {
    Progress known = progress.get(edit.table().id());
    return known != null
        && hasKeys(edit)
        && (known.unchecked != Unchecked.NONE || known.mayCollideWith(current(edit, head)));
  }

  /**
   * Fails with 23505 if the load would see one key twice, because its base has moved on to rows
   * that its keys were not checked against. A change by that key would take the other's row too.
   *
   * @param own all that the load sees
   */
  void checkBase(Snapshot own, LoadQueries queries) {
    for (TableEdit edit : writes.edits()) {
      Progress known = progress.get(edit.table().id());
      Table now = current(edit, writes.base());
      if (known != null && hasKeys(edit) && known.mayCollideWith(now)) {
        search(edit, now, Unchecked.NONE, own, queries);
        progress.put(now.id(), new Progress(now, known.chosen, known.unchecked));
      }
    }
  }

  /**
   * Fails with 23505 if the version after this one would have a duplicate key.
   *
   * @param head pinned, with a layout by which the write set's parts can be read
   */
  void checkCommit(Snapshot head, LoadQueries queries) {
    for (TableEdit edit : writes.edits()) {
      if (needsSearch(edit, head)) {
        long id = edit.table().id();
        Progress known = progress.get(id);
        search(edit, current(edit, head), known.unchecked, writes.applyTo(head), queries);
        progress.put(id, new Progress(current(edit, head), known.chosen, Unchecked.NONE));
      }
    }
  }

  /** Searches a snapshot that has the edit on top of this committed state of its table. */
  private void search(
      TableEdit edit, Table committed, Unchecked unchecked, Snapshot next, LoadQueries queries) {
    Table table = next.table(committed.id()).orElseThrow();
    Wanted own = new Wanted.Stored(withRows(edit.added()));
    Table since = committed.since(progress.get(committed.id()).seen);
    for (UniqueKey key : UniqueKey.of(table)) {
      KeySearch search = new KeySearch(queries, next, table, key);
      // Those who wrote meanwhile did not know of a key that this load adds.
      if (unchecked == Unchecked.ALL_ROWS || UniqueKey.hasMore(table, edit.table())) {
        search.requireUnique(new Wanted.All());
      } else if (unchecked == Unchecked.NEW_ROWS || search.findsAny(own, since)) {
        search.requireUnique(own);
      }
    }
  }

  /**
   * Runs checks against a version that is later than the load's base, and keeps no note of them.
   * The keys of later statements have yet to be checked against the commits in between.
   */
  void checkAhead(Runnable checks) {
    Map<Long, Progress> kept = Map.copyOf(progress);
    try {
      checks.run();
    } finally {
      progress.putAll(kept);
    }
  }

  /** Returns the ids of the tables that the load has given new keys. */
  Set<Long> tables() {
    return Set.copyOf(progress.keySet());
  }

  /** Whether the statements have checked all the keys that the load has written. */
  boolean areAllChecked() {
    return progress.values().stream().allMatch(known -> known.unchecked == Unchecked.NONE);
  }

  /** Returns what the table's new keys were checked against, or nothing if it has none. */
  Optional<SmallLoad.CheckedKeys> checked(long table) {
    return Optional.ofNullable(progress.get(table))
        .map(
            known ->
                new SmallLoad.CheckedKeys(
                    SmallLoad.RowState.of(known.seen), known.seen.keyWrites(), known.chosen));
  }

  /**
   * Checks all the new rows of a small load against the table as the head has it. Returns false,
   * and changes nothing, if one of their keys may be taken.
   */
  boolean tryAdvance(Table now, List<Batch> rows, Snapshot head, LoadQueries queries) {
    Progress known = progress.get(now.id());
    Table since = now.since(known.seen);
    for (UniqueKey key : since.rows() == 0 ? List.<UniqueKey>of() : UniqueKey.of(now)) {
      Batch values =
          Batch.concat(key.types(), Lists.transform(rows, each -> each.select(key.positions())));
      if (new KeySearch(queries, head, now, key).findsAny(new Wanted.Listed(values), since)) {
        return false;
      }
    }
    progress.put(now.id(), new Progress(now, known.chosen, known.unchecked));
    return true;
  }

  private static List<Part> withRows(List<Part> parts) {
    return parts.stream().filter(part -> !part.tombstones()).toList();
  }

  private static Table current(TableEdit edit, Snapshot head) {
    return head.table(edit.table().id()).orElse(edit.table());
  }

  /** The load's version, marked so that other loads see where it chose values. */
  Snapshot mark(Snapshot next) {
    for (Map.Entry<Long, Progress> each : progress.entrySet()) {
      if (each.getValue().chosen && next.table(each.getKey()).isPresent()) {
        next = next.withTable(next.table(each.getKey()).orElseThrow().counting(0, 1));
      }
    }
    return next;
  }

  /** Returns what forgets all that is noted from now on. */
  Runnable savepoint() {
    Map<Long, Progress> kept = Map.copyOf(progress);
    Map<Long, Runnable> ofFilters = new HashMap<>();
    filters.forEach((table, filter) -> ofFilters.put(table, filter.savepoint()));
    return () -> {
      progress.clear();
      progress.putAll(kept);
      filters.forEach((table, filter) -> ofFilters.getOrDefault(table, filter::abandon).run());
    };
  }

  @Override
  public void close() {
    room.giveBack(filterBytes);
  }
}
