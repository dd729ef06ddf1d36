package org.geoquilt.cluster.warmup;

import java.time.LocalDate;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.geoquilt.data.type.Geometries;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.io.WKBWriter;

/**
 * Makes up the rows that a node rehearses on, in a square of two degrees. They are as uneven as
 * real ones, so that compiled code has seen the rare branches: crowds, giants and shapes across
 * borders. For one thread.
 */
final class PracticeMap {
  static final double SIDE = 2;
  static final int DAYS = 3000;
  static final int LEVELS = 5;
  static final int POINTS = 100_000;

  private static final int KINDS = 2000;
  private static final int CELLS_A_SIDE = 40;
  private static final int GIANT_VERTICES = 3_000;
  private static final LocalDate FIRST_DAY = LocalDate.of(2000, 1, 1);

  /**
   * A table, with the number of rows that it has at first.
   *
   * @param row makes the values of the row with an id
   */
  record PracticeTable(String name, String columns, int rows, LongFunction<List<Object>> row) {
    String csv(long firstId, int count) {
      StringJoiner lines = new StringJoiner("\n", "", "\n");
      for (long id = firstId; id < firstId + count; id++) {
        lines.add(row.apply(id).stream().map(PracticeMap::text).collect(Collectors.joining(",")));
      }
      return lines.toString();
    }
  }

  static String text(Object value) {
    return value instanceof Geometry shape
        ? WKBWriter.toHex(new WKBWriter(2, true).write(shape))
        : value.toString();
  }

  private final RandomGenerator random;

  /** These are uneven, and some are on the same spot. */
  final PracticeTable points;

  /** These are ragged polygons that overlap. */
  final PracticeTable patches;

  PracticeMap(RandomGenerator random) {
    this.random = random;
    points =
        new PracticeTable(
            "points",
            "id bigint, kind integer, day date, amount integer, reading float8, geom geometry(Point, 4326)",
            POINTS,
            id -> List.of(id, kind(), day(), 1 + random.nextInt(20), random.nextFloat(), point()));
    patches =
        new PracticeTable(
            "patches",
            "id bigint, day date, level integer, geom geometry(Polygon, 4326)",
            300,
            id -> List.of(id, day(), random.nextInt(LEVELS), patch(0.006)));
  }

  List<PracticeTable> tables() {
    return List.of(
        new PracticeTable(
            "zones",
            "id bigint, name text, class text, geom geometry(Polygon, 4326)",
            80,
            this::zone),
        patches,
        new PracticeTable(
            "cells",
            "id bigint, use text, worth bigint, geom geometry(Polygon, 4326)",
            CELLS_A_SIDE * CELLS_A_SIDE,
            id -> List.of(id, "use " + random.nextInt(7), random.nextLong(1L << 33), cell(id))),
        new PracticeTable(
            "routes",
            "id bigint primary key, class text, level integer, geom geometry(LineString, 4326)",
            60,
            id -> List.of(id, "class " + id % 3, random.nextInt(LEVELS), route(20, 0.01))),
        points);
  }

  /** A few kinds are frequent, and most are rare. */
  int kind() {
    return (int) Math.pow(KINDS, random.nextDouble());
  }

  private LocalDate day() {
    return FIRST_DAY.plusDays(random.nextInt(DAYS));
  }

  private List<Object> zone(long id) {
    if (id == 0) {
      return List.of(id, "zone 0", "giant", ring(0.6, 0.6, 0.4, GIANT_VERTICES, 0.002));
    }
    return id <= 3
        ? List.of(id, "zone " + id, "strip", route(400, SIDE / 400).buffer(0.01, 1))
        : List.of(id, "zone " + id, "class " + id % 3, patch(0.01));
  }

  private Geometry point() {
    int kind = random.nextInt(100);
    double spread = kind == 0 ? 0 : kind < 30 ? 0.03 : 1;
    return Geometries.point(around(spread), around(spread), Geometries.WGS_84);
  }

  private double around(double spread) {
    return SIDE * (0.5 + spread * (random.nextDouble() - 0.5));
  }

  private Geometry cell(long id) {
    long column = id % CELLS_A_SIDE;
    long line = id / CELLS_A_SIDE;
    double side = SIDE / CELLS_A_SIDE;
    return ring((column + 0.5) * side, (line + 0.5) * side, 0.55 * side, 4 + (int) (id % 9), 0.1);
  }

  private Geometry patch(double leastRadius) {
    double radius = leastRadius * Math.exp(random.nextDouble(2.5));
    double spread = random.nextInt(3) == 0 ? 0.3 : 1;
    return ring(around(spread), around(spread), radius, (int) (2000 * radius), 0.2);
  }

  /** It runs eastwards, and so does not cross itself. */
  private Geometry route(int vertices, double step) {
    Coordinate[] line = new Coordinate[vertices];
    line[0] = new Coordinate(random.nextDouble() * (SIDE - vertices * step), around(0.8));
    for (int at = 1; at < vertices; at++) {
      line[at] =
          new Coordinate(line[at - 1].x + step, line[at - 1].y + random.nextGaussian(0, step));
    }
    return Geometries.factory(Geometries.WGS_84).createLineString(line);
  }

  private Geometry ring(double x, double y, double radius, int vertices, double raggedness) {
    Coordinate[] ring = new Coordinate[vertices + 1];
    for (int vertex = 0; vertex < vertices; vertex++) {
      double angle = 2 * Math.PI * vertex / vertices;
      double reach = radius * (1 + random.nextDouble(-raggedness, raggedness));
      ring[vertex] = new Coordinate(x + reach * Math.cos(angle), y + reach * Math.sin(angle));
    }
    ring[vertices] = ring[0];
    return Geometries.factory(Geometries.WGS_84).createPolygon(ring);
  }
}
