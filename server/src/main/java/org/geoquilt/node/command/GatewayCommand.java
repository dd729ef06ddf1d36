package org.geoquilt.node.command;

import com.google.common.net.HostAndPort;
import java.util.List;
import org.geoquilt.node.Gateway;
import org.geoquilt.node.Node;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "gateway", description = "Run one more gateway in the foreground, on port 5499.")
public final class GatewayCommand extends NodeCommand {
  @Option(names = "--name", required = true, description = "Unique and lasting, as gateway-2.")
  String name;

  @Mixin ClientPorts ports;

  @Override
  String name() {
    return name;
  }

  @Override
  HostAndPort defaultAddress() {
    return HostAndPort.fromParts("", 5499);
  }

  @Override
  List<String> jvmOptions(JvmSize size) {
    return size.gatewayOptions();
  }

  @Override
  void start(Node node) {
    Gateway.start(node, ports.clients(node), ports.console(node));
  }
}
