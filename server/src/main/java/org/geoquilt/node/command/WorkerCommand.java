package org.geoquilt.node.command;

import com.google.common.net.HostAndPort;
import java.util.List;
import org.geoquilt.node.Node;
import org.geoquilt.node.Worker;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "worker", description = "Run one worker in the foreground, on port 5500.")
public final class WorkerCommand extends NodeCommand {
  @Option(names = "--name", required = true, description = "Unique and lasting, as worker-7.")
  String name;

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
    Worker.start(node);
  }
}
