package org.geoquilt.cluster.controller;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.geoquilt.cluster.health.WorkReport;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.placement.Placement;
import org.geoquilt.tiling.sampling.Clouds;
import org.geoquilt.tiling.sampling.Sample;
import org.geoquilt.tiling.sampling.WorkProfile;
import org.junit.jupiter.api.Test;

/** When the controller takes a region for hot, by a clock of the test's own. */
class HotRegionsTest {
  private static final int POLL_SECONDS = 2;
  private static final int HOUR = 3600;

  private final Layout layout =
      Placement.plan(
          Layout.UNPLACED, Sample.NONE, Clouds.square(0, 0, 10, 1e6), Clouds.hosts(24, 3), 0);
  private List<String> hot = layout.replicaSets().getFirst().replicas();
  private long nanos;
  private final HotRegions regions = new HotRegions(() -> nanos);
  private double crowd;
  private Set<String> cold = Set.of();
  private Set<String> merging = Set.of();
  private Set<String> silent = Set.of();

  /** Returns the seconds after which a move is due, or else the limit. */
  private int run(double hotUtilisation, double otherUtilisation, int limitSeconds) {
    int seconds = 0;
    for (; seconds < limitSeconds && regions.due(layout).isEmpty(); seconds += POLL_SECONDS) {
      nanos += POLL_SECONDS * 1_000_000_000L;
      Map<String, WorkReport> reports =
          new HashMap<>(
              Maps.asMap(
                  layout.workers(),
                  worker -> {
                    double used = hot.contains(worker) ? hotUtilisation : otherUtilisation;
                    return new WorkReport(
                        new WorkProfile(
                            POLL_SECONDS,
                            0.3 * POLL_SECONDS * used,
                            POLL_SECONDS * used,
                            hot.contains(worker) ? POLL_SECONDS * crowd : 0,
                            0,
                            Sample.NONE,
                            1,
                            0),
                        cold.contains(worker));
                  }));
      reports.keySet().removeAll(silent);
      regions.noteMerging(Sets.intersection(merging, Set.copyOf(regions.saturatedWorkers())));
      regions.hear(layout, reports);
    }
    return seconds;
  }

  @Test
  void testGrossImbalanceIsWatchedAndTracedBeforeAMove() {
    run(0, 0, 60);
    assertThat(regions.wantsTraces()).isFalse();

    assertThat(run(0.95, 0.01, 130)).isEqualTo(130);
    assertThat(regions.wantsTraces()).isTrue();
    assertThat(regions.heat().actions()).containsOnlyKeys(hot);
    assertThat(run(0.95, 0.01, HOUR)).isBetween(20, 24);
    regions.begin(layout, layout);
    assertThat(run(0.95, 0.01, HOUR)).as("a correction").isBetween(60, 64);
  }

  @Test
  void testCrowdedRegionIsRelievedThoughItsCoresAreShared() {
    run(0, 0, 60);
    crowd = 30;

    assertThat(run(0.8, 0.3, HOUR)).isBetween(150, 154);
  }

  @Test
  void testOverloadThatPassesWithinTwoMinutesMovesNothing() {
    crowd = 30;
    for (int spell = 0; spell < 20; spell++) {
      assertThat(run(1, 0.3, 120) + run(0.5, 0.4, 120)).isEqualTo(240);
    }
  }

  @Test
  void testHeatOfMergesDoesNotCount() {
    run(0, 0, 60);
    crowd = 30;
    for (String mirror : hot) {
      merging = Set.of(mirror);
      assertThat(run(1, 0.3, 100)).isEqualTo(100);
    }
    merging = Set.of();

    assertThat(run(1, 0.3, HOUR)).as("if it outlasts them").isBetween(170, 180);
  }

  @Test
  void testStallOrOverloadOfAllIsLeftAlone() {
    crowd = 30;
    assertThat(run(1, 0.95, HOUR)).isEqualTo(HOUR);
    for (int stall = 0; stall < 20; stall++) {
      assertThat(run(1, 0.3, 20) + run(0.3, 0.3, 100)).isEqualTo(120);
    }
  }

  @Test
  void testOverloadThatWandersMovesNothing() {
    crowd = 30;
    for (int spell = 0; spell < 100; spell++) {
      hot = layout.replicaSets().get(spell % 4).replicas();
      assertThat(run(1, 0.5, 30)).isEqualTo(30);
    }
  }

  @Test
  void testOneLateReportDelaysAMoveOnlyByItself() {
    run(0, 0, 60);
    assertThat(run(0.95, 0.01, 146)).isEqualTo(146);
    silent = Set.of(hot.getFirst());
    run(0.95, 0.01, POLL_SECONDS);
    silent = Set.of();

    assertThat(run(0.95, 0.01, HOUR)).isLessThan(8);
  }

  @Test
  void testBusiestRegionStaysWhileItKeepsUp() {
    crowd = 2;
    assertThat(run(0.8, 0.4, HOUR)).isEqualTo(HOUR);
    assertThat(regions.wantsTraces()).isFalse();
  }

  @Test
  void testEvenOrIdleWorkersAndBurstsAreLeftAlone() {
    assertThat(run(0.9, 0.85, HOUR)).isEqualTo(HOUR);
    assertThat(run(0.5, 0, HOUR)).isEqualTo(HOUR);
    for (int burst = 0; burst < 20; burst++) {
      assertThat(run(1, 0, 40) + run(0, 0, 200)).isEqualTo(240);
    }
  }

  @Test
  void testNothingIsDueWhileAWorkerIsColdOrSilent() {
    cold = Set.of(hot.getFirst());
    assertThat(run(1, 0, HOUR)).isEqualTo(HOUR);
    cold = Set.of();
    silent = Set.of(hot.getFirst());
    assertThat(run(1, 0, HOUR)).isEqualTo(HOUR);
  }

  @Test
  void testReportsOfAnEarlierTermAreForgotten() {
    assertThat(run(1, 0, HOUR)).isLessThan(HOUR);
    nanos += HOUR * 1_000_000_000L;

    assertThat(run(0, 0, HOUR)).isEqualTo(HOUR);
  }

  @Test
  void testAttemptsBecomeRare() {
    int attempts = 0;
    for (int seconds = run(1, 0, HOUR); seconds < HOUR; seconds += run(1, 0, HOUR)) {
      regions.begin(layout, layout);
      regions.end();
      attempts++;
    }

    assertThat(attempts).isBetween(10, 25);
    assertThat(regions.heat().actions().values()).containsOnly(WorkerHeat.Action.STUCK);
  }
}
