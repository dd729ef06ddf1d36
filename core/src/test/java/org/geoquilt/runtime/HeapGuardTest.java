package org.geoquilt.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.geoquilt.error.SqlException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test has a JVM of its own, with a heap of 512 MiB of which the guard spares an eighth. */
class HeapGuardTest {
  private static final int MEBIBYTE = 1 << 20;

  @SuppressWarnings("UnusedVariable")
  private static volatile byte[] garbage;

  @ParameterizedTest
  @ValueSource(strings = {"Serial", "G1"})
  void testNewGarbageCausesNoFullCollection(String collector)
      throws IOException, InterruptedException {
    Process child =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                "-XX:+Use" + collector + "GC",
                "-Xms512m",
                "-Xmx512m",
                "-Xmn160m",
                "-Xlog:gc",
                HeapGuardTest.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(child.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(child.waitFor()).as(output).isZero();
    assertThat(output.substring(output.indexOf("filled"), output.indexOf("granted")))
        .contains("Pause Young")
        .doesNotContain("Pause Full");
    assertThat(output).contains("refused");
  }

  public static void main(String[] arguments) {
    List<byte[]> kept = new ArrayList<>();
    while (kept.size() < 200 * 16) {
      kept.add(new byte[MEBIBYTE / 16]);
    }
    System.gc();
    Runtime heap = Runtime.getRuntime();
    while (heap.totalMemory() - heap.freeMemory() < 310L * MEBIBYTE) {
      garbage = new byte[1024];
    }
    System.out.println("filled");
    HeapGuard.require(100L * MEBIBYTE);
    System.out.println("granted");
    try {
      HeapGuard.require(250L * MEBIBYTE);
    } catch (SqlException _) {
      System.out.println("refused beside " + kept.size());
    }
  }
}
