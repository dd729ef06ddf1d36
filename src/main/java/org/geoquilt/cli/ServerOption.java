package org.geoquilt.cli;

import java.io.IOException;
import java.util.Map;
import org.geoquilt.bench.client.Server;
import picocli.CommandLine.Mixin;

/** Chooses the database that a command talks to. */
final class ServerOption {
  @Mixin ClusterOption target;

  /**
   * The cluster in {@code --dir}; else the server in the PG variables; else the default cluster.
   */
  Server server() throws IOException {
    if (isByVariables()) {
      return Server.of(System.getenv());
    }
    LocalCluster cluster = target.cluster();
    ClusterShape shape =
        cluster
            .shape()
            .orElseThrow(
                () ->
                    new IllegalStateException(
                        "no cluster in "
                            + target.directory()
                            + "; run `./geoquilt demo`, or set PGHOST"));
    return Server.of(cluster.keys().variables(shape));
  }

  boolean isByVariables() {
    return isNamedIn(System.getenv());
  }

  boolean isNamedIn(Map<String, String> variables) {
    return (variables.containsKey("PGHOST") || variables.containsKey("PGPORT"))
        && !target.isGiven();
  }
}
