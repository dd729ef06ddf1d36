package org.geoquilt.tiling.sampling;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Arrays;
import java.util.List;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.Grid;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.Presence;
import org.geoquilt.geometry.SpatialForm;
import org.junit.jupiter.api.Test;

class SamplerTest {
  @Test
  void aBoundedSampleKeepsTheWeightOfEachRegionWhateverTheOrderOfRows() {
    Sampler sampler = new Sampler(1);
    for (int row = 0; row < 300_000; row++) {
      sampler.add(Clouds.point(-1 - row * 1e-5, -1, row), 1);
    }
    for (int row = 0; row < 6_000; row++) {
      Box box = new Box(1 + row * 1e-3, 1, 2 + row * 1e-3, 2);
      sampler.add(
          new Presence(
              SpatialForm.ORDINARY, Grid.key(box.minX(), 1), box, List.of(), KeyRanges.NONE),
          18);
    }
    Sample sample = sampler.sample();
    assertThat(sample.keys().length).isLessThanOrEqualTo(1025);
    assertThat(sample.shapes()).hasSizeBetween(500, 1024);
    double[] quadrants =
        Arrays.stream(sample.weigh(Cell.ROOT.children())).filter(weight -> weight > 0).toArray();
    assertThat(quadrants).hasSize(2);
    assertThat(quadrants[0]).isCloseTo(300_000, withinPercentage(6));
    assertThat(quadrants[1]).isCloseTo(300_000, withinPercentage(6));
  }
}
