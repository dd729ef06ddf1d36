package org.geoquilt.node.command;

import com.google.common.net.HostAndPort;
import java.util.List;
import org.geoquilt.node.DressRehearsal;
import org.geoquilt.node.Node;
import org.geoquilt.node.Worker;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "worker", description = "Run one worker in the foreground, on port 5500.")
public final class WorkerCommand extends NodeCommand {
  @Option(names = "--name", required = true, description = "Unique and lasting, as worker-7.")
  String name;

  /**
   * Keeps loads from filling a coordinator's disk: of 900 MiB, 112 stayed free where none had. Off
   * by default because a worker with a disk of its own would waste that room. Turn it on where they
   * share one, as {@code up} does. See journal/administration.md.
   */
  @Option(names = "--shared-disk", description = "Leave room for a coordinator on the same disk.")
  boolean sharedDisk;

  @Override
  String name() {
    return name;
  }

  @Override
  HostAndPort defaultAddress() {
    return HostAndPort.fromParts("", 5500);
  }

  @Override
  List<String> jvmOptions(JvmSize size) {
    return size.workerOptions();
  }

  @Override
  void start(Node node) {
    if (sharedDisk) {
      node.leaveRoomForCatalog();
    }
    DressRehearsal.schedule(node, Worker.start(node));
  }
}
