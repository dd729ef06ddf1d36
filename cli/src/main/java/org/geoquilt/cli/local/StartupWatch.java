package org.geoquilt.cli.local;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.geoquilt.node.NodeStatus;

/** Watches the nodes that were just started, until they serve. */
final class StartupWatch {
  private static final Duration POLL = Duration.ofMillis(25);

  /** After this long with no node getting ready, the user is told what the next one is doing. */
  private static final Duration QUIET_LIMIT = Duration.ofSeconds(15);

  private static final Duration STALL_LIMIT = Duration.ofMinutes(2);
  private static final int LOG_LINES_SHOWN = 8;

  private final NodeProcesses processes;
  private final PrintStream out;
  private final boolean mayLeaveWaiting;
  private final Map<String, ProcessHandle> starting = new LinkedHashMap<>();
  private final Map<String, Consumer<ProcessHandle>> actions = new HashMap<>();

  /** A node that waits for others may be left to it if the others are not being started. */
  StartupWatch(NodeProcesses processes, PrintStream out, boolean mayLeaveWaiting) {
    this.processes = processes;
    this.out = out;
    this.mayLeaveWaiting = mayLeaveWaiting;
  }

  void add(String node, ProcessHandle process) {
    starting.put(node, process);
  }

  /** The same, and gives the process to the action once it serves. */
  void add(String node, ProcessHandle process, Consumer<ProcessHandle> whenServing) {
    add(node, process);
    actions.put(node, whenServing);
  }

  /** Waits until at most so many nodes are still starting. */
  void awaitAllBut(int count) throws IOException, InterruptedException {
    long lastProgress = System.nanoTime();
    String said = "";
    while (starting.size() > count) {
      Thread.sleep(POLL);
      if (dropServing()) {
        lastProgress = System.nanoTime();
        continue;
      }
      Duration quiet = Duration.ofNanos(System.nanoTime() - lastProgress);
      String node = starting.keySet().iterator().next();
      Optional<NodeStatus> status = status(node);
      String doing = node + " is " + status.map(NodeStatus::text).orElse(NodeStatus.STARTING);
      if (quiet.compareTo(STALL_LIMIT) > 0) {
        throw new IllegalStateException(doing + "; see " + processes.log(node));
      } else if (quiet.compareTo(QUIET_LIMIT) > 0 && !doing.equals(said)) {
        out.println(doing);
        said = doing;
        if (mayLeaveWaiting && status.filter(NodeStatus::isWaiting).isPresent()) {
          return;
        }
      }
    }
  }

  private boolean dropServing() throws IOException {
    int before = starting.size();
    for (String node : List.copyOf(starting.keySet())) {
      if (status(node).filter(NodeStatus::isServing).isPresent()) {
        actions.getOrDefault(node, _ -> {}).accept(starting.remove(node));
      } else if (!starting.get(node).isAlive()) {
        List<String> log = Files.readAllLines(processes.log(node));
        throw new IllegalStateException(
            "%s stopped. Its log, %s, ends:%n%s"
                .formatted(
                    node,
                    processes.log(node),
                    String.join(
                        "\n", log.subList(Math.max(0, log.size() - LOG_LINES_SHOWN), log.size()))));
      }
    }
    return starting.size() < before;
  }

  private Optional<NodeStatus> status(String node) {
    return NodeStatus.read(processes.directory().resolve(node), starting.get(node).pid());
  }
}
