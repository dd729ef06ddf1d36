package org.geoquilt.expression.function.spatial.algorithm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.TestSize.briefOrFull;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.EdgeChains;
import org.geoquilt.geometry.Fragmenter;
import org.geoquilt.geometry.PreparedShape;
import org.geoquilt.geometry.Presence;
import org.geoquilt.geometry.WindowClip;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.LinearRing;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.operation.overlayng.OverlayNG;
import org.locationtech.jts.operation.overlayng.OverlayNGRobust;

/** The plain twin is OverlayNG on the whole shapes. */
class WindowedOverlayTest {
  private static final GeometryFactory FACTORY = Geometries.factory(0);
  private static final int SIDE = 60;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGiantsStandInGivesTheSameOverlay(boolean onLattice) {
    int clipped = 0;
    int rounds = Integer.getInteger("seeds", briefOrFull(1, 2));
    for (int seed = 0; seed < rounds; seed++) {
      RandomGenerator random = new SplittableRandom(seed);
      Geometry giant = onLattice ? patchwork(random) : ragged(random);
      assertThat(giant.getNumPoints()).isGreaterThan(Presence.ORDINARY_VERTICES);
      PreparedShape fragments =
          PreparedShape.of(Fragmenter.cut(EdgeChains.of(giant), 8), Box.of(giant));
      for (int trial = 0; trial < 100; trial++) {
        Geometry small = small(random, onLattice, giant);
        Optional<Geometry> standIn = new WindowClip(fragments, Box.of(small)).clipped(FACTORY);
        assertThat(new IndexedGiant(giant).within(Box.of(small))).isEqualTo(standIn);
        clipped += standIn.isPresent() ? 1 : 0;
        agree(small, giant, OverlayNG.INTERSECTION);
        agree(giant, small, OverlayNG.INTERSECTION);
        agree(small, giant, OverlayNG.DIFFERENCE);
      }
    }
    assertThat(clipped).isGreaterThan(90 * rounds);
  }

  private static void agree(Geometry first, Geometry second, int operation) {
    Geometry expected = OverlayNGRobust.overlay(first, second, operation);
    Geometry actual = new WindowedOverlay(operation, (_, _) -> expected).apply(first, second);
    assertThat(actual.norm().toText()).isEqualTo(expected.norm().toText());
    assertThat(actual.norm().equalsExact(expected.norm())).isTrue();
  }

  @Test
  void aPolygonInsideAnotherIsWrittenAsTheOverlayWritesIt() {
    RandomGenerator random = new SplittableRandom(1);
    Geometry outer = FACTORY.createPolygon(star(random, 0, 0, 50, 40));
    for (int trial = 0; trial < 200; trial++) {
      LinearRing[] holes = {star(random, -2, 0, 1, 5), star(random, 2, 0, 1, 5)};
      Polygon inner =
          FACTORY.createPolygon(star(random, 0, 0, 9, 12), trial % 2 == 0 ? holes : null);
      for (List<Geometry> pair : List.of(List.of(inner, outer), List.of(outer, inner))) {
        assertThat(Overlays.intersection(pair.getFirst(), pair.getLast()))
            .isEqualTo(
                OverlayNGRobust.overlay(pair.getFirst(), pair.getLast(), OverlayNG.INTERSECTION));
      }
    }
  }

  /** Triangles of a lattice, so that holes and parts touch, and edges run along each other. */
  private static Geometry patchwork(RandomGenerator random) {
    List<Geometry> triangles = new ArrayList<>();
    for (int count = 0; count < 700; count++) {
      int x = 2 * random.nextInt(SIDE / 2);
      int y = 2 * random.nextInt(SIDE / 2);
      int turn = random.nextBoolean() ? 2 : -2;
      triangles.add(polygon(x, y, x + turn, y, x, y + turn));
    }
    triangles.add(polygon(0, 0, SIDE / 2, 0, 0, SIDE / 2));
    return Overlays.union(triangles, FACTORY);
  }

  private static Geometry ragged(RandomGenerator random) {
    LinearRing[] hole = {star(random, SIDE / 2.0, SIDE / 2.0, SIDE / 5.0, 300)};
    Polygon blob =
        FACTORY.createPolygon(star(random, SIDE / 2.0, SIDE / 2.0, SIDE / 2.0, 1500), hole);
    return OverlayNGRobust.overlay(blob, polygon(0, 0.1, 41.3, 0.7, 0.3, 37.9), OverlayNG.UNION);
  }

  /** It may share a vertex or an edge with the giant. */
  private static Geometry small(RandomGenerator random, boolean onLattice, Geometry giant) {
    double[] xy = random.doubles(6, 0, 6).toArray();
    double[] corner = random.doubles(2, -4, SIDE).toArray();
    int shared = random.nextInt(6);
    int from = random.nextInt(giant.getNumPoints() - 1);
    Coordinate[] vertices = giant.getCoordinates();
    for (int at = 0; at < xy.length; at++) {
      xy[at] += shared > 2 ? corner[at % 2] : vertices[from].getOrdinate(at % 2) - 3;
      xy[at] =
          at < 2 * shared && shared <= 2 ? vertices[from + at / 2].getOrdinate(at % 2) : xy[at];
      xy[at] = onLattice ? Math.floor(xy[at]) : xy[at];
    }
    Polygon triangle = polygon(xy);
    Coordinate[] path = triangle.getCoordinates();
    if (!triangle.isValid() || random.nextInt(8) == 0) {
      return FACTORY.createPoint(path[0]);
    }
    return random.nextInt(4) == 0
        ? FACTORY.createLineString(new Coordinate[] {path[0], path[1], path[2]})
        : triangle;
  }

  private static Polygon polygon(double... xy) {
    Coordinate[] ring = new Coordinate[xy.length / 2 + 1];
    for (int vertex = 0; vertex < ring.length; vertex++) {
      ring[vertex] = new Coordinate(xy[2 * vertex % xy.length], xy[2 * vertex % xy.length + 1]);
    }
    return FACTORY.createPolygon(ring);
  }

  private static LinearRing star(
      RandomGenerator random, double x, double y, double radius, int vertices) {
    double[] xy = new double[2 * vertices];
    double step = (random.nextBoolean() ? 2 : -2) * Math.PI / vertices;
    for (int vertex = 0; vertex < vertices; vertex++) {
      double reach = radius * random.nextDouble(0.9, 1);
      xy[2 * vertex] = x + reach * Math.cos(step * vertex);
      xy[2 * vertex + 1] = y + reach * Math.sin(step * vertex);
    }
    return polygon(xy).getExteriorRing();
  }
}
