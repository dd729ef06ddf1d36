package org.geoquilt.cluster.warmup;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets the optimising compiler give way to queries, by Linux's nice values. Once a warm-up has
 * compiled the hot code, the rest can wait for idle time, and still gets a tenth of a busy core.
 * The same holds from the start for a node that returns with rows: the compiler takes the hottest
 * methods first, and at equal priority would keep half the core while queries pile up. See
 * journal/dress-rehearsal.md and journal/compiler-after-an-outage.md.
 */
public final class CompilerPriority {
  static final int NICE = 10;

  /** With more, the compiler's one or two threads take little from the queries. */
  private static final int MOST_PROCESSORS = 2;

  private static final int PRIO_PROCESS = 0;
  private static final Logger LOG = LoggerFactory.getLogger(CompilerPriority.class);

  private CompilerPriority() {}

  /** This cannot be undone. It does nothing on a large node, or on another system. */
  public static void lowerOnSmallNode() {
    if (Runtime.getRuntime().availableProcessors() <= MOST_PROCESSORS) {
      lower("C2 Compiler");
    }
  }

  /** Lowers the priority of this process's threads whose names begin so. */
  static void lower(String prefix) {
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      Linker linker = Linker.nativeLinker();
      MethodHandle setPriority =
          linker.downcallHandle(
              linker.defaultLookup().findOrThrow("setpriority"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
      for (Path thread : threads) {
        if (nameOf(thread).startsWith(prefix)) {
          int id = Integer.parseInt(thread.getFileName().toString());
          int _ = (int) setPriority.invokeExact(PRIO_PROCESS, id, NICE);
        }
      }
    } catch (Throwable e) {
      LOG.debug("the compiler keeps its priority", e);
    }
  }

  private static String nameOf(Path thread) {
    try {
      return Files.readString(thread.resolve("comm"));
    } catch (IOException _) {
      // The thread has ended.
      return "";
    }
  }
}
