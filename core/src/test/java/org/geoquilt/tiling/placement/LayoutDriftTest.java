package org.geoquilt.tiling.placement;

import static org.assertj.core.api.Assertions.assertThat;

import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.sampling.Clouds;
import org.geoquilt.tiling.sampling.Sample;
import org.junit.jupiter.api.Test;

class LayoutDriftTest {
  @Test
  void testLayoutAbsorbsOnlyRowsThatAreSpreadLikeItsOwn() {
    Sample rows = Clouds.square(0, 0, 10, 6e6);
    Layout layout = Clouds.placed(rows, 32);

    assertThat(LayoutDrift.canAbsorb(layout, rows)).isTrue();
    assertThat(LayoutDrift.canAbsorb(layout, rows.times(3))).isFalse();
    assertThat(LayoutDrift.canAbsorb(layout, Clouds.square(1, 1, 0.1, 6e6))).isFalse();
  }
}
