package org.geoquilt.security;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** The certificates that {@code up} keeps in a cluster's directory, for all its nodes. */
public record LocalCertificates(Path directory) {
  public CertificateAuthority authority(boolean tls) {
    return new CertificateAuthority(directory.resolve(tls ? "certificates" : "membership"));
  }

  public boolean usesTls() {
    return Files.exists(authority(true).directory());
  }

  /** None in a directory that release 0.1 was the last to start. */
  public Optional<Certificates> find() {
    Certificates own =
        new Certificates(authority(usesTls()).of("localhost").directory(), !usesTls());
    authority(usesTls()).mend(own);
    return Optional.of(own).filter(_ -> usesTls() || Files.exists(own.authority()));
  }

  /** For a node that is started by hand, in a directory beside those of a cluster of {@code up}. */
  public static Optional<Certificates> beside(Path node) {
    return Optional.ofNullable(node.toAbsolutePath().normalize().getParent())
        .filter(cluster -> Files.isReadable(cluster.resolve("cluster.properties")))
        .flatMap(cluster -> new LocalCertificates(cluster).find());
  }
}
