package org.geoquilt.cluster.health;

import static org.assertj.core.api.Assertions.assertThat;

import org.geoquilt.cluster.health.GatewayMonitor.Verdict;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class GatewayStateTest {
  private final GatewayState state = new GatewayState();

  @BeforeEach
  void watch() {
    assertThat(state.beginWatch()).isTrue();
  }

  private void probe() {
    while (!state.beginProbe()) {
      tick(1);
    }
  }

  private void tick(int ticks) {
    for (int tick = 0; tick < ticks; tick++) {
      assertThat(state.beginWatch()).isFalse();
      assertThat(state.tick()).isTrue();
    }
  }

  private void answerAfter(int ticks) {
    probe();
    tick(ticks);
    state.answered(false);
  }

  private int ticksUntil(Verdict verdict) {
    int ticks = 0;
    for (; state.verdict() != verdict; ticks++) {
      tick(1);
    }
    return ticks;
  }

  @Test
  void testPromptGatewayIsSilentSoonAndLostLater() {
    answerAfter(0);
    probe();

    assertThat(ticksUntil(Verdict.SILENT)).isEqualTo(GatewayState.LEAST_PATIENCE);
    assertThat(ticksUntil(Verdict.LOST))
        .isEqualTo(GatewayState.TICKS_UNTIL_LOST - GatewayState.LEAST_PATIENCE);
    state.answered(false);
    assertThat(state.verdict()).isEqualTo(Verdict.WELL);
  }

  @Test
  void testFirstAnswerMayTakeLonger() {
    probe();

    assertThat(ticksUntil(Verdict.SILENT)).isEqualTo(GatewayState.MOST_PATIENCE);
  }

  @Test
  void testSlowAnswerEarnsPatienceForAWhile() {
    answerAfter(4);
    probe();
    assertThat(ticksUntil(Verdict.SILENT)).isEqualTo(8);
    state.answered(false);

    for (int probe = 0; probe < 200; probe++) {
      answerAfter(0);
    }
    probe();

    assertThat(ticksUntil(Verdict.SILENT)).isEqualTo(GatewayState.LEAST_PATIENCE);
  }

  @Test
  void testOneBrokenCallIsNoVerdictButTwoAre() {
    answerAfter(0);
    probe();
    state.failed(true);
    assertThat(state.verdict()).isEqualTo(Verdict.WELL);

    probe();
    state.failed(true);

    assertThat(state.verdict()).isEqualTo(Verdict.LOST);
  }

  @Test
  void testGatewayThatAnswersMayBeUnfit() {
    probe();
    state.answered(true);
    assertThat(state.verdict()).isEqualTo(Verdict.UNFIT);

    answerAfter(0);
    assertThat(state.verdict()).isEqualTo(Verdict.WELL);

    state.noteCutOff(true);
    assertThat(state.verdict()).isEqualTo(Verdict.UNFIT);
  }
}
