package org.geoquilt.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The commands work in UTC, whatever their machine calls its time zone. */
@Tag("slow")
class MachineZoneTest {
  @Test
  void aZoneThatOnlyJavaKnowsStopsNoCommand() throws Exception {
    try (TestCluster cluster = new TestCluster(1)) {
      ProcessBuilder command =
          new ProcessBuilder(
                  System.getProperty("java.home") + "/bin/java",
                  "-Duser.timezone=IST",
                  "org.geoquilt.cli.Main",
                  "query",
                  "--format=csv",
                  "SELECT '2020-01-01 20:00'::timestamptz::text AS at")
              .redirectErrorStream(true);
      command.environment().keySet().removeIf(name -> name.startsWith("PG"));
      command
          .environment()
          .putAll(
              Map.of(
                  "CLASSPATH",
                  System.getProperty("java.class.path"),
                  "PGHOST",
                  "127.0.0.1",
                  "PGPORT",
                  String.valueOf(cluster.port(1)),
                  "PGUSER",
                  "geoquilt",
                  "PGPASSWORD",
                  TestCluster.PASSWORD));
      Process query = command.start();
      assertThat(new String(query.getInputStream().readAllBytes(), UTF_8))
          .contains("2020-01-01 20:00:00+00");
      assertThat(query.waitFor()).isZero();
    }
  }
}
