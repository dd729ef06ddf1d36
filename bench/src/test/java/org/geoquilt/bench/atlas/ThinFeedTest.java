package org.geoquilt.bench.atlas;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ThinFeedTest {
  /** Peak's checker knows that a load was stored by the rows that are left of it. */
  @Test
  void testThinnestLoadsHaveARowThatNoCorrectionDeletes() {
    Feed feed = new Feed(new Atlas(0.00025, 1, Feed.MOST_THINNING));
    for (int load = 0; load < 100; load++) {
      assertThat(feed.sightings(load)).hasSizeGreaterThan(Feed.CORRECTABLE_PER_LOAD);
    }
  }
}
