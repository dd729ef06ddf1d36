package org.geoquilt.crs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.geoquilt.TestSize;
import org.geoquilt.error.SqlException;
import org.geoquilt.geometry.Box;
import org.junit.jupiter.api.Test;

class WindowPreimageTest {
  private static final List<Integer> WORLDWIDE =
      List.of(3857, 3832, 3413, 3031, 3035, 4087, 6933, 8857, 54009, 54030, 54032, 4167, 4807);

  private final Random random = new Random(1);

  @Test
  void testNoPlaceOfAWorldwideSystemIsLost() {
    int tried = 0;
    for (int srid : WORLDWIDE) {
      for (int round = 0; round < TestSize.briefOrFull(10, 60); round++) {
        tried += checkPlacesIn(AreaOfUse.WORLD, srid);
      }
    }
    assertThat(tried).isGreaterThan(200);
  }

  @Test
  void testNoPlaceOfAnySystemIsLost() {
    int[] srids = IntStream.range(0, 110_000).filter(CrsTables::isBuiltIn).toArray();
    int tried = 0;
    for (int round = 0; round < TestSize.briefOrFull(100, 600); round++) {
      int srid = srids[random.nextInt(srids.length)];
      try {
        AreaOfUse area = random.nextInt(3) == 0 ? AreaOfUse.WORLD : ReferenceSystem.of(srid).area();
        tried += checkPlacesIn(area, srid);
      } catch (SqlException _) {
        // The system cannot be transformed, and so is not drawn.
      }
    }
    assertThat(tried).isGreaterThan(200);
  }

  @Test
  void testSmallWindowGivesASmallBox() {
    Box britain = new Box(0, 0, 7e5, 1.3e6);
    Box box = WindowPreimage.within(britain, 27700, new Box(-1, 52, -0.99, 52.01));
    assertThat(box.margin()).isBetween(1e3, 2e4);
    Box world = new Box(-2e7, -2e7, 2e7, 2e7);
    assertThat(WindowPreimage.within(world, 3857, new Box(10, 50, 10.01, 50.01)).margin())
        .isBetween(1e3, 1e4);
    assertThat(WindowPreimage.within(britain, 27700, new Box(20, 0, 30, 10)).isEmpty()).isTrue();
  }

  /** Makes a table of three rows, at times with a stray one, and returns how many it looked up. */
  private int checkPlacesIn(AreaOfUse area, int srid) {
    List<double[]> rows = new ArrayList<>();
    for (int row = 0; row < 3; row++) {
      double[] place = {
        area.west() + share() * area.width(),
        area.south() + share() * (area.north() - area.south()),
        0
      };
      if (Transformation.between(4326, srid).tryApply(place)) {
        rows.add(place);
      }
    }
    if (random.nextInt(4) == 0) {
      double reach = Math.pow(10, random.nextInt(12));
      rows.add(new double[] {random.nextGaussian() * reach, random.nextGaussian() * reach, 0});
    }
    Box extent =
        rows.stream().map(at -> new Box(at[0], at[1], at[0], at[1])).reduce(Box.EMPTY, Box::union);
    int tried = 0;
    for (double[] row : rows) {
      double[] place = row.clone();
      if (Transformation.between(srid, 4326).tryApply(place) && Math.abs(place[1]) < 85.1) {
        Box window = windowAround(Math.IEEEremainder(place[0], 360), place[1]);
        assertThat(WindowPreimage.within(extent, srid, window).contains(row[0], row[1]))
            .as("%s %s of SRID %d, within %s, in %s", row[0], row[1], srid, extent, window)
            .isTrue();
        tried++;
      }
    }
    return tried;
  }

  /** Edges are where projections are cut. */
  private double share() {
    double near = Math.pow(10, -random.nextDouble(6));
    return random.nextBoolean() ? random.nextDouble() : random.nextBoolean() ? near : 1 - near;
  }

  private Box windowAround(double longitude, double latitude) {
    double side = Math.scalb(360.0, -random.nextInt(22));
    double west = longitude - share() * side;
    double south = latitude - share() * side;
    return new Box(west, south, west + side, south + side);
  }
}
