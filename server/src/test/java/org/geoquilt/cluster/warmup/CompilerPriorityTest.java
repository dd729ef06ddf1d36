package org.geoquilt.cluster.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class CompilerPriorityTest {
  @Test
  void testOnlyTheNamedThreadIsLowered() throws Exception {
    int before = ownNice();
    FutureTask<Integer> lowered =
        new FutureTask<>(
            () -> {
              CompilerPriority.lower("to-lower");
              return ownNice();
            });
    Thread.ofPlatform().name("to-lower").start(lowered);

    assertThat(lowered.get()).isGreaterThanOrEqualTo(CompilerPriority.NICE);
    assertThat(ownNice()).isEqualTo(before);
  }

  private static int ownNice() throws IOException {
    String line = Files.readString(Path.of("/proc/thread-self/stat"));
    String afterName = line.substring(line.lastIndexOf(')') + 2);
    return Integer.parseInt(Splitter.on(' ').splitToList(afterName).get(16));
  }
}
