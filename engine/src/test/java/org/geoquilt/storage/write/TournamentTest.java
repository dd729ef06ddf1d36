package org.geoquilt.storage.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TournamentTest {
  @Test
  void testNamesTheLeastSourceAsASortWould() {
    Random random = new Random(1);
    for (int sources = 0; sources < 20; sources++) {
      long[] keys = random.longs(sources, 0, 4).toArray();
      Tournament tournament = new Tournament(keys, (left, right) -> right - left);
      while (!tournament.isEmpty()) {
        List<Integer> sorted =
            IntStream.range(0, sources)
                .boxed()
                .sorted(
                    Comparator.<Integer>comparingLong(at -> keys[at]).thenComparingInt(at -> -at))
                .toList();
        int first = sorted.getFirst();
        assertThat(tournament.first()).isEqualTo(first);
        assertThat(tournament.secondKey())
            .isEqualTo(sources == 1 ? Tournament.ENDED : keys[sorted.get(1)]);
        keys[first] = random.nextInt(30) == 0 ? Tournament.ENDED : keys[first] + random.nextInt(3);
        tournament.replaceFirst(keys[first]);
      }
      assertThat(Arrays.stream(keys).allMatch(key -> key == Tournament.ENDED)).isTrue();
    }
  }
}
