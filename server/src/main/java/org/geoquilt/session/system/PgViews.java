package org.geoquilt.session.system;

import static org.geoquilt.session.system.SystemView.row;

import java.util.List;
import java.util.stream.Stream;
import org.geoquilt.catalog.RelationKind;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Table;
import org.geoquilt.metadata.version.Oids;
import org.geoquilt.sql.planner.ViewText;

/** The catalogs that list views, and their definitions. */
record PgViews(SystemCatalog database) {
  List<SystemView> views() {
    return List.of(
        new SystemView(
            Schema.PG_CATALOG,
            "pg_views",
            "schemaname name, viewname name, viewowner name, definition text",
            () ->
                of(RelationKind.VIEW)
                    .map(
                        view ->
                            row(
                                database.schemaOf(view),
                                view.name(),
                                view.owningRole(),
                                query(view)))),
        new SystemView(
            Schema.PG_CATALOG,
            "pg_matviews",
            "schemaname name, matviewname name, matviewowner name, tablespace name=null, hasindexes bool, ispopulated bool, definition text",
            () -> of(RelationKind.MATERIALIZED_VIEW).map(this::materialized)),
        new SystemView(
            Schema.PG_CATALOG,
            "pg_rewrite",
            "oid oid, rulename name=_RETURN, ev_class oid, ev_type char=1, ev_enabled char=O, is_instead bool=t",
            () ->
                CatalogOids.numbered(
                    CatalogOids.REWRITE, stored().map(view -> row(Oids.shown(view.oid()))))),
        new SystemView(
            "information_schema",
            "views",
            """
            table_catalog name, table_schema name, table_name name, view_definition varchar,
            check_option varchar=NONE, is_updatable varchar=NO, is_insertable_into varchar=NO
            """,
            () ->
                of(RelationKind.VIEW)
                    .filter(database.authority()::hasAnyPrivilege)
                    .map(
                        view ->
                            row(
                                database.name(),
                                database.schemaOf(view),
                                view.name(),
                                query(view)))));
  }

  /** Returns the views of both kinds, in the order of {@code pg_rewrite}. */
  Stream<Table> stored() {
    return database.tables().stream()
        .map(database::stored)
        .filter(table -> table.view().isPresent());
  }

  private Stream<Table> of(RelationKind kind) {
    return stored().filter(view -> view.kind() == kind);
  }

  private Object[] materialized(Table view) {
    return row(
        database.schemaOf(view),
        view.name(),
        view.owningRole(),
        !view.indexes().isEmpty(),
        !view.awaitsRows(),
        query(view));
  }

  /**
   * Unlike {@link #definition}, this plans nothing, and so leaves the columns' names as written.
   */
  private String query(Table view) {
    return ViewText.current(view.view().orElseThrow(), database.namespace()) + ";";
  }

  /** Returns the value of {@code pg_get_viewdef}. */
  String definition(Table view) {
    return database.portable().ofView(view, database.qualifiesNames()) + ";";
  }
}
