package org.geoquilt.catalog;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.geoquilt.catalog.statistics.TableStatistics;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.KeyRanges;

/**
 * A table at one snapshot. Its id is never used again.
 *
 * @param deletions how many commits have deleted from it, by which two of them see their conflict
 * @param keyWrites how many commits have written values of a key that a client chose
 * @param statistics for the optimiser alone, so tasks do not carry them
 * @param counter the id of the counter of its serial column: its own, or that of the table that it
 *     is an altered copy of
 */
public record Table(
    long id,
    String name,
    List<Column> columns,
    List<TableRule> rules,
    List<Part> parts,
    long deletions,
    long keyWrites,
    TableStatistics statistics,
    Ancestry ancestry,
    long counter) {
  /** How the name of a session's temporary table starts. */
  public static final String TEMPORARY = "pg_temp_";

  public Table {
    columns = List.copyOf(columns);
    rules = List.copyOf(rules);
    parts = List.copyOf(parts);
  }

  /** Of a table under its stored name, which is not the one that its session uses. */
  public boolean isTemporary() {
    return name.startsWith(TEMPORARY);
  }

  /** A table without rules that nothing was ever deleted from. */
  public Table(long id, String name, List<Column> columns, List<Part> parts) {
    this(
        id,
        name,
        columns,
        List.of(),
        parts,
        0,
        0,
        TableStatistics.NONE,
        new Ancestry(id, true, 0),
        id);
  }

  public Table withParts(List<Part> others) {
    return new Table(
        id, name, columns, rules, others, deletions, keyWrites, statistics, ancestry, counter);
  }

  public Table withStatistics(TableStatistics others) {
    return new Table(
        id, name, columns, rules, parts, deletions, keyWrites, others, ancestry, counter);
  }

  public Table withRules(List<TableRule> others) {
    return new Table(
        id, name, columns, others, parts, deletions, keyWrites, statistics, ancestry, counter);
  }

  /** These rows, under another's name, columns and rules. */
  public Table definedAs(Table other) {
    return new Table(
        id,
        other.name,
        other.columns,
        other.rules,
        parts,
        deletions,
        keyWrites,
        statistics,
        ancestry,
        counter);
  }

  public Table named(String other) {
    return new Table(
        id, other, columns, rules, parts, deletions, keyWrites, statistics, ancestry, counter);
  }

  /** This table, as the successor of one whose place it takes. */
  public Table succeeding(Ancestry other) {
    return new Table(
        id, name, columns, rules, parts, deletions, keyWrites, statistics, other, counter);
  }

  public Table countingOn(long other) {
    return new Table(
        id, name, columns, rules, parts, deletions, keyWrites, statistics, ancestry, other);
  }

  /** Whatever their comments say. */
  public boolean isDefinedAs(Table other) {
    return name.equals(other.name)
        && columns.equals(other.columns)
        && bindingRules().equals(other.bindingRules());
  }

  /** All but the comments, and the mark of an identity that takes values. */
  public List<TableRule> bindingRules() {
    return rules.stream()
        .filter(rule -> !(rule instanceof TableRule.Comment))
        .filter(rule -> !(rule instanceof TableRule.Identity identity) || identity.always())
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

  /** A table has one counter, and so at most one such column. */
  public Optional<Column> serial() {
    return columns.stream().filter(Column::serial).findAny();
  }

  /** That of its serial column. */
  public Optional<TableRule.Sequence> sequence() {
    return rules(TableRule.Sequence.class).stream()
        .findAny()
        .or(() -> usualSequence().map(usual -> new TableRule.Sequence(usual, true)));
  }

  /** What its sequence would be called if it were made now. */
  public Optional<String> usualSequence() {
    return serial().map(column -> TableRule.Sequence.usualName(name, column.name()));
  }

  public Table withSequence(TableRule.Sequence other) {
    return withRules(Stream.concat(withUsualSequence().rules.stream(), Stream.of(other)).toList());
  }

  public Table withUsualSequence() {
    return withRules(rules.stream().filter(rule -> !(rule instanceof TableRule.Sequence)).toList());
  }

  /** The greatest number that its serial column can hold. Without one, there is no limit. */
  public long greatestSerial() {
    return switch (serial().map(Column::type).orElse(Type.BIGINT)) {
      case SMALLINT -> Short.MAX_VALUE;
      case INTEGER -> Integer.MAX_VALUE;
      default -> Long.MAX_VALUE;
    };
  }

  public Optional<TableRule.View> view() {
    return rules(TableRule.View.class).stream().findAny();
  }

  /** After so many more commits of each kind. */
  public Table counting(int moreDeletions, int moreKeyWrites) {
    return new Table(
        id,
        name,
        columns,
        rules,
        parts,
        deletions + moreDeletions,
        keyWrites + moreKeyWrites,
        statistics,
        ancestry,
        counter);
  }

  public <R extends TableRule> List<R> rules(Class<R> kind) {
    return rules.stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  public long rows() {
    return parts.stream().mapToLong(part -> part.tombstones() ? -part.rows() : part.rows()).sum();
  }

  /** The keys outside which none of its rows is present. */
  public KeyRanges footprint() {
    return parts.stream()
        .filter(part -> !part.tombstones())
        .map(Part::footprint)
        .reduce(KeyRanges.NONE, KeyRanges::union);
  }

  /** Of the tiled column; deleted rows still count until they are compacted away. */
  public GeometrySummary geometry() {
    return parts.stream()
        .filter(part -> !part.tombstones())
        .map(Part::geometry)
        .reduce(GeometrySummary.NONE, GeometrySummary::merge);
  }
}
