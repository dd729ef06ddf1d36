package org.geoquilt.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.geoquilt.cli.local.ClusterOption;
import org.geoquilt.cli.local.ClusterTopology;
import org.geoquilt.cli.local.LocalCluster;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.zookeeper.Ensemble;
import org.geoquilt.metadata.zookeeper.ZooKeeperStore;
import org.geoquilt.node.command.CertificatesOption;
import org.geoquilt.security.Accounts;
import org.geoquilt.security.Certificates;
import org.geoquilt.security.ScramVerifier;
import org.geoquilt.security.Secrets;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** It writes to the catalog as a node does, so it takes a node's standing and no user's. */
@Command(
    name = "reset-password",
    description =
        "Give the administrator geoquilt a new password, in DIR/password, without the old one.")
final class PasswordCommand implements Callable<Integer> {
  @Mixin ClusterOption target;

  @Option(
      names = "--coordinators",
      paramLabel = "HOST:PORT,...",
      description = "Those of a cluster that `up` did not start.")
  Ensemble coordinators;

  @Option(
      names = "--zookeeper",
      paramLabel = "HOST:PORT,...",
      description = "Or the ZooKeeper ensemble that it uses.")
  String zooKeeper;

  @Mixin CertificatesOption tls;

  @Override
  public Integer call() throws IOException {
    LocalCluster cluster = target.cluster();
    String servers = coordinators == null ? zooKeeper : coordinators.servers();
    String password = Secrets.random();
    if (servers == null) {
      ClusterTopology shape =
          cluster
              .shape()
              .orElseThrow(() -> new IllegalStateException("no cluster in " + target.directory()));
      readmit(shape.ensemble().servers(), cluster.keys().certificates(), password);
      Secrets.save(cluster.keys().passwordFile(), password + "\n");
      cluster.keys().export(shape);
    } else {
      Files.createDirectories(target.directory());
      readmit(servers, tls.certificates(), password);
      Secrets.save(cluster.keys().passwordFile(), password + "\n");
    }
    System.out.printf(
        "The password of %s is now the one in %s%n",
        Accounts.FIRST_ADMINISTRATOR, cluster.keys().passwordFile());
    return 0;
  }

  private static void readmit(
      String servers, Optional<Certificates> certificates, String password) {
    try (Catalog catalog =
        new Catalog(new ZooKeeperStore(servers, ZooKeeperStore.USUAL_TIMEOUT, certificates))) {
      catalog.requireMigrated();
      catalog.users().update(accounts -> accounts.readmit(ScramVerifier.of(password)));
    }
  }
}
