package org.geoquilt.tiling.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;
import org.geoquilt.tiling.routing.ReplicaSelector.Terms;
import org.junit.jupiter.api.Test;

/** How a steady stream of short tasks is shared among mirrors. */
class BoundedLoadsTest {
  private static final int QUERIES = 3000;
  private static final List<String> MIRRORS = List.of("w0", "w1", "w2");
  private static final Layout LAYOUT = new Layout(List.of(new Tile(Cell.ROOT, 1e7, MIRRORS)));

  /** Returns each mirror's tasks over the mean. */
  private static double[] shares(double crowd, double... handicaps) {
    double[] recent = new double[MIRRORS.size()];
    double[] shares = new double[MIRRORS.size()];
    for (int query = 0; query < QUERIES; query++) {
      Terms terms =
          new Terms(
              worker -> {
                int at = MIRRORS.indexOf(worker);
                return new ReplicaLoad(0, handicaps[at], crowd, recent[at]);
              },
              0,
              _ -> 1,
              100);
      for (String worker :
          ReplicaSelector.divide(LAYOUT, KeyRanges.ALL, LAYOUT.workers(), Map.of(), terms)
              .shares()
              .keySet()) {
        recent[MIRRORS.indexOf(worker)]++;
        shares[MIRRORS.indexOf(worker)] += (double) MIRRORS.size() / QUERIES;
      }
      Arrays.setAll(recent, at -> 0.986 * recent[at]);
    }
    return shares;
  }

  @Test
  void testSlightlyFasterMirrorDoesNotDrawAllTheWork() {
    assertThat(shares(0.3, 1, 1.2, 1.5)[0]).isBetween(1.0, 1.15);
  }

  @Test
  void testMirrorAtHalfSpeedGetsLessAndOneFarSlowerNone() {
    assertThat(shares(0.3, 1, 1, 2)[2]).isBetween(0.4, 0.7);
    assertThat(shares(0.3, 1, 1, 4)[2]).isZero();
  }

  @Test
  void testPairWithManyStandInsIsAskedForFewDifferentRanges() {
    List<Tile> tiles = new ArrayList<>();
    for (Cell cell :
        Cell.ROOT.children().stream().flatMap(one -> one.children().stream()).toList()) {
      String standIn = "s" + tiles.size();
      // The first tile stands for all other regions.
      tiles.add(
          tiles.isEmpty()
              ? new Tile(cell, 1e9, MIRRORS)
              : new Tile(cell, 1e6 + tiles.size(), List.of("a", "b", standIn)));
    }
    Layout layout = new Layout(tiles);
    SplittableRandom random = new SplittableRandom(1);
    Set<KeyRanges> asked = new HashSet<>();
    for (int query = 0; query < QUERIES; query++) {
      Terms terms = new Terms(_ -> new ReplicaLoad(random.nextInt(3), 1, 0.3), 0, _ -> 1, 100);
      Map<String, KeyRanges> shares =
          ReplicaSelector.divide(layout, KeyRanges.ALL, layout.workers(), Map.of(), terms).shares();

      KeyRanges left = KeyRanges.ALL;
      for (Map.Entry<String, KeyRanges> share : shares.entrySet()) {
        assertThat(left.contains(share.getValue())).isTrue();
        assertThat(layout.rangesByWorker().get(share.getKey()).contains(share.getValue())).isTrue();
        left = left.minus(share.getValue());
      }
      assertThat(left.isEmpty()).isTrue();
      asked.add(shares.getOrDefault("a", KeyRanges.NONE));
    }
    assertThat(asked).hasSizeLessThanOrEqualTo(32);
  }

  @Test
  void testFastestMirrorDoesAllWhereNoTaskWaits() {
    assertThat(shares(0, 1, 1.2, 1.5)[0]).isGreaterThan(2.99);
  }
}
