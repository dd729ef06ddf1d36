package org.geoquilt.expression.function.raster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.geoquilt.TestSize;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.raster.Raster;
import org.geoquilt.data.raster.RasterBand;
import org.geoquilt.data.raster.RasterWkb;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.peers.RandomRasters;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Polygonal;
import org.locationtech.jts.operation.overlayng.OverlayNG;
import org.locationtech.jts.operation.overlayng.OverlayNGRobust;

/** Compares each quick way over pixels with its plain twin, and damages tiles. */
class RasterTwinsTest {
  private static final int TRIALS = TestSize.briefOrFull(1500, 5000);

  private final Random random = new Random(66);
  private final RandomRasters draw = new RandomRasters(random);

  private static Raster read(String hex) {
    return Raster.of((byte[]) TextFormat.parse(Type.RASTER, hex));
  }

  private Geometry shapeIn(Raster raster) {
    Geometry shape = (Geometry) TextFormat.parse(Type.GEOMETRY, draw.shape());
    return OverlayNGRobust.overlay(raster.hull(), shape, OverlayNG.INTERSECTION);
  }

  @Test
  void testAnUnbuiltClipHasTheTotalsAndCountsOfEachPixel() {
    BandSummary quick = new BandSummary();
    BandSummary plain = new BandSummary();
    int unbuilt = 0;
    for (int trial = 0; trial < TRIALS; trial++) {
      Raster raster = read(draw.tile());
      Geometry part = shapeIn(raster);
      Clip clip = new Clip(raster, List.of(raster.band(1)), List.of(), part, !part.isEmpty());
      RasterBand built = Raster.of(RasterWkb.checked(clip.toBytes())).band(1);
      boolean skips = random.nextInt(4) > 0;
      plain.ofEachPixel(built, skips);
      if (quick.tryOf(clip, 1, skips)) {
        unbuilt++;
      } else {
        quick.of(built, skips);
      }
      assertThat(quick.count).isEqualTo(plain.count);
      if (plain.count > 0 && Double.isFinite(plain.squares + plain.sum)) {
        double size = Math.max(Math.abs(plain.min), Math.abs(plain.max)) * plain.count;
        assertThat(new double[] {quick.min, quick.max})
            .containsExactly(new double[] {plain.min, plain.max}, within(0d));
        assertThat(quick.sum).isCloseTo(plain.sum, within(size * 1e-12));
        assertThat(quick.squares).isCloseTo(plain.squares, within(plain.squares * 1e-9));
      }
      List<PixelCounts.Count> counts = PixelCounts.of(clip, 1, skips, List.of(), 0);
      if (counts != null) {
        assertThat(counts)
            .usingRecursiveComparison()
            .isEqualTo(PixelCounts.of(built, skips, List.of(), 0));
        assertThat(counts.stream().mapToLong(count -> count.pixels).sum()).isEqualTo(plain.count);
      }
    }
    assertThat(unbuilt).isGreaterThan(TRIALS / 2);
  }

  /** PostGIS gives no answer for this skew, and its frames may lose a pixel under any other. */
  @Test
  void testAPolygonHasThePixelsWhoseCentresAreInside() {
    for (int trial = 0; trial < TRIALS; trial++) {
      double skew = random.nextBoolean() ? 0 : random.nextDouble(0.3);
      double[] place = {1, -1, random.nextDouble(), random.nextDouble(), skew, -skew / 2};
      Raster raster = read(draw.tile(place, 9, 7, 4));
      Geometry part = shapeIn(raster);
      if (!(part instanceof Polygonal) || part.isEmpty()) {
        continue;
      }
      BitSet found = new BitSet();
      new Clip(raster, List.of(raster.band(1)), List.of(), part, true)
          .forEachRun(
              (column, row, count) -> found.set(9 * row + column, 9 * row + column + count));
      for (int pixel = 0; pixel < 63; pixel++) {
        var centre = raster.place.from(pixel % 9 + 0.5, Math.floorDiv(pixel, 9) + 0.5);
        assertThat(found.get(pixel))
            .as("pixel %d of %s under %s", pixel, raster.place, part)
            .isEqualTo(part.intersects(Geometries.point(centre.originX(), centre.originY(), 3857)));
      }
    }
  }

  @Test
  void testADamagedTileIsRefusedOrCanBeReadWhole() {
    int refused = 0;
    for (int trial = 0; trial < TRIALS; trial++) {
      byte[] bytes = HexFormat.of().parseHex(draw.tile());
      byte[] cut = Arrays.copyOf(bytes, random.nextInt(bytes.length));
      assertThat(catchThrowableOfType(SqlException.class, () -> RasterWkb.checked(cut)))
          .hasMessageStartingWith("invalid raster: ");
      bytes[random.nextInt(RasterWkb.HEADER_BYTES + 2)] = (byte) random.nextInt();
      try {
        Raster raster = Raster.of(RasterWkb.checked(bytes));
        assertThat(RasterWkb.checked(raster.bytes.whole())).isEqualTo(raster.bytes.whole());
        for (int band = 1; band <= raster.bandCount; band++) {
          new BandSummary().of(raster.band(band), true);
        }
      } catch (SqlException e) {
        assertThat(e.state())
            .isIn(SqlState.INVALID_PARAMETER_VALUE, SqlState.FEATURE_NOT_SUPPORTED);
        refused++;
      }
    }
    assertThat(refused).isBetween(1, TRIALS - 1);
  }
}
