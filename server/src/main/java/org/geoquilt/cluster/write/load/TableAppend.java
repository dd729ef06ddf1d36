package org.geoquilt.cluster.write.load;

import com.google.common.collect.Iterables;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.geoquilt.catalog.Index;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Relation;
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
  /**
   * Fails with 40001 if another commit has altered either table, or written to the source. Appends
   * to one target do not conflict.
   */
  Snapshot applyTo(Snapshot snapshot) {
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
    List<Relation> users =
        namespace.dependents(from.oid()).stream().filter(user -> !(user instanceof Index)).toList();
    if (!users.isEmpty()) {
      throw new SqlException(
          SqlState.DEPENDENT_OBJECTS,
          "cannot append and drop \"%s\" because \"%s\" depends on it"
              .formatted(from.name(), users.getFirst().name()),
          "Drop the policy or function that reads it, or use INSERT ... SELECT.",
          null);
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
    if (!from.hasRowsOf(source)) {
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

  /** Rights were checked for the table that was seen, and so hold only for that one. */
  private static Table current(Table seen, Snapshot snapshot) {
    Table now = snapshot.table(seen.id()).orElseThrow(() -> TableEdit.conflict("replaced", seen));
    if (!now.hasStructureOf(seen)) {
      throw TableEdit.conflict("altered", seen);
    }
    return now;
  }

  /** The target must know the values of the columns that the source's segments lack, too. */
  private static List<AddedColumn> addedColumns(Table from, Table to) {
    Map<Integer, AddedColumn> all = new TreeMap<>();
    for (AddedColumn column :
        Iterables.concat(to.log().addedColumns(), from.log().addedColumns())) {
      if (!all.computeIfAbsent(column.position(), _ -> column).value().equals(column.value())) {
        throw SqlException.unsupported(
            "appending a table to which a column was added with another default than the target's",
            "Use INSERT ... SELECT.");
      }
    }
    return List.copyOf(all.values());
  }
}
