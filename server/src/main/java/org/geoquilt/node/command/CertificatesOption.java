package org.geoquilt.node.command;

import java.nio.file.Path;
import java.util.Optional;
import org.geoquilt.security.Certificates;
import org.geoquilt.security.LocalCertificates;
import picocli.CommandLine.Option;

/** The option by which a command shows that it belongs to a cluster. */
public final class CertificatesOption {
  /**
   * Gains encryption, and keeps strangers out of the nodes' ports, for about 2% of the mix's
   * throughput. Off by default because somebody must issue the certificates. Give it to every node
   * that listens beyond loopback. See journal/security.md.
   */
  @Option(
      names = "--certificates",
      paramLabel = "DIR",
      description = "This machine's, from `geoquilt certificates`. With them, everything is TLS.")
  Path directory;

  /**
   * Saves TLS on calls and clients' connections; all of TLS cost about 2% of the mix's throughput,
   * and this part was not measured alone. Off by default because rows then travel in the clear.
   * Turn it on only where all nodes share one machine, as {@code up} does. See
   * journal/administration.md.
   */
  @Option(
      names = "--plain",
      description =
          "With --certificates: authenticate nodes, but encrypt only the catalog's connections.")
  boolean plain;

  /**
   * Unless any were given, takes those of the local cluster in which this node's directory lies.
   */
  void defaultTo(Path node) {
    if (directory == null) {
      LocalCertificates.beside(node)
          .ifPresent(
              own -> {
                directory = own.directory();
                plain = own.plain();
              });
    }
  }

  public Optional<Certificates> certificates() {
    if (plain && directory == null) {
      throw new IllegalArgumentException("--plain needs --certificates");
    }
    return Optional.ofNullable(directory)
        .map(own -> new Certificates(own, plain))
        .map(Certificates::verified);
  }
}
