package org.geoquilt.node.command;

import java.util.List;
import java.util.Optional;

/**
 * A fast path for the launcher's question about a node's JVM options. The answer depends on two
 * arguments only, and loading the parser of all the others would take most of that JVM's time. See
 * journal/quicker-starts.md.
 */
final class JvmOptionsQuery {
  static final String FLAG = "--print-jvm-options";

  private JvmOptionsQuery() {}

  /**
   * Returns nothing if the arguments need the parser: they ask for something else, name a file of
   * more arguments, or have a bad size. Other mistakes are left for the node itself to report.
   */
  static Optional<List<String>> answer(List<String> arguments) {
    if (arguments.isEmpty()
        || !arguments.getLast().equals(FLAG)
        || arguments.stream().anyMatch(each -> each.startsWith("@"))) {
      return Optional.empty();
    }
    NodeCommand command =
        switch (arguments.getFirst()) {
          case "coordinator" -> new CoordinatorCommand();
          case "gateway" -> new GatewayCommand();
          case "worker" -> new WorkerCommand();
          default -> null;
        };
    if (command == null) {
      return Optional.empty();
    }
    try {
      command.memory = valueOf("--memory", arguments).map(MemorySize::parse).orElse(null);
      command.threads = valueOf("--threads", arguments).map(Integer::valueOf).orElse(null);
    } catch (IllegalArgumentException _) {
      return Optional.empty();
    }
    return Optional.of(command.jvmOptions(command.size()));
  }

  private static Optional<String> valueOf(String option, List<String> arguments) {
    for (int at = 0; at < arguments.size() - 1; at++) {
      if (arguments.get(at).equals(option)) {
        return Optional.of(arguments.get(at + 1));
      } else if (arguments.get(at).startsWith(option + "=")) {
        return Optional.of(arguments.get(at).substring(option.length() + 1));
      }
    }
    return Optional.empty();
  }
}
