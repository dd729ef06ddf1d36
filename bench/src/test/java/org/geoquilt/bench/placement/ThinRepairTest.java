package org.geoquilt.bench.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.SplittableRandom;
import org.geoquilt.bench.atlas.Atlas;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;
import org.geoquilt.tiling.placement.LayoutDrift;
import org.geoquilt.tiling.placement.Placement;
import org.geoquilt.tiling.sampling.Clouds;
import org.geoquilt.tiling.sampling.Sample;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A large cluster that loses a worker replaces that worker's replicas, and moves nothing else. */
@Tag("slow")
class ThinRepairTest {
  @ParameterizedTest
  @CsvSource({"96,40213", "96,811", "60,7"})
  void testOnlyTheLostReplicasAreCopied(int workers, long seed) {
    Atlas atlas = new Atlas(0.0025 * workers, seed);
    Sample announced = AtlasSample.draw(atlas, workers, 0).sample();
    Sample surveyed = AtlasSample.draw(atlas, workers, 1).sample();
    Map<String, String> all = Clouds.hosts(workers, 3);
    Layout before = Placement.plan(Layout.UNPLACED, Sample.NONE, announced, all, 0);
    Map<String, String> hosts = Clouds.hosts(workers, 3);
    String lost = "w" + new SplittableRandom(seed).nextInt(workers);
    hosts.remove(lost);

    Layout after = Placement.plan(before, surveyed, Sample.NONE, hosts, 0);

    double held = rows(after, before.rangesByWorker().get(lost));
    Layout back = Placement.plan(after, surveyed, Sample.NONE, all, 0);
    assertThat(after.weightCopiedFrom(before) / held).isLessThan(1.001);
    for (String worker : hosts.keySet()) {
      KeyRanges had = before.rangesByWorker().get(worker);
      KeyRanges has = after.rangesByWorker().get(worker);
      assertThat(has.contains(had)).as("%s keeps its keys", worker).isTrue();
      assertThat(rows(after, has.minus(had)) / held).isLessThan(0.25);
    }
    assertThat(LayoutDrift.of(after, surveyed, hosts, 0)).isNotEqualTo(LayoutDrift.PLACEMENT);
    assertThat(Placement.plan(after, surveyed, Sample.NONE, hosts, 0).weightCopiedFrom(after))
        .as("a second plan")
        .isZero();
    assertThat(back.rangesByWorker()).as("the worker's return").isEqualTo(before.rangesByWorker());
  }

  private static double rows(Layout layout, KeyRanges keys) {
    return layout.touching(keys).stream().mapToDouble(Tile::rowWeight).sum();
  }
}
