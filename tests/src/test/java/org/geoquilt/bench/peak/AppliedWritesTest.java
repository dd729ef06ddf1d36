package org.geoquilt.bench.peak;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.geoquilt.bench.atlas.Atlas;
import org.geoquilt.bench.atlas.AtlasTable;
import org.geoquilt.bench.atlas.Sighting;
import org.junit.jupiter.api.Test;

class AppliedWritesTest {
  /** Its late loads of burns mostly have no row. */
  private static final Atlas ATLAS = new Atlas(0.0001, 7);

  private static final int FIRST_LATE_LOAD = 2000;
  private static final Sighting LATE_ROW = ATLAS.sighting(ATLAS.ids(AtlasTable.SIGHTINGS));

  @Test
  void testEmptyLoadProvesNoEarlierLoad() {
    assertThat(after(FIRST_LATE_LOAD + 1).version(LATE_ROW)).isNull();
  }

  @Test
  void testLoadWithRowsProvesAllEarlierLoads() {
    assertThat(after(FIRST_LATE_LOAD + 2).version(LATE_ROW)).isEqualTo(LATE_ROW);
  }

  private static AppliedWrites after(int load) {
    return new AppliedWrites(ATLAS, FIRST_LATE_LOAD, List.of(new Write.LateLoad(load)));
  }
}
