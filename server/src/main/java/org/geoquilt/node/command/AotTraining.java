package org.geoquilt.node.command;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.geoquilt.cluster.controller.ControlSettings;
import org.geoquilt.metadata.zookeeper.Ensemble;
import org.geoquilt.node.Coordinator;
import org.geoquilt.node.DressRehearsal;
import org.geoquilt.node.Node;
import org.geoquilt.node.NodeOptions;
import org.geoquilt.node.Relocation;
import org.geoquilt.security.Secrets;

/**
 * The training run of the {@link AotCache}: a process that does what every kind of node does, while
 * its JVM records the classes and the profiles of methods. Its argument is a scratch directory.
 */
public final class AotTraining {
  private static final int ROUNDS = 30;
  private static final int MOST_ATTEMPTS = 100;

  private AotTraining() {}

  public static void main(String[] arguments) throws IOException {
    Path scratch = Path.of(arguments[0]);
    CommandRunner.commandLine(NodeMain.COMMANDS).parseArgs("worker", "--name=a", "--dir=a");
    startCoordinator(scratch.resolve("coordinator"));
    DressRehearsal.run(scratch.resolve("cluster"), Optional.empty(), ROUNDS, () -> {}, () -> {});
    System.exit(0);
  }

  /** The miniature cluster has no ZooKeeper, whose classes a real start needs first. */
  private static void startCoordinator(Path directory) throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    HostAndPort address = HostAndPort.fromParts(loopback.getHostAddress(), freePorts(loopback));
    Ensemble ensemble = new Ensemble(List.of(address));
    try (Node node =
        new Node(
            new NodeOptions(
                Coordinator.name(1),
                directory,
                new InetSocketAddress(loopback, address.getPort()),
                address,
                address.getHost(),
                ensemble.servers(),
                Optional.empty(),
                Relocation.NONE))) {
      Coordinator.start(
          node,
          new Coordinator.Options(
              1,
              Optional.of(ensemble),
              ControlSettings.DEFAULT_GRACE_PERIOD,
              Optional.empty(),
              false,
              Optional.of(Secrets::random)),
          () -> {});
    }
  }

  /** Returns the first of as many free ports in a row as a coordinator takes. */
  private static int freePorts(InetAddress loopback) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try (ServerSocket first = new ServerSocket(0, 1, loopback)) {
        for (int next = 1; next < Ensemble.PORTS; next++) {
          new ServerSocket(first.getLocalPort() + next, 1, loopback).close();
        }
        return first.getLocalPort();
      } catch (BindException taken) {
        if (attempt == MOST_ATTEMPTS) {
          throw taken;
        }
      }
    }
  }
}
