package org.geoquilt.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FailStopTest {
  @ParameterizedTest
  @CsvSource({"service, 1", "class, 1", "request, 0", "heap, 0"})
  void aProcessStopsOnlyIfItCannotRecover(String loss, int status)
      throws IOException, InterruptedException {
    String java = ProcessHandle.current().info().command().orElseThrow();
    Process node =
        new ProcessBuilder(
                java, "-cp", System.getProperty("java.class.path"), Victim.class.getName(), loss)
            .redirectErrorStream(true)
            .start();
    String printed = new String(node.getInputStream().readAllBytes(), UTF_8);
    assertThat(node.waitFor()).as(printed).isEqualTo(status);
    assertThat(printed).contains(status == 0 ? "survived" : "cannot go on");
  }

  static final class Victim {
    private static final AtomicInteger RUNS = new AtomicInteger();

    private Victim() {}

    static void main(String[] arguments) throws InterruptedException {
      FailStop.arm();
      Thread thread =
          switch (arguments[0]) {
            case "service" -> FailStop.startService("s", () -> failOnce(new AssertionError()));
            case "heap" -> FailStop.startService("s", () -> failOnce(new OutOfMemoryError()));
            case "class" -> Thread.startVirtualThread(() -> failOnce(new NoClassDefFoundError()));
            default -> Thread.startVirtualThread(() -> failOnce(new StackOverflowError()));
          };
      thread.join();
      System.out.println("survived");
    }

    private static void failOnce(Error failure) {
      if (RUNS.getAndIncrement() == 0) {
        throw failure;
      }
    }
  }
}
