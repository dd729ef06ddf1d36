package org.geoquilt.session.system;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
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
  /** Above the OIDs of types and views. */
  private static final long FIRST_TABLE_OID = 20_000;

  /** One of a relation's columns, numbered from 1. */
  record Attribute(PgRelation relation, int number, Column column) {}

  static PgRelation of(Table table) {
    return new PgRelation(
        FIRST_TABLE_OID + table.id(),
        "public",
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

  /** Whether its name finds it without a schema. */
  boolean isVisible() {
    return schema.equals("public") || schema.equals("pg_catalog");
  }

  /** The columns from which tools take feature ids: the primary key, or else the first serial. */
  List<Integer> key() {
    for (TableRule rule : rules) {
      if (rule instanceof TableRule.Key key && key.primary()) {
        return Column.positions(columns, key.columns()).stream().map(i -> i + 1).toList();
      }
    }
    return attributes()
        .filter(each -> each.column().serial())
        .limit(1)
        .map(Attribute::number)
        .toList();
  }

  boolean isTable() {
    return kind.equals("r");
  }
}
