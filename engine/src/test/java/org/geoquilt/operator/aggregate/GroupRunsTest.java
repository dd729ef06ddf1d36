package org.geoquilt.operator.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.geoquilt.data.vector.LongVector;
import org.junit.jupiter.api.Test;

class GroupRunsTest {
  private static final int GROUPS = 5;

  @Test
  void testCountsByRunsEqualCountsByRowsForRunsOfAnyLength() {
    Random random = new Random(1);
    for (int round = 0; round < 3000; round++) {
      int[] groups = new int[random.nextInt(1 << random.nextInt(13))];
      int longest = 1 << random.nextInt(9);
      for (int row = 0, end; row < groups.length; row = end) {
        longest = random.nextInt(50) == 0 ? 1 << random.nextInt(9) : longest;
        end = Math.min(groups.length, row + 1 + random.nextInt(longest));
        Arrays.fill(groups, row, end, random.nextInt(GROUPS));
      }
      Accumulator counts = new CountAccumulator(false);
      counts.grow(GROUPS);

      GroupRuns.of(groups).addTo(counts, List.of());

      long[] expected = new long[GROUPS];
      Arrays.stream(groups).forEach(group -> expected[group]++);
      assertThat(((LongVector) counts.results(0, GROUPS)).values()).isEqualTo(expected);
    }
  }

  @Test
  void testShortAndLongRunsAreFoundWhole() {
    int[] lengths = {3, 1, 700, 1, 20, 20, 64, 65, 200, 1};
    int[] groups =
        IntStream.range(0, lengths.length)
            .flatMap(run -> IntStream.generate(() -> run % 2).limit(lengths[run]))
            .toArray();

    GroupRuns runs = GroupRuns.of(groups);

    assertThat(
            IntStream.range(0, runs.count()).map(run -> runs.end(run) - runs.start(run)).toArray())
        .isEqualTo(lengths);
  }
}
