package org.geoquilt.session.system;

import static org.geoquilt.session.system.SystemView.row;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.geoquilt.catalog.Policy;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.catalog.UserFunction;
import org.geoquilt.catalog.ViewSource;
import org.geoquilt.metadata.version.Oids;
import org.geoquilt.sql.parser.FunctionDefinition;
import org.geoquilt.sql.tree.TableName;

/**
 * {@code pg_depend}. From it {@code pg_dump} learns what to leave out and in which order to restore
 * the rest, and dbt which views a dropped table takes with it.
 */
record PgDependencies(SystemCatalog database) {
  private static final String NORMAL = "n";
  private static final String AUTOMATIC = "a";
  private static final String INTERNAL = "i";

  SystemView view() {
    return new SystemView(
        Schema.PG_CATALOG,
        "pg_depend",
        "classid oid, objid oid, objsubid int4=0, refclassid oid, refobjid oid, refobjsubid int4, deptype char",
        () ->
            Streams.concat(
                ofSequences(),
                ofRelations(),
                ofViews(),
                ofFunctions(),
                ofIndexes(),
                ofDefaults(),
                ofChecks(),
                ofPolicies(),
                ofExtension()));
  }

  /** The relation may also be a function. */
  private Object[] onRelation(long catalog, long object, long relation, String kind) {
    boolean isFunction = database.object(relation).orElse(null) instanceof UserFunction;
    return row(
        catalog, object, isFunction ? CatalogOids.PROCEDURE : CatalogOids.CLASS, relation, 0, kind);
  }

  private Stream<Object[]> ofSequences() {
    return database
        .ownedSequences()
        .map(
            each ->
                row(
                    CatalogOids.CLASS,
                    Oids.shown(each.sequence().oid()),
                    CatalogOids.CLASS,
                    Oids.shown(each.table().oid()),
                    each.table()
                        .columnIds()
                        .shown()
                        .ids()
                        .get(each.table().columns().indexOf(each.column())),
                    each.sequence().isOfIdentityColumn() ? INTERNAL : AUTOMATIC));
  }

  private Stream<Object[]> ofRelations() {
    return Stream.concat(database.tables().stream(), database.sequenceRelations())
        .map(
            each ->
                row(
                    CatalogOids.CLASS,
                    each.oid(),
                    CatalogOids.NAMESPACE,
                    database.oidOfSchema(each.schema()),
                    0,
                    NORMAL));
  }

  /** A function comes after what its body is bound to, and the table whose rows it returns. */
  private Stream<Object[]> ofFunctions() {
    List<Object[]> rows = new ArrayList<>();
    for (UserFunction function : database.namespace().functions()) {
      for (long source : oidsOf(function.sources())) {
        rows.add(onRelation(CatalogOids.PROCEDURE, Oids.shown(function.oid()), source, NORMAL));
      }
      if (database.portable().needsKeys(function)) {
        rows.addAll(
            onKeys(CatalogOids.PROCEDURE, Oids.shown(function.oid()), oidsOf(function.sources())));
      }
      TableName returned = FunctionDefinition.of(function).rowsOf();
      if (returned != null) {
        database.tables().stream()
            .filter(
                table ->
                    new TableName(table.schema(), table.name()).listed().equals(returned.listed()))
            .forEach(
                table ->
                    rows.add(
                        onRelation(
                            CatalogOids.PROCEDURE,
                            Oids.shown(function.oid()),
                            table.oid(),
                            NORMAL)));
      }
    }
    return rows.stream();
  }

  private Stream<Object[]> ofViews() {
    List<Object[]> rows = new ArrayList<>();
    List<Table> views = new PgViews(database).stored().toList();
    for (int position = 0; position < views.size(); position++) {
      Table view = views.get(position);
      long rule = CatalogOids.ofRow(CatalogOids.REWRITE, position);
      List<Long> read = oidsOf(view.view().orElseThrow().sources());
      rows.add(onRelation(CatalogOids.REWRITE, rule, Oids.shown(view.oid()), INTERNAL));
      read.forEach(source -> rows.add(onRelation(CatalogOids.REWRITE, rule, source, NORMAL)));
      if (database.portable().needsKeys(view)) {
        rows.addAll(onKeys(CatalogOids.REWRITE, rule, read));
      }
    }
    return rows.stream();
  }

  private List<Object[]> onKeys(long catalog, long object, List<Long> tables) {
    return new PgConstraints(database)
        .all().stream()
            .filter(key -> key.kind().equals("p") && tables.contains(key.table().oid()))
            .map(key -> row(catalog, object, CatalogOids.CONSTRAINT, key.oid(), 0, NORMAL))
            .toList();
  }

