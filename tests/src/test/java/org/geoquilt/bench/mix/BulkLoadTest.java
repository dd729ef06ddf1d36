package org.geoquilt.bench.mix;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.sql.SQLException;
import java.util.List;
import org.geoquilt.bench.atlas.Atlas;
import org.geoquilt.client.ParallelClients;
import org.geoquilt.client.load.BulkLoad;
import org.geoquilt.client.load.LoadProgress;
import org.geoquilt.client.load.RowSource;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class BulkLoadTest {
  private static final Atlas ATLAS = new Atlas(0.00025, 1);

  @Test
  void severalMachinesLoadAtlas() throws SQLException, InterruptedException {
    ByteArrayOutputStream printed = new ByteArrayOutputStream();
    PrintStream out = new PrintStream(printed, true, UTF_8);
    try (TestCluster cluster = new TestCluster(4)) {
      BenchServer server =
          new BenchServer(
              List.of("127.0.0.1:" + cluster.port(1)),
              "geoquilt",
              "geoquilt",
              TestCluster.PASSWORD);
      ParallelClients.run(
          2,
          machine -> {
            BulkLoad.WriterGroup group = new BulkLoad.WriterGroup("atlas", machine + 1, 2);
            new AtlasLoader(server, ATLAS, 2).createMissingTables();
            RowSource source = new AtlasRowSource(ATLAS, group, 2);
            new BulkLoad(group, source, _ -> cluster.connect(), new LoadProgress(out::println))
                .run();
          });
      assertThat(new SoloRun(server, out).check(ATLAS.scale()))
          .as(printed.toString(UTF_8))
          .isEmpty();
      assertThat(new Audit(ATLAS, 2, 2, out).run(server, 3)).as(printed.toString(UTF_8)).isTrue();
      assertThat(new Audit(new Atlas(ATLAS.scale(), 2), 2, 2, out).run(server, 1)).isFalse();
    }
  }

  @Test
  void anAppendIsOneLoadThatKeepsDeletions() throws SQLException {
    try (TestCluster cluster = new TestCluster(3);
        SqlClient writer = new SqlClient(cluster.connect());
        SqlClient reader = new SqlClient(cluster.connect())) {
      writer.run(
          "CREATE TABLE kept (n int); CREATE TABLE staged (n int); CREATE TABLE odd (n text)");
      writer.run("INSERT INTO kept VALUES (1); INSERT INTO staged VALUES (2), (3), (4)");
      writer.run("DELETE FROM staged WHERE n = 3");
      assertThat(writer.failure("CALL system.append('odd', 'kept')")).isEqualTo("42804");
      assertThat(writer.failure("CALL system.append('kept', 'kept')")).isEqualTo("42804");
      reader.run("BEGIN ISOLATION LEVEL REPEATABLE READ");
      assertThat(reader.run("SELECT n FROM kept")).containsExactly("1");

      String append = "SET geoquilt.load_label = 'all'; CALL system.append('staged', 'kept')";
      writer.run(append);
      assertThat(writer.failure(append)).isEqualTo("23G01");

      assertThat(writer.run("SELECT n FROM kept ORDER BY n")).containsExactly("1", "2", "4");
      assertThat(writer.run("SELECT rows FROM system.loads WHERE label = 'all'"))
          .containsExactly("2");
      assertThat(writer.failure("SELECT n FROM staged")).isEqualTo("42P01");
      assertThat(reader.run("SELECT n FROM kept")).containsExactly("1");
      assertThat(reader.failure("CALL system.append('staged', 'kept')")).isEqualTo("25001");
    }
  }

  @Test
  void aReservationCutsTilesForRowsThatAreNotThereYet() throws SQLException {
    try (TestCluster cluster = new TestCluster(3);
        SqlClient leader = new SqlClient(cluster.connect());
        SqlClient writer = new SqlClient(cluster.connect())) {
      String points =
          "INSERT INTO t SELECT ST_Point(n / 100.0, %d) FROM generate_series(1, 2000) n";
      String weight = "SELECT round(sum(weight) / 1000) FROM system.tiles";
      leader.run("CREATE TABLE t (geom geometry)");
      leader.run("BEGIN");
      leader.run(points.formatted(1));
      leader.run("CALL system.expect(2); CALL system.reserve()");
      assertThat(writer.run(weight)).containsExactly("4");
      List<String> reserved = writer.run("SELECT id, replicas FROM system.tiles");

      writer.run(points.formatted(50));

      assertThat(writer.run("SELECT id, replicas FROM system.tiles")).isEqualTo(reserved);
      leader.run("ROLLBACK");
      cluster.await(() -> writer.sees(weight, "2"));
    }
  }
}
