package org.geoquilt.catalog;

import java.util.List;
import java.util.Optional;
import org.geoquilt.data.type.Column;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.storage.layer.ChangeLog;

/**
 * The rows by which two versions of a table differ. A row is what one INSERT or UPDATE wrote, so no
 * values are compared. See journal/what-is-new.md.
 *
 * @param before the table at the earlier version, unless it is younger, or was empty and has been
 *     rewritten. If its name then meant another table, this is that one
 * @param after the table at the later version
 */
public record TableDifference(
    PastSnapshot since, PastSnapshot until, Optional<Table> before, Table after) {
  /**
   * Some rows of a table of the past.
   *
   * @param table as {@code version} defines it, but with the columns of the later version
   * @param rows has the rows, with those of {@code except} if there is such a table
   */
  public record Rows(PastSnapshot version, Table table, Table rows, Optional<Table> except) {}

  /** Fails with 72000 or 55000 if the difference cannot be told. */
  public static TableDifference of(PastSnapshot since, PastSnapshot until, Table after) {
    if (since.version() > until.version()) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the period ends at version %d, before it begins at version %d"
              .formatted(until.version(), since.version()));
    }
    Namespace earlier = since.definitions().namespace();
    Optional<Table> before =
        earlier
            .schema(until.definitions().namespace().schemaOf(after).name())
            .flatMap(schema -> earlier.relation(schema.oid(), after.name()))
            .flatMap(namesake -> earlier.table(namesake.oid()))
            .or(() -> earlier.table(after.oid()));
    if (before.isEmpty() && since.present().history().mayLackRelationsOf(since.version())) {
      throw new SqlException(
          SqlState.SNAPSHOT_TOO_OLD,
          "the history of table \"%s\" at version %d may have expired"
              .formatted(after.name(), since.version()));
    }
    TableDifference difference = new TableDifference(since, until, before, after);
    if (before.isEmpty() || difference.isComparable(before.get())) {
      return difference;
    } else if (before.get().storesRows() && since.withRows(before.get()).log().isEmpty()) {
      // It had no rows, so all are new, however it has been rewritten since.
      return new TableDifference(since, until, Optional.empty(), after);
    }
    throw difference.unclear();
  }

  /** A change of columns that copies the rows makes all of them look new, though none is. */
  private boolean isComparable(Table earlier) {
    return earlier.oid() == after.oid()
        ? earlier.id() == after.id()
        : earlier.kind() != RelationKind.VIEW && hasSameColumns(earlier);
  }

  private boolean hasSameColumns(Table earlier) {
    return namesAndTypes(earlier).equals(namesAndTypes(after));
  }

  private static List<Column> namesAndTypes(Table table) {
    return table.columns().stream().map(each -> new Column(each.name(), each.type())).toList();
  }

  private SqlException unclear() {
    return new SqlException(
        SqlState.NOT_IN_PREREQUISITE_STATE,
        "cannot tell which rows of \"%s\" have changed between versions %d and %d: its columns have changed, or it was rewritten"
            .formatted(after.name(), since.version(), until.version()),
        "Read the whole table once, and go on from that version.",
        null);
  }

  /** Whether the earlier version had this very table. */
  public boolean isOneTable() {
    return before.filter(earlier -> earlier.oid() == after.oid()).isPresent();
  }

  /** Returns the rows that the later version has and the earlier one lacks. */
  public Rows added() {
    return new Rows(until, after, addedTo(until.withRows(after)), Optional.empty());
  }

  /**
   * Returns those rows of the table's storage, at any later version, that the earlier one lacks.
   */
  public Table addedTo(Table later) {
    return isOneTable() ? reading(later, later.log().addedSince(since.version())) : later;
  }

  /** Returns the rows that the earlier version has and the later one lacks. */
  public Rows removed() {
    Table now = until.withRows(after);
    ChangeLog log = now.log();
    if (before.isEmpty()) {
      return new Rows(until, after, reading(now, log.after(log.version())), Optional.empty());
    }
    Table earlier = before.get();
    Table table =
        isOneTable()
            ? earlier
                .withColumns(after.columns(), after.columnIds())
                .withRules(earlier.view().<List<TableRule>>map(List::of).orElse(List.of()))
            : earlier;
    if (isOneTable() && earlier.log().floor() == log.floor()) {
      ChangeLog removed = log.removedSince(since.version());
      Table totals = since.withRows(earlier).withColumns(after.columns(), after.columnIds());
      return new Rows(since, table, reading(totals, removed), Optional.empty());
    }
    // A truncation removes every row, but for those of the loads that committed while it was open.
    Table all = since.withRows(earlier);
    if (isOneTable()) {
      all =
          all.withColumns(after.columns(), after.columnIds()).withAddedColumns(log.addedColumns());
    }
    boolean spared = isOneTable() && log.floor() < all.log().version();
    return new Rows(since, table, all, Optional.of(now).filter(_ -> spared));
  }

  private static Table reading(Table table, ChangeLog log) {
    CommittedRows rows = table.committed().withLog(log);
    return table.withCommitted(log.isEmpty() ? rows.withCount(0) : rows);
  }
}
