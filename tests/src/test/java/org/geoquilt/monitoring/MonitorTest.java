package org.geoquilt.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.node.TestCluster.await;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.geoquilt.node.FreePorts;
import org.geoquilt.node.Node;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Test;

class MonitorTest {
  @Test
  void nodesReportWhatHappensAndAllThatTheAlarmsNeed() throws SQLException, IOException {
    try (TestCluster cluster = new TestCluster(3);
        SqlClient analyst = new SqlClient(cluster.connect())) {
      InetSocketAddress coordinator = monitor(cluster.node("coordinator-1"));
      InetSocketAddress worker = monitor(cluster.node("worker-1"));
      analyst.createNumbers();
      analyst.failure("SELECT 1 / n FROM numbers");
      analyst.run("SELECT count(*) FROM numbers");
      cluster.kill("worker-3");
      await(() -> get(coordinator, "/metrics").contains("{role=\"worker\",state=\"down\"} 1"));

      String metrics =
          get(coordinator, "/metrics")
              + get(monitor(cluster.gateway(1)), "/metrics")
              + get(worker, "/metrics");
      assertThat(metrics)
          .contains(
              "geoquilt_errors_total{sqlstate=\"22012\"} 1",
              "geoquilt_loaded_rows_total 20000",
              "geoquilt_tiles{healthy_replicas=\"2\"}")
          .doesNotContain("numbers", "geoquilt_query_seconds_count 0");
      String alarms = Files.readString(Path.of("deploy/prometheus/alerts.yml"));
      assertThat(metrics)
          .contains(
              Pattern.compile("geoquilt_\\w+")
                  .matcher(alarms)
                  .results()
                  .map(MatchResult::group)
                  .toList());
      List<String> rules = List.of(alarms.split("- alert: "));
      assertThat(rules.subList(1, rules.size()))
          .isNotEmpty()
          .allMatch(rule -> rule.contains("description: ") && rule.contains("action: "));
      String failing =
          rules.stream().filter(rule -> rule.contains("StatementsFailing")).findAny().orElseThrow();
      String condition = failing.substring(0, failing.indexOf("annotations:"));
      assertThat(
              Pattern.compile("\\b[0-9X]{5}(?=:)")
                  .matcher(failing)
                  .results()
                  .map(MatchResult::group))
          .isNotEmpty()
          .allMatch(code -> condition.contains(code) && metrics.contains("sqlstate=\"" + code));

      assertThat(get(worker, "/ready")).startsWith("HTTP/1.1 200");
      cluster.node("worker-1").finishWork(Duration.ZERO);
      assertThat(get(worker, "/ready")).startsWith("HTTP/1.1 503").endsWith("stopping\n");
      assertThat(get(worker, "/health")).startsWith("HTTP/1.1 200");

      InetSocketAddress other = monitor(cluster.node("worker-2"));
      cluster.kill("coordinator-1");
      await(() -> get(other, "/ready").endsWith("cut off from the catalog\n"));
    }
  }

  private static InetSocketAddress monitor(Node node) {
    InetSocketAddress address = FreePorts.onLoopback(FreePorts.take(1));
    node.serveMonitor(address);
    return address;
  }

  private static String get(InetSocketAddress address, String path) {
    try (Socket socket = new Socket(address.getAddress(), address.getPort())) {
      socket.getOutputStream().write(("GET " + path + " HTTP/1.1\r\n\r\n").getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
