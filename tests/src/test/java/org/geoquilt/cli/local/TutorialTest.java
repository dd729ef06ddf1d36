package org.geoquilt.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.geoquilt.node.FreePorts;
import org.geoquilt.peers.Programs;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the tutorial's commands in a shell, and compares what they print; "..." is any text. */
@Tag("slow")
class TutorialTest {
  private static final Pattern STEP =
      Pattern.compile("(?m)^\\$ (?<command>.*\n(?:> .*\n)*)(?<output>(?:(?!\\$ |```).*\n)*)");

  @TempDir Path root;

  @Test
  void everyCommandPrintsWhatTheTutorialShows() throws Exception {
    Path docs = Files.createSymbolicLink(root.resolve("docs"), Path.of("docs").toAbsolutePath());
    assertThat(Files.writeString(root.resolve("geoquilt"), launcher()).toFile().setExecutable(true))
        .isTrue();
    try {
      for (Matcher step = STEP.matcher(Files.readString(docs.resolve("tutorial.md")));
          step.find(); ) {
        String command = step.group("command").replace("\n> ", "\n");
        String printed = Programs.run(List.of("bash", "-c", "cd '" + root + "' && " + command));
        assertThat(printed).as(command).matches(pattern(step.group("output")));
      }
      assertThat(root.resolve("busy.geojson")).content().contains("Two Ponds", "MultiPolygon");
    } finally {
      new LocalCluster(root.resolve(".geoquilt"), System.out).down();
      Files.delete(docs);
    }
  }

  /** In place of the launcher: these very classes, a home of their own, and free ports. */
  private static String launcher() {
    return """
      #!/usr/bin/env bash
      unset PGHOST PGPORT
      if [ "$1" = up ]; then set -- "$@" --port %d; fi
      export CLASSPATH='%s'
      exec '%s/bin/java' -Duser.home="$PWD" --enable-native-access=ALL-UNNAMED \\
        --sun-misc-unsafe-memory-access=allow org.geoquilt.cli.Main "$@"
      """
        .formatted(
            FreePorts.take(20),
            System.getProperty("java.class.path"),
            System.getProperty("java.home"));
  }

  private static String pattern(String shown) {
    return Arrays.stream(shown.split("\\.\\.\\.", -1))
        .map(Pattern::quote)
        .collect(Collectors.joining(".*", "(?s)", ""));
  }
}
