package org.geoquilt.session.system;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.security.Accounts;
import org.geoquilt.session.state.TemporaryTables;
import org.geoquilt.sql.planner.VirtualTable;

/**
 * The system catalogs as one statement sees them. They list themselves too. The snapshot is asked
 * for only when rows need it.
 */
public final class SystemCatalog {
  private static final Map<String, Integer> SCHEMAS =
      Map.of("pg_catalog", 11, "public", 2200, "information_schema", 13_000, "system", 13_001);

  private static final int TEMPORARY_SCHEMA_OID = 16_398;
  private static final long FIRST_VIEW_OID = 17_000;

  private final String name;
  private final String user;
  private final Accounts accounts;
  private final Supplier<Snapshot> snapshot;
  private final TemporaryTables temporary;
  private final List<SystemView> views = new ArrayList<>();

  /** The session adds the views that only it can fill. */
  public SystemCatalog(
      String name,
      String user,
      Accounts accounts,
      Supplier<Snapshot> snapshot,
      TemporaryTables temporary,
      List<SystemView> ownViews) {
    this.name = name;
    this.user = user;
    this.accounts = accounts;
    this.snapshot = snapshot;
    this.temporary = temporary;
    views.addAll(ownViews);
    views.addAll(new PgCatalog(this).views());
    views.addAll(new PgConstraints(this).views());
    views.addAll(EmptyCatalogs.VIEWS);
    views.addAll(new InformationSchema(this).views());
    views.addAll(new PostgisViews(this).views());
    views.addAll(new RoleViews(accounts).views());
  }

  public Optional<VirtualTable> view(String schema, String view) {
    return views.stream()
        .filter(each -> each.name().equals(view) && each.schema().equals(schema))
        .findAny()
        .map(SystemView::table);
  }

  /** A function that reads the catalog, if there is one of this name. */
  public Optional<Expr> call(String function, List<Expr> arguments) {
    return Optional.ofNullable(new CatalogFunctions(this, arguments).call(function));
  }

  String name() {
    return name;
  }

  String user() {
    return user;
  }

  Accounts accounts() {
    return accounts;
  }

  /** As in PostgreSQL, that of temporary tables appears with the first of them. */
  Map<String, Integer> schemas() {
    Map<String, Integer> schemas = new HashMap<>(SCHEMAS);
    if (temporary.wereMade()) {
      schemas.put(PgRelation.TEMPORARY_SCHEMA, TEMPORARY_SCHEMA_OID);
    }
    return schemas;
  }

  /** Of the table or view with this id. */
  public static long oidOfTable(long id) {
    return PgRelation.FIRST_TABLE_OID + id;
  }

  static int oidOfSchema(String schema) {
    return SCHEMAS.getOrDefault(schema, TEMPORARY_SCHEMA_OID);
  }

  List<PgRelation> relations() {
    List<PgRelation> relations = new ArrayList<>();
    for (SystemView view : views) {
      long oid = FIRST_VIEW_OID + relations.size();
      relations.add(
          new PgRelation(oid, view.schema(), view.name(), "v", view.columns(), -1, List.of()));
    }
    relations.addAll(tables());
    return relations;
  }

  /** The relations with their indexes and sequences. */
  Stream<PgRelation> classes() {
    return relations().stream()
        .flatMap(each -> Stream.of(Optional.of(each), each.index(), each.sequence()))
        .flatMap(Optional::stream);
  }

  /** That of {@code pg_class} itself. */
  long classesOid() {
    return FIRST_VIEW_OID
        + views.stream().takeWhile(view -> !view.name().equals("pg_class")).count();
  }

  List<PgRelation> tables() {
    return snapshot.get().tables().stream()
        .map(table -> PgRelation.of(table, temporary.has(table)))
        .toList();
  }

  /** The columns of the stored tables. */
  Stream<PgRelation.Attribute> storedAttributes() {
    return tables().stream().flatMap(PgRelation::attributes);
  }

  Stream<PgRelation.Attribute> attributes() {
    return relations().stream().flatMap(PgRelation::attributes);
  }
}
