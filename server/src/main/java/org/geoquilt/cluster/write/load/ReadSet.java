package org.geoquilt.cluster.write.load;

import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.write.search.LoadQueries;
import org.geoquilt.cluster.write.search.RowSearch;

/**
 * A read set, as in optimistic concurrency control: the committed rows that a load does not change,
 * but that must still be there when it commits.
 */
public final class ReadSet {
  /**
   * Some rows of one table.
   *
   * @param seenDeletions the {@link Table#deletions} at which they were all there
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Rows(long table, long[] ids, long seenDeletions) {}

  /** Entries are only added to this list, so a savepoint needs no copy of it. */
  private final List<Rows> entries = new ArrayList<>();

  /** For each table, the count of deletions at which all its entries were last found. */
  private final Map<Long, Long> validatedAt = new HashMap<>();

  /** Adds rows that the table has in this state. */
  void add(Table table, long[] ids) {
    if (ids.length > 0) {
      entries.add(new Rows(table.id(), ids, table.deletions()));
      validatedAt.merge(table.id(), table.deletions(), Math::min);
    }
  }

  List<Long> tables() {
    return entries.stream().map(Rows::table).distinct().toList();
  }

  long size() {
    return entries.stream().mapToLong(rows -> rows.ids().length).sum();
  }

  /** Returns all the rows, each once. */
  List<Rows> byTable() {
    return entries.stream().collect(groupingBy(Rows::table)).entrySet().stream()
        .map(
            each -> new Rows(each.getKey(), idsOf(each.getValue()), validatedAt.get(each.getKey())))
        .toList();
  }

  private static long[] idsOf(List<Rows> some) {
    return some.stream()
        .flatMapToLong(rows -> Arrays.stream(rows.ids()))
        .sorted()
        .distinct()
        .toArray();
  }

  /** Whether {@link #validate} must search before the load may follow this version. */
  boolean needsSearch(Snapshot head) {
    return entries.stream().anyMatch(rows -> hasLostRows(rows.table(), head));
  }

  private boolean hasLostRows(long table, Snapshot head) {
    return head.table(table).filter(now -> now.deletions() > validatedAt.get(table)).isPresent();
  }

  /** Fails with 40001 if this snapshot, which must be pinned, lacks one of the rows. */
  void validate(Snapshot head, LoadQueries queries) {
    findLoss(head, queries)
        .ifPresent(
            table -> {
              throw GroupCommit.rowConflict(table);
            });
  }

  /** Returns a table that lacks one of the rows in this pinned snapshot. */
  Optional<Table> findLoss(Snapshot head, LoadQueries queries) {
    for (Rows rows : byTable()) {
      if (hasLostRows(rows.table(), head)) {
        Table now = head.table(rows.table()).orElseThrow();
        if (RowSearch.liveAmong(rows.ids(), now, head, queries).length < rows.ids().length) {
          return Optional.of(now);
        }
        validatedAt.put(now.id(), now.deletions());
      }
    }
    return Optional.empty();
  }

  /** Returns what forgets the rows that are added from now on. */
  Runnable savepoint() {
    int length = entries.size();
    return () -> entries.subList(length, entries.size()).clear();
  }
}
