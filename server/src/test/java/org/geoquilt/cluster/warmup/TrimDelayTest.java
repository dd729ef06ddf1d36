package org.geoquilt.cluster.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicLong;
import org.geoquilt.geometry.KeyRanges;
import org.junit.jupiter.api.Test;

class TrimDelayTest {
  private static final KeyRanges SOME = KeyRanges.of(0, 100);
  private static final KeyRanges FEWER = KeyRanges.of(0, 50);

  private final AtomicLong now = new AtomicLong();
  private final TrimDelay delay = new TrimDelay(now::get);

  @Test
  void testEachNewBorderIsPreparedOnceBeforeRowsGo() {
    List<KeyRanges> prepared = new ArrayList<>();
    for (KeyRanges own : List.of(SOME, FEWER)) {
      delay.prepare(prepared::add);
      assertThat(delay.allows(own)).isFalse();
      delay.prepare(prepared::add);
      assertThat(delay.allows(own)).isTrue();
    }
    assertThat(prepared).containsExactly(SOME, FEWER);
  }

  @Test
  void testDrainedWorkerDoesNotWait() {
    assertThat(delay.allows(KeyRanges.NONE)).isTrue();
  }

  @Test
  void testRowsGoAfterAFailedPreparation() {
    assertThat(delay.allows(SOME)).isFalse();
    assertThatThrownBy(
            () ->
                delay.prepare(
                    _ -> {
                      throw new CancellationException();
                    }))
        .isInstanceOf(CancellationException.class);

    assertThat(delay.allows(SOME)).isTrue();
  }

  @Test
  void testBorderThatKeepsMovingDoesNotExtendTheWait() {
    assertThat(delay.allows(SOME)).isFalse();
    now.addAndGet(TrimDelay.LIMIT.toNanos());

    assertThat(delay.allows(FEWER)).isTrue();
  }
}
