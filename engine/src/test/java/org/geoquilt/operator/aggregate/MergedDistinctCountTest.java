package org.geoquilt.operator.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MergedDistinctCountTest {
  /** The last of them gets no values. */
  private static final int GROUPS = 4;

  private static final int[] EVERY_GROUP = {0, 1, 2, 3};

  /** Dense and sparse values, and some further apart than a long can say. */
  @ParameterizedTest
  @CsvSource({
    "0, 1, 1",
    "-500, 1000, 1",
    "9223372036854675807, 100000, 1",
    "7, 3000, 1000003",
    "-9223372036854775808, 4, 4611686018427387904",
    "9223372036854775806, 4, 1"
  })
  void countsAsASetDoes(long first, int choices, long step) {
    Random random = new Random(1);
    List<Set<Long>> expected = Stream.<Set<Long>>generate(HashSet::new).limit(GROUPS).toList();
    Accumulator merged = grown(new MergedDistinctCount(Type.BIGINT));
    for (int task = 0; task < 60; task++) {
      int[] groups = random.ints(random.nextInt(400), 0, GROUPS - 1).toArray();
      long[] values = random.longs(groups.length, 0, choices).map(n -> first + n * step).toArray();
      for (int row = 0; row < groups.length; row++) {
        expected.get(groups[row]).add(values[row]);
      }
      if (task % 5 == 0) {
        merged.add(groups, List.of(new LongVector(values)));
      } else {
        Accumulator partial =
            grown(new DistinctAccumulator(Type.BIGINT, new CountAccumulator(false)));
        partial.add(groups, List.of(new LongVector(values)));
        merged.merge(EVERY_GROUP, partial.states(0, GROUPS));
      }
      merged = task % 25 == 24 ? asIfSpilled(merged) : merged;
    }
    Vector counts = merged.results(0, GROUPS);
    assertThat(LongStream.of(((LongVector) counts).values()))
        .containsExactlyElementsOf(expected.stream().map(set -> (long) set.size()).toList());
  }

  private static Accumulator asIfSpilled(Accumulator full) {
    Accumulator fresh = grown(new MergedDistinctCount(Type.BIGINT));
    fresh.merge(EVERY_GROUP, full.states(0, GROUPS));
    return fresh;
  }

  private static Accumulator grown(Accumulator accumulator) {
    accumulator.grow(GROUPS);
    return accumulator;
  }
}
