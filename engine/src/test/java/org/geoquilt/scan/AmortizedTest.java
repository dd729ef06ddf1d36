package org.geoquilt.scan;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AmortizedTest {
  private static final long HALF_LIFE = Amortized.HALF_LIFE.toNanos();

  private final Amortized.Account account = new Amortized.Account();

  @Test
  void testPriceDoublesWithEachBuildAndHalvesAsTimePasses() {
    assertThat(account.doublings(-HALF_LIFE)).isZero();
    for (int build = 0; build < 100; build++) {
      assertThat(account.doublings(build)).isEqualTo(Math.min(build, 8));
      account.noteBuild(build);
    }
    assertThat(account.doublings(100 + 3 * HALF_LIFE)).isEqualTo(5);
    assertThat(account.doublings(100 + 9 * HALF_LIFE)).isZero();
  }

  @Test
  void testRareBuildsNeverAddUp() {
    for (long now = 0; now < 100 * HALF_LIFE; now += HALF_LIFE) {
      assertThat(account.doublings(now)).isZero();
      account.noteBuild(now);
    }
  }
}
