package org.geoquilt.node.command;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.geoquilt.node.DressRehearsal;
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

  /**
   * It is the child of a coordinator, whose ZooKeeper server is listed first.
   *
   * <p>The gateway then ends with its parent; that gain was not measured. Off by default because
   * one that is started by hand has no such parent. Only a coordinator turns it on. See "Gateways
   * leave ZooKeeper's process" in journal/administration.md.
   */
  @Option(names = "--supervised", hidden = true)
  boolean supervised;

  /**
   * That coordinator has no server: the list is of an outside ensemble.
   *
   * <p>The gateway then awaits no neighbouring server's vote; there is no gain to measure. Off by
   * default because coordinators usually have a server. Only one with {@code --zookeeper} turns it
   * on. See the same part of journal/administration.md.
   */
  @Option(names = "--outside-ensemble", hidden = true)
  boolean outsideEnsemble;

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
    offerToOomKiller();
    node.giveUpHungDisk();
    if (supervised) {
      Thread.ofPlatform().daemon().name("parent").start(GatewayCommand::dieWithParent);
    }
    DressRehearsal.schedule(
        node,
        supervised && !outsideEnsemble
            ? Gateway.startBeside(node, ports.clients(node), ports.console(node))
            : Gateway.start(node, ports.clients(node), ports.console(node)));
  }

  /** On a machine that runs out of memory, Linux then takes this process before a coordinator. */
  private static void offerToOomKiller() {
    try {
      Files.writeString(Path.of("/proc/self/oom_score_adj"), "500");
    } catch (IOException _) {
      // Another system, or a score that is higher already.
    }
  }

  private static void dieWithParent() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException _) {
      // The pipe is gone either way.
    }
    Runtime.getRuntime().halt(1);
  }
}
