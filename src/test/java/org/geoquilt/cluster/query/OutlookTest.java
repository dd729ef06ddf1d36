package org.geoquilt.cluster.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OutlookTest {
  @Test
  void nobodyLagsWhenAllAreBusy() {
    Outlook outlook =
        knowingAll(
            Map.of(
                "a", new Pressure(400, 2), "b", new Pressure(380, 2), "c", new Pressure(420, 2)));
    assertThat(outlook.lagging()).isEmpty();
    assertThat(outlook.speeds()).isEmpty();
  }

  @Test
  void aBacklogShedsWorkAndSlownessIsHedged() {
    Pressure usual = new Pressure(10, 1);
    Outlook outlook =
        knowingAll(
            Map.of(
                "a", usual,
                "b", usual,
                "c", usual,
                "backlogged", new Pressure(25, 1),
                "slow", new Pressure(10, 10)));
    assertThat(outlook.lagging()).containsExactly("slow");
    assertThat(outlook.speeds()).containsOnlyKeys("backlogged", "slow");
    assertThat(outlook.speeds().get("slow")).isLessThan(0.15);
  }

  @Test
  void thoseWithoutNewsSetTheStandardWhenTheyAreMost() {
    Map<String, Pressure> news = Map.of("a", new Pressure(0, 10));
    Set<String> usable = Set.of("a", "b", "c");
    assertThat(Outlook.of(usable, news, Pressure.NONE).lagging()).containsExactly("a");
    assertThat(Outlook.of(usable, news, new Pressure(0, 10)).lagging()).isEmpty();
  }

  @Test
  void aShortQueueShedsWorkOnlyAmongFewWorkers() {
    Map<String, Pressure> pressures = new HashMap<>();
    pressures.putAll(Map.of("short", new Pressure(5, 1), "long", new Pressure(25, 1)));
    IntStream.range(0, 8).forEach(worker -> pressures.put("idle" + worker, Pressure.NONE));
    assertThat(knowingAll(pressures).speeds()).containsOnlyKeys("short", "long");
    IntStream.range(0, 398).forEach(worker -> pressures.put("idle" + worker, Pressure.NONE));
    assertThat(knowingAll(pressures).speeds()).containsOnlyKeys("long");
  }

  private static Outlook knowingAll(Map<String, Pressure> pressures) {
    return Outlook.of(pressures.keySet(), pressures, Pressure.NONE);
  }
}
