package org.geoquilt.session.system;

import static org.geoquilt.session.system.SystemView.row;

import com.google.common.collect.Streams;
import java.util.List;
import java.util.Map;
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

/** The SQL standard's views of schemas, tables, columns and constraints. */
record InformationSchema(SystemCatalog database) {
  static final String SCHEMA = "information_schema";
  private static final String OF_CONSTRAINT =
      """
      constraint_catalog name, constraint_schema name, constraint_name name,
      table_catalog name, table_schema name, table_name name,
      """;
  private static final Map<String, String> CONSTRAINT_TYPES =
      Map.of("p", "PRIMARY KEY", "u", "UNIQUE", "c", "CHECK");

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
            identity_minimum varchar, identity_cycle varchar, numeric_precision int4,
            numeric_precision_radix int4, numeric_scale int4, datetime_precision int4,
            udt_catalog name, udt_schema name, collation_name name, is_generated varchar,
            generation_expression varchar
            """,
            () -> relations().flatMap(PgRelation::attributes).map(this::column)),
        new SystemView(
            SCHEMA,
            "table_constraints",
            OF_CONSTRAINT
                + "constraint_type varchar, is_deferrable varchar=NO, initially_deferred varchar=NO",
            () -> constraints().map(each -> ofConstraint(each, CONSTRAINT_TYPES.get(each.kind())))),
        new SystemView(
            SCHEMA,
            "key_column_usage",
            OF_CONSTRAINT
                + "column_name name, ordinal_position int4, position_in_unique_constraint int4=null",
            this::keyColumns),
        new SystemView(
            SCHEMA,
            "constraint_column_usage",
            OF_CONSTRAINT + "column_name name",
            () ->
                constraints()
                    .flatMap(
                        each -> each.columns().stream().map(column -> ofConstraint(each, column)))),
        new SystemView(
            SCHEMA,
            "referential_constraints",
            """
            constraint_catalog name, constraint_schema name, constraint_name name,
            unique_constraint_catalog name, unique_constraint_schema name,
            unique_constraint_name name, update_rule varchar, delete_rule varchar
            """,
            Stream::empty));
  }

  private Stream<PgConstraints.Listed> constraints() {
    return new PgConstraints(database)
        .all().stream().filter(each -> database.allows(each.table(), Authority::hasAnyPrivilege));
  }

  private Stream<Object[]> keyColumns() {
    return constraints()
        .filter(key -> key.index() != 0)
        .flatMap(
            key ->
                Streams.mapWithIndex(
                    key.columns().stream(), (column, at) -> ofConstraint(key, column, at + 1)));
  }

  private Object[] ofConstraint(PgConstraints.Listed constraint, Object... more) {
    PgRelation table = constraint.table();
    return Stream.concat(
            Stream.of(
                database.name(),
                table.schema(),
                constraint.name(),
                database.name(),
                table.schema(),
                table.name()),
            Stream.of(more))
        .toArray();
  }

  /** The digits of a number, and those after its point. Each is null where it does not apply. */
  private record Precision(Integer digits, Integer radix, Integer scale) {
    static Precision of(Column column) {
      return switch (column.type()) {
        case SMALLINT, INTEGER, BIGINT ->
            new Precision(Byte.SIZE * CatalogType.length(column.type()), 2, 0);
        case REAL -> new Precision(Float.PRECISION, 2, null);
        case DOUBLE -> new Precision(Double.PRECISION, 2, null);
        case NUMERIC ->
            TypeModifierText.parse(column) instanceof TypeModifiers.Precision given
                ? new Precision(given.digits(), 10, given.scale())
                : new Precision(null, 10, null);
        default -> new Precision(null, null, null);
      };
    }
  }

  private static Integer decimalsOfSeconds(Column column) {
    return switch (column.type()) {
      case DATE -> 0;
      case TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL ->
          TypeModifierText.parse(column) instanceof TypeModifiers.Fraction given
              ? given.decimals()
              : 6;
      default -> null;
    };
  }

  static String dataType(Type type) {
    return type.element() != null
        ? "ARRAY"
        : PgTypes.isOfExtension(type) ? "USER-DEFINED" : type.sqlName();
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
    boolean generated = attribute.isGenerated();
    Precision precision = Precision.of(column);
    return row(
        database.name(),
        attribute.relation().schema(),
        attribute.relation().name(),
        column.name(),
        attribute.number(),
        generated ? null : PgConstraints.expression(attribute),
        column.notNull() ? "NO" : "YES",
        dataType(column.type()),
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
        identity.filter(SequenceOptions::cycle).isPresent() ? "YES" : "NO",
        precision.digits(),
        precision.radix(),
        precision.scale(),
        decimalsOfSeconds(column),
        database.name(),
        PgTypes.schemaOf(column.type()),
        column.collated() ? "C" : null,
        generated ? "ALWAYS" : "NEVER",
        generated ? PgConstraints.expression(attribute) : null);
  }
}
