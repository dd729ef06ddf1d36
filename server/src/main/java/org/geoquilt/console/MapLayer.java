package org.geoquilt.console;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;
import org.geoquilt.catalog.Authority;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Privilege;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.format.ListedName;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.data.format.TypeModifierText;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.GeometryType;
import org.geoquilt.data.type.TypeModifiers;
import org.geoquilt.error.SqlException;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.session.Command;

/**
 * A table as the console shows it.
 *
 * @param name a {@link ListedName}
 * @param rows -1 if a policy hides some of them, and null for a view
 * @param revision changes whenever the rows that its viewer sees may have
 * @param place null if the table cannot be drawn
 */
record MapLayer(
    String name, Long rows, String revision, List<RunEvent.Heading> columns, Place place) {
  /** What a place's SRID says. It is 0 if only rows that may be hidden could tell it. */
  enum Systems {
    KNOWN,
    ONE_UNTOLD,
    SEVERAL_UNTOLD
  }

  /**
   * The column that a table is drawn by.
   *
   * @param extent in longitude and latitude
   * @param points whether it holds nothing else
   * @param areas whether it holds any polygon
   * @param systems it tells of hidden rows, and so stays on the server
   */
  record Place(
      RunEvent.Heading column,
      int srid,
      double[] extent,
      boolean points,
      boolean areas,
      @JsonIgnore Systems systems) {
    Place in(int known) {
      return new Place(column, known, extent, points, areas, Systems.KNOWN);
    }

    Box box() {
      return new Box(extent[0], extent[1], extent[2], extent[3]);
    }

    /** The column in SQL, as a geometry. */
    String sql() {
      return Quoting.nameIfNeeded(column.name())
          + (column.type().equals("geometry") ? "" : "::geometry");
    }
  }

  /** Fails with 42P01 unless a lasting table or view has this {@link ListedName}. */
  static MapLayer named(
      String text, Snapshot snapshot, Authority viewer, Reprojection reprojection) {
    Namespace namespace = snapshot.namespace();
    ListedName name = ListedName.parse(text);
    return namespace
        .schema(name.schemaOrPublic())
        .filter(schema -> !schema.isTemporary())
        .flatMap(schema -> namespace.relation(schema.oid(), name.name()))
        .flatMap(relation -> namespace.table(relation.oid()))
        .map(table -> of(table, snapshot, viewer, reprojection))
        .orElseThrow(() -> SqlException.noSuchTable(text));
  }

  /** Returns this layer with the SRID of the rows that the session sees, if those have just one. */
  MapLayer asSeenBy(ConsoleSession session) {
    if (place.systems() == Systems.KNOWN) {
      return this;
    }
    String srids = "ST_SRID(%1$s) FROM %2$s WHERE %1$s IS NOT NULL".formatted(place.sql(), sql());
    String ofAll = "SELECT DISTINCT " + srids;
    // Any row will do if all have one system. The viewer can read the logged text, so it is the
    // same.
    String query = place.systems() == Systems.ONE_UNTOLD ? "SELECT " + srids + " LIMIT 1" : ofAll;
    List<Object[]> seen =
        session.read(new Command(session.parse(query).getFirst().statement(), ofAll));
    Place placed =
        seen.size() > 1
            ? place
            : place.in(seen.isEmpty() ? 0 : ((Long) seen.getFirst()[0]).intValue());
    return new MapLayer(name, rows, revision, columns, placed);
  }

  /** Its name in SQL. */
  String sql() {
    ListedName parts = ListedName.parse(name);
    return parts.schema() == null ? Quoting.nameIfNeeded(name) : parts.sql();
  }

  static boolean isShown(Table table, Namespace namespace, Authority viewer) {
    return viewer.has(Privilege.SELECT, table) && viewer.canUse(namespace.schemaOf(table));
  }

  /** Fails with 42501 unless the table {@link #isShown}. */
  static MapLayer of(Table table, Snapshot snapshot, Authority viewer, Reprojection reprojection) {
    Namespace namespace = snapshot.namespace();
    if (!isShown(table, namespace, viewer)) {
      throw Authority.denied(table);
    }
    boolean hidesRows = viewer.isSubjectToPolicies(table);
    List<RunEvent.Heading> columns = table.columns().stream().map(JsonRows::heading).toList();
    int tiled = Column.tiledAmong(table.columns());
    Place place =
        tiled < 0
            ? null
            : hidesRows
                ? anywhere(table.columns().get(tiled), table.geometry())
                : place(columns.get(tiled), table.geometry(), reprojection);
    return new MapLayer(
        new ListedName(namespace.schemaOf(table).name(), table.name()).text(),
        table.storesRows() ? Long.valueOf(hidesRows ? -1 : table.rows()) : null,
        // A policy can read any table, and the table's own counters would count its hidden rows.
        hidesRows
            ? snapshot.version() + "." + viewer.hashCode()
            : table.id() + "." + table.committed().everAdded() + "." + table.rows(),
        columns,
        place);
  }

  /** The summary covers hidden rows too, so its viewer is told only what the column declares. */
  private static Place anywhere(Column column, GeometrySummary summary) {
    TypeModifiers.Shape declared =
        TypeModifierText.parse(column) instanceof TypeModifiers.Shape shape
            ? shape
            : new TypeModifiers.Shape(null, Dimensions.XY, 0);
    Systems untold = summary.srids().size() == 1 ? Systems.ONE_UNTOLD : Systems.SEVERAL_UNTOLD;
    Box world = MapTile.WORLD;
    double[] extent = {world.minX(), world.minY(), world.maxX(), world.maxY()};
    return new Place(
        JsonRows.heading(column),
        declared.srid(),
        extent,
        declared.kind() == GeometryType.POINT,
        declared.kind() == GeometryType.POLYGON || declared.kind() == GeometryType.MULTIPOLYGON,
        declared.srid() == 0 ? untold : Systems.KNOWN);
  }

  private static Place place(
      RunEvent.Heading column, GeometrySummary summary, Reprojection reprojection) {
    if (summary.srids().size() != 1) {
      return null;
    }
    int srid = summary.srids().iterator().next();
    try {
      Box box =
          wrapped(reprojection.box(summary.extent(), srid, Geometries.WGS_84))
              .intersection(MapTile.WORLD);
      double[] extent = {box.minX(), box.minY(), box.maxX(), box.maxY()};
      return box.isEmpty()
          ? null
          : new Place(
              column, srid, extent, summary.shapes() == 0, summary.area() > 0, Systems.KNOWN);
    } catch (SqlException _) {
      // Its reference system is unknown. It can be queried all the same.
      return null;
    }
  }

  /** Longitudes beyond the date line are drawn on its other side. */
  private static Box wrapped(Box box) {
    return box.minX() < -180 || box.maxX() > 180 ? new Box(-180, box.minY(), 180, box.maxY()) : box;
  }

  /** The names of the first few columns that are not spatial. */
  List<String> attributes(int limit) {
    return columns.stream()
        .filter(column -> !column.kind().equals("shape"))
        .map(RunEvent.Heading::name)
        .limit(limit)
        .toList();
  }
}
