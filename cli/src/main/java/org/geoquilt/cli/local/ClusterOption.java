package org.geoquilt.cli.local;

import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option that names a cluster on this machine. */
public final class ClusterOption {
  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "Where the cluster keeps everything. Default: ~/.geoquilt")
  private Path given;

  public boolean isGiven() {
    return given != null;
  }

  public Path directory() {
    return isGiven() ? given : Path.of(System.getProperty("user.home"), ".geoquilt");
  }

  public LocalCluster cluster() throws IOException {
    return new LocalCluster(directory(), System.out);
  }
}
