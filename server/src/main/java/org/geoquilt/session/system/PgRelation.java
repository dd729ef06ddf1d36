package org.geoquilt.session.system;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.data.type.Column;

/** A stored table or a view, as {@code pg_class} lists it. The kind is its {@code relkind}. */
record PgRelation(
    long oid,
    String schema,
    String name,
    String kind,
    List<Column> columns,
    long rows,
    List<TableRule> rules) {
  /** The schema of the session's own temporary tables, which {@code pg_temp} also names. */
  static final String TEMPORARY_SCHEMA = "pg_temp_1";

  /** Above the OIDs of types and views. */
  static final long FIRST_TABLE_OID = 20_000;

  private static final long FIRST_INDEX_OID = 1L << 31;
  private static final long FIRST_SEQUENCE_OID = 3L << 30;

  /** One of a relation's columns, numbered from 1. */
  record Attribute(PgRelation relation, int number, Column column) {}

  static PgRelation of(Table table, boolean temporary) {
    return new PgRelation(
        SystemCatalog.oidOfTable(table.id()),
        temporary ? TEMPORARY_SCHEMA : "public",
        table.name(),
        table.view().map(view -> view.materialised() ? "m" : "v").orElse("r"),
        table.columns(),
        table.rows(),
        table.rules());
  }

  Stream<Attribute> attributes() {
    return IntStream.range(0, columns.size())
        .mapToObj(index -> new Attribute(this, index + 1, columns.get(index)));
  }

  /** As a {@code regclass} prints, so that SQL can be made of it. */
  String sqlName() {
    return (isVisible() ? "" : schema + ".") + Quoting.nameIfNeeded(name);
  }

  String qualifiedName() {
    return (isTemporary() ? "pg_temp" : schema) + "." + Quoting.nameIfNeeded(name);
  }

  /** The usual ways to write its name. */
  Stream<String> spellings() {
    String plain = Quoting.nameIfNeeded(name);
    String quoted = Quoting.name(name);
    Stream<String> prefixes =
        Stream.of(
            schema + ".",
            Quoting.name(schema) + ".",
            isVisible() ? "" : schema + ".",
            isTemporary() ? "pg_temp." : schema + ".");
    return prefixes.flatMap(prefix -> Stream.of(prefix + plain, prefix + quoted)).distinct();
  }

  /** Whether its name finds it without a schema. */
  boolean isVisible() {
    return schema.equals("public") || schema.equals("pg_catalog") || isTemporary();
  }

  boolean isTemporary() {
    return schema.equals(TEMPORARY_SCHEMA);
  }

  boolean isIn(String written) {
    return written.equals(schema) || (written.equals("pg_temp") && isTemporary());
  }

  /** The one that PostgreSQL would have for the primary key. */
  Optional<PgRelation> index() {
    return primaryKey()
        .map(
            key -> new PgRelation(indexOid(), schema, key.name(), "i", List.of(), rows, List.of()));
  }

  /** The one that PostgreSQL would have for the serial column. */
  Optional<PgRelation> sequence() {
    return new Table(0, name, columns, List.of())
        .withRules(rules)
        .sequence()
        .map(TableRule.Sequence::name)
        .map(
            it ->
                new PgRelation(FIRST_SEQUENCE_OID + oid, schema, it, "S", List.of(), 1, List.of()));
  }

  /** False for a materialised view that has yet to be refreshed. */
  boolean isPopulated() {
    return !kind.equals("m")
        || rules.stream().anyMatch(rule -> rule instanceof TableRule.View view && view.readable());
  }

  /** Tools take its values for feature ids, and neither load nor export them as a field. */
  Optional<TableRule.Key> primaryKey() {
    return rules.stream()
        .flatMap(
            rule ->
                rule instanceof TableRule.Key key && key.primary()
                    ? Stream.of(key)
                    : Stream.empty())
        .findAny();
  }

  /** Of the index that PostgreSQL would have for the primary key, by which drivers find that. */
  long indexOid() {
    return FIRST_INDEX_OID + oid;
  }

  /** The text of each comment, by the number of its column; 0 for the relation's own. */
  Map<Long, String> comments() {
    Map<Long, String> comments = new TreeMap<>();
    for (TableRule rule : rules) {
      if (rule instanceof TableRule.Comment(String column, String text)) {
        comments.put(column.isEmpty() ? 0 : numbers(List.of(column)).getFirst(), text);
      }
    }
    return comments;
  }

  List<Long> numbers(List<String> names) {
    return Column.positions(columns, names).stream().map(position -> position + 1L).toList();
  }

  boolean isTable() {
    return kind.equals("r");
  }
}
