package org.geoquilt.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Fail-stop: a process that has lost a thread which it cannot do without, or a class, ends at once
 * with the status 1. Half alive it would report that it serves; dead, it is worked around and
 * restarted. A crash loses nothing that was acknowledged.
 */
public final class FailStop {
  private static final Duration FULL_HEAP_PAUSE = Duration.ofMillis(100);

  /** Past the log's queue, which nobody would drain. */
  private static final PrintStream LAST_WORDS =
      new PrintStream(new FileOutputStream(FileDescriptor.err), true, UTF_8);

  private static volatile boolean armed;

  private FailStop() {}

  /** For a node's own process. In any other, failures are only printed. */
  public static void arm() {
    armed = true;
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          ifBroken(failure);
          System.err.println("The thread " + thread.getName() + " has ended:");
          failure.printStackTrace();
        });
  }

  /** Stops if a class or a call site has failed to initialise, which the JVM never tries again. */
  public static void ifBroken(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof LinkageError) {
        stop(Thread.currentThread(), failure);
        return;
      }
    }
  }

  /** Starts a loop that the node needs. After a full heap it is run again, and must bear that. */
  public static Thread startService(String name, Runnable loop) {
    return Thread.ofPlatform()
        .daemon()
        .name(name)
        .uncaughtExceptionHandler(FailStop::stop)
        .start(() -> despiteFullHeap(loop));
  }

  private static void despiteFullHeap(Runnable loop) {
    while (true) {
      try {
        loop.run();
        return;
      } catch (OutOfMemoryError _) {
        LockSupport.parkNanos(FULL_HEAP_PAUSE.toNanos());
      }
    }
  }

  /** A handler for a thread that the node needs. The failure is null if it has merely ended. */
  public static void stop(Thread lost, Throwable failure) {
    try {
      LAST_WORDS.print("The node cannot go on after this failure of its thread ");
      LAST_WORDS.println(lost.getName());
      if (failure != null) {
        failure.printStackTrace(LAST_WORDS);
      }
    } finally {
      if (armed) {
        Runtime.getRuntime().halt(1);
      }
    }
  }
}
