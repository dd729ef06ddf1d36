package org.geoquilt.cli.local;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.geoquilt.security.Accounts;
import org.geoquilt.security.CertificateAuthority;
import org.geoquilt.security.Certificates;
import org.geoquilt.security.LocalCertificates;
import org.geoquilt.security.Secrets;

/** The secrets of a cluster on this machine, and the file that hands them to scripts. */
public record ClusterKeys(Path directory) {
  /** The administrator's. */
  public Path passwordFile() {
    return directory.resolve("password");
  }

  public Path environmentFile() {
    return directory.resolve("env");
  }

  boolean usesTls() {
    return new LocalCertificates(directory).usesTls();
  }

  /** How the nodes know each other. */
  public Optional<Certificates> certificates() {
    return new LocalCertificates(directory).find();
  }

  /** With TLS, the cluster uses it from now on; if it did, its certificate is renewed. */
  void issueCertificates(boolean tls) throws IOException {
    new LocalCertificates(directory)
        .authority(tls)
        .issue(
            List.of("localhost", ClusterTopology.LOOPBACK),
            tls
                ? Duration.ofDays(CertificateAuthority.DEFAULT_DAYS)
                : CertificateAuthority.OWN_LIFE);
  }

  /** Afterwards, no node of this cluster and none of its original accepts the other's calls. */
  void replaceAuthority() throws IOException {
    new LocalCertificates(directory).authority(usesTls()).discard();
    issueCertificates(usesTls());
  }

  /** Whether both clusters are known to have authorities, and different ones. */
  boolean differFrom(ClusterKeys other) throws IOException {
    Optional<Path> own = certificates().map(Certificates::authority).filter(Files::exists);
    Optional<Path> theirs = other.certificates().map(Certificates::authority).filter(Files::exists);
    return own.isPresent() && theirs.isPresent() && Files.mismatch(own.get(), theirs.get()) >= 0;
  }

  /** What leads libpq to the gateways, as the administrator. */
  public Map<String, String> variables(ClusterTopology shape) throws IOException {
    Map<String, String> variables = new TreeMap<>(shape.variables());
    variables.put("PGPASSWORD", Secrets.passwordIn(passwordFile()));
    variables.put("PGSSLMODE", usesTls() ? "verify-full" : "prefer");
    certificates()
        .filter(_ -> usesTls())
        .ifPresent(own -> variables.put("PGSSLROOTCERT", own.authority().toString()));
    return variables;
  }

  /** Writes the variables for a shell to source. If there is no password yet, it makes one. */
  public void export(ClusterTopology shape) throws IOException {
    Secrets.save(
        environmentFile(),
        variables(shape).entrySet().stream()
            .map(
                variable ->
                    "export " + variable.getKey() + "=" + quoted(variable.getValue()) + "\n")
            .collect(joining()));
  }

  private static String quoted(String word) {
    return word.matches("[\\w,./-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
  }

  /** For people. */
  public String describeConsole(ClusterTopology shape) {
    return "%s://%s/  (as %s, with the password in %s)"
        .formatted(
            usesTls() ? "https" : "http",
            shape.consoleAddress(),
            Accounts.FIRST_ADMINISTRATOR,
            passwordFile());
  }
}
