package org.geoquilt.console;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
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

  private static final Box LONGITUDES = new Box(-180, -90, 180, 90);

  byte[] draw() {
    if (layer.place() == null) {
      return new VectorTile("rows").toBytes();
    }
    session.execute(Command.parse("SET application_name = 'console map'").getFirst());
    Box window = tile.box(VectorTile.MARGIN).intersection(LONGITUDES);
    List<WindowScan> scans = WindowScan.of(layer.place(), window, session.reprojection());
    int limit = layer.place().points() ? MAX_POINTS : MAX_SHAPES;
    List<Object[]> rows =
        read(
            scans,
            scan ->
                scan.select(shape -> selection(shape, window), layer.place().sql(), layer.sql())
                    + " LIMIT "
                    + (limit + 1));
    return (rows.size() <= limit ? features(rows) : density(scans)).toBytes();
  }

  /**
   * The scans follow from the extent of all rows. So they are one query, and where some rows are
   * hidden its viewer, who can read the log, does not find their text there.
   */
  private List<Object[]> read(List<WindowScan> scans, Function<WindowScan, String> query) {
    String sql = scans.stream().map(query).collect(joining(") UNION ALL (", "(", ")"));
    String logged = layer.place().hidesStored() ? "-- a map tile of " + layer.sql() : sql;
    return session.read(new Command(session.parse(sql).getFirst().statement(), logged));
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
        drawn.add(tile.project(shape), properties);
      }
    }
    return drawn;
  }

  private String cellOf(String point) {
    return "floor(%s / %d), floor(%s / %d), count(*)"
        .formatted(tile.xSql("ST_X(" + point + ")"), CELL, tile.ySql("ST_Y(" + point + ")"), CELL);
  }

  private VectorTile density(List<WindowScan> scans) {
    String point = layer.place().middleSql();
    GeometryFactory factory = Geometries.factory(0);
    Map<Long, List<Geometry>> squares = new TreeMap<>();
    for (Object[] cell :
        read(scans, scan -> scan.select(this::cellOf, point, layer.sql()) + " GROUP BY 1, 2")) {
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
