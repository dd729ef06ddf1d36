package org.geoquilt.scan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.data.vector.UnreadValue;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.Presence;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.SegmentSchema;
import org.geoquilt.storage.write.TestSegments;
import org.junit.jupiter.api.Test;

class LongValuesTest {
  @Test
  void testLongValuesAreEncodedInPiecesWithoutBeingRead() {
    String text = "\u00e9\u20ac".repeat(600_000);
    checkLongValue(Type.TEXT, text, "short");
    checkLongValue(Type.JSONB, '"' + text + '"', "1");
    checkLongValue(Type.TEXT_ARRAY, List.of("a", text), List.of("b"));
    checkLongValue(Type.BYTEA, new byte[3_000_000], new byte[1]);
  }

  private static void checkLongValue(Type type, Object longValue, Object shortValue) {
    Segment segment = segmentOf(type, shortValue, longValue, null);
    int[] rows = {0, 1, 2, -1, 1};
    Set<UnreadValue> unread = new HashSet<>();
    Vector column =
        new StoredColumn(null, segment, 0, rows).withLongValuesUnread(1000, unread::add);
    List<byte[]> pieces = new ArrayList<>();
    RecordCodec<Batch> codec = RecordCodec.of(Batch.class);
    codec.encode(new Batch(rows.length, List.of(column)), pieces::add);
    byte[] message = Bytes.concat(pieces.toArray(byte[][]::new));

    assertThat(unread).hasSize(1);
    assertThat(pieces.stream().map(piece -> piece.length)).allMatch(length -> length <= 1 << 20);
    assertThat(message.length).as("a repeated value is sent once").isLessThan(3_001_000);
    assertThat(
            Arrays.deepEquals(
                ((ObjectVector) codec.decode(message).column(0).flat()).values(),
                ((ObjectVector) segment.read(0, rows).flat()).values()))
        .isTrue();
  }

  private static Segment segmentOf(Type type, Object... values) {
    long[] ids = LongStream.range(0, values.length).toArray();
    Batch batch = new Batch(values.length, List.of(Vector.of(type, values)));
    List<Presence> presences = Arrays.stream(ids).mapToObj(id -> Presence.of(null, id)).toList();
    return new TestSegments(1, new SegmentSchema(List.of(type), -1), batch, ids, presences)
        .covering(KeyRanges.ALL);
  }
}
