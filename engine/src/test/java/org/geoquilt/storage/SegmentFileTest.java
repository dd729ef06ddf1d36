package org.geoquilt.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.DictionaryVector;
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
