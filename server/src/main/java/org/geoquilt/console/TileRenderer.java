package org.geoquilt.console;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.geoquilt.crs.CrsTables;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.error.SqlException;
import org.geoquilt.geometry.Box;
import org.geoquilt.session.Command;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;

/**
 * One table on one map tile. If its rows there are few, they form the layer {@code rows}, with
 * their first attributes as text. If not, the workers count them on a grid, and the layer is {@code
 * density}: for each power of two, the cells with {@code at_least} so many rows.
 */
record TileRenderer(ConsoleSession session, MapLayer layer, MapTile tile) {
  static final int MAX_POINTS = 4000;
  private static final int MAX_SHAPES = 20_000;
  private static final int MAX_ATTRIBUTES = 12;
  private static final int MAX_ATTRIBUTE_LENGTH = 100;

  /** The side of a cell in the tile's units: four pixels, of 512. */
  private static final int CELL = 32;

  /** Shapes are simplified by this part of the window's width, which is less than a pixel. */
  private static final double DETAIL = 1.0 / 1024;

  private static final String EACH_IN_DEGREES =
      "ST_Transform(ST_SetSRID(%1$s, coalesce(nullif(ST_SRID(%1$s), 0), 4326)), 4326)";

  byte[] draw() {
    MapLayer.Place place = layer.place();
    // The extent of a projected table is only estimated in degrees, hence the slack.
    Box window =
        place == null
            ? Box.EMPTY
            : tile.box(VectorTile.MARGIN).intersection(place.box().widen(1, 1));
    if (window.isEmpty()) {
      return new VectorTile("rows").toBytes();
    }
    session.execute(Command.parse("SET application_name = 'console map'").getFirst());
    return new TileRenderer(session, layer.asSeenBy(session), tile).draw(window);
  }

  private byte[] draw(Box window) {
    int limit = layer.place().points() ? MAX_POINTS : MAX_SHAPES;
    List<Object[]> rows = read(window, shape -> selection(shape, window), "LIMIT " + (limit + 1));
    return (rows.size() <= limit ? features(rows) : density(window)).toBytes();
  }

  /**
   * Reads the rows in a window, and those whose longitudes are one turn beyond it.
   *
   * @param selection makes the select list from a row's shape, in the window's degrees
   */
  private List<Object[]> read(Box window, UnaryOperator<String> selection, String end) {
    MapLayer.Place place = layer.place();
    boolean wraps =
        (place.srid() == 0 || CrsTables.isInDegrees(place.srid()))
            && place.box().maxX() - place.box().minX() >= 360;
    List<Object[]> rows = new ArrayList<>();
    for (int turn : wraps ? List.of(0, 360, -360) : List.of(0)) {
      rows.addAll(
          session.read(
              "SELECT %s FROM %s WHERE %s %s"
                  .formatted(
                      selection.apply(lonLat(turn)), layer.sql(), within(window, turn), end)));
    }
    return rows;
  }

  private String within(Box window, int turn) {
    MapLayer.Place place = layer.place();
    if (place.systems() != MapLayer.Systems.KNOWN) {
      return meets(lonLat(turn), window, 0, Geometries.WGS_84);
    }
    try {
      Box own = session.reprojection().box(window, Geometries.WGS_84, place.srid());
      return meets(place.sql(), own, turn, place.srid());
    } catch (SqlException _) {
      // The window reaches beyond what the projection can show.
      return meets(lonLat(0), window, 0, Geometries.WGS_84);
    }
  }

  private static String meets(String shape, Box box, int turn, int srid) {
    return "%s && ST_MakeEnvelope(%s, %s, %s, %s, %d)"
        .formatted(shape, box.minX() + turn, box.minY(), box.maxX() + turn, box.maxY(), srid);
  }

  private String lonLat(int turn) {
    MapLayer.Place place = layer.place();
    String column =
        place.systems() == MapLayer.Systems.KNOWN
            ? place.sql()
            : EACH_IN_DEGREES.formatted(place.sql());
    String shape = turn == 0 ? column : "ST_Translate(%s, %d, 0)".formatted(column, -turn);
    return Reprojection.isLonLat(place.srid()) ? shape : "ST_Transform(" + shape + ", 4326)";
  }

  private String selection(String shape, Box window) {
    double tolerance = Math.min(window.maxX() - window.minX(), window.maxY() - window.minY());
    return "ST_Simplify(%s, %s, true)".formatted(shape, tolerance * DETAIL)
        + layer.attributes(MAX_ATTRIBUTES).stream()
            .map(
                name ->
                    ", left(%s::text, %d)"
                        .formatted(Quoting.nameIfNeeded(name), MAX_ATTRIBUTE_LENGTH))
            .collect(joining());
  }

  private VectorTile features(List<Object[]> rows) {
    VectorTile drawn = new VectorTile("rows");
    List<String> names = layer.attributes(MAX_ATTRIBUTES);
    for (Object[] row : rows) {
      Map<String, String> properties = new LinkedHashMap<>();
      for (int at = 0; at < names.size(); at++) {
        if (row[at + 1] instanceof String value) {
          properties.put(names.get(at), value);
        }
      }
      if (row[0] instanceof Geometry shape) {
        drawn.add(Geometries.move(shape, 0, this::project), properties);
      }
    }
    return drawn;
  }

  private void project(double[] place) {
    place[0] = tile.x(place[0]);
    place[1] = tile.y(place[1]);
  }

  private String cellOf(String shape) {
    String point = layer.place().points() ? shape : "ST_Centroid(" + shape + ")";
    return "floor(%s / %d), floor(%s / %d), count(*)"
        .formatted(tile.xSql("ST_X(" + point + ")"), CELL, tile.ySql("ST_Y(" + point + ")"), CELL);
  }

  private VectorTile density(Box window) {
    GeometryFactory factory = Geometries.factory(0);
    Map<Long, List<Geometry>> squares = new TreeMap<>();
    for (Object[] cell : read(window, this::cellOf, "GROUP BY 1, 2")) {
      double x = (Double) cell[0] * CELL;
      double y = (Double) cell[1] * CELL;
      squares
          .computeIfAbsent(Long.highestOneBit((Long) cell[2]), _ -> new ArrayList<>())
          .add(factory.toGeometry(new Envelope(x, x + CELL, y, y + CELL)));
    }
    VectorTile drawn = new VectorTile("density");
    squares.forEach(
        (rows, alike) ->
            drawn.add(factory.buildGeometry(alike), Map.of("at_least", rows.toString())));
    return drawn;
  }
}
