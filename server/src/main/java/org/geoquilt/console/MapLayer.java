package org.geoquilt.console;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.geoquilt.catalog.Authority;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Privilege;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.VisibleSummaries;
import org.geoquilt.data.format.ListedName;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.data.format.TypeModifierText;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.GeometryType;
import org.geoquilt.data.type.TypeModifiers;
import org.geoquilt.error.SqlException;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.GeometrySummary;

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
  /**
   * The column that a table is drawn by.
   *
   * @param extent in longitude and latitude, roughly
   * @param points whether it holds nothing else
   * @param areas whether it holds any polygon
   * @param hasKnownSystem false if the rows have several, or only hidden rows could tell
   * @param stored describes all the rows. It tells of hidden rows, and so stays on the server
   * @param hidesStored whether the viewer must not see what is derived from that, such as a query
   */
  record Place(
      RunEvent.Heading column,
      int srid,
      double[] extent,
      boolean points,
      boolean areas,
      @JsonIgnore boolean hasKnownSystem,
      @JsonIgnore GeometrySummary stored,
      @JsonIgnore boolean hidesStored) {
    Box box() {
      return new Box(extent[0], extent[1], extent[2], extent[3]);
    }

    /** Whether it may have edges that are great circles. */
    boolean hasArcs() {
      return !points && !column.type().equals("geometry");
    }

    /** A point that stands for the row, in SQL. That of a geography is found on the sphere. */
    String middleSql() {
      if (points) {
        return sql();
      }
      return hasArcs()
          ? "ST_Centroid(%s, false)::geometry".formatted(Quoting.nameIfNeeded(column.name()))
          : "ST_Centroid(%s)".formatted(sql());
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
    Optional<GeometrySummary> summary = new VisibleSummaries(viewer, namespace).geometryOf(table);
    Place place =
        tiled < 0 || !table.columns().get(tiled).type().isSpatial()
            ? null
            : summary.isPresent()
                ? place(columns.get(tiled), summary.get(), reprojection)
                : anywhere(table.columns().get(tiled), table.geometry());
    return new MapLayer(
        new ListedName(namespace.schemaOf(table).name(), table.name()).text(),
        table.storesRows() ? Long.valueOf(hidesRows ? -1 : table.rows()) : null,
        // A policy can read any table, and the table's own counters would count its hidden rows.
        hidesRows
            ? snapshot.version() + "." + viewer.hashCode()
            : table.id() + "." + table.log().version() + "." + table.rows(),
        columns,
        place);
  }

  /** The summary covers hidden rows too, so its viewer is told only what the column declares. */
  private static Place anywhere(Column column, GeometrySummary summary) {
    TypeModifiers.Shape declared =
        TypeModifierText.parse(column) instanceof TypeModifiers.Shape shape
            ? shape
            : new TypeModifiers.Shape(null, Dimensions.XY, 0);
    Box world = MapTile.WORLD;
    double[] extent = {world.minX(), world.minY(), world.maxX(), world.maxY()};
    return new Place(
        JsonRows.heading(column),
        declared.srid(),
        extent,
        declared.kind() == GeometryType.POINT,
        declared.kind() == GeometryType.POLYGON || declared.kind() == GeometryType.MULTIPOLYGON,
        declared.srid() != 0,
        summary,
        /* hidesStored= */ true);
  }

  private static Place place(
      RunEvent.Heading column, GeometrySummary summary, Reprojection reprojection) {
    Box box = Box.EMPTY;
    try {
      for (Map.Entry<Integer, Box> system : summary.extents().entrySet()) {
        box = box.union(wrapped(reprojection.inDegrees(system.getValue(), system.getKey())));
      }
    } catch (SqlException _) {
      // A reference system is unknown. The table can be queried all the same.
      return null;
    }
    if (!box.intersects(MapTile.WORLD)) {
      return null;
    }
    box = box.intersection(MapTile.WORLD);
    boolean hasOneSystem = summary.srids().size() == 1;
    return new Place(
        column,
        hasOneSystem ? summary.srids().iterator().next() : 0,
        new double[] {box.minX(), box.minY(), box.maxX(), box.maxY()},
        summary.shapes() == 0,
        summary.area() > 0,
        hasOneSystem,
        summary,
        /* hidesStored= */ false);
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
