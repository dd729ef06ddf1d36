package org.geoquilt.sql.planner;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.calcite.rel.core.TableScan;
import org.geoquilt.catalog.Privilege;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Sequence;
import org.geoquilt.catalog.SequencePosition;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.ViewSource;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Values;
import org.geoquilt.sql.translator.Bindings;
import org.geoquilt.sql.translator.ColumnLineage;
import org.geoquilt.sql.translator.ViewQuery;
import org.geoquilt.sql.tree.ColumnNames;
import org.geoquilt.sql.tree.NodeFactory;
import org.geoquilt.sql.tree.TableName;

/**
 * What the names of relations mean in one statement. A table that it names twice has the same rows
 * twice.
 */
final class RelationBindings {
  private final StatementBindings bindings;
  private final String rowId;
  private final Map<TableName, BoundRelation> relations = new HashMap<>();
  private final Set<TableName> recursive = new HashSet<>();
  private final Map<TableName, List<String>> keys = new HashMap<>();
  private final Map<TableName, BoundTable> stored = new HashMap<>();
  private final Map<TableName, ViewQuery> views = new HashMap<>();
  private final Map<TableName, Optional<ChangedRows>> changes = new HashMap<>();
  private final SchemaQualifiers qualifiers = new SchemaQualifiers();

  /** Stored tables get a last column of this name for their row ids. */
  RelationBindings(StatementBindings bindings, String rowId) {
    this.bindings = bindings;
    this.rowId = rowId;
  }

  /** Whether there is such a table. If so, the other methods know it from now on. */
  boolean find(TableName table) {
    if (relations.containsKey(table)) {
      return true;
    }
    Optional<ViewSource> source = ViewText.sourceOf(table, bindings.sources());
    if (source.isPresent()) {
      var used =
          bindings.environment().snapshot().namespace().relation(source.get().oid()).orElseThrow();
      relations.put(
          table,
          used instanceof Sequence sequence
              ? stateOf(sequence)
              : stored(table, BoundTable.of(source.get(), (Table) used)));
      return true;
    }
    NameResolver names = bindings.names();
    Optional<String> schema = names.schemaHaving(table);
    schema.ifPresent(
        found -> {
          qualifiers.noteFound(table, found);
          if (bindings.withRows() && !bindings.isStoredText() && !Schema.SYSTEM.contains(found)) {
            bindings
                .environment()
                .snapshot()
                .namespace()
                .schema(found)
                .filter(each -> !each.isTemporary())
                .ifPresent(each -> bindings.access().rights().require(Privilege.USAGE, each));
          }
          relations.put(
              table,
              names
                  .find(new TableName(found, table.name()))
                  .map(
                      known ->
                          known instanceof Sequence sequence
                              ? stateOf(sequence)
                              : stored(table, BoundTable.whole(NameResolver.asTable(known))))
                  .or(() -> virtual(found, table.name()))
                  .orElseThrow());
        });
    return schema.isPresent();
  }

  /** A view was checked when it was made. */
  void checkQualifiers(NodeFactory nodes) {
    if (!bindings.isStoredText()) {
      qualifiers.check(nodes, bindings.environment());
    }
  }

  /** Makes a name mean these rows from now on, and returns them. */
  Plan bind(String name, List<Column> columns, List<Batch> rows) {
    recursive.add(new TableName(null, name));
    TableName table = new TableName(null, name);
    views.remove(table);
    stored.remove(table);
    relations.put(table, BoundRelation.ofBatches(columns, rows));
    return rows(table);
  }

  /** Makes a name mean a plan, which has these columns and then an id. */
  void bind(TableName name, List<Column> columns, Plan rows) {
    relations.put(name, BoundRelation.of(columns, ColumnNames.ROW_ID, () -> rows));
  }

