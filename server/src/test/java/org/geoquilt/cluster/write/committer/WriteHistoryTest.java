package org.geoquilt.cluster.write.committer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class WriteHistoryTest {
  /** The window may say that it does not know, but only of states that it has lost sight of. */
  @Test
  void testAgreesWithListOfAllCommits() {
    Random random = new Random(1);
    List<long[]> commits = new ArrayList<>();
    WriteHistory<Integer> history = new WriteHistory<>(0);
    int lastLoss = 0;
    for (int step = 0; step < 20_000; step++) {
      commits.add(random.longs(random.nextInt(4), 0, 40).toArray());
      if (random.nextInt(30) > 0) {
        history.add(commits.size(), commits.getLast());
      } else {
        lastLoss = commits.size();
      }
      history.observe(commits.size());
      if (random.nextInt(30) == 0) {
        history.trimTo(random.nextInt(20));
        lastLoss = commits.size();
      }
      int seen = Math.max(0, commits.size() - random.nextInt(20));
      long value = random.nextLong(40);
      boolean written =
          commits.subList(seen, commits.size()).stream()
              .flatMapToLong(Arrays::stream)
              .anyMatch(each -> each == value);
      WriteHistory.Finding finding = history.since(seen, new long[] {value});
      if (finding != WriteHistory.Finding.UNKNOWN || seen >= lastLoss) {
        assertThat(finding)
            .isEqualTo(written ? WriteHistory.Finding.WRITTEN : WriteHistory.Finding.UNTOUCHED);
      }
    }
  }
}
