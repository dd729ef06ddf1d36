package org.geoquilt.cluster.write;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.stream.Stream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.type.Column;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * A metadata-only move, like attaching a partition: gives all the rows of one table to another, and
 * drops the first. No row moves, since a segment knows its part and not its table, and row ids are
 * unique across tables.
 */
record TableAppend(String source, String target) {
  /** From names that are a source and its target by turns. */
  static List<TableAppend> pairs(List<String> names) {
    return Lists.partition(names, 2).stream()
        .map(pair -> new TableAppend(pair.get(0), pair.get(1)))
        .toList();
  }

  /** Applies each to the latest snapshot, if its source has as many rows as in the one seen. */
  static Snapshot applyAll(List<TableAppend> appends, Snapshot seen, Snapshot latest) {
    Snapshot next = latest;
    for (TableAppend append : appends) {
      append.requireSameTables(seen, latest);
      next = append.applyTo(next, append.rows(seen));
    }
    return next;
  }

  /** What was checked and is recorded with the label holds only for the tables that were seen. */
  private void requireSameTables(Snapshot seen, Snapshot latest) {
    for (String name : List.of(source, target)) {
      if (seen.withoutTemporary().requireTable(name).id() != latest.requireTable(name).id()) {
        throw new SqlException(
            SqlState.SERIALIZATION_FAILURE,
            "could not serialize access: another transaction replaced \"" + name + "\"",
            "Nothing was changed. Append it again.",
            null);
      }
    }
  }

  /** Fails with 40001 unless the source still has so many rows. */
  Snapshot applyTo(Snapshot snapshot, long rows) {
    Table from = snapshot.requireTable(source);
    Table to = snapshot.requireTable(target);
    if (from.view().isPresent() || !snapshot.viewsOn(source).isEmpty()) {
      throw SqlException.unsupported("appending a view, or a table that a view reads,");
    }
    if (to.serial().isPresent() || !to.bindingRules().isEmpty()) {
      throw SqlException.unsupported(
          "appending to a table that has a serial column or a constraint");
    }
    if (from.id() == to.id() || !Column.holdTheSame(from.columns(), to.columns())) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "\"%s\" must be another table with the same columns as \"%s\"".formatted(source, target));
    }
    if (from.rows() != rows) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access: another transaction wrote to \"" + source + "\"",
          "Nothing was changed. Let its writers finish, then append it again.",
          null);
    }
    return snapshot
        .withoutTable(from.id())
        .withTable(
            to.withParts(Stream.concat(to.parts().stream(), from.parts().stream()).toList())
                .withStatistics(to.statistics().merge(from.statistics())));
  }

  /** How many rows the target gains. */
  long rows(Snapshot snapshot) {
    return snapshot.requireTable(source).rows();
  }
}
