package org.geoquilt.bench.atlas;

import static org.geoquilt.bench.atlas.Land.SOUTH;
import static org.geoquilt.bench.atlas.Land.WEST;

import java.util.List;

/** The ragged outlines of burns and reserves. */
final class Outlines {
  /** Roughly where a shape lies. */
  record Disc(double x, double y, double radius) {}

  private Outlines() {}

  /** A ragged outline with more vertices the larger it is; one in five has a hole. */
  static AtlasShape blob(Disc disc, SplitMix64 random) {
    double[] shell = ring(disc, random);
    return new AtlasShape.Polygon(
        random.unit() < 0.2
            ? List.of(shell, ring(new Disc(disc.x, disc.y, disc.radius / 5), random))
            : List.of(shell));
  }

  private static double[] ring(Disc disc, SplitMix64 random) {
    int vertices = (int) Math.max(12, disc.radius * 20_000);
    long noise = random.next();
    double[] ring = new double[2 * vertices];
    for (int i = 0; i < vertices; i++) {
      double turn = (double) i / vertices;
      double reach = disc.radius * (1 + 0.5 * fractal(noise, turn, vertices));
      ring[2 * i] = disc.x + reach * StrictMath.cos(2 * Math.PI * turn);
      ring[2 * i + 1] = disc.y + reach * StrictMath.sin(2 * Math.PI * turn);
    }
    return ring;
  }

  /** Everything south of a fractal shore line. */
  static AtlasShape coast(Land land) {
    int vertices = (int) (1e6 * Math.sqrt(land.scale));
    long noise = land.random(Land.Stream.GIANT, 0).next();
    double[] ring = new double[2 * vertices + 4];
    for (int i = 0; i < vertices; i++) {
      double along = i / (vertices - 1.0);
      ring[2 * i] = WEST + land.width * (1 - along);
      ring[2 * i + 1] = SOUTH + land.height * (0.06 + 0.05 * fractal(noise, along, vertices));
    }
    double[] southernEdge = {WEST, SOUTH, WEST + land.width, SOUTH};
    System.arraycopy(southernEdge, 0, ring, 2 * vertices, southernEdge.length);
    return new AtlasShape.Polygon(List.of(ring));
  }

  /** A thin, meandering, diagonal band: its bounding box covers far more than it does. */
  static AtlasShape river(Land land, long id) {
    int bank = (int) (2e5 * Math.sqrt(land.scale));
    SplitMix64 random = land.random(Land.Stream.GIANT, id);
    long noise = random.next();
    double from = random.between(0.1, 0.4);
    double to = random.between(0.6, 0.9);
    double[] ring = new double[4 * bank];
    for (int i = 0; i < bank; i++) {
      double along = i / (bank - 1.0);
      double slope = id % 2 == 0 ? along : 1 - along;
      double y =
          SOUTH + land.height * (from + (to - from) * slope + 0.08 * fractal(noise, along, bank));
      int back = 2 * bank - 1 - i;
      ring[2 * i] = WEST + land.width * along;
      ring[2 * i + 1] = y - 0.004;
      ring[2 * back] = ring[2 * i];
      ring[2 * back + 1] = y + 0.004;
    }
    return new AtlasShape.Polygon(List.of(ring));
  }

  /** Noise in (-1, 1) with period 1 and detail down to 1 / finest. */
  private static double fractal(long noise, double at, int finest) {
    double sum = 0;
    double weight = 0.45;
    for (long knots = 4; knots <= finest; knots *= 2, weight *= 0.55) {
      long knot = (long) (at * knots);
      double left = new SplitMix64(noise + knots + knot % knots).between(-1, 1);
      double right = new SplitMix64(noise + knots + (knot + 1) % knots).between(-1, 1);
      sum += weight * (left + (right - left) * (at * knots - knot));
    }
    return sum;
  }
}
