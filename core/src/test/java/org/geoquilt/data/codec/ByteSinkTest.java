package org.geoquilt.data.codec;

import static org.assertj.core.api.Assertions.assertThat;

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
}