  /** Returns a new name for a table's changed rows, which are absent if it is only described. */
  TableName bindChanges(String label, Table table, Optional<ChangedRows> rows) {
    TableName name = new TableName("pg_changes_" + changes.size(), label);
    changes.put(name, rows);
    relations.put(name, stored(name, BoundTable.whole(table)));
    return name;
  }

  boolean isRecursive(TableName table) {
    return recursive.contains(table);
  }

  /** The columns of a stored table's primary key; none if there is no such thing. */
  List<String> key(TableName table) {
    return keys.getOrDefault(table, List.of());
  }

  /** None for a row's id, or a column of a system table. */
  ColumnOrigin originOf(ColumnLineage lineage) {
    return lineage instanceof ColumnLineage.Read(TableName name, int index)
            && stored.containsKey(name)
            && index < stored.get(name).table().columns().size()
        ? new ColumnOrigin(
            stored.get(name).table().oid(),
            stored.get(name).table().columnIds().shown().ids().get(index))
        : ColumnOrigin.NONE;
  }

  Optional<BoundTable> stored(TableName name) {
    return Optional.ofNullable(stored.get(name));
  }

  List<Column> columns(TableName table) {
    return relations.get(table).columns();
  }

  boolean isComputed(TableName table) {
    return !stored.containsKey(table) && rows(table) instanceof Values;
  }

  private Plan rows(TableName table) {
    return relations.get(table).rows().get();
  }

  Optional<ViewQuery> view(TableName table) {
    return Optional.ofNullable(views.get(table));
  }

  Plan permittedRows(TableName table, TableScan mention) {
    if (!stored.containsKey(table)) {
      return rows(table);
    }
    Plan rows =
        changes
            .getOrDefault(table, Optional.empty())
            .map(
                some ->
                    some.withoutSpared(
                        bindings.access().of(some).rows(stored.get(table), mention, bindings)))
            .orElseGet(() -> bindings.access().rows(stored.get(table), mention, bindings));
    checkIsPopulated(stored.get(table).table());
    return rows;
  }

  Supplier<Bindings.Barrier> enterView(TableName view, TableScan mention) {
    return bindings.access().enterView(stored.get(view).table(), views.get(view), mention);
  }

  private void checkIsPopulated(Table table) {
    if (bindings.withRows() && table.awaitsRows()) {
      throw new SqlException(
          SqlState.NOT_IN_PREREQUISITE_STATE,
          "materialized view \"" + table.name() + "\" has not been populated",
          "Use the REFRESH MATERIALIZED VIEW command.",
          null);
    }
  }

  private BoundRelation stored(TableName name, BoundTable bound) {
    Table table = bound.table();
    stored.put(name, bound);
    if (table.view().filter(view -> !view.materialised()).isPresent()) {
      views.put(name, bindings.queryOf(table));
      return BoundRelation.of(table.columns(), ColumnNames.ROW_ID, null);
    }
    keys.put(
        name,
        bindings.isStoredText() || bindings.environment().usesKeys()
            ? bound.primaryKey()
            : List.of());
    String id = rowId.equals(RowIdColumn.TABLE_OID) ? ColumnNames.ROW_ID : rowId;
    return BoundRelation.of(bound.columns(), id, null);
  }

  private Optional<BoundRelation> virtual(String schema, String name) {
    bindings.access().checkCanReadSystemTable(schema + "." + name);
    return bindings
        .environment()
        .virtualTable(schema, name)
        .map(
            table ->
                rowId.equals(RowIdColumn.TABLE_OID)
                    ? BoundRelation.withOid(
                        table, new TableName(schema, name), bindings.environment())
                    : table)
        .map(table -> BoundRelation.computed(table, bindings.withRows()));
  }

  private BoundRelation stateOf(Sequence sequence) {
    bindings.access().checkCanRead(sequence);
    return BoundRelation.computed(
        new VirtualTable(
            SequencePosition.COLUMNS, () -> bindings.environment().positionOf(sequence).row()),
        bindings.withRows());
  }
}
