package org.geoquilt.cluster.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RouteTrialTest {
  private static final int PATIENCE = 10;

  private final List<CompletableFuture<Boolean>> probes = new ArrayList<>();
  private final RouteTrial trial =
      new RouteTrial(
          () -> {
            probes.add(new CompletableFuture<>());
            return probes.getLast();
          },
          () -> PATIENCE);

  /** Returns the first of so many ticks at which the route is dead, or -1. */
  private int deathWithin(int ticks, boolean isOutrun) {
    for (int tick = 0; tick < ticks; tick++) {
      if (trial.isDead(isOutrun)) {
        return tick;
      }
    }
    return -1;
  }

  @Test
  void testQuickestRouteIsNotProbed() {
    assertThat(deathWithin(100, false)).isEqualTo(-1);
    assertThat(probes).isEmpty();
  }

  @Test
  void testSlowerRouteLivesWhileItAnswers() {
    for (int round = 1; round <= 5; round++) {
      assertThat(deathWithin(PATIENCE, true)).isEqualTo(-1);
      assertThat(probes).hasSize(round);
      probes.getLast().complete(true);
    }
    assertThat(deathWithin(100, true)).isEqualTo(PATIENCE);
  }

  @Test
  void testRouteThatRefusesIsDeadAtOnce() {
    assertThat(trial.isDead(true)).isFalse();
    probes.getLast().complete(false);
    assertThat(trial.isDead(true)).isTrue();
  }
}
