package org.geoquilt.node.command;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.geoquilt.cluster.controller.ControlSettings;
import org.geoquilt.node.Coordinator;
import org.geoquilt.node.GatewayProcess;
import org.geoquilt.node.Node;
import org.geoquilt.node.NodeOptions;
import org.geoquilt.node.Relocation;
import org.geoquilt.security.Accounts;
import org.geoquilt.security.Secrets;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "coordinator",
    description = {
      "Run one coordinator in the foreground.",
      "It takes the port of its entry in --coordinators, and the next three.",
      "Unless --port is 0, it runs a gateway as a child process, whose heap is --memory."
    })
public final class CoordinatorCommand extends NodeCommand {
  @Option(
      names = "--number",
      required = true,
      showDefaultValue = Visibility.NEVER,
      description = "Its place in the list, from 1.")
  int number;

  @Mixin ClientPorts ports;

  @Option(
      names = "--gateway-port",
      description = "Where its gateway listens for other nodes, or 0 for any free port.")
  int gatewayPort;

  @Option(names = "--min-tiles", description = "Cut space into at least this many tiles.")
  Integer minTiles;

  @Option(
      names = "--repair-after",
      paramLabel = "SECONDS",
      description = "How long a worker may be down before its tiles are rebuilt on others.")
  long repairAfter = ControlSettings.DEFAULT_GRACE_PERIOD.toSeconds();

  /**
   * Gains a cluster that serves again without a lost coordinator; the time saved was not measured.
   * Off by default because it can lose acknowledged loads. Turn it on for one start, and only if
   * the awaited coordinators can be neither started nor replaced. See journal/catalog.md.
   */
  @Option(
      names = "--force-recover",
      description =
          "Go on without the coordinators that do not answer within 10 seconds. Loads that only"
              + " they hold are lost. Give it for one start only.")
  boolean forceRecover;

  @Option(
      names = "--move",
      description =
          "Its directory or address has changed, and it will never run in the old place again.")
  boolean move;

  @Option(
      names = "--password-file",
      paramLabel = "FILE",
      description =
          "The first administrator's password, read only if the cluster is new. Default: coordinator 1 makes one, in DIR/password.")
  Path passwordFile;

  @Override
  String name() {
    return Coordinator.name(number);
  }

  @Override
  HostAndPort defaultAddress() {
    if (number < 1 || (coordinators != null && number > coordinators.size())) {
      throw new IllegalArgumentException("--coordinators has no entry number " + number);
    }
    return coordinators == null ? HostAndPort.fromParts("", 5490) : coordinators.address(number);
  }

  @Override
  List<String> jvmOptions(JvmSize size) {
    return size.coordinatorOptions();
  }

  @Override
  Relocation relocation() {
    return Relocation.of(move, clone);
  }

  @Override
  void start(Node node) {
    Runnable awaitGateway =
        ports.port == 0
            ? () -> {}
            : new GatewayProcess(node, Coordinator.gatewayName(number), gateway(node))
                ::awaitServing;
    Coordinator.start(
        node,
        new Coordinator.Options(
            number,
            Optional.ofNullable(coordinators),
            Duration.ofSeconds(repairAfter),
            HistoryVariable.read(),
            forceRecover,
            passwordFile != null || number == 1
                ? Optional.of(this::firstPassword)
                : Optional.empty()),
        awaitGateway);
    if (minTiles != null) {
      node.catalog().setMinTiles(minTiles);
    }
  }

  private ProcessBuilder gateway(Node node) {
    NodeOptions own = node.options();
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(size().gatewayOptions());
    Stream.of(
            NodeMain.class.getName(),
            "gateway",
            "--supervised",
            coordinators == null ? "--outside-ensemble" : null,
            "--name=" + Coordinator.gatewayName(number),
            "--dir=" + node.path(GatewayProcess.DIRECTORY),
            "--zookeeper=" + (coordinators == null ? zooKeeper : coordinators.serversFrom(number)),
            "--bind="
                + HostAndPort.fromParts(own.bind().getAddress().getHostAddress(), gatewayPort),
            "--advertise=" + HostAndPort.fromParts(own.advertised().getHost(), gatewayPort),
            "--host-label=" + own.host(),
            "--grace=" + grace,
            "--port=" + ports.port,
            ports.consolePort == null ? null : "--console-port=" + ports.consolePort,
            tls.directory == null ? null : "--certificates=" + tls.directory,
            tls.plain ? "--plain" : null,
            clone ? "--clone" : null,
            insecure ? "--insecure" : null)
        .filter(Objects::nonNull)
        .forEach(command::add);
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    return builder;
  }

  private String firstPassword() {
    Path file = passwordFile == null ? directory.resolve("password") : passwordFile;
    try {
      String password = Secrets.passwordIn(file);
      System.out.printf(
          "The administrator is %s, with the password in %s%n", Accounts.FIRST_ADMINISTRATOR, file);
      return password;
    } catch (IOException failure) {
      throw new UncheckedIOException("cannot use the password in " + file, failure);
    }
  }
}
