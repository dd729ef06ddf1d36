package org.geoquilt.data.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Checks how much of the heap a message takes while it is written. */
class ByteSinkTest {
  @Test
  void testSmallValueAfterAHugeOneDoesNotDoubleTheBuffer() {
    ByteSink sink = new ByteSink();
    sink.writeBytes(new byte[1_000_000]);
    sink.writeUnsigned(1);

    assertThat(sink.reserve(0).capacity()).isLessThan(1_100_000);
  }

  @Test
  void testHugeTextGoesStraightIntoTheMessage() {
    String text = "a\u00e9\u20ac\ud83d\udc26\ud83d".repeat(1 << 20);
    ByteSink sink = new ByteSink();
    List<String> written = List.of(text, "short", text, text, "last");
    sink.writeBytes(text.getBytes(UTF_8));
    written.stream().skip(1).forEach(sink::writeText);

    assertThat(sink.reserve(0).capacity()).isLessThan(1000);
    ByteSource source = new ByteSource(sink.toBytes());
    for (String each : written) {
      assertThat(Arrays.mismatch(source.readBytes(), each.getBytes(UTF_8))).isEqualTo(-1);
    }
  }
}
