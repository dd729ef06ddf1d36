package org.geoquilt.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.geoquilt.node.FreePorts;
import org.geoquilt.peers.Programs;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the tutorial's commands in a shell, and compares what they print; "..." is any text. */
@Tag("slow")
class TutorialTest {
  private static final Pattern STEP =
      Pattern.compile("(?m)^\\$ (?<command>.*\n(?:> .*\n)*)(?<output>(?:(?!\\$ |```).*\n)*)");

  private static final Pattern SQL = Pattern.compile("(?s)```sql\n(.*?)```");

  private final int port = FreePorts.take(20);

  @TempDir Path root;

  @Test
  void everyCommandPrintsWhatTheTutorialShows() throws Exception {
    Path docs = Files.createSymbolicLink(root.resolve("docs"), Path.of("docs").toAbsolutePath());
    assertThat(Files.writeString(root.resolve("geoquilt"), launcher()).toFile().setExecutable(true))
        .isTrue();
    try {
      for (Matcher step = STEP.matcher(Files.readString(docs.resolve("tutorial.md")));
          step.find(); ) {
        if (step.group("command").contains(" down")) {
          followWhatIsNew(Files.readString(docs.resolve("tutorial.md")));
        }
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

  /** Runs the two blocks of SQL, and the second again after some changes. */
  private void followWhatIsNew(String tutorial) throws Exception {
    List<String> blocks = SQL.matcher(tutorial).results().map(block -> block.group(1)).toList();
    String password = Files.readString(root.resolve(".geoquilt/password")).strip();
    try (SqlClient sql =
        new SqlClient(
            DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + port + "/geoquilt", "geoquilt", password))) {
      assertThat(run(sql, blocks.getFirst())).isEmpty();
      sql.run("INSERT INTO burns SELECT 'June fire', geom FROM reserves WHERE name = 'Oak Ridge'");
      sql.run("UPDATE sightings SET species = 'Aix' WHERE species = 'Aix sponsa'");
      sql.run("DELETE FROM sightings WHERE species = 'Ardea alba'");
      assertThat(run(sql, blocks.getLast())).containsExactly("Oak Ridge|June fire");
      assertThat(run(sql, blocks.getLast())).isEmpty();
      assertThat(sql.run("SELECT name, count(*) FROM tagged GROUP BY 1 ORDER BY 1"))
          .containsExactly("Heron Marsh|3", "Oak Ridge|3", "Two Ponds|1");

      sql.run(
          "INSERT INTO sightings SELECT 'Strix', null, geom FROM sightings WHERE species = 'Aix'");
      sql.run("UPDATE burns SET name = 'July fire'");
      sql.run("UPDATE reserves SET name = 'Ponds' WHERE name = 'Two Ponds'");
      sql.run("DELETE FROM reserves WHERE name = 'Oak Ridge'");
      assertThat(run(sql, blocks.getLast())).containsExactly("Ponds|Strix");
      assertThat(sql.run("SELECT name, count(*) FROM tagged GROUP BY 1 ORDER BY 1"))
          .containsExactly("Heron Marsh|3", "Ponds|2");
      assertThat(run(sql, blocks.getFirst())).isEmpty();
      assertThat(run(sql, blocks.getLast())).isEmpty();
    }
  }

  private static List<String> run(SqlClient sql, String block) throws SQLException {
    List<String> alerts = new ArrayList<>();
    for (String statement : Splitter.on(";\n").omitEmptyStrings().split(block)) {
      alerts.addAll(sql.run(statement));
    }
    return alerts;
  }

  /** In place of the launcher: these very classes, a home of their own, and free ports. */
  private String launcher() {
    return """
      #!/usr/bin/env bash
      unset PGHOST PGPORT
      if [ "$1" = up ]; then set -- "$@" --port %d; fi
      export CLASSPATH='%s'
      exec '%s/bin/java' -Duser.home="$PWD" --enable-native-access=ALL-UNNAMED \\
        --sun-misc-unsafe-memory-access=allow org.geoquilt.cli.Main "$@"
      """
        .formatted(port, System.getProperty("java.class.path"), System.getProperty("java.home"));
  }

  private static String pattern(String shown) {
    return Arrays.stream(shown.split("\\.\\.\\.", -1))
        .map(Pattern::quote)
        .collect(Collectors.joining(".*", "(?s)", ""));
  }
}
