package org.geoquilt.node.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** These use the cache of a JVM that only prints its version, which takes a second to make. */
class AotCacheTest {
  @TempDir Path directory;

  @Test
  void testMissingCacheAddsNoOption() {
    assertThat(new AotCache(directory.resolve("none.aot")).jvmOptions()).isEmpty();
  }

  @Test
  @Tag("slow")
  void testJvmStartsWhateverHasBecomeOfItsCache() throws Exception {
    Path file = directory.resolve("nodes.aot");
    assertThat(run(List.of("-XX:AOTCacheOutput=" + file))).isZero();
    List<String> options = new AotCache(file).jvmOptions();
    assertThat(run(options, "-XX:AOTMode=on")).as("the sound cache is used").isZero();
    assertThat(run(options, "-XX:+UseCompactObjectHeaders")).as("of other options").isZero();

    byte[] sound = Files.readAllBytes(file);
    Files.delete(file);
    assertThat(run(options)).as("deleted meanwhile").isZero();
    for (int eighth = 0; eighth < 8; eighth++) {
      int from = sound.length / 8 * eighth;
      Files.write(file, Arrays.copyOf(sound, from));
      assertThat(run(options)).as("cut at %d", from).isZero();

      byte[] damaged = sound.clone();
      Arrays.fill(damaged, from, from + 4096, (byte) 0x55);
      Files.write(file, damaged);
      assertThat(run(options)).as("damaged at %d", from).isZero();
    }
  }

  private int run(List<String> options, String... more) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(options);
    command.addAll(List.of(more));
    command.add("-version");
    ProcessBuilder builder = new ProcessBuilder(command).directory(directory.toFile());
    builder.environment().remove("CLASSPATH");
    return builder
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve("log").toFile())
        .start()
        .waitFor();
  }
}
