package org.geoquilt.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.geoquilt.security.CertificateAuthority;
import org.geoquilt.security.Certificates;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "certificates",
    description = {
      "Issue certificates for the machines of one cluster.",
      "Copy each machine's directory to it, and give that to its nodes as --certificates. Run it again to add a machine, or to renew."
    })
final class CertificatesCommand implements Callable<Integer> {
  @Option(
      names = "--dir",
      required = true,
      description =
          "Where the cluster's authority is kept, or is to be made. Keep it off the nodes.")
  Path directory;

  @Option(names = "--days", description = "How long they are valid.")
  int days = CertificateAuthority.DEFAULT_DAYS;

  @Parameters(
      arity = "1..*",
      paramLabel = "HOST[,ALIAS...]",
      description = "Each machine, by the names and addresses that clients use.")
  List<String> machines;

  @Override
  public Integer call() throws IOException {
    for (String machine : machines) {
      Certificates issued =
          new CertificateAuthority(directory)
              .issue(List.of(machine.split(",", -1)), Duration.ofDays(days));
      System.out.printf("%s, valid for %d days%n", issued.directory(), days);
    }
    return 0;
  }
}
