package org.geoquilt.cluster.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Results that are too large to wait for. */
@Tag("slow")
class CursorsOnClusterTest {
  /** 150,000 rows of 250 bytes, each of them three times. */
  private static final String LARGE =
      "SELECT id, k / 3, geom, repeat(md5((id + k / 3)::text), 8) FROM spots, generate_series(0, 29) k";

  private static TestCluster cluster;
  private static SqlClient analyst;

  @BeforeAll
  static void start() throws SQLException {
    cluster = new TestCluster(3);
    analyst = new SqlClient(cluster.connect());
    analyst.run("CREATE TABLE spots (id bigint, geom geometry)");
    analyst.copy(
        "spots",
        IntStream.range(0, 5000)
            .mapToObj(id -> "%d,POINT(%d %d)\n".formatted(id, id % 170, id % 79))
            .collect(Collectors.joining()));
  }

  @AfterAll
  static void stop() throws SQLException {
    analyst.close();
    cluster.close();
  }

  private static List<String> firstRows(String sql) throws SQLException {
    analyst.run("DECLARE c CURSOR WITH HOLD FOR " + sql);
    return new ArrayList<>(analyst.run("FETCH 10 FROM c"));
  }

  private static void assertRestCompletes(List<String> rows) throws SQLException {
    rows.addAll(analyst.run("FETCH ALL FROM c"));
    analyst.run("CLOSE c");
    assertThat(
            rows.stream().sorted().toList().equals(analyst.run(LARGE).stream().sorted().toList()))
        .isTrue();
  }

  @Test
  void aCursorOverAnEndlessJoinHasItsFirstRowsEarly() throws SQLException {
    assertThat(firstRows("SELECT a.id, b.id, c.id FROM spots a, spots b, spots c")).hasSize(10);
    analyst.run("CLOSE c");
  }

  @Test
  void aCursorThatIsLeftAloneHoldsNothingOnTheWorkersAndGoesOnWhereItWas() throws SQLException {
    List<String> rows = firstRows(LARGE);
    TestCluster.await(() -> !anyTaskExists());
    assertRestCompletes(rows);
  }

  @Test
  void aWorkerDiesInMidStream() throws SQLException {
    List<String> rows = firstRows(LARGE);
    rows.addAll(analyst.run("FETCH 20000 FROM c"));
    String victim =
        analyst
            .run("SELECT split_part(replicas, ',', 1) FROM system.tiles ORDER BY weight DESC")
            .getFirst();
    cluster.kill(victim);
    assertRestCompletes(rows);
    cluster.start(victim);
  }

  /** The workers are in this process. */
  private static boolean anyTaskExists() {
    return Thread.getAllStackTraces().values().stream()
        .flatMap(Arrays::stream)
        .anyMatch(frame -> frame.getClassName().endsWith(".TaskRunner"));
  }
}
