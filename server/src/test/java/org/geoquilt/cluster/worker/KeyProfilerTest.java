package org.geoquilt.cluster.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.tiling.sampling.Sample;
import org.junit.jupiter.api.Test;

class KeyProfilerTest {
  private final KeyProfiler profiler = new KeyProfiler();

  @Test
  void timeOutsideTheScanGoesWhereThatWithinItWent() {
    KeyProfiler.Trace trace = profiler.newTrace();
    trace.sample(40);
    trace.follow(() -> 7);
    trace.sample(50);
    trace.follow(() -> 9);
    trace.sample(80);
    trace.charge(80, KeyRanges.ALL);

    Sample spent = profiler.drain().cpuNanos();
    assertThat(spent.keys()).containsExactly(7, 9);
    assertThat(spent.weights()).containsExactly(20, 60);
    assertThat(profiler.drain().cpuNanos().weight()).isZero();
  }

  @Test
  void manyShortTasksAreAllCountedInBoundedSpace() {
    for (long key = 0; key < 100_000; key++) {
      profiler.newTrace().charge(10, KeyRanges.of(key, key + 1));
    }
    Sample spent = profiler.drain().cpuNanos();
    assertThat(spent.keys().length).isLessThanOrEqualTo(1024);
    assertThat(spent.weight()).isCloseTo(1e6, withinPercentage(1));
  }
}
