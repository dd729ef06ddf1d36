package org.geoquilt.cli.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.geoquilt.node.command.NodeMain;

/**
 * The processes of the nodes under one directory. Each is known by a mark on its command line,
 * which stays true when a process id is used again or a node's directory is deleted or restored.
 */
public record NodeProcesses(Path directory) {
  private static final String MARK = "-Dgeoquilt.node=";
  private static final long LOG_BYTES_KEPT = 16 << 20;
  private static final Duration POLL = Duration.ofMillis(50);
  private static final Duration STOP_LIMIT = Duration.ofSeconds(8);
  private static final Duration KILL_LIMIT = Duration.ofSeconds(60);

  /** By node name. A paused node is running. */
  public Map<String, ProcessHandle> running() {
    Map<String, ProcessHandle> running = new TreeMap<>();
    ProcessHandle.allProcesses()
        .forEach(process -> nameOf(process).ifPresent(name -> running.put(name, process)));
    return running;
  }

  private Optional<String> nameOf(ProcessHandle process) {
    String prefix = MARK + directory + "/";
    return process.info().arguments().stream()
        .flatMap(arguments -> Stream.of(arguments).limit(1))
        .filter(argument -> argument.startsWith(prefix))
        .map(argument -> argument.substring(prefix.length()))
        .filter(name -> !name.contains("/") && mayRunNodes(process))
        .findFirst();
  }

  /** Any account can give a process the mark. One without a name cannot be told. */
  private boolean mayRunNodes(ProcessHandle process) {
    Optional<String> account = process.info().user();
    try {
      return account.equals(ProcessHandle.current().info().user())
          || account.orElse("root").equals("root")
          || account.get().equals(Files.getOwner(directory).getName());
    } catch (IOException noDirectory) {
      return false;
    }
  }

  Path log(String node) {
    return directory.resolve(node).resolve("log");
  }

  static String java() {
    return Path.of(System.getProperty("java.home"), "bin", "java").toString();
  }

  /** The launcher names the nodes' own jars. Without it, as in a test, they share this JVM's. */
  static String classPath() {
    return System.getProperty("geoquilt.nodeClassPath", System.getProperty("java.class.path"));
  }

  /** Starts a JVM that outlives this one and its terminal. */
  ProcessHandle start(String node, List<String> jvmOptions, List<String> arguments)
      throws IOException {
    Path home = Files.createDirectories(directory.resolve(node));
    if (Files.exists(log(node)) && Files.size(log(node)) > LOG_BYTES_KEPT) {
      Files.move(log(node), home.resolve("log.old"), StandardCopyOption.REPLACE_EXISTING);
    }
    List<String> command = new ArrayList<>();
    command.add(Files.isExecutable(Path.of("/usr/bin/setsid")) ? "/usr/bin/setsid" : "nohup");
    command.add(java());
    command.add(MARK + home);
    command.addAll(jvmOptions);
    command.add(NodeMain.class.getName());
    command.addAll(arguments);
    command.addAll(List.of("--dir", home.toString()));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectInput(Path.of("/dev/null").toFile())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log(node).toFile()));
    // Not an argument: the arguments of a process can only be read if they are short.
    builder.environment().put("CLASSPATH", classPath());
    builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "2");
    return builder.start().toHandle();
  }

  /** Asks the processes to stop, and kills those that do not, such as paused ones. */
  void stop(Collection<ProcessHandle> processes) throws InterruptedException {
    stop(processes, STOP_LIMIT);
  }

  public void stop(Collection<ProcessHandle> processes, Duration patience)
      throws InterruptedException {
    processes.forEach(ProcessHandle::destroy);
    if (!awaitExit(processes, patience)) {
      processes.forEach(ProcessHandle::destroyForcibly);
      if (!awaitExit(processes, KILL_LIMIT)) {
        throw new IllegalStateException("these nodes cannot be killed: " + running().keySet());
      }
    }
  }

  /** A process that has exited but that nobody has collected counts as alive, but has no mark. */
  private boolean awaitExit(Collection<ProcessHandle> processes, Duration limit)
      throws InterruptedException {
    long start = System.nanoTime();
    while (processes.stream().anyMatch(process -> nameOf(process).isPresent())) {
      if (System.nanoTime() - start > limit.toNanos()) {
        return false;
      }
      Thread.sleep(POLL);
    }
    return true;
  }
}
