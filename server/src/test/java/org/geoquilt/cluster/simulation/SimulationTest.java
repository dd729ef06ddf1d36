package org.geoquilt.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.TestSize.briefOrFull;

import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** {@code -Dsimulation.first} and {@code -Dsimulation.seeds} choose other seeds, or more. */
class SimulationTest {
  private static final long FIRST = Long.getLong("simulation.first", 0);
  private static final long SEEDS = Long.getLong("simulation.seeds", 2000);

  @Test
  @Tag("slow")
  void thePromisesHoldOnEverySeed() throws InterruptedException, ExecutionException {
    Map<String, Long> totals = Seeds.run(FIRST, SEEDS);
    System.out.println(SEEDS + " seeds: " + totals);
    if (SEEDS >= 1000) {
      assertThat(totals)
          .containsKeys(
              "compactions",
              "checkpoints",
              "merges in memory",
              "logs trimmed",
              "truncations without a load",
              "changes of history",
              "layouts",
              "layouts shared",
              "readers",
              "epochs of several loads",
              "overlapping epochs",
              "epochs with a forecast",
              "verdicts Committed",
              "committers deposed",
              "committers paused",
              "epochs of deposed committers",
              "epochs of held loads",
              "turns to COMMIT",
              "turns to SEARCH",
              "turns of deposed committers",
              "holders of turns paused",
              "verdicts Fenced",
              "verdicts InDoubt",
              "verdicts Outdated",
              "verdicts Refused",
              "loads repeated",
              "parallel writes",
              "spools lost",
              "workers out of reach for good",
              "workers unable to fetch for good",
              "loads failed with 08007",
              "loads failed with 40001",
              "loads failed with 58000");
    }
  }

  @Test
  void aSeedReplaysExactly() {
    for (long seed = FIRST; seed < FIRST + Math.min(SEEDS, briefOrFull(3, 20)); seed++) {
      assertThat(Run.of(seed)).isEqualTo(Run.of(seed));
    }
  }
}
