package org.geoquilt.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.geoquilt.cli.local.ClusterOption;
import org.geoquilt.cli.local.ClusterTopology;
import org.geoquilt.cli.local.LocalCluster;
import org.geoquilt.node.Relocation;
import org.geoquilt.node.command.ClientPorts;
import org.geoquilt.node.command.HistoryVariable;
import org.geoquilt.node.command.MemorySize;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "up",
    description = "Start a cluster on this machine, or what of it is not running.")
final class UpCommand implements Callable<Integer> {
  @Mixin ClusterOption target;

  @Option(names = "--workers", description = "At least so many workers. Default: 4, or as before.")
  Integer workers;

  @Option(
      names = "--zones",
      description =
          "Deal the workers among so many values of --host-label. Default: 1, or as before.")
  Integer zones;

  @Option(names = "--coordinators", description = "How many; fixed at creation. Default: 3.")
  Integer coordinators;

  @Option(
      names = "--port",
      description =
          "The first gateway's port; the others follow. Default: " + ClientPorts.DEFAULT_PORT + ".")
  Integer port;

  @Option(names = "--min-tiles", description = "Cut space into at least this many tiles.")
  Integer minTiles;

  @Option(names = "--only", paramLabel = "NODE", description = "Start just this node, as worker-2.")
  String only;

  /**
   * Gains a cluster that serves again without a lost coordinator; the time saved was not measured.
   * Off by default because it can lose acknowledged loads. Turn it on only if the awaited
   * coordinators can be neither started nor replaced. See journal/catalog.md.
   */
  @Option(names = "--force-recover", description = "With --only coordinator-K: see `coordinator`.")
  boolean forceRecover;

  @Option(
      names = "--move",
      description = "The directory has moved, or is to get another --port. Give it once.")
  boolean move;

  @Option(
      names = "--clone",
      description = "The directory is a copy, which becomes a cluster of its own. Give it once.")
  boolean clone;

  @Option(names = "--memory", description = "Each worker's heap, as 512m or 4g.")
  MemorySize memory;

  @Option(names = "--threads", description = "How many processors each worker uses.")
  Integer threads;

  /**
   * Gains encryption of every connection. Off by default because these nodes share one machine, and
   * it cost about 2% of the mix's throughput, and more with small queries. Turn it on to try
   * clients with TLS, or if loopback is not trusted. See journal/security.md.
   */
  @Option(names = "--tls", description = "Issue certificates, and speak only TLS from now on.")
  boolean tls;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (forceRecover && (only == null || !only.startsWith("coordinator-"))) {
      throw new IllegalArgumentException("--force-recover needs --only coordinator-K");
    }
    // A bad value is refused here, and not in a coordinator's log.
    HistoryVariable.read();
    LocalCluster cluster = target.cluster();
    ClusterTopology shape =
        cluster.up(
            new LocalCluster.Request(
                workers,
                zones,
                coordinators,
                port,
                minTiles,
                only,
                forceRecover,
                memory,
                threads,
                tls),
            Relocation.of(move, clone));
    if (only == null) {
      System.out.printf(
          "Geoquilt is up, with %d workers. To connect:  . %s && psql%n" + "The console: %s  %n",
          shape.workerPorts().size(),
          cluster.keys().environmentFile(),
          cluster.keys().describeConsole(shape));
      if (workers != null && workers < shape.workerPorts().size()) {
        System.out.println(
            "The cluster had that many workers already, and --workers never removes any.");
      }
    }
    return 0;
  }
}
