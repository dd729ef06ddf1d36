package org.geoquilt.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.TestSize.briefOrFull;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.geoquilt.node.SimulatedEnsemble.Harm;
import org.junit.jupiter.api.Test;

/** Forks and forced recoveries at random, in a {@link SimulatedEnsemble}. */
class HistoryRuleTest {
  private static final int SEEDS = briefOrFull(100, 2000);

  private static SimulatedEnsemble run(int seed, boolean comparesHistories, Harm... harms) {
    SimulatedEnsemble ensemble = new SimulatedEnsemble(seed, Set.of(harms), comparesHistories);
    for (int step = 0; step < 600; step++) {
      ensemble.step();
    }
    return ensemble;
  }

  @Test
  void noCopyLosesACommitThatNoOperatorGaveUp() {
    int givenUp = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      for (SimulatedEnsemble ensemble :
          List.of(
              run(seed, true, Harm.DISKS),
              run(seed, true, Harm.FORCE),
              run(seed, true, Harm.values()))) {
        assertThat(ensemble.lost).as("seed %d", seed).isFalse();
        givenUp += ensemble.givenUp;
      }
    }
    assertThat(givenUp).as("copies with lost commits that returned").isPositive();
  }

  @Test
  void crashesAndUncommittedProposalsNeverNeedAnOperator() {
    for (int seed = 0; seed < SEEDS; seed++) {
      SimulatedEnsemble ensemble = run(seed, true);
      assertThat(ensemble.heals()).as("seed %d heals", seed).isTrue();
      assertThat(ensemble.refused).as("seed %d is refused", seed).isFalse();
      assertThat(ensemble.lost).as("seed %d loses", seed).isFalse();
    }
  }

  @Test
  void byPositionsAloneTheModelLosesCommits() {
    assertThat(IntStream.range(0, 100)).anyMatch(seed -> run(seed, false, Harm.DISKS).lost);
  }
}
