package org.geoquilt.node.command;

import java.util.List;

/** The entry point of a node's process, which has no client or benchmark on its class path. */
public final class NodeMain {
  static final List<Class<?>> COMMANDS =
      List.of(CoordinatorCommand.class, GatewayCommand.class, WorkerCommand.class);

  private NodeMain() {}

  public static void main(String[] arguments) {
    JvmOptionsQuery.answer(List.of(arguments))
        .ifPresentOrElse(
            options -> JvmTrial.fitted(options).forEach(System.out::println),
            () -> CommandRunner.run(COMMANDS, arguments));
  }
}
