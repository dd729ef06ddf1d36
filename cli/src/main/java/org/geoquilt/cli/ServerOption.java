package org.geoquilt.cli;

import java.io.IOException;
import java.util.Map;
import org.geoquilt.bench.mix.BenchServer;
import org.geoquilt.cli.local.ClusterOption;
import org.geoquilt.cli.local.ClusterTopology;
import org.geoquilt.cli.local.LocalCluster;
import picocli.CommandLine.Mixin;

/** Chooses the database that a command talks to. */
final class ServerOption {
  @Mixin ClusterOption target;

  /**
   * The cluster in {@code --dir}; else the server in the PG variables; else the default cluster.
   */
  BenchServer server() throws IOException {
    if (isByVariables()) {
      return BenchServer.of(System.getenv());
    }
    LocalCluster cluster = target.cluster();
    ClusterTopology shape =
        cluster
            .shape()
            .orElseThrow(
                () ->
                    new IllegalStateException(
                        "no cluster in "
                            + target.directory()
                            + "; run `./geoquilt demo`, or set PGHOST"));
    return BenchServer.of(cluster.keys().variables(shape));
  }

  boolean isByVariables() {
    return isNamedIn(System.getenv());
  }

  boolean isNamedIn(Map<String, String> variables) {
    return (variables.containsKey("PGHOST") || variables.containsKey("PGPORT"))
        && !target.isGiven();
  }
}
