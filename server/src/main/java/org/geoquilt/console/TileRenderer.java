package org.geoquilt.console;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.data.type.Geometries;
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
    Box own = new Reprojection().box(window, Geometries.WGS_84, place.srid());
    String source =
        " FROM %s WHERE %s && ST_MakeEnvelope(%s, %s, %s, %s, %d)"
            .formatted(
                layer.sql(),
                place.sql(),
                own.minX(),
                own.minY(),
                own.maxX(),
                own.maxY(),
                place.srid());
    int limit = place.points() ? MAX_POINTS : MAX_SHAPES;
    List<Object[]> rows =
        session.read("SELECT " + selection(window) + source + " LIMIT " + (limit + 1));
    return (rows.size() <= limit ? features(rows) : density(source)).toBytes();
  }

  private String lonLat() {
    MapLayer.Place place = layer.place();
    return Reprojection.isLonLat(place.srid())
        ? place.sql()
        : "ST_Transform(" + place.sql() + ", 4326)";
  }

  private String selection(Box window) {
    double tolerance = Math.min(window.maxX() - window.minX(), window.maxY() - window.minY());
    return "ST_Simplify(%s, %s, true)".formatted(lonLat(), tolerance * DETAIL)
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

  private VectorTile density(String source) {
    String point = layer.place().points() ? lonLat() : "ST_Centroid(" + lonLat() + ")";
    String sql =
        "SELECT floor(%s / %d), floor(%s / %d), count(*)%s GROUP BY 1, 2"
            .formatted(
                tile.xSql("ST_X(" + point + ")"),
                CELL,
                tile.ySql("ST_Y(" + point + ")"),
                CELL,
                source);
    GeometryFactory factory = Geometries.factory(0);
    Map<Long, List<Geometry>> squares = new TreeMap<>();
    for (Object[] cell : session.read(sql)) {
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
