package org.geoquilt.differential;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.TestSize.briefOrFull;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** To repeat a seed, add {@code -DfirstSeed=N -Dseeds=1}, and keep {@code -Dqueries} as it was. */
class RandomSqlTest {
  @Test
  void theClusterAnswersAsNestedLoopsDo() throws Exception {
    assertThat(Trials.run(Dialect.REFERENCE, briefOrFull(1, 4)).failures()).isEmpty();
  }

  /** Both must give the reference's rows, so this checks the reference as well. */
  @Test
  @Tag("peers")
  void theClusterAnswersAsPostgisDoes() throws Exception {
    assertThat(Trials.run(Dialect.POSTGIS, 4).failures()).isEmpty();
  }
}
