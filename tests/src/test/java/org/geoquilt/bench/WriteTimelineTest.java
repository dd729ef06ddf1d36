package org.geoquilt.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.geoquilt.bench.timeline.TimeReport;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WriteTimelineTest {
  @Test
  void testRecordingHasTheStepsOfEachWrite(@TempDir Path folder) throws Exception {
    Path file = folder.resolve("gateway.jfr");
    try (TestCluster cluster = new TestCluster(1);
        SqlClient client = new SqlClient(cluster.connect());
        Recording recording = new Recording()) {
      recording.enable("org.geoquilt.Write");
      recording.start();
      client.run("CREATE TABLE timed (id int, n int)");
      client.run("INSERT INTO timed VALUES (1, 0)");
      client.run("UPDATE timed SET n = 1 WHERE id = 1");
      // The session has recorded the last write by the time that it answers this.
      client.run("TABLE timed");
      recording.dump(file);
    }

    List<RecordedEvent> writes =
        RecordingFile.readAllEvents(file).stream()
            .filter(event -> event.hasField("retries") && event.getString("sql").contains("timed"))
            .toList();
    assertThat(writes)
        .extracting(event -> event.getString("sql").substring(0, 6) + event.getString("retries"))
        .containsExactly("CREATEAlone", "INSERT", "UPDATE");
    assertThat(writes.getFirst().getDouble("committer")).isZero();
    assertThat(List.of("snapshot", "lookup", "locks", "committer"))
        .allMatch(step -> writes.getLast().getDouble(step) > 0);

    ByteArrayOutputStream text = new ByteArrayOutputStream();
    TimeReport report = new TimeReport(new PrintStream(text, true, StandardCharsets.UTF_8));
    report.read(file, Instant.EPOCH, Instant.MAX);
    report.print();
    assertThat(text.toString(StandardCharsets.UTF_8))
        .containsPattern("CREATE TABLE timed.* worst1% 1 .* elapsed \\d+.*\\{Alone=1}");
  }
}
