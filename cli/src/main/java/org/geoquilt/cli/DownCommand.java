package org.geoquilt.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.geoquilt.cli.local.ClusterOption;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "down", description = "Stop a cluster on this machine. Its data stays.")
final class DownCommand implements Callable<Integer> {
  @Mixin ClusterOption target;

  @Override
  public Integer call() throws IOException, InterruptedException {
    int stopped = target.cluster().down();
    System.out.println(stopped == 0 ? "Nothing was running." : "Stopped " + stopped + " nodes.");
    return 0;
  }
}
