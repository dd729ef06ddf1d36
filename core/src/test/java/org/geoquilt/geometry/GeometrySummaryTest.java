package org.geoquilt.geometry;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.geoquilt.data.type.Geometries;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;

class GeometrySummaryTest {
  /** The coordinates are small integers, so that areas add up exactly in any order. */
  @Test
  void testManyRowsAtOnceGiveWhatEachAloneDoes() {
    Random random = new Random(1);
    for (int trial = 0; trial < 200; trial++) {
      int rarity = 1 << random.nextInt(10);
      Geometry[] shapes = new Geometry[random.nextInt(300)];
      Arrays.setAll(shapes, _ -> random.nextInt(rarity) == 0 ? odd(random) : box(1, 4326, random));
      Presence[] presences = new Presence[shapes.length];
      Arrays.setAll(presences, row -> Presence.of(shapes[row], row, 8, 4));
      GeometrySummary expected = GeometrySummary.NONE;
      for (int row = 0; row < shapes.length; row++) {
        expected = expected.merge(GeometrySummary.of(shapes[row], presences[row]));
      }
      assertThat(GeometrySummary.of(shapes, presences, 0, shapes.length)).isEqualTo(expected);
    }
  }

  private static Geometry odd(Random random) {
    return switch (random.nextInt(5)) {
      case 0 -> null;
      case 1 -> Geometries.point(random.nextInt(80), 0, 4326);
      case 2 -> box(1, 4269, random);
      case 3 -> Geometries.withSrid(box(2, 4326, random).union(box(3, 4326, random)), 4326);
      default -> box(random.nextInt(1, 30), 4326, random);
    };
  }

  private static Geometry box(int side, int srid, Random random) {
    int x = random.nextInt(50);
    int y = random.nextInt(50);
    return Geometries.factory(srid).toGeometry(new Envelope(x, x + side, y, y + side));
  }
}
