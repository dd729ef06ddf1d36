package org.geoquilt.cluster.write;

import com.google.common.collect.Lists;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.type.Column;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.storage.AddedColumn;

/**
 * A metadata-only move, like attaching a partition: gives all the rows of one table to another, and
 * drops the first. No row moves, since the target's log takes in that of the source, and row ids
 * are unique across tables.
 */
record TableAppend(Table source, Table target) {
  /** From tables that are a source and its target by turns. */
  static List<TableAppend> pairs(List<Table> tables) {
    return Lists.partition(tables, 2).stream()
        .map(pair -> new TableAppend(pair.get(0), pair.get(1)))
        .toList();
  }

  static Snapshot applyAll(List<TableAppend> appends, Snapshot latest) {
    Snapshot next = latest;
    for (TableAppend append : appends) {
      next = append.applyTo(next);
    }
    return next;
  }

  /** What was checked and is recorded with the label holds only for the tables that were seen. */
  private static Table current(Table seen, Snapshot snapshot) {
    return snapshot
        .namesakeOf(seen)
        .filter(now -> now.id() == seen.id())
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.SERIALIZATION_FAILURE,
                    "could not serialize access: another transaction replaced \""
                        + seen.name()
                        + "\"",
                    "Nothing was changed. Append it again.",
                    null));
  }

  /** Fails with 40001 unless the source still has as many rows as were seen. */
  private Snapshot applyTo(Snapshot snapshot) {
    Table from = current(source, snapshot);
    Table to = current(target, snapshot);
    Namespace namespace = snapshot.namespace();
    if (from.view().isPresent() || !namespace.viewsOn(from.oid()).isEmpty()) {
      throw SqlException.unsupported("appending a view, or a table that a view reads,");
    }
    if (namespace.isTemporary(from) || namespace.isTemporary(to)) {
      throw SqlException.unsupported("appending from or to a temporary table");
    }
    if (!namespace.sequencesOwnedBy(from.oid()).isEmpty()) {
      throw SqlException.unsupported("appending a table that owns a sequence");
    }
    if (!to.bindingRules().isEmpty()) {
      throw SqlException.unsupported(
          "appending to a table that has a serial column or a constraint");
    }
    if (from.id() == to.id() || !Column.holdTheSame(from.columns(), to.columns())) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "\"%s\" must be another table with the same columns as \"%s\""
              .formatted(from.name(), to.name()));
    }
    if (from.rows() != source.rows()) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access: another transaction wrote to \"" + from.name() + "\"",
          "Nothing was changed. Let its writers finish, then append it again.",
          null);
    }
    return snapshot
        .withoutTable(from.id())
        .withTable(
            to.withCommitted(to.committed().attaching(snapshot.version() + 1, from.committed()))
                .withAddedColumns(addedColumns(from, to))
                .withStatistics(to.statistics().merge(from.statistics())));
  }

  /** The target must know the values of the columns that the source's segments lack, too. */
  private static List<AddedColumn> addedColumns(Table from, Table to) {
    List<AddedColumn> all =
        Stream.concat(from.log().addedColumns().stream(), to.log().addedColumns().stream())
            .distinct()
            .sorted(Comparator.comparingInt(AddedColumn::position))
            .toList();
    if (all.stream().mapToInt(AddedColumn::position).distinct().count() < all.size()) {
      throw SqlException.unsupported(
          "appending a table to which a column was added with another default than the target's",
          "Use INSERT ... SELECT.");
    }
    return all;
  }
}
