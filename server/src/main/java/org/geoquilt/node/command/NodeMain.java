package org.geoquilt.node.command;

import java.util.List;

/** The entry point of a node's process, which has no client or benchmark on its class path. */
public final class NodeMain {
  private NodeMain() {}

  public static void main(String[] arguments) {
    CommandRunner.run(
        List.of(CoordinatorCommand.class, GatewayCommand.class, WorkerCommand.class), arguments);
  }
}
