package org.geoquilt.cluster.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.geoquilt.cluster.health.WorkerStatus;
import org.geoquilt.node.TestCluster;
import org.geoquilt.rpc.EmptyMessage;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a client sees of tasks: their plans, their cost, their errors and their end. */
class QueriesOnClusterTest {
  private static final List<String> WORKERS = List.of("worker-1", "worker-2", "worker-3");

  private static TestCluster cluster;
  private static SqlClient analyst;

  @BeforeAll
  static void start() throws SQLException {
    cluster = new TestCluster(3, WORKERS.size());
    analyst = new SqlClient(cluster.connect());
    analyst.run("CREATE TABLE spots (id bigint, geom geometry)");
    analyst.copy(
        "spots",
        IntStream.range(0, 100_000)
            .mapToObj(id -> "%d,POINT(%d %d)\n".formatted(id, id % 170, id % 79))
            .collect(Collectors.joining()));
    analyst.run("CREATE TABLE zones (name text, geom geometry)");
    analyst.run("INSERT INTO zones VALUES ('west', 'POLYGON((0 0, 9 0, 9 9, 0 9, 0 0))')");
  }

  @AfterAll
  static void stop() throws SQLException {
    analyst.close();
    cluster.close();
  }

  private static String listed(String columns, String sql) {
    return "SELECT " + columns + " FROM system.queries WHERE sql = '" + sql + "'";
  }

  @Test
  void anotherGatewayListsAQueryWhoseResultRowsAreNotExchangedBytes() throws SQLException {
    String sql = "SELECT * FROM spots";
    assertThat(analyst.run(sql)).hasSize(100_000);
    try (SqlClient other = new SqlClient(cluster.connect(2))) {
      String columns = "state, cpu_ms > 0, workers > 0, exchanged_bytes BETWEEN 1 AND 100000";
      assertThat(other.run(listed(columns, sql))).containsExactly("finished|t|t|t");
    }
  }

  @Test
  void testPreAggregatedWindowIsPruned() throws SQLException {
    String sql =
        "EXPLAIN SELECT z.name, count(*) FROM spots s JOIN zones z ON ST_Intersects(z.geom, s.geom)"
            + " WHERE ST_Intersects(s.geom, ST_MakeEnvelope(-50, -50, -49, -49)) GROUP BY z.name";
    assertThat(String.join("\n", analyst.run(sql))).contains("Partial aggregate", "Tiles: 0 of");
  }

  /** The points are read, and no zone that meets the window can reach any of them. */
  @Test
  void testWindowOnTheOtherTablePrunesToo() throws SQLException {
    String sql =
        "EXPLAIN SELECT count(*) FROM spots s JOIN zones z ON ST_Intersects(z.geom, s.geom)"
            + " WHERE ST_DWithin(z.geom, ST_Point(-50, -50), 1)";
    assertThat(String.join("\n", analyst.run(sql)))
        .containsSubsequence("Tiles: 0 of", "Scan spots");
  }

  @Test
  void testTableWithFarFlungGiantsIsSearchedAndDoesNotProbe() throws SQLException {
    analyst.run(
        """
        CREATE TABLE streams AS
          SELECT ST_Buffer(ST_Point(i, 0), CASE WHEN i = 1 THEN 200 ELSE 1 END, 500) AS geom FROM generate_series(1, 30) i;
        CREATE TABLE fields AS SELECT i AS id, ST_Expand(ST_Point(i, 0), 1) AS geom FROM generate_series(1, 200) i
        """);
    String sql =
        "EXPLAIN SELECT count(*) FROM fields f JOIN streams s ON ST_Intersects(f.geom, s.geom) WHERE f.id = 7";
    assertThat(String.join("\n", analyst.run(sql))).contains("Scan fields", "Index scan streams");
  }

