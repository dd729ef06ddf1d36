package org.geoquilt.cli.local;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** A node's claim on the processors. If it cannot be changed, the cluster is only slower. */
final class ProcessPriority {
  /** On Linux, 28 processes of this niceness weigh as much as an ordinary one. */
  private static final String NICENESS = "15";

  /** Linux lets an ordinary user change ten sessions a second. */
  private static final Duration PAUSE = Duration.ofMillis(100);

  private static final int TRIES = 3;

  private ProcessPriority() {}

  /** For a process that leads its own session. Linux may schedule by threads or by sessions. */
  static void lower(ProcessHandle leader) {
    String id = Long.toString(leader.pid());
    lowerThreads(id);
    Path session = Path.of("/proc", id, "autogroup");
    for (int tried = 0; tried < TRIES && Files.exists(session) && !write(session); tried++) {
      Uninterruptibles.sleepUninterruptibly(PAUSE);
    }
  }

  private static void lowerThreads(String group) {
    try {
      new ProcessBuilder("renice", "-n", NICENESS, "-g", group)
          .redirectErrorStream(true)
          .redirectOutput(ProcessBuilder.Redirect.DISCARD)
          .start();
    } catch (IOException _) {
      // This system has no renice.
    }
  }

  private static boolean write(Path session) {
    try {
      Files.writeString(session, NICENESS);
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
