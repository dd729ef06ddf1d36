package org.geoquilt.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.DictionaryVector;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.Presence;
import org.geoquilt.storage.format.RandomRows;
import org.geoquilt.storage.write.TestSegments;
import org.junit.jupiter.api.Test;

class SegmentFileTest {
  @Test
  void holdsExactlyTheRowsThatArePresentInItsCoverage() {
    for (int seed = 0; seed < 20; seed++) {
      Random random = new Random(seed);
      RandomRows rows = RandomRows.of(random, random.nextInt(1200), 1000, seed % 2 == 0);
      TestSegments part = rows.part(1);
      rows.check(part.covering(KeyRanges.ALL));
      rows.check(part.covering(RandomRows.ranges(random)));
    }
  }

  @Test
  void rangeFiltersAgreeWithALoopAtEveryWidth() {
    Random random = new Random(1);
    for (int bits = 0; bits <= Long.SIZE; bits++) {
      Object[] values = new Object[300];
      long base = bits < 62 ? random.nextInt() : 0;
      for (int row = 0; row < values.length; row++) {
        long value = base + (bits == 0 ? 0 : random.nextLong() >>> (Long.SIZE - bits));
        values[row] = bits % 3 == 0 && random.nextInt(5) == 0 ? null : value;
      }
      Segment segment = placeless(Type.BIGINT, values);
      Vector column = segment.read(0, RowNumbers.range(0, values.length));
      for (int trial = 0; trial < 100; trial++) {
        checkFilters(segment, column, bound(random, column), bound(random, column), random);
      }
    }
  }

  private static long bound(Random random, Vector column) {
    return column.get(random.nextInt(column.size())) instanceof Long value && random.nextInt(9) > 0
        ? value + random.nextInt(3) - 1
        : random.nextBoolean() ? Long.MIN_VALUE : Long.MAX_VALUE;
  }

  private static void checkFilters(
      Segment segment, Vector column, long low, long high, Random random) {
    int from = random.nextInt(column.size());
    int to = random.nextInt(from, column.size() + 1);
    int[] expected =
        IntStream.range(from, to)
            .filter(row -> column.get(row) instanceof Long value && low <= value && value <= high)
            .toArray();
    int[] kept = new int[to - from];
    int count = segment.selectBetween(0, low, high, from, to, kept);
    assertThat(Arrays.copyOf(kept, count)).isEqualTo(expected);
    kept = RowNumbers.range(from, to);
    count = segment.keepBetween(0, low, high, kept, kept.length);
    assertThat(Arrays.copyOf(kept, count)).isEqualTo(expected);
  }

  @Test
  void repetitiveTextIsOneDictionary() {
    Segment segment = placeless(Type.TEXT, "a", "b", null, "a");
    DictionaryVector first = (DictionaryVector) segment.read(0, new int[] {0, 1});
    DictionaryVector second = (DictionaryVector) segment.read(0, new int[] {2, 3});
    assertThat(first.dictionary()).isSameAs(second.dictionary());
  }

  private static Segment placeless(Type type, Object... values) {
    long[] ids = LongStream.range(0, values.length).toArray();
    Batch batch = new Batch(values.length, List.of(Vector.of(type, values)));
    List<Presence> presences = Arrays.stream(ids).mapToObj(id -> Presence.of(null, id)).toList();
    return new TestSegments(1, new SegmentSchema(List.of(type), -1), batch, ids, presences)
        .covering(KeyRanges.ALL);
  }
}
