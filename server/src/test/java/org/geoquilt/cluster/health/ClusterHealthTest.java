package org.geoquilt.cluster.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ClusterHealthTest {
  @Test
  void nobodyLagsWhenAllAreBusy() {
    ClusterHealth health =
        knowingAll(
            Map.of(
                "a",
                new WorkerLoad(400, 2),
                "b",
                new WorkerLoad(380, 2),
                "c",
                new WorkerLoad(420, 2)));
    assertThat(health.lagging()).isEmpty();
  }

  @Test
  void aSlowCoreLagsAndABacklogDoesNot() {
    WorkerLoad usual = new WorkerLoad(10, 1);
    ClusterHealth health =
        knowingAll(
            Map.of(
                "a", usual,
                "b", usual,
                "c", usual,
                "backlogged", new WorkerLoad(25, 1),
                "slow", new WorkerLoad(10, 10)));
    assertThat(health.lagging()).containsExactly("slow");
  }

  @Test
  void thoseWithoutNewsSetTheStandardWhenTheyAreMost() {
    Map<String, WorkerLoad> news = Map.of("a", new WorkerLoad(0, 10));
    Set<String> usable = Set.of("a", "b", "c");
    assertThat(ClusterHealth.of(usable, news, WorkerLoad.NONE).lagging()).containsExactly("a");
    assertThat(ClusterHealth.of(usable, news, new WorkerLoad(0, 10)).lagging()).isEmpty();
  }

  @Test
  void testOnlyTheWorkerWithSeveralDeadLinksIsIsolated() {
    WorkerLoad neighbour = WorkerLoad.NONE.with(0, Set.of("cut", "dead"));
    WorkerLoad cut = WorkerLoad.NONE.with(0, Set.of("a", "b"));
    assertThat(knowingAll(Map.of("a", neighbour, "b", neighbour, "cut", cut)).isolated())
        .containsExactly("cut");
  }

  @Test
  void testSlowStartBeginsWithNewRowsAndNotWithAFeed() {
    SlowStart start = new SlowStart();
    long ramp = SlowStart.RAMP_NANOS;
    start.observe(1 << 20, 0);
    assertThat(start.remainingNanos(0)).isZero();
    start.observe(100 << 20, ramp);
    assertThat(SlowStart.handicap(start.remainingNanos(ramp))).isEqualTo(16);
    assertThat(SlowStart.handicap(start.remainingNanos(ramp + ramp / 2))).isEqualTo(4);
    start.observe(120 << 20, 2 * ramp);
    assertThat(SlowStart.handicap(start.remainingNanos(2 * ramp))).isEqualTo(1);
  }

  private static ClusterHealth knowingAll(Map<String, WorkerLoad> loads) {
    return ClusterHealth.of(loads.keySet(), loads, WorkerLoad.NONE);
  }
}
