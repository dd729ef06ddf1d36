package org.geoquilt.node.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class StartWatchdogTest {
  private final CompletableFuture<String> dump = new CompletableFuture<>();

  @Test
  void aStartThatWaitsForEverIsShownWithItsStack() throws Exception {
    try (StartWatchdog _ = new StartWatchdog(Duration.ofMillis(300), dump::complete)) {
      assertThat(dump.get(3, TimeUnit.MINUTES))
          .contains("aStartThatWaitsForEverIsShownWithItsStack");
    }
  }

  @Test
  void oneThatKeepsAskingForOthersIsLeftAlone() throws InterruptedException {
    try (StartWatchdog _ = new StartWatchdog(Duration.ofSeconds(2), dump::complete)) {
      for (int attempt = 0; attempt < 300; attempt++) {
        Thread.sleep(10);
      }
    }
    assertThat(dump).isNotDone();
  }
}
