package org.geoquilt.sql;

import java.util.Random;
import java.util.StringJoiner;
import java.util.function.Supplier;

/**
 * Random tables on which a rewrite shows if it rounds or chooses differently. Coordinates use all
 * their digits, many distances and values tie, polygons share edges, and lines share stretches.
 *
 * <p>Each of the tables {@code sites}, {@code depots}, {@code plots}, {@code roads} and {@code
 * odds} has the columns {@code id}, {@code k}, {@code n} and {@code g}. The groups by {@code k}
 * range from one row to hundreds. Only {@code odds} has invalid shapes, and shapes of every kind.
 */
final class UnevenMap {
  private final Random random;

  UnevenMap(long seed) {
    random = new Random(seed);
  }

  String tables() {
    return "DROP TABLE IF EXISTS sites, depots, plots, roads, odds CASCADE;"
        + table("sites", 300, this::site)
        + table("depots", 40, this::site)
        + table("plots", 700, this::plot)
        + table("roads", 300, () -> road(60))
        + table("odds", 300, this::odd);
  }

  private String table(String name, int rows, Supplier<String> shape) {
    StringJoiner values = new StringJoiner(", ");
    for (int id = 0; id < rows; id++) {
      int key = oneIn(2) ? 0 : random.nextInt(oneIn(6) ? 12 : 3);
      values.add(
          "(%d, %s, %s, %s)"
              .formatted(
                  id * 37 % rows,
                  orNull("" + key),
                  orNull("" + random.nextInt(4)),
                  orNull(shape.get())));
    }
    return "CREATE TABLE %1$s (id int, k int, n int, g geometry); INSERT INTO %1$s VALUES %2$s;"
        .formatted(name, values);
  }

  /** On a lattice, so that many are equally far from each other. */
  private String site() {
    return "ST_Point(%d, %d)".formatted(8 * random.nextInt(20) - 80, random.nextInt(3));
  }

  /** In a strip, which is many cells of a union long. */
  private String plot() {
    double x = random.nextDouble(-80, 80);
    double y = random.nextDouble(2);
    return switch (random.nextInt(12)) {
      case 0 ->
          "'MULTIPOLYGON(%s, %s, %s)'".formatted(wedge(x, y), wedge(x + 2, y), wedge(x, y + 2));
      case 1, 2, 3 -> square(Math.floor(x / 8), Math.floor(y));
      default -> "'POLYGON%s'".formatted(wedge(x, y));
    };
  }

  private static String square(double column, double row) {
    return "ST_MakeEnvelope(%s, %s, %s, %s)"
        .formatted(0.7 * column, 0.7 * row, 0.7 * (column + 1), 0.7 * (row + 1));
  }

  private String wedge(double x, double y) {
    double across = random.nextDouble(0.1, 0.9);
    double up = random.nextDouble(0.1, 0.9);
    return "((%1$s %2$s, %3$s %4$s, %5$s %6$s, %1$s %2$s))"
        .formatted(x, y, x + across, y + up / 7, x + across / 3, y + up);
  }

  /** A town's street, a bridge across it, or a long route that begins with that street. */
  private String road(int route) {
    double x = 7.3 * random.nextInt(20) - 70.1;
    double y = x / 170;
    String street = "%s %s, %s %s".formatted(x, y, x + 0.07, y + 0.023);
    return "'LINESTRING(%s)'"
        .formatted(
            switch (random.nextInt(30)) {
              case 0 -> street + ", %s %s".formatted(x + 0.07, y - route);
              case 1, 2, 3, 4, 5, 6, 7, 8, 9 -> street;
              default ->
                  "%s %s, %s %s"
                      .formatted(x + random.nextDouble(0.06), y - 0.01, x + 0.06, y + 0.03);
            });
  }

  private String odd() {
    double x = random.nextDouble(-85, 85);
    return switch (random.nextInt(24)) {
      case 0 -> pick("'POLYGON EMPTY'", "'POINT EMPTY'", "'GEOMETRYCOLLECTION EMPTY'");
      case 1 -> "'LINESTRING(%1$s 9, %1$s 9)'".formatted(x);
      case 2 -> "'POLYGON((%1$s -9, %1$s -8, %1$s -7, %1$s -9))'".formatted(x);
      case 3 -> "ST_Collect(%s::geometry, %s::geometry)".formatted(site(), plot());
      case 4, 5, 6, 7 -> site();
      case 8, 9, 10, 11 -> road(3);
      default -> plot();
    };
  }

  private String orNull(String value) {
    return oneIn(20) ? "NULL" : value;
  }

  String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  boolean oneIn(int count) {
    return random.nextInt(count) == 0;
  }
}
