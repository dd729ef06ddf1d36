package org.geoquilt.node.command;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Fits a node's JVM options to those that its environment gives every JVM. A JVM refuses to start
 * with some pairs of options, such as two collectors. Only a trial tells which, and ours give way.
 */
public final class JvmTrial {
  private static final List<String> VARIABLES =
      List.of("JDK_JAVA_OPTIONS", "JAVA_TOOL_OPTIONS", "_JAVA_OPTIONS");

  /** The options that only tune a node, in the order in which they are tried. */
  private static final List<String> DISPENSABLE =
      List.of("-Xms.*", "-XX:\\+Use\\w+GC", "-XX:AOTCache=.*");

  private JvmTrial() {}

  /** Returns the options without any that would keep a JVM from starting in this environment. */
  public static List<String> fitted(List<String> options) {
    if (VARIABLES.stream().allMatch(name -> System.getenv().getOrDefault(name, "").isBlank())
        || starts(options)) {
      return options;
    }
    List<String> kept = new ArrayList<>(options);
    kept.removeIf(option -> DISPENSABLE.stream().anyMatch(option::matches));
    List<String> dispensable =
        DISPENSABLE.stream()
            .flatMap(pattern -> options.stream().filter(option -> option.matches(pattern)))
            .toList();
    for (String option : dispensable) {
      if (starts(Stream.concat(kept.stream(), Stream.of(option)).toList())) {
        kept.add(option);
      }
    }
    return kept;
  }

  private static boolean starts(List<String> options) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(options);
    // The options are checked before the cache is read, which would take half a second.
    command.replaceAll(option -> option.replaceFirst("^(-XX:AOTCache=).*", "$1/dev/null"));
    command.add("-version");
    try {
      return new ProcessBuilder(command)
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.DISCARD)
              .start()
              .onExit()
              .join()
              .exitValue()
          == 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
