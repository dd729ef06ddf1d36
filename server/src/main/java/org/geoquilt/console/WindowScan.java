package org.geoquilt.console;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.geoquilt.crs.AddedDefinitions;
import org.geoquilt.crs.MapTracer;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.expression.function.spatial.TransformFunctions;
import org.geoquilt.geometry.Box;

/**
 * A scan for rows that show in a window of the map. A row's shape in degrees decides whether it
 * does. A box in the table's own system only spares work, and may be far too wide or missing.
 *
 * @param inDegrees turns a shape in SQL into what the window shows of it
 * @param filter makes the condition from a shape in SQL
 */
record WindowScan(UnaryOperator<String> inDegrees, UnaryOperator<String> filter) {
  /** Returns at least one scan. Together they find all the rows in the window. */
  static List<WindowScan> of(MapLayer.Place place, Box window, Reprojection reprojection) {
    return place.hasKnownSystem() && Reprojection.isLonLat(place.srid()) && !place.hasArcs()
        ? ofEachTurn(place, window)
        : List.of(tracing(place, window, reprojection));
  }

  /** Degrees need no tracing, and their index serves each turn of longitudes. */
  private static List<WindowScan> ofEachTurn(MapLayer.Place place, Box window) {
    List<WindowScan> scans = new ArrayList<>();
    scans.add(new WindowScan(shape -> shape, _ -> meets(place.sql(), window, place.srid())));
    Box stored = place.stored().extent();
    for (int turn : MapTracer.turnsInto(window, stored, place.srid())) {
      if (turn != 0) {
        Box box = new Box(window.minX() + turn, window.minY(), window.maxX() + turn, window.maxY());
        scans.add(
            new WindowScan(
                shape -> "ST_Translate(%s, %d, 0)".formatted(shape, -turn),
                _ -> meets(place.sql(), box, place.srid())));
      }
    }
    return scans;
  }

  private static WindowScan tracing(MapLayer.Place place, Box window, Reprojection reprojection) {
    UnaryOperator<String> traced =
        shape ->
            "pg_catalog.%s(%s, %s, %s, %s)"
                .formatted(
                    TransformFunctions.ON_MAP,
                    shape,
                    AddedDefinitions.CALL,
                    corners(window),
                    place.hasArcs());
    String near = near(place, window, reprojection);
    return new WindowScan(
        traced, shape -> near + " AND " + meets(traced.apply(shape), window, Geometries.WGS_84));
  }

  private static String near(MapLayer.Place place, Box window, Reprojection reprojection) {
    if (place.stored().extents().size() != 1) {
      return "true";
    }
    Map.Entry<Integer, Box> system = place.stored().extents().entrySet().iterator().next();
    Box extent = system.getValue();
    double bulge = place.hasArcs() ? place.stored().bulge() : 0;
    Box own = reprojection.preimage(window.widen(bulge, bulge), extent, system.getKey());
    if (own.isEmpty()) {
      return "false";
    }
    return own.equals(extent) ? "true" : meets(place.sql(), own, system.getKey());
  }

  /**
   * Returns a query.
   *
   * @param selection makes the select list from the shape in degrees
   * @param shape the table's column, or a point that stands for it
   */
  String select(UnaryOperator<String> selection, String shape, String table) {
    return "SELECT %s FROM %s WHERE %s"
        .formatted(selection.apply(inDegrees.apply(shape)), table, filter.apply(shape));
  }

  private static String meets(String shape, Box box, int srid) {
    return "%s && ST_MakeEnvelope(%s, %d)".formatted(shape, corners(box), srid);
  }

  private static String corners(Box box) {
    return "%s, %s, %s, %s".formatted(box.minX(), box.minY(), box.maxX(), box.maxY());
  }
}
