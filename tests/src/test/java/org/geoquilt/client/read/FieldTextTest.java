package org.geoquilt.client.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FieldTextTest {
  @Test
  void testByteThatThePageLacksMakesABadValue() {
    String text = FieldText.decode(new byte[] {'a', (byte) 0x81}, TextEncodings.named("1252"));
    assertThat(text).startsWith("a");
    assertThat(UTF_8.newEncoder().canEncode(text)).isFalse();
  }
}
