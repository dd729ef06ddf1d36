package org.geoquilt.cluster.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.geoquilt.cluster.health.WorkProfile;
import org.geoquilt.geometry.Cell;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;
import org.geoquilt.tiling.sampling.Sample;
import org.junit.jupiter.api.Test;

class ImbalanceTest {
  private static final List<Cell> CELLS = Cell.ROOT.children();
  private static final Layout LAYOUT =
      new Layout(CELLS.stream().map(cell -> new Tile(cell, 1, List.of("at " + cell))).toList());

  private final Imbalance imbalance = new Imbalance();

  private static Sample work(double... onEach) {
    return new Sample(CELLS.stream().mapToLong(Cell::firstKey).toArray(), onEach, List.of());
  }

  private long findings(int windows, Sample window) {
    return IntStream.range(0, windows)
        .filter(_ -> imbalance.judge(LAYOUT, window).isPresent())
        .count();
  }

  @Test
  void anExcessThatMovesAboutIsNotFollowed() {
    for (int window = 0; window < 40; window++) {
      double[] each = {1, 1, 1, 1};
      each[window % 4] = 1.2;
      assertThat(findings(1, work(each))).isZero();
    }
  }

  @Test
  void aGrossExcessIsFollowedSoonAndRowsAreCopiedOnlyIfItLasts() {
    assertThat(findings(1, work(2, 1, 1, 1))).isZero();
    assertThat(imbalance.judge(LAYOUT, work(2, 1, 1, 1)).orElseThrow().isWorthCopying()).isFalse();
    assertThat(findings(3, work(2, 1, 1, 1))).isEqualTo(3);
    assertThat(imbalance.judge(LAYOUT, work(2, 1, 1, 1)).orElseThrow().isWorthCopying()).isTrue();
  }

  @Test
  void aSlightExcessIsFollowedLateAndNeverByCopying() {
    assertThat(findings(3, work(1.2, 1, 1, 1))).isZero();
    assertThat(findings(20, work(1.2, 1, 1, 1))).isEqualTo(20);
    assertThat(imbalance.judge(LAYOUT, work(1.2, 1, 1, 1)).orElseThrow().isWorthCopying())
        .isFalse();
  }

  @Test
  void anExcessThatFollowingDidNotMendIsLeftAloneButANewOneIsNot() {
    findings(1, work(2, 1, 1, 1));
    imbalance.followed(imbalance.judge(LAYOUT, work(2, 1, 1, 1)).orElseThrow());
    assertThat(findings(10, work(1, 2, 1, 1))).isZero();
    assertThat(findings(4, work(1, 1, 4, 1))).isPositive();
  }

  @Test
  void aSlowMachineDoesNotMakeItsPlacesDear() {
    Sample work =
        MeasuredWork.atUsualSpeed(
            List.of(
                new WorkProfile(work(8, 0, 0, 0), 100),
                new WorkProfile(work(0, 8, 0, 0), 100),
                new WorkProfile(work(0, 0, 16, 0), 200)));
    assertThat(work.weigh(CELLS)).containsExactly(8, 8, 8, 0);
  }

  @Test
  void aPollThatAWorkerMissedIsLeftOut() {
    AtomicLong clock = new AtomicLong();
    MeasuredWork measured =
        new MeasuredWork(
            _ -> Map.of("a", new WorkProfile(work(1e12, 0, 0, 0), 1)),
            () -> clock.addAndGet(1L << 40));
    assertThat(measured.poll(Set.of("a", "b"))).isEmpty();
    assertThat(measured.poll(Set.of("a"))).isPresent();
  }
}