  @Test
  void aQueryIsListedWithWhatItUsedOfTheGatewayAndOfMemory() throws SQLException {
    String sql = "SELECT count(*) FROM (SELECT id, count(*) FROM spots GROUP BY id) ids";
    assertThat(analyst.run(sql)).containsExactly("100000");
    String columns = "gateway_cpu_ms > 0, peak_memory_bytes > 100000, busiest_node_bytes > 0";
    assertThat(analyst.run(listed(columns, sql))).containsExactly("t|t|t");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ST_Contains(a.geom, b.geom) OR ST_Touches(b.geom, a.geom)",
        "ST_Relate(a.geom, b.geom, 'T********')",
        "a.geom ~ b.geom",
        "a.geom::geography && b.geom::geography",
        "ST_DWithin(a.geom, b.geom, (a.id + b.id) * 0.5)"
      })
  void aConditionThatImpliesNearnessIsSearchedByPlace(String condition) throws SQLException {
    assertThat(analyst.run("EXPLAIN SELECT count(*) FROM spots a JOIN spots b ON " + condition))
        .anyMatch(line -> line.contains("spatial join"));
  }

  @Test
  void operandsThatSpanSeveralTablesAreJoinedWhole() throws SQLException {
    String keys = "(SELECT id * 10 + k AS key FROM spots, generate_series(1, 3) k)";
    assertThat(analyst.run("SELECT count(*) FROM %s a JOIN %s b USING (key)".formatted(keys, keys)))
        .containsExactly("300000");
    String pieces =
        "(SELECT ST_Intersection(z.geom, s.geom) g FROM zones z JOIN spots s ON ST_Intersects(z.geom, s.geom))";
    assertThat(
            analyst.run(
                "EXPLAIN SELECT count(*) FROM %s a JOIN %s b ON ST_Intersects(a.g, b.g)"
                    .formatted(pieces, pieces)))
        .filteredOn(line -> line.contains(" join "))
        .hasSize(3)
        .allMatch(line -> line.contains("spatial join"));
  }

  @Test
  void anErrorOnAWorkerReachesTheClient() throws SQLException {
    String sql = "SELECT count(*) FROM spots WHERE 1 / (id - 7) > 0";
    assertThat(analyst.failure(sql)).isEqualTo("22012");
    assertThat(analyst.run(listed("state", sql))).containsExactly("failed");
  }

  @Test
  void aRunningQueryShowsItsCostAndCancellingItFreesTheWorkers() throws SQLException {
    String sql =
        "SELECT count(*) FROM spots a JOIN spots b ON ST_DWithin(a.geom, b.geom, 500)"
            + " WHERE ST_Area(ST_Buffer(a.geom, b.id)) > a.id";
    try (SqlClient other = new SqlClient(cluster.connect());
        Statement statement = other.connection().createStatement()) {
      CompletableFuture<String> state =
          CompletableFuture.supplyAsync(() -> failure(statement, sql), Thread::startVirtualThread);
      TestCluster.await(() -> analyst.sees(listed("state, cpu_ms > 0", sql), "running|t"));
      statement.cancel();
      assertThat(state.join()).isEqualTo("57014");
    }
    TestCluster.await(() -> WORKERS.stream().allMatch(QueriesOnClusterTest::isIdle));
  }

  private static String failure(Statement statement, String sql) {
    try {
      statement.execute(sql);
      return "none";
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }

  private static boolean isIdle(String worker) {
    WorkerStatus status =
        cluster
            .node("coordinator-1")
            .client()
            .call(worker, WorkerStatus.ASK, new EmptyMessage(), Duration.ofMinutes(1));
    return status.load().backlog().millis() == 0;
  }

  @Test
  void explainCountsTheTilesThatPruningLeaves() throws SQLException {
    String sql =
        "EXPLAIN SELECT id FROM spots WHERE ST_Intersects(geom, ST_MakeEnvelope(-9, -9, -8, -8))";
    assertThat(analyst.run(sql)).anyMatch(line -> line.matches(" *Tiles: 0 of \\d+"));
    String computed =
        "EXPLAIN SELECT id FROM spots s JOIN zones z ON ST_Intersects(s.geom, ST_Buffer(z.geom, 1))";
    assertThat(analyst.run(computed)).anyMatch(line -> line.endsWith("before dynamic pruning"));
  }

  @Test
  void explainShowsTheJoinOrderAndWhatMoves() throws SQLException {
    String sql =
        "SELECT z.name, count(*) FROM zones z JOIN spots s ON ST_Intersects(z.geom, s.geom)"
            + " WHERE s.id > 5 GROUP BY z.name";
    assertThat(String.join("\n", analyst.run("EXPLAIN ANALYZE " + sql)))
        .containsSubsequence(
            "At the gateway",
            "Gather from the workers",
            "Inner spatial join on st_intersects(",
            "Strategy: colocated",
            "Moves: nothing",
            "Rows: 1",
            "Exchanged: ")
        .contains("spots (100000 rows)", "Filter: spots.id > 5");
  }
}
