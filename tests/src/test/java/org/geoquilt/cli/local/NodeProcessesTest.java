package org.geoquilt.cli.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeProcessesTest {
  private static final Path SETPRIV = Path.of("/usr/bin/setpriv");

  @TempDir private Path directory;

  @Test
  void anotherAccountCannotPassForANode() throws IOException {
    assumeTrue(System.getProperty("user.name").equals("root") && Files.isExecutable(SETPRIV));
    Process own = start("worker-1");
    Process impostor = start("worker-2", SETPRIV.toString(), "--reuid=65534");
    try {
      // It has printed something, so it is Java by now.
      assumeTrue(own.getInputStream().read() > 0 && impostor.getInputStream().read() > 0);
      assertThat(new NodeProcesses(directory).running()).containsOnlyKeys("worker-1");
    } finally {
      own.destroyForcibly();
      impostor.destroyForcibly();
    }
  }

  /** A process with a node's mark, which prompts and waits for its input. */
  private Process start(String node, String... launcher) throws IOException {
    List<String> command = new ArrayList<>(List.of(launcher));
    command.addAll(List.of(NodeProcesses.java(), "-Dgeoquilt.node=" + directory.resolve(node)));
    command.addAll(List.of("-m", "jdk.jdi/com.sun.tools.example.debug.tty.TTY"));
    return new ProcessBuilder(command).start();
  }
}
