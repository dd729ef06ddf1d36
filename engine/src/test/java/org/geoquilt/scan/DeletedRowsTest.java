package org.geoquilt.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DeletedRowsTest {
  private static final int ROWS = 40_000;

  @Test
  void testUnionsOfListsAndBitsAgreeWithBitSet() {
    Random random = new Random(5);
    for (int trial = 0; trial < 300; trial++) {
      BitSet expected = new BitSet();
      DeletedRows deleted = DeletedRows.NONE;
      for (int step = 0; step < 4; step++) {
        BitSet more = random.nextInt(4) == 0 ? expected.get(0, ROWS / 2) : new BitSet();
        random
            .ints(random.nextInt(1 << random.nextInt(11)), 0, ROWS >> random.nextInt(6))
            .forEach(more::set);
        expected.or(more);
        deleted =
            random.nextBoolean()
                ? deleted.plus(more.stream().toArray())
                : deleted.union(DeletedRows.of(more));
        check(deleted, expected, random);
      }
    }
  }

  private static void check(DeletedRows deleted, BitSet expected, Random random) {
    assertThat(deleted.rowsIn(0, ROWS)).isEqualTo(expected.stream().toArray());
    int from = random.nextInt(ROWS);
    int to = random.nextInt(from + 1, ROWS + 1);
    int[] between = expected.stream().filter(row -> row >= from && row < to).toArray();
    assertThat(deleted.rowsIn(from, to)).isEqualTo(between);
    assertThat(deleted.anyIn(from, to)).isEqualTo(between.length > 0);

    int first = from & -Long.SIZE;
    long[] bitmap = new long[BlockRows.WORDS];
    Arrays.fill(bitmap, -1);
    deleted.clearFrom(first, bitmap, bitmap.length);
    BitSet live = expected.get(first, first + BlockRows.SIZE);
    live.flip(0, BlockRows.SIZE);
    assertThat(BitSet.valueOf(bitmap)).isEqualTo(live);
  }
}
