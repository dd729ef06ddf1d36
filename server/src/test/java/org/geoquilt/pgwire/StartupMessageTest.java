package org.geoquilt.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.Map;
import org.geoquilt.error.SqlException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StartupMessageTest {
  private static Map<String, String> parameters(String... namesAndValues) throws IOException {
    byte[] body = (String.join("\0", namesAndValues) + "\0\0").getBytes(UTF_8);
    int length = 8 + body.length;
    byte[] packet =
        ByteBuffer.allocate(length).putInt(length).putInt(StartupMessage.VERSION).put(body).array();
    var input = new DataInputStream(new ByteArrayInputStream(packet));
    return ((StartupMessage.Open) StartupMessage.read(input, null)).parameters();
  }

  @Test
  void theLastOptionCountsUnlessAParameterHasItsName() throws IOException {
    assertThat(
            parameters(
                "Application_Name",
                "given",
                "options",
                " -c a.b=1 --A.b=2\\ \\\\  -cwork-mem= -c application_name=option"))
        .isEqualTo(Map.of("a.b", "2 \\", "work_mem", "", "application_name", "given"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"-e", "-c", "-c a", "a=b", "-c a.b=c d"})
  void noOptionIsIgnored(String options) {
    assertThatThrownBy(() -> parameters("options", options)).isInstanceOf(SqlException.class);
  }

  @Test
  void hyphensCostNoMoreThanLetters() throws IOException {
    assertThat(cpuNanos("-")).isLessThan(20 * cpuNanos("x") + 50_000_000);
  }

  /** The JDK lowers a sigma by a search of its whole word. */
  @Test
  void norDoesAnyLetter() throws IOException {
    String sigmas = "Σ".repeat(1500);
    long limit = 20 * cpuNanos("x") + 50_000_000;
    assertThat(cpuNanos(sigmas, "x")).isLessThan(limit);
    assertThat(cpuNanos("options", "--" + sigmas + "=x")).isLessThan(limit);
  }

  private static long cpuNanos(String filler) throws IOException {
    return cpuNanos("options", filler.repeat(9900));
  }

  private static long cpuNanos(String name, String value) throws IOException {
    long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    for (int i = 0; i < 20; i++) {
      try {
        parameters(name, value);
      } catch (SqlException _) {
        // Only the cost matters here.
      }
    }
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
  }
}
