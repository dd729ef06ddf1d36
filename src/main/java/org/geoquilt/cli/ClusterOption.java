package org.geoquilt.cli;

import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option that names a cluster on this machine. */
final class ClusterOption {
  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "Where the cluster keeps everything. Default: ~/.geoquilt")
  private Path given;

  boolean isGiven() {
    return given != null;
  }

  Path directory() {
    return isGiven() ? given : Path.of(System.getProperty("user.home"), ".geoquilt");
  }

  LocalCluster cluster() throws IOException {
    return new LocalCluster(directory(), System.out);
  }
}
