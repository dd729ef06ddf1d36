package org.geoquilt.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.geoquilt.data.format.Ewkb;
import org.geoquilt.geometry.Disguise;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.io.WKBWriter;

/** A random table, and the rows that it ought to have. */
final class GeneratedTable {
  enum Kind {
    POINTS,
    MULTIPOINTS,
    STRAYS,
    LINES,
    PATCHES,
    SHAPES,
    MIXED,
    GIANTS,
    NO_GEOMETRY
  }

  final String name;
  final Kind kind;
  final List<OracleRow> rows = new ArrayList<>();

  private final RandomGenerator random;
  private final ShapeDomain domain;

  /** The planner treats a table without empty geometries differently. */
  private final boolean hasGaps;

  /** A few points among shapes, or multipoints among points. */
  private final boolean hasOddRows;

  private long serial;

  GeneratedTable(String name, Kind kind, RandomGenerator random, ShapeDomain domain) {
    this.name = name;
    this.kind = kind;
    this.random = random;
    this.domain = domain;
    hasGaps = random.nextInt(3) > 0;
    hasOddRows = hasGeometry() && random.nextInt(3) == 0;
  }

  boolean hasGeometry() {
    return kind != Kind.NO_GEOMETRY;
  }

  boolean hasOnlyPoints() {
    return kind == Kind.POINTS || kind == Kind.MULTIPOINTS || kind == Kind.STRAYS;
  }

  /** Whether the reference knows what its shapes mean on the globe. */
  boolean suitsGeography() {
    return hasOnlyPoints() || kind == Kind.LINES || kind == Kind.PATCHES;
  }

  boolean isOffTheLattice() {
    return kind == Kind.STRAYS || kind == Kind.PATCHES;
  }

  String definition() {
    return "CREATE TABLE %s (serial bigint, id integer, n integer%s)"
        .formatted(name, hasGeometry() ? ", geom geometry, spare geometry" : "");
  }

  /** Adds some rows, a few with the shapes of the {@code others}, and returns them as CSV. */
  String grow(List<GeneratedTable> others) {
    int count =
        switch (kind) {
          case POINTS, STRAYS ->
              random.nextInt(8) == 0 ? random.nextInt(1200) : random.nextInt(10, 70);
          case NO_GEOMETRY -> random.nextInt(2, 10);
          default -> random.nextInt(3, 22);
        };
    int first = rows.size();
    for (int i = 0; i < count; i++) {
      boolean repeated = !rows.isEmpty() && random.nextInt(12) == 0;
      rows.add(repeated ? rows.get(random.nextInt(rows.size())) : newRow(others));
    }
    return rows.subList(first, rows.size()).stream().map(this::line).collect(Collectors.joining());
  }

  private OracleRow newRow(List<GeneratedTable> others) {
    Long n = random.nextInt(10) == 0 ? null : Long.valueOf(random.nextInt(5));
    Geometry spare = hasOnlyPoints() && random.nextBoolean() ? domain.point() : domain.any();
    boolean isNull = hasGaps && random.nextInt(8) == 0;
    return new OracleRow(serial++, random.nextInt(12), n, geometry(others), isNull ? null : spare);
  }

  private Geometry geometry(List<GeneratedTable> others) {
    if (hasGaps && random.nextInt(12) == 0) {
      return random.nextBoolean() ? null : domain.empty();
    }
    if (hasOddRows && random.nextInt(16) == 0) {
      // Geographies are asked whether they touch only if one is off the lattice, beyond rounding.
      Supplier<Geometry> point = isOffTheLattice() ? domain::stray : domain::point;
      return hasOnlyPoints() ? domain.twoOf(point) : point.get();
    }
    List<OracleRow> lent = others.get(random.nextInt(others.size())).rows;
    if (!suitsGeography() && !lent.isEmpty() && random.nextInt(8) == 0) {
      Geometry borrowed = lent.get(random.nextInt(lent.size())).geom();
      return borrowed == null || random.nextBoolean() ? borrowed : borrowed.reverse();
    }
    return switch (kind) {
      case POINTS -> domain.point();
      case MULTIPOINTS -> random.nextBoolean() ? domain.point() : domain.points();
      case STRAYS -> domain.stray();
      case LINES -> domain.line();
      case PATCHES -> domain.patch();
      case SHAPES -> domain.shape();
      case MIXED -> domain.any();
      case GIANTS -> random.nextInt(3) == 0 ? domain.giant() : domain.shape();
      case NO_GEOMETRY -> null;
    };
  }

  private String line(OracleRow row) {
    String shapes = hasGeometry() ? "," + hex(row.geom()) + "," + hex(row.spare()) : "";
    return "%d,%d,%s%s\n".formatted(row.serial(), row.id(), row.n() == null ? "" : row.n(), shapes);
  }

  /** In its disguise, as PostGIS prints it; nothing for NULL. */
  static String hex(Geometry geometry) {
    return geometry == null ? "" : WKBWriter.toHex(Ewkb.write(Disguise.of(geometry)));
  }
}
