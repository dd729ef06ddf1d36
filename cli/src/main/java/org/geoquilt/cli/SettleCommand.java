package org.geoquilt.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "settle",
    description = {
      "Wait until any one node may be stopped. Exits with 1, and says why, if time runs out.",
      "That is when all coordinators are up, all replicas are reachable and current, and no worker is still warming up."
    })
final class SettleCommand implements Callable<Integer> {
  @Option(names = "--timeout", paramLabel = "SECONDS", description = "How long to wait.")
  long timeout = Settling.USUAL_SECONDS;

  @Mixin ServerOption target;

  @Override
  public Integer call() throws IOException, InterruptedException {
    new Settling(target.server()).await(Duration.ofSeconds(timeout));
    return 0;
  }
}
