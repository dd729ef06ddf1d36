package org.geoquilt.session.system;

import static org.geoquilt.session.system.SystemView.row;

import com.google.common.collect.Streams;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.geoquilt.catalog.Protection;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.metadata.version.Oids;
import org.geoquilt.session.system.PgRelation.Attribute;
import org.geoquilt.sql.planner.RowIdColumn;
import org.geoquilt.sql.tree.TableName;

/** The tables of {@code pg_catalog} that have rows, with the columns that tools read. */
record PgCatalog(SystemCatalog database) {

  List<SystemView> views() {
    return List.of(
        view(
            "pg_namespace",
            "oid oid, nspname name, nspowner oid, nspacl _text",
            () ->
                database.schemas().entrySet().stream()
                    .map(
                        e ->
                            row(
                                e.getValue(),
                                e.getKey(),
                                rights().owner(e.getValue()),
                                rights().acl(e.getValue())))),
        view(
            "pg_class",
            """
            oid oid, relname name, relnamespace oid, reltype oid=0, reloftype oid=0,
            relowner oid, relam oid, relfilenode oid, reltablespace oid=0, relpages int4=0, reltuples float4,
            reltoastrelid oid=0, relhasindex bool, relisshared bool=f, relpersistence char,
            relkind char, relnatts int2, relchecks int2, relhasrules bool=f,
            relhastriggers bool=f, relhassubclass bool=f, relrowsecurity bool,
            relforcerowsecurity bool, relispopulated bool, relreplident char=d,
            relispartition bool=f, relacl _text, reloptions _text, relpartbound text=null,
            relallvisible int4=0, relfrozenxid oid=0, relminmxid oid=0
            """,
            () ->
                Stream.concat(
                    Stream.concat(database.relations().stream(), database.sequenceRelations())
                        .map(each -> relation(each, 0)),
                    new PgIndexes(database)
                        .all()
                        .map(each -> relation(each.relation(), each.methodOid())))),
        view(
            "pg_attribute",
            """
            attrelid oid, attname name, atttypid oid, attstattarget int4=-1, attlen int2,
            attnum int2, attndims int4=0, atttypmod int4, attstorage char=p, attcompression char=,
            attnotnull bool, atthasdef bool, atthasmissing bool=f, attidentity char,
            attgenerated char, attisdropped bool, attislocal bool=t, attinhcount int4=0,
            attcollation oid, attacl _text, attoptions _text=null, attfdwoptions _text=null,
            attalign char=i, attmissingval _text=null
            """,
            this::attributes),
        view(
            "pg_description",
            "objoid oid, classoid oid, objsubid int4, description text",
            this::descriptions),
        view(
            "pg_database",
            """
            oid oid=5, datname name, datdba oid=10, encoding int4=6, datlocprovider char=c,
            datistemplate bool=f, datallowconn bool=t, datconnlimit int4=-1, dattablespace oid=1663,
            datcollate text=C, datctype text=C, daticulocale text=null, datacl _text=null,
            datfrozenxid oid=0, datminmxid oid=0, datcollversion text=null
            """,
            () -> Stream.<Object[]>of(row(database.name()))),
        view(
            "pg_tablespace",
            "oid oid=1663, spcname name, spcowner oid=10, spcacl _text=null, spcoptions _text=null",
            () -> Stream.<Object[]>of(row("pg_default"))),
        view(
            "pg_tables",
            "schemaname name, tablename name, tableowner name, rowsecurity bool",
            () ->
                database.tables().stream()
                    .filter(PgRelation::isTable)
                    .map(
                        table ->
                            row(
                                table.schema(),
                                table.name(),
                                database.object(table.oid()).orElseThrow().owningRole(),
                                rights().has(table.oid(), Protection.Option.ROW_SECURITY)))),
        view(
            "pg_stat_user_tables",
            "relid oid, schemaname name, relname name, n_live_tup int8, n_dead_tup int8=0",
            () ->
                database.tables().stream()
                    .filter(table -> !table.kind().equals("v"))
                    .map(
                        table ->
                            row(
                                table.oid(),
                                table.schema(),
                                table.name(),
                                mayCount(table) ? table.rows() : null))));
  }

  private Stream<Object[]> descriptions() {
    Object[] ofPublic =
        row(
            database.oidOfSchema(TableName.PUBLIC),
            CatalogOids.NAMESPACE,
            0,
            "standard public schema");
    return Streams.concat(
        Stream.<Object[]>of(ofPublic),
        new PgFunctions(database)
            .commented()
            .map(each -> row(Oids.shown(each.oid()), CatalogOids.PROCEDURE, 0, each.comment())),
        database.tables().stream()
            .flatMap(
                table ->
                    table.comments().entrySet().stream()
                        .map(
                            each ->
                                row(
                                    table.oid(),
                                    CatalogOids.CLASS,
                                    each.getKey(),
                                    each.getValue()))));
  }

  /** A system column, which tools skip by its negative number unless they ask for it by name. */
  private Stream<Attribute> rowIds() {
    Column rowId = new Column(RowIdColumn.CTID, Type.BIGINT);
    return database.tables().stream()
        .filter(table -> !table.kind().equals("v"))
        .filter(table -> table.columns().stream().noneMatch(c -> c.name().equals(rowId.name())))
        .map(table -> new Attribute(table, -1, rowId));
  }

  private static SystemView view(String name, String layout, Supplier<Stream<Object[]>> rows) {
    return new SystemView("pg_catalog", name, layout, rows);
  }

  private PrivilegeViews rights() {
    return new PrivilegeViews(database);
  }

  private boolean mayCount(PgRelation relation) {
    return database.allows(relation, (_, stored) -> database.mayCount(stored));
  }

  private Object[] relation(PgRelation relation, long method) {
    return row(
        relation.oid(),
        relation.name(),
        database.oidOfSchema(relation.schema()),
        rights().owner(relation.oid()),
        method,
        relation.kind().equals("v") ? 0 : relation.oid(),
        mayCount(relation) ? (double) (float) relation.rows() : -1.0,
        !relation.indexRules().isEmpty(),
        relation.isTemporary() ? "t" : "p",
        relation.kind(),
        relation.columnNumbers().last(),
        relation.rules().stream().filter(TableRule.Check.class::isInstance).count(),
        rights().has(relation.oid(), Protection.Option.ROW_SECURITY),
        rights().has(relation.oid(), Protection.Option.FORCE_ROW_SECURITY),
        relation.isPopulated(),
        rights().acl(relation.oid()),
        rights().options(relation.oid()));
  }

  private Stream<Object[]> attributes() {
    return Stream.concat(
        Stream.concat(database.attributes(), rowIds()).map(each -> attribute(each, false)),
        database.tables().stream()
            .flatMap(PgRelation::droppedAttributes)
            .map(each -> attribute(each, true)));
  }

  private Object[] attribute(Attribute attribute, boolean dropped) {
    Column column = attribute.column();
    List<TableRule> rules = attribute.relation().rules();

    return row(
        attribute.relation().oid(),
        column.name(),
        dropped ? 0 : column.type().oid(),
        CatalogType.length(column.type()),
        attribute.number(),
        CatalogType.modifier(column),
        column.notNull(),
        PgConstraints.expression(attribute) != null,
        rules.contains(new TableRule.Identity(column.name(), true))
            ? "a"
            : rules.contains(new TableRule.Identity(column.name(), false)) ? "d" : "",
        attribute.isGenerated() ? "s" : "",
        dropped,
        column.collated() ? PgTypes.C_COLLATION_OID : 0,
        rights().acl(attribute));
  }
}
