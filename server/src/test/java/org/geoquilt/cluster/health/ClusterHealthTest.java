package org.geoquilt.cluster.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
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
    assertThat(health.speeds()).isEmpty();
  }

  @Test
  void aBacklogShedsWorkAndSlownessIsHedged() {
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
    assertThat(health.speeds()).containsOnlyKeys("backlogged", "slow");
    assertThat(health.speeds().get("slow")).isLessThan(0.15);
  }

  @Test
  void thoseWithoutNewsSetTheStandardWhenTheyAreMost() {
    Map<String, WorkerLoad> news = Map.of("a", new WorkerLoad(0, 10));
    Set<String> usable = Set.of("a", "b", "c");
    assertThat(ClusterHealth.of(usable, news, WorkerLoad.NONE).lagging()).containsExactly("a");
    assertThat(ClusterHealth.of(usable, news, new WorkerLoad(0, 10)).lagging()).isEmpty();
  }

  @Test
  void aShortQueueShedsWorkOnlyAmongFewWorkers() {
    Map<String, WorkerLoad> loads = new HashMap<>();
    loads.putAll(Map.of("short", new WorkerLoad(5, 1), "long", new WorkerLoad(25, 1)));
    IntStream.range(0, 8).forEach(worker -> loads.put("idle" + worker, WorkerLoad.NONE));
    assertThat(knowingAll(loads).speeds()).containsOnlyKeys("short", "long");
    IntStream.range(0, 398).forEach(worker -> loads.put("idle" + worker, WorkerLoad.NONE));
    assertThat(knowingAll(loads).speeds()).containsOnlyKeys("long");
  }

  private static ClusterHealth knowingAll(Map<String, WorkerLoad> loads) {
    return ClusterHealth.of(loads.keySet(), loads, WorkerLoad.NONE);
  }
}
