package org.geoquilt.session.system;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.catalog.ColumnIds;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Sequence;
import org.geoquilt.catalog.SequencePosition;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.metadata.version.Oids;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.planner.PortableText;
import org.geoquilt.sql.tree.TableName;

/** A stored table or a view, as {@code pg_class} lists it. The kind is its {@code relkind}. */
record PgRelation(
    long oid,
    String schema,
    String name,
    String kind,
    List<Column> columns,
    long rows,
    List<TableRule> rules,
    ColumnIds columnNumbers) {
  PgRelation(
      long oid,
      String schema,
      String name,
      String kind,
      List<Column> columns,
      long rows,
      List<TableRule> rules) {
    this(oid, schema, name, kind, columns, rows, rules, ColumnIds.ofNew(columns.size()));
  }

  /** One of a relation's columns, numbered from 1. */
  record Attribute(PgRelation relation, int number, Column column) {
    boolean isGenerated() {
      return relation.rules().stream()
          .anyMatch(
              rule ->
                  rule instanceof TableRule.Generated how && how.column().equals(column.name()));
    }
  }

  static PgRelation of(Table table, String schema) {
    return new PgRelation(
        Oids.shown(table.oid()),
        schema,
        table.name(),
        table.kind().code(),
        table.columns(),
        table.rows(),
        table.rules(),
        table.columnIds().shown());
  }

  static PgRelation of(Sequence sequence, String schema) {
    return new PgRelation(
        Oids.shown(sequence.oid()),
        schema,
        sequence.name(),
        sequence.kind().code(),
        SequencePosition.COLUMNS,
        1,
        List.of());
  }

  /** Returns the relation with a schema before each name of the schema public in its rules. */
  PgRelation qualified(PortableText text) {
    UnaryOperator<String> qualify = sql -> text.ofExpression(sql, new TableName(schema, name));
    return new PgRelation(
        oid,
        schema,
        name,
        kind,
        columns,
        rows,
        rules.stream().map(rule -> qualified(rule, qualify)).toList(),
        columnNumbers);
  }

  private TableRule qualified(TableRule rule, UnaryOperator<String> qualify) {
    return switch (rule) {
      case TableRule.Check check ->
          new TableRule.Check(check.name(), qualify.apply(check.condition()));
      case TableRule.Default value ->
          new TableRule.Default(value.column(), qualify.apply(withType(value)));
      case TableRule.Generated value ->
          new TableRule.Generated(value.column(), qualify.apply(value.value()));
      case TableRule.PlainIndex index -> {
        List<TableRule.PlainIndex.Element> elements = new ArrayList<>(index.elements());
        elements.replaceAll(
            each ->
                new TableRule.PlainIndex.Element(
                    qualify.apply(each.expression()), PortableText.ofIndexOptions(each.options())));
        yield new TableRule.PlainIndex(
            index.name(),
            index.method(),
            elements,
            index.included(),
            qualify.apply(index.predicate()),
            index.oid());
      }
      default -> rule;
    };
  }

  /** A lone literal is shown with a cast to its column's type, which may need a schema too. */
  private String withType(TableRule.Default value) {
    Column column = columns.get(Column.positions(columns, List.of(value.column())).getFirst());
    return PgConstraints.shown(Lexer.tokens(value.value()), column);
  }

  Stream<Attribute> attributes() {
    return IntStream.range(0, columns.size())
        .mapToObj(index -> new Attribute(this, columnNumbers.ids().get(index), columns.get(index)));
  }

  /** Returns an attribute for each dropped column, since pg_dump refuses a gap in the numbers. */
  Stream<Attribute> droppedAttributes() {
    return IntStream.rangeClosed(1, columnNumbers.last())
        .filter(number -> !columnNumbers.ids().contains(number))
        .mapToObj(
            number ->
                new Attribute(
                    this,
                    number,
                    new Column("........pg.dropped." + number + "........", Type.INTEGER)));
  }

  /** As a {@code regclass} prints, so that SQL can be made of it. */
  String sqlName(boolean isVisible) {
    return (isVisible ? "" : Quoting.nameIfNeeded(schema) + ".") + Quoting.nameIfNeeded(name);
  }

  String qualifiedName() {
    return (isTemporary() ? "pg_temp" : Quoting.nameIfNeeded(schema))
        + "."
        + Quoting.nameIfNeeded(name);
  }

  /** The usual ways to write its name. */
  Stream<String> spellings(boolean isVisible) {
    String plain = Quoting.nameIfNeeded(name);
    String quoted = Quoting.name(name);
    Stream<String> prefixes =
        Stream.of(
            Quoting.nameIfNeeded(schema) + ".",
            Quoting.name(schema) + ".",
            isVisible ? "" : Quoting.name(schema) + ".",
            isTemporary() ? "pg_temp." : Quoting.name(schema) + ".");
    return prefixes.flatMap(prefix -> Stream.of(prefix + plain, prefix + quoted)).distinct();
  }

  boolean isTemporary() {
    return schema.startsWith(Schema.OWN_TEMPORARY);
  }

  boolean isIn(String written) {
    return written.equals(schema) || (written.equals("pg_temp") && isTemporary());
  }

  List<TableRule.Indexed> indexRules() {
    return rules.stream()
        .filter(TableRule.Indexed.class::isInstance)
        .map(TableRule.Indexed.class::cast)
        .toList();
  }

  /** False for a materialised view that has yet to be refreshed. */
  boolean isPopulated() {
    return !kind.equals("m")
        || rules.stream().anyMatch(rule -> rule instanceof TableRule.View view && view.readable());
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
    return Column.positions(columns, names).stream()
        .map(position -> (long) columnNumbers.ids().get(position))
        .toList();
  }

  boolean isTable() {
    return kind.equals("r");
  }
}
