package org.geoquilt.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.geoquilt.bench.mix.BenchServer;
import org.geoquilt.cli.local.ClusterOption;
import org.geoquilt.cli.local.ClusterTopology;
import org.geoquilt.cli.local.LocalCluster;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.zookeeper.ZooKeeperStore;
import org.geoquilt.node.command.MemorySize;
import org.geoquilt.node.command.NodeCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "restart",
    description = {
      "Restart the running nodes of a cluster on this machine one at a time, while it serves.",
      "Each goes only when the cluster has settled; see `settle`."
    })
final class RestartCommand implements Callable<Integer> {
  @Mixin ClusterOption target;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to wait for the cluster to settle, each time.")
  long timeout = Settling.USUAL_SECONDS;

  @Option(names = "--memory", description = "Each worker's heap; by default it stays.")
  MemorySize memory;

  @Option(names = "--threads", description = "Each worker's processors; by default they stay.")
  Integer threads;

  @Override
  public Integer call() throws IOException, InterruptedException {
    LocalCluster cluster = target.cluster();
    ClusterTopology shape = cluster.existingShape();
    Map<String, ProcessHandle> running = cluster.processes().running();
    if (running.isEmpty()) {
      throw new IllegalStateException("nothing is running; use `up`");
    }
    try (Catalog catalog = cluster.connect(shape, ZooKeeperStore.USUAL_TIMEOUT)) {
      catalog.requireMigrated();
    }
    Settling settling = new Settling(BenchServer.of(cluster.keys().variables(shape)));
    settling.await(Duration.ofSeconds(timeout));
    for (String node : shape.nodes().reversed().stream().filter(running::containsKey).toList()) {
      System.out.println("Restarting " + node);
      ProcessHandle old = running.get(node);
      MemorySize heap =
          memory != null ? memory : option(old, "-Xmx(\\d+)m").map(MemorySize::new).orElse(null);
      Integer processors =
          threads != null ? threads : option(old, "-XX:ActiveProcessorCount=(\\d+)").orElse(null);
      cluster.processes().stop(List.of(old), NodeCommand.LONGEST_USUAL_STOP);
      cluster.up(
          new LocalCluster.Request(
              null, null, null, null, null, node, false, heap, processors, false));
      settling.await(Duration.ofSeconds(timeout));
    }
    System.out.println("Restarted " + running.size() + " nodes.");
    return 0;
  }

  /** Returns the number in one of the options that a node's JVM was given. */
  private static Optional<Integer> option(ProcessHandle node, String form) {
    return node.info().arguments().stream()
        .flatMap(Stream::of)
        .map(Pattern.compile(form)::matcher)
        .filter(Matcher::matches)
        .map(found -> Integer.valueOf(found.group(1)))
        .findFirst();
  }
}
