package org.geoquilt.catalog;

import com.google.common.base.Preconditions;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.geoquilt.catalog.statistics.TableStatistics;
import org.geoquilt.data.type.Column;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.AddedColumn;
import org.geoquilt.storage.layer.ChangeLog;

/**
 * A table or a view at one snapshot. As in PostgreSQL, a view is a table with a rule.
 *
 * <p>Three tests tell whether a table has changed, and each implies the next. {@link
 * #hasDefinitionOf} is for whoever overwrites its definition, {@link #hasStructureOf} for the
 * objects that depend on it, and {@link #acceptsRowsAs} for a write of rows.
 *
 * @param id of its storage, by which scans and writes name it. An ALTER TABLE that copies the rows
 *     gives the table another id, while its oid stays. No id is used again
 * @param pending the parts that a transaction has added, and not yet committed
 * @param deletions how many commits have deleted from it, by which two of them see their conflict
 * @param keyWrites how many commits have written values of a key that a client chose
 * @param copiedAt the version at which its storage took the place of an earlier one, whose counts
 *     it does not continue; 0 if it is the first, or if release 0.5 or earlier made the copy
 * @param statistics for the optimiser alone, so tasks do not carry them
 */
public record Table(
    long id,
    RelationIdentity identity,
    List<Column> columns,
    ColumnIds columnIds,
    List<TableRule> rules,
    CommittedRows committed,
    List<Part> pending,
    long deletions,
    long keyWrites,
    long copiedAt,
    TableStatistics statistics)
    implements Relation {
  /**
   * All that a write of rows relies on. A small load carries it to the committer.
   *
   * @param schemaName is part of the table's name, and changes while the schema's oid stays
   * @param rules the table's {@link #bindingRules}
   */
  public record Definition(
      long id,
      long schema,
      String schemaName,
      String name,
      List<Column> columns,
      List<TableRule> rules) {
    public static Definition of(Table table, Namespace namespace) {
      return of(table, namespace.schemaOf(table).name());
    }

    private static Definition of(Table table, String schemaName) {
      return new Definition(
          table.id, table.schema(), schemaName, table.name(), table.columns, table.bindingRules());
    }
  }

  public Table {
    columns = List.copyOf(columns);
    rules = List.copyOf(rules);
    pending = List.copyOf(pending);
    Preconditions.checkArgument(columnIds.ids().size() == columns.size(), "each column has an id");
  }

  /** A table of the schema public, without rules, that has only these pending parts. */
  public Table(long id, String name, List<Column> columns, List<Part> pending) {
    this(
        id,
        RelationIdentity.inPublic(id, name),
        columns,
        ColumnIds.ofNew(columns.size()),
        List.of(),
        CommittedRows.none(id),
        pending,
        0,
        0,
        0,
        TableStatistics.NONE);
  }

  @Override
  public RelationKind kind() {
    return view()
        .map(view -> view.materialised() ? RelationKind.MATERIALIZED_VIEW : RelationKind.VIEW)
        .orElse(RelationKind.TABLE);
  }

  @Override
  public Set<Long> dependencies() {
    return Streams.concat(
            protection().policies().stream()
                .flatMap(policy -> policy.sources().stream())
                .map(ViewSource::oid)
                .filter(used -> used != oid()),
            view().stream().flatMap(view -> view.sources().stream()).map(ViewSource::oid),
            rules(TableRule.Default.class).stream().flatMap(rule -> rule.sequences().stream()))
        .collect(Collectors.toSet());
  }

  public Table withPending(List<Part> others) {
    return withRows(committed, others);
  }

  public Table withCommitted(CommittedRows others) {
    return withRows(others, pending);
  }

  private Table withRows(CommittedRows stored, List<Part> own) {
    return new Table(
        id,
        identity,
        columns,
        columnIds,
        rules,
        stored,
        own,
        deletions,
        keyWrites,
        copiedAt,
        statistics);
  }

  /** Only the rows that commits have added since an earlier state of the table. */
  public Table since(Table earlier) {
    return withRows(committed.since(earlier.committed), List.of());
  }

  /**
   * The table without the rows of an earlier state, since which nothing may have been deleted.
   * Unlike {@link #since}, it has an exact count.
   */
  public Table without(Table earlier) {
    Preconditions.checkArgument(deletions == earlier.deletions, "rows were deleted meanwhile");
    CommittedRows later = committed.since(earlier.committed);
    return withRows(later.withCount(committed.count() - earlier.committed.count()), List.of());
  }

  /** Only the rows of these pending parts. */
  public Table only(List<Part> own) {
    return withRows(CommittedRows.none(id), own).withAddedColumns(log().addedColumns());
  }

  /** The table as this version of the catalog stores it: its pending parts become one change. */
  public Table committedAt(long version, int timeline) {
    CommittedRows all = pending.isEmpty() ? committed : committed.with(version, pending);
    return all.log().version() == version
        ? withRows(all.withLog(all.log().inTimeline(timeline)), List.of())
        : this;
  }

  /** All that a task needs of the table. Its size does not grow with the number of commits. */
  public Table forTasks() {
    return withCommitted(committed.withLog(committed.log().abridged()))
        .withStatistics(TableStatistics.NONE);
  }

  /** Names all its rows, committed or not, to a worker. */
  public ChangeLog log() {
    return pending.isEmpty()
        ? committed.log()
        : committed.log().withPending(Lists.transform(pending, Part::ref));
  }

  public Table withStatistics(TableStatistics others) {
    return new Table(
        id, identity, columns, columnIds, rules, committed, pending, deletions, keyWrites, copiedAt,
        others);
  }

  public Table withRules(List<TableRule> others) {
    return defined(identity, columns, columnIds, others);
  }

  public Table withColumns(List<Column> others, ColumnIds ids) {
    return defined(identity, others, ids, rules);
  }

  public Table withIdentity(RelationIdentity other) {
    return defined(other, columns, columnIds, rules);
  }

  /** The same rows under another id, so that one query can read two states of a storage. */
  public Table withId(long other) {
    return new Table(
        other,
        identity,
        columns,
        columnIds,
        rules,
        committed,
        pending,
        deletions,
        keyWrites,
        copiedAt,
        statistics);
  }

  public Table named(String other) {
    return withIdentity(identity.named(other));
  }

  /** These rows and this oid, with another's schema, name, owner, columns and rules. */
  public Table definedAs(Table other) {
    Table same =
        defined(other.identity.withOid(oid()), other.columns, other.columnIds, other.rules);
    return other.id == id ? same.withAddedColumns(other.committed.log().addedColumns()) : same;
  }

  /** See {@link ChangeLog#addedColumns}. */
  public Table withAddedColumns(List<AddedColumn> all) {
    return all.equals(committed.log().addedColumns())
        ? this
        : withCommitted(committed.withLog(committed.log().withAddedColumns(all)));
  }

  private Table defined(
      RelationIdentity as, List<Column> shape, ColumnIds ids, List<TableRule> all) {
    return new Table(
        id, as, shape, ids, all, committed, pending, deletions, keyWrites, copiedAt, statistics);
  }

  /** The id of the column of this name. Fails with 42703 if there is none. */
  public int columnId(String name) {
    return columnIds.ids().get(Column.positions(columns, List.of(name)).getFirst());
  }

  /** The column with this id, unless it has been dropped. */
  public Optional<Column> column(int columnId) {
    int position = columnIds.ids().indexOf(columnId);
    return position < 0 ? Optional.empty() : Optional.of(columns.get(position));
  }

  /** Its indexes and those of its keys, less any that has yet to get its oid. */
  public List<Index> indexes() {
    return rules(TableRule.Indexed.class).stream()
        .filter(rule -> !rule.isNew())
        .map(rule -> new Index(identity.withOid(rule.oid()).named(rule.name()), oid(), rule))
        .toList();
  }

  /**
   * Whether both are one table with one definition. This compares exactly what {@link #definedAs}
   * writes, so no part of a definition can be overwritten without being compared.
   */
  public boolean hasDefinitionOf(Table other) {
    return id == other.id && definedAs(other).equals(this);
  }

  /**
   * Whether both have one definition, apart from what no other object can depend on: grants,
   * comments, plain indexes and the stored values of added columns.
   */
  public boolean hasStructureOf(Table other) {
    return hasDefinitionOf(other) || structure().hasDefinitionOf(other.structure());
  }

  private Table structure() {
    Protection withoutGrants = protection().withGrants(List.of()).withWaived(Set.of());
    return withIdentity(identity.withProtection(withoutGrants))
        .withRules(bindingRules())
        .withAddedColumns(List.of());
  }

  /** Whether both have one {@link Definition}, though their rows may be in different storages. */
  public boolean acceptsRowsAs(Table other) {
    return Definition.of(this, "").equals(Definition.of(other.withId(id), ""));
  }

  /**
   * Returns the rules that decide which rows can be stored. That leaves out comments, plain
   * indexes, the names of keys, and the mark of an identity that takes values.
   */
  public List<TableRule> bindingRules() {
    return rules.stream()
        .filter(
            rule -> !(rule instanceof TableRule.Comment || rule instanceof TableRule.PlainIndex))
        .filter(rule -> !(rule instanceof TableRule.Identity how) || how.always())
        .map(rule -> rule instanceof TableRule.Key key ? key.as(key.oid(), "") : rule)
        .toList();
  }

  /** The rules that say something about the table, and bind no row. */
  public List<TableRule> annotations() {
    return rules.stream()
        .filter(rule -> rule instanceof TableRule.Comment || rule instanceof TableRule.PlainIndex)
        .toList();
  }

  public List<TableRule.Comment> comments() {
    return rules(TableRule.Comment.class);
  }

  /** Whether no row was added or deleted since that earlier state of it. */
  public boolean hasRowsOf(Table earlier) {
    return rows() == earlier.rows() && deletions == earlier.deletions;
  }

  /** Its columns, less the hidden one that earlier releases stored for a query of no columns. */
  public List<Column> namedColumns() {
    return columns.stream().filter(column -> !column.name().isEmpty()).toList();
  }

  /** The columns that COPY means when it names none: those that are not generated. */
  public List<String> copiedColumns() {
    return columns.stream().map(Column::name).filter(column -> !generates(column)).toList();
  }

  /** Whether the column is computed from the others. */
  public boolean generates(String column) {
    return rules(TableRule.Generated.class).stream().anyMatch(rule -> rule.column().equals(column));
  }

  public boolean storesRows() {
    return view().map(view -> view.materialised() && view.readable()).orElse(true);
  }

  /** Whether it is a materialised view that was made WITH NO DATA and has not been filled. */
  public boolean awaitsRows() {
    return view().filter(view -> !view.readable()).isPresent();
  }

  public Optional<TableRule.Default> defaultOf(String column) {
    return rules(TableRule.Default.class).stream()
        .filter(rule -> rule.column().equals(column))
        .findAny();
  }

  /** The oid of the sequence that numbers the column, if that is serial. */
  public Optional<Long> sequenceOf(Column column) {
    return column.serial()
        ? defaultOf(column.name()).flatMap(TableRule.Default::drawsFrom)
        : Optional.empty();
  }

  public boolean isIdentity(String column) {
    return rules(TableRule.Identity.class).stream().anyMatch(rule -> rule.column().equals(column));
  }

  /** This table with other rules, and with just those columns serial that the rules number. */
  public Table withDefaults(List<TableRule> others) {
    Table ruled = withRules(others);
    List<Column> marked =
        columns.stream()
            .map(
                column ->
                    column.numbered(
                        column.type().isInteger()
                            && ruled
                                .defaultOf(column.name())
                                .flatMap(TableRule.Default::drawsFrom)
                                .isPresent()))
            .toList();
    return ruled.withColumns(marked, columnIds);
  }

  public Optional<TableRule.View> view() {
    return rules(TableRule.View.class).stream().findAny();
  }

  /** After so many more commits of each kind. */
  public Table counting(int moreDeletions, int moreKeyWrites) {
    return new Table(
        id,
        identity,
        columns,
        columnIds,
        rules,
        committed,
        pending,
        deletions + moreDeletions,
        keyWrites + moreKeyWrites,
        copiedAt,
        statistics);
  }

  /** This table as a copy that replaces another at that version. */
  public Table asCopyAt(long version) {
    return new Table(
        id,
        identity,
        columns,
        columnIds,
        rules,
        committed,
        pending,
        deletions,
        keyWrites,
        version,
        statistics);
  }

  public <R extends TableRule> List<R> rules(Class<R> kind) {
    return rules.stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  public long rows() {
    return committed.countWith(pending);
  }

  /** The keys outside which none of its rows is present. */
  public KeyRanges footprint() {
    return committed.footprintWith(pending);
  }

  /** Of the tiled column. Deleted rows still count, until the table is truncated. */
  public GeometrySummary geometry() {
    return committed.geometryWith(pending);
  }
}
