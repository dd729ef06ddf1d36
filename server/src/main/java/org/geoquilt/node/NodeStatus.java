package org.geoquilt.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** What a node is doing, in a file of its directory: its process id, then one line for people. */
public record NodeStatus(long pid, String text) {
  static final String FILE = "status";
  public static final String STARTING = "starting";
  static final String SERVING = "serving";
  static final String STOPPING = "stopping";
  static final String WAITING = "waiting for ";

  /** What this process last wrote there. The file may be another's, in a restored directory. */
  public static Optional<NodeStatus> read(Path directory, long pid) {
    try {
      List<String> lines = Files.readAllLines(directory.resolve(FILE));
      return lines.size() == 2 && lines.getFirst().equals(Long.toString(pid))
          ? Optional.of(new NodeStatus(pid, lines.getLast()))
          : Optional.empty();
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  public boolean isServing() {
    return text.equals(SERVING);
  }

  public boolean isStopping() {
    return text.equals(STOPPING);
  }

  /** Whether it cannot go on until other nodes run. */
  public boolean isWaiting() {
    return text.startsWith(WAITING);
  }

  String toLines() {
    return pid + "\n" + text + "\n";
  }
}
