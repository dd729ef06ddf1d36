package org.geoquilt.node.command;

import java.net.InetSocketAddress;
import java.util.Optional;
import org.geoquilt.node.Node;
import picocli.CommandLine.Option;

/** Where a gateway listens for clients: on the same interface as for other nodes. */
public final class ClientPorts {
  public static final int DEFAULT_PORT = 5480;

  /** From a gateway's port to its console's, unless there are more gateways than this. */
  public static final int CONSOLE_OFFSET = 5;

  @Option(names = "--port", description = "Where PostgreSQL's clients connect.")
  int port = DEFAULT_PORT;

  @Option(
      names = "--console-port",
      description =
          "Where browsers connect, or 0 for no console. Default: --port plus "
              + CONSOLE_OFFSET
              + ".")
  Integer consolePort;

  InetSocketAddress clients(Node node) {
    return beside(node, port);
  }

  Optional<InetSocketAddress> console(Node node) {
    int chosen = consolePort == null ? port + CONSOLE_OFFSET : consolePort;
    return chosen == 0 ? Optional.empty() : Optional.of(beside(node, chosen));
  }

  private static InetSocketAddress beside(Node node, int port) {
    return new InetSocketAddress(node.options().bind().getAddress(), port);
  }
}
