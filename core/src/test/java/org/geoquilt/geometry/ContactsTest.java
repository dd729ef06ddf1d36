package org.geoquilt.geometry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.TestSize.briefOrFull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.IntersectionMatrix;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.LinearRing;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.geom.Polygonal;

/** On a small lattice nearly all shapes share vertices or edges, or end on each other. */
class ContactsTest {
  private static final GeometryFactory FACTORY = new GeometryFactory();

  private final SplittableRandom random = new SplittableRandom(1);
  private final Multiset<String> seen = HashMultiset.create();

  /** A tenth is no double, so on that lattice many vertices just miss an edge. */
  private double step;

  @Test
  void testMatrixIsThatOfTheArrangement() {
    for (int pair = 0; pair < briefOrFull(20_000, 300_000); pair++) {
      step = pair % 3 == 0 ? 0.1 : 1;
      Geometry first = shape();
      Geometry second = shape();
      Outline one = Outline.of(first);
      Outline other = Outline.of(second);
      if (one == null || other == null) {
        continue;
      }
      check(Contacts.matrix(one, other), first, second);
      if (second instanceof Polygonal && second.isValid()) {
        Coordinate at = place();
        check(Contacts.matrix(at.x, at.y, other), FACTORY.createPoint(at), second);
        checkInWindow(one, first, second);
      }
    }
    // Areas that share a border from outside and inside or touch, and lines that join or overlap.
    assertThat(
            List.of("FF2F11212", "2FF11F212", "FF2F01212", "FF1F00102", "1F1F00102", "F0FFFF212"))
        .allMatch(matrix -> seen.count(matrix) > 5, seen.toString());
  }

  private void checkInWindow(Outline small, Geometry shape, Geometry area) {
    PreparedShape pieces = PreparedShape.of(Fragmenter.cut(EdgeChains.of(area), 3), Box.of(area));
    Outline near = Outline.of(pieces, small.window(), FACTORY);
    if (near != null && !small.window().contains(Box.of(area))) {
      check(Contacts.matrix(small, near), shape, area);
    }
  }

  private void check(IntersectionMatrix found, Geometry first, Geometry second) {
    if (found != null) {
      seen.add(found.toString());
      assertThat(found)
          .as("%s and %s", first, second)
          .hasToString(
              Arrangement.relate(new IndexedEdges(first), new IndexedEdges(second)).toString());
    }
  }

  private Geometry shape() {
    return switch (random.nextInt(7)) {
      case 0, 1 -> line();
      case 2 -> FACTORY.createMultiLineString(new LineString[] {line(), line()});
      case 3 -> FACTORY.createPolygon(box(-3, -3, 3, 3), new LinearRing[] {ring()});
      case 4 -> FACTORY.createMultiPolygon(new Polygon[] {polygon(), polygon()});
      default -> polygon();
    };
  }

  private LineString line() {
    Coordinate[] path = new Coordinate[random.nextInt(2, 5)];
    Arrays.setAll(path, _ -> place());
    return FACTORY.createLineString(path);
  }

  private Polygon polygon() {
    return FACTORY.createPolygon(ring());
  }

  private LinearRing ring() {
    if (random.nextBoolean()) {
      int x = random.nextInt(-2, 2);
      int y = random.nextInt(-2, 2);
      return box(x, y, random.nextInt(x + 1, 3), random.nextInt(y + 1, 3));
    }
    Coordinate[] path = new Coordinate[random.nextInt(4, 7)];
    Arrays.setAll(path, _ -> place());
    path[path.length - 1] = path[0];
    return FACTORY.createLinearRing(path);
  }

  private LinearRing box(int west, int south, int east, int north) {
    return FACTORY.createLinearRing(
        new Coordinate[] {
          at(west, south), at(east, south), at(east, north), at(west, north), at(west, south)
        });
  }

  private Coordinate place() {
    return at(random.nextInt(-2, 3), random.nextInt(-2, 3));
  }

  private Coordinate at(int x, int y) {
    return new Coordinate(x * step, y * step);
  }
}