  private static List<Long> oidsOf(List<ViewSource> sources) {
    return sources.stream().map(source -> Oids.shown(source.oid())).distinct().toList();
  }

  private Stream<Object[]> ofIndexes() {
    List<PgConstraints.Listed> constraints = new PgConstraints(database).all();
    return Streams.concat(
        constraints.stream()
            .map(
                each ->
                    onRelation(CatalogOids.CONSTRAINT, each.oid(), each.table().oid(), AUTOMATIC)),
        constraints.stream()
            .filter(each -> each.index() != 0)
            .map(
                each ->
                    row(
                        CatalogOids.CLASS,
                        each.index(),
                        CatalogOids.CONSTRAINT,
                        each.oid(),
                        0,
                        INTERNAL)),
        new PgIndexes(database)
            .all()
            .filter(each -> !(each.rule() instanceof TableRule.Key key && key.constraint()))
            .map(each -> onRelation(CatalogOids.CLASS, each.oid(), each.table().oid(), AUTOMATIC)));
  }

  private Stream<Object[]> ofDefaults() {
    List<Object[]> rows = new ArrayList<>();
    List<PgRelation.Attribute> columns = new PgConstraints(database).withDefaults().toList();
    for (int position = 0; position < columns.size(); position++) {
      PgRelation.Attribute column = columns.get(position);
      long oid = CatalogOids.ofRow(CatalogOids.DEFAULT, position);
      rows.add(
          row(
              CatalogOids.DEFAULT,
              oid,
              CatalogOids.CLASS,
              column.relation().oid(),
              column.number(),
              AUTOMATIC));
      database.stored(column.relation()).rules(TableRule.Default.class).stream()
          .filter(rule -> rule.column().equals(column.column().name()))
          .flatMap(rule -> Stream.concat(rule.sequences().stream(), tablesOf(rule)))
          .forEach(
              used -> rows.add(onRelation(CatalogOids.DEFAULT, oid, Oids.shown(used), NORMAL)));
    }
    return rows.stream();
  }

  private Stream<Object[]> ofChecks() {
    List<Object[]> rows = new ArrayList<>();
    for (PgConstraints.Listed check : new PgConstraints(database).all()) {
      database.stored(check.table()).rules(TableRule.Check.class).stream()
          .filter(rule -> rule.name().equals(check.name()))
          .flatMap(this::tablesOf)
          .forEach(
              used ->
                  rows.add(
                      onRelation(CatalogOids.CONSTRAINT, check.oid(), Oids.shown(used), NORMAL)));
    }
    return rows.stream();
  }

  private Stream<Long> tablesOf(TableRule rule) {
    return RuleConstants.tablesOf(rule, database.namespace()).stream().map(Table::oid).distinct();
  }

  private Stream<Object[]> ofPolicies() {
    List<Object[]> rows = new ArrayList<>();
    int position = 0;
    for (PgRelation table : database.tables()) {
      for (Policy policy : database.stored(table).protection().policies()) {
        long oid = CatalogOids.ofRow(CatalogOids.POLICY, position++);
        rows.add(onRelation(CatalogOids.POLICY, oid, table.oid(), AUTOMATIC));
        oidsOf(policy.sources())
            .forEach(source -> rows.add(onRelation(CatalogOids.POLICY, oid, source, NORMAL)));
      }
    }
    return rows.stream();
  }

  /** All that is built in, and is not PostgreSQL's, counts as PostGIS's, so that no dump has it. */
  private Stream<Object[]> ofExtension() {
    return Streams.concat(
        Stream.of(
            member(CatalogOids.NAMESPACE, database.oidOfSchema("system")),
            member(CatalogOids.PROCEDURE, PgTypes.POSTGIS_VERSION_OID)),
        CatalogType.ALL.stream()
            .filter(PgTypes::isOfExtension)
            .map(type -> member(CatalogOids.TYPE, type.oid())),
        database.relations().stream()
            .filter(
                each ->
                    PostgisViews.isListOfSystems(each)
                        || ((each.isIn("system") || each.isIn(TableName.PUBLIC))
                            && database.object(each.oid()).isEmpty()))
            .map(each -> member(CatalogOids.CLASS, each.oid())));
  }

  private static Object[] member(long catalog, long object) {
    return row(catalog, object, CatalogOids.EXTENSION, PostgisViews.EXTENSION_OID, 0, "e");
  }
}
