package org.geoquilt.console;

import static java.util.stream.Collectors.joining;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.geometry.Box;

/** A query to begin with, made from whatever tables there are. */
record ExampleQuery(String title, String sql) {
  /** So many cells of the grid lie along the longer side of a table. */
  private static final int GRID_CELLS = 100;

  /** In degrees: about ten metres. */
  private static final double SMALLEST_CELL = 1e-4;

  /** It needs the role of a reader. */
  static final ExampleQuery WORKERS =
      new ExampleQuery(
          "How the work is spread",
          """
          SELECT name, state, tiles, round(weight) AS weight, bytes
          FROM system.workers
          ORDER BY name;\
          """);

  static List<ExampleQuery> over(List<MapLayer> tables) {
    List<MapLayer> drawn =
        tables.stream()
            .filter(table -> table.place() != null)
            .sorted(Comparator.comparingLong(MapLayer::rows).reversed())
            .toList();
    List<ExampleQuery> examples = new ArrayList<>();
    if (!drawn.isEmpty()) {
      MapLayer main =
          drawn.stream().filter(t -> t.place().points()).findFirst().orElse(drawn.getFirst());
      examples.addAll(joins(main, drawn.stream().filter(table -> canJoin(main, table)).toList()));
      if (main.place().points()
          && main.place().hasKnownSystem()
          && Reprojection.isLonLat(main.place().srid())) {
        examples.add(grid(main));
      }
      examples.add(sample(drawn.getLast()));
    }
    return examples;
  }

  private static boolean canJoin(MapLayer main, MapLayer other) {
    return !other.name().equals(main.name())
        && other.place().areas()
        && main.place().hasKnownSystem()
        && other.place().hasKnownSystem()
        && other.place().srid() == main.place().srid()
        && !other.attributes(1).isEmpty();
  }

  /** The areas come largest table first. */
  private static List<ExampleQuery> joins(MapLayer main, List<MapLayer> areas) {
    List<ExampleQuery> examples = new ArrayList<>();
    if (areas.size() > 1) {
      examples.add(threeWay(main, areas.getFirst(), areas.getLast()));
      examples.add(overlay(areas.get(areas.size() - 2), areas.getLast()));
    }
    if (!areas.isEmpty()) {
      examples.add(count(main, areas.getLast()));
      if (main.place().srid() == Geometries.WGS_84) {
        examples.add(near(main, areas.get(areas.size() / 2)));
      }
    }
    return examples;
  }

  private static ExampleQuery threeWay(MapLayer main, MapLayer areas, MapLayer others) {
    return new ExampleQuery(
        "Count %s in %s that touch %s".formatted(main.name(), areas.name(), others.name()),
        """
        SELECT %1$s, count(*) AS total, a.%2$s
        FROM %3$s s
        JOIN %4$s a ON ST_Intersects(a.%2$s, s.%5$s)
        WHERE EXISTS (
          SELECT 1 FROM %6$s b WHERE ST_Intersects(b.%7$s, a.%2$s))
        GROUP BY %1$s, a.%2$s
        ORDER BY total DESC
        LIMIT 10000;\
        """
            .formatted(
                labels(areas),
                shape(areas),
                name(main),
                name(areas),
                shape(main),
                name(others),
                shape(others)));
  }

  private static ExampleQuery overlay(MapLayer areas, MapLayer others) {
    return new ExampleQuery(
        "Where %s overlap %s".formatted(areas.name(), others.name()),
        """
        SELECT %1$s, ST_Intersection(a.%2$s, b.%3$s) AS shared
        FROM %4$s a
        JOIN %5$s b ON ST_Intersects(a.%2$s, b.%3$s)
        LIMIT 2000;\
        """
            .formatted(labels(areas), shape(areas), shape(others), name(areas), name(others)));
  }

  /** Each row is counted by itself, since no column is known to be a key. */
  private static ExampleQuery count(MapLayer main, MapLayer areas) {
    return new ExampleQuery(
        "Rank %s by %s".formatted(areas.name(), main.name()),
        """
        SELECT %1$s,
               (SELECT count(*) FROM %2$s s WHERE ST_Intersects(a.%4$s, s.%5$s)) AS total,
               a.%4$s
        FROM %3$s a
        ORDER BY total DESC
        LIMIT 1000;\
        """
            .formatted(labels(areas), name(main), name(areas), shape(areas), shape(main)));
  }

  private static ExampleQuery near(MapLayer main, MapLayer areas) {
    return new ExampleQuery(
        "Find %s within 500 m of five %s".formatted(main.name(), areas.name()),
        """
        SELECT round(ST_Distance(s.%1$s::geography, near)) AS metres,
               s.%1$s
        FROM (SELECT %2$s::geography AS near FROM %3$s LIMIT 5) a
        JOIN %4$s s ON ST_DWithin(s.%1$s::geography, near, 500)
        LIMIT 20000;\
        """
            .formatted(shape(main), shape(areas), name(areas), name(main)));
  }

  private static ExampleQuery grid(MapLayer points) {
    Box box = points.place().box();
    double side = Math.max(box.maxX() - box.minX(), box.maxY() - box.minY()) / GRID_CELLS;
    BigDecimal cell = new BigDecimal(Math.max(side, SMALLEST_CELL), new MathContext(1));
    return new ExampleQuery(
        "Count %s on a grid".formatted(points.name()),
        """
        SELECT total, ST_Expand(ST_Point(x * %1$s, y * %1$s, 4326), %1$s / 2.0) AS cell
        FROM (
          SELECT round(ST_X(%2$s) / %1$s) AS x, round(ST_Y(%2$s) / %1$s) AS y,
                 count(*) AS total
          FROM %3$s
          GROUP BY 1, 2) cells
        ORDER BY total DESC;\
        """
            .formatted(cell.toPlainString(), shape(points), name(points)));
  }

  private static ExampleQuery sample(MapLayer table) {
    return new ExampleQuery(
        "Look at " + table.name(), "SELECT *\nFROM %s\nLIMIT 1000;".formatted(name(table)));
  }

  private static String name(MapLayer table) {
    return table.sql();
  }

  private static String shape(MapLayer table) {
    return table.place().sql();
  }

  private static String labels(MapLayer table) {
    return table.attributes(2).stream()
        .map(c -> "a." + Quoting.nameIfNeeded(c))
        .collect(joining(", "));
  }
}
