package org.geoquilt.cluster.controller;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.geoquilt.cluster.health.WorkReport;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.placement.Placement;
import org.geoquilt.tiling.sampling.Clouds;
import org.geoquilt.tiling.sampling.Sample;
import org.geoquilt.tiling.sampling.WorkProfile;
import org.junit.jupiter.api.Test;

/** When mirrors get readers and lose them, by a clock of the test's own. */
class ReadCopyDemandTest {
  private static final int POLL_SECONDS = 2;
  private static final int HOUR = 3600;

  private Layout layout =
      Placement.plan(
          Layout.UNPLACED, Sample.NONE, Clouds.square(0, 0, 10, 1e6), Clouds.hosts(24, 3), 0);
  private final List<String> mirrors = layout.replicaSets().getFirst().replicas();
  private final String other = layout.replicaSets().getLast().replicas().getFirst();
  private List<String> cold = List.of();
  private long nanos;
  private final ReadCopyDemand demand = new ReadCopyDemand(() -> nanos);

  /** Returns the seconds after which a verdict names the mirrors, or else the limit. */
  private int run(
      double ofMirrors,
      double ofOthers,
      int limitSeconds,
      Function<ReadCopyDemand.Verdict, Set<List<String>>> named) {
    for (int seconds = POLL_SECONDS; seconds < limitSeconds; seconds += POLL_SECONDS) {
      nanos += POLL_SECONDS * 1_000_000_000L;
      demand.hear(
          layout,
          Maps.toMap(
              layout.workers(),
              worker -> {
                double busy = POLL_SECONDS * (mirrors.contains(worker) ? ofMirrors : ofOthers);
                return new WorkReport(
                    new WorkProfile(POLL_SECONDS, busy, busy, 0, 0, Sample.NONE, 1, 0),
                    cold.contains(worker));
              }));
      if (named.apply(demand.take().orElseThrow()).contains(mirrors)) {
        return seconds;
      }
    }
    return limitSeconds;
  }

  private int untilHot(double ofMirrors, double ofOthers, int limitSeconds) {
    return run(ofMirrors, ofOthers, limitSeconds, ReadCopyDemand.Verdict::hot);
  }

  @Test
  void testSaturatedMirrorsAreTracedAndNamedWithinSeconds() {
    assertThat(untilHot(1, 0.4, HOUR)).isEqualTo(4);
    assertThat(demand.wantsTraces(mirrors.getFirst())).isTrue();
    assertThat(demand.wantsTraces(other)).isFalse();
  }

  @Test
  void testMirrorsThatKeepUpAreNamedToo() {
    assertThat(untilHot(0.55, 0.4, HOUR)).isEqualTo(20);
  }

  @Test
  void testLightOrEvenOrBriefWorkNamesNobody() {
    assertThat(untilHot(0.2, 0.01, HOUR)).isEqualTo(HOUR);
    assertThat(untilHot(1, 0.95, HOUR)).isEqualTo(HOUR);
    for (int burst = 0; burst < 100; burst++) {
      assertThat(untilHot(0.7, 0.4, 6)).isEqualTo(6);
      assertThat(untilHot(0.4, 0.4, 6)).isEqualTo(6);
    }
  }

  @Test
  void testHeatBesideAColdMirrorCountsOnlyAtSaturation() {
    cold = mirrors;
    assertThat(untilHot(1, 0.4, HOUR)).isEqualTo(HOUR);

    cold = mirrors.subList(0, 1);
    assertThat(untilHot(0.6, 0.4, HOUR)).isEqualTo(HOUR);
    assertThat(untilHot(1, 0.4, HOUR)).isEqualTo(4);
  }

  @Test
  void testMirrorsRestAfterTheyHaveGotReaders() {
    untilHot(1, 0.4, HOUR);
    demand.rest(Set.copyOf(mirrors));

    assertThat(untilHot(1, 0.4, HOUR)).isGreaterThan((int) ReadCopyDemand.SETTLING.toSeconds());
  }

  @Test
  void testReadersGoOnlyAfterMinutesWithoutNeed() {
    layout = layout.withReader(other, layout.shards().getFirst().keys());

    assertThat(run(0.5, 0.4, HOUR, ReadCopyDemand.Verdict::idle)).isEqualTo(HOUR);
    assertThat(demand.wantsTraces(other)).isTrue();
    assertThat(run(0, 0, HOUR, ReadCopyDemand.Verdict::idle)).isBetween(300, 330);
  }
}
