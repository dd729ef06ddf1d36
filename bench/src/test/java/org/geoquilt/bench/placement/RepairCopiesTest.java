package org.geoquilt.bench.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.geoquilt.bench.atlas.Atlas;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;
import org.geoquilt.tiling.placement.Placement;
import org.geoquilt.tiling.sampling.Clouds;
import org.geoquilt.tiling.sampling.Sample;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Counts what the plans copy of Atlas when two of 32 workers in three zones go. */
@Tag("slow")
class RepairCopiesTest {
  private static final int WORKERS = 32;
  private static final int ZONES = 3;

  private final Sample rows = AtlasSample.draw(new Atlas(0.005, 7), WORKERS, 0).sample();
  private final Layout before =
      Placement.plan(Layout.UNPLACED, Sample.NONE, rows, Clouds.hosts(WORKERS, ZONES), 0);

  /** Worker 29 is in the smallest zone, so no spare can take its place. */
  @Test
  void testCopiesAtMostTwiceWhatTheWorkersHeld() {
    List<Double> ratios =
        List.of(
            copiedOverHeld("w10", "w29"),
            copiedOverHeld("w29", "w19"),
            copiedOverHeld("w13", "w7"));

    assertThat(ratios).as("copied over held").allMatch(ratio -> ratio <= 2);
  }

  /** Returns the greater of the ratios for losing both at once, and for draining them in turn. */
  private double copiedOverHeld(String first, String second) {
    Layout halfDrained = without(before, first);
    double drains =
        halfDrained.weightCopiedFrom(before)
            + without(halfDrained, first, second).weightCopiedFrom(halfDrained);
    double repair = without(before, first, second).weightCopiedFrom(before);
    return Math.max(drains, repair) / (heldBy(first) + heldBy(second));
  }

  private Layout without(Layout layout, String... gone) {
    Map<String, String> hosts = Clouds.hosts(WORKERS, ZONES);
    List.of(gone).forEach(hosts::remove);
    return Placement.plan(layout, rows, Sample.NONE, hosts, 0);
  }

  private double heldBy(String worker) {
    return before.tiles().stream()
        .filter(tile -> tile.replicas().contains(worker))
        .mapToDouble(Tile::rowWeight)
        .sum();
  }
}
