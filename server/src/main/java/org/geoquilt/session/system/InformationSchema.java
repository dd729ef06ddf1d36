package org.geoquilt.session.system;

import static org.geoquilt.session.system.SystemView.row;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.geoquilt.catalog.Authority;
import org.geoquilt.catalog.SequenceOptions;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.data.format.TypeModifierText;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.type.TypeModifiers;
import org.geoquilt.session.system.PgRelation.Attribute;

/** The SQL standard's views of schemas, tables and columns. */
record InformationSchema(SystemCatalog database) {
  private static final String SCHEMA = "information_schema";

  List<SystemView> views() {
    return List.of(
        new SystemView(
            SCHEMA,
            "schemata",
            "catalog_name name, schema_name name",
            () -> database.schemas().keySet().stream().map(name -> row(database.name(), name))),
        new SystemView(
            SCHEMA,
            "tables",
            "table_catalog name, table_schema name, table_name name, table_type varchar",
            () -> relations().map(this::table)),
        new SystemView(
            SCHEMA,
            "columns",
            """
            table_catalog name, table_schema name, table_name name, column_name name,
            ordinal_position int4, column_default varchar, is_nullable varchar,
            data_type varchar, character_maximum_length int4, udt_name name,
            domain_schema name, domain_name name, is_identity varchar, identity_generation varchar,
            identity_start varchar, identity_increment varchar, identity_maximum varchar,
            identity_minimum varchar, identity_cycle varchar
            """,
            () -> relations().flatMap(PgRelation::attributes).map(this::column)));
  }

  /** The standard has no materialised views. */
  private Stream<PgRelation> relations() {
    return database.relations().stream()
        .filter(each -> !each.kind().equals("m"))
        .filter(each -> database.allows(each, Authority::hasAnyPrivilege));
  }

  private Object[] table(PgRelation table) {
    String type =
        !table.isTable() ? "VIEW" : table.isTemporary() ? "LOCAL TEMPORARY" : "BASE TABLE";
    return row(database.name(), table.schema(), table.name(), type);
  }

  private Object[] column(Attribute attribute) {
    Column column = attribute.column();
    Optional<SequenceOptions> identity = database.identityOf(attribute);
    boolean always =
        attribute.relation().rules().contains(new TableRule.Identity(column.name(), true));
    String type = column.type().element() == null ? column.type().sqlName() : "ARRAY";
    return row(
        database.name(),
        attribute.relation().schema(),
        attribute.relation().name(),
        column.name(),
        attribute.number(),
        attribute.relation().rules().stream()
                .anyMatch(
                    rule ->
                        rule instanceof TableRule.Generated how
                            && how.column().equals(column.name()))
            ? null
            : PgConstraints.expression(attribute),
        column.notNull() ? "NO" : "YES",
        column.type().isSpatial() || column.type() == Type.BOX2D ? "USER-DEFINED" : type,
        switch (TypeModifierText.parse(column)) {
          case TypeModifiers.Length length -> length.characters();
          case TypeModifiers.Padded padded -> padded.length().characters();
          default -> null;
        },
        CatalogType.name(column.type()),
        null,
        null,
        identity.isPresent() ? "YES" : "NO",
        identity.map(_ -> always ? "ALWAYS" : "BY DEFAULT").orElse(null),
        identity.map(options -> Long.toString(options.start())).orElse(null),
        identity.map(options -> Long.toString(options.increment())).orElse(null),
        identity.map(options -> Long.toString(options.max())).orElse(null),
        identity.map(options -> Long.toString(options.min())).orElse(null),
        identity.filter(SequenceOptions::cycle).isPresent() ? "YES" : "NO");
  }
}
