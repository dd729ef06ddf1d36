package org.geoquilt.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.geoquilt.client.export.Export;
import org.geoquilt.client.export.ExportFormat;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

@Tag("slow")
class ParallelExportTest {
  private static final int FILES = 3;

  private static TestCluster cluster;
  private static SqlClient client;
  @TempDir Path directory;

  @BeforeAll
  static void start() throws SQLException {
    cluster = new TestCluster(3, 4);
    client = new SqlClient(cluster.connect());
    cluster.catalog().setMinTiles(64);
    client.run(
        """
        CREATE TABLE spots AS SELECT i AS id, i % 7 AS kind, ST_Point(i * 37 % 101, i * 53 % 83) AS geom
        FROM generate_series(1, 3000) i;
        CREATE TABLE zones AS SELECT x * 100 + y AS zone, ST_MakeEnvelope(x, y, x + 12, y + 12) AS geom
        FROM generate_series(0, 120, 10) x, generate_series(0, 80, 10) y;
        CREATE TABLE plain AS SELECT generate_series(1, 500) AS n""");
    client.run("CALL system.rebalance()");
  }

  @AfterAll
  static void stop() throws SQLException {
    client.close();
    cluster.close();
  }

  private static SnapshotReaders readers() throws SQLException {
    return new SnapshotReaders(
        number -> {
          Connection reader = cluster.connect(number + 1);
          // With these few rows, the exchanges would otherwise all end at the gateway.
          new SqlClient(reader).run("SET geoquilt.gather_rows = 16");
          return reader;
        },
        FILES);
  }

  /** The rows of each shard of a plain query. */
  private static List<List<String>> export(SnapshotReaders readers, String query) throws Exception {
    List<List<String>> shards = new ArrayList<>(Collections.nCopies(FILES, null));
    try (readers) {
      readers.inShards(
          query, FILES, (number, reader) -> shards.set(number, new SqlClient(reader).run(query)));
    }
    return shards;
  }

  /** The lines of each shard of a COPY. */
  private static List<List<String>> copiedShards(String query) throws Exception {
    List<List<String>> shards = new ArrayList<>(Collections.nCopies(FILES, null));
    try (SnapshotReaders readers = readers()) {
      readers.inShards(query, FILES, (number, reader) -> shards.set(number, copied(reader, query)));
    }
    return shards;
  }

  private static List<String> copied(Connection reader, String query)
      throws IOException, SQLException {
    StringWriter text = new StringWriter();
    reader.unwrap(PGConnection.class).getCopyAPI().copyOut("COPY (" + query + ") TO STDOUT", text);
    return text.toString().lines().toList();
  }

  /** The lines of each file, without its header. */
  private List<List<String>> files(String query) throws Exception {
    Path name = directory.resolve("rows.csv");
    try (SqlClient reader = new SqlClient(cluster.connect())) {
      reader.run("SET geoquilt.gather_rows = 16");
      new Export(query, ExportFormat.CSV)
          .toFiles(reader.connection(), name, FILES, Workspace.SILENT);
    }
    List<List<String>> files = new ArrayList<>();
    for (int number = 1; number <= FILES; number++) {
      files.add(Files.readAllLines(Export.numbered(name, number, FILES)).stream().skip(1).toList());
    }
    return files;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          true;  TABLE spots
          true;  SELECT id, zone FROM spots s JOIN zones z ON ST_Intersects(z.geom, s.geom)
          true;  SELECT id, zone FROM zones z LEFT JOIN spots s ON ST_Intersects(z.geom, s.geom)
          true;  SELECT a.zone, b.zone FROM zones a JOIN zones b ON ST_DWithin(a.geom, b.geom, 9)
          true;  SELECT id, zone FROM spots s JOIN zones z ON ST_Intersects(ST_Buffer(z.geom, 3), s.geom)
          false; SELECT id FROM spots WHERE ST_Intersects(geom, (SELECT ST_Buffer(geom, 40) FROM zones WHERE zone = 5040))
          true;  SELECT id FROM spots WHERE id > (SELECT avg(n) FROM plain) AND now() IS NOT NULL
          true;  SELECT id, ST_AsText(geom) FROM spots UNION ALL SELECT zone, ST_AsText(geom) FROM zones
          false; SELECT id FROM spots UNION ALL SELECT zone FROM zones
          false; SELECT id FROM spots UNION ALL SELECT 0 UNION ALL SELECT count(*) FROM zones
          false; SELECT id, n FROM spots JOIN plain ON n = id
          false; SELECT id, n FROM spots FULL JOIN plain ON n = id - 2900
          false; SELECT id, zone FROM spots s FULL JOIN zones z ON ST_Intersects(z.geom, s.geom)
          false; SELECT id, (SELECT zone FROM zones z ORDER BY z.geom <-> s.geom, zone LIMIT 1) FROM spots s
          false; SELECT kind, count(*) FROM spots GROUP BY 1
          false; SELECT zone, count(*) FROM spots s JOIN zones z ON ST_Intersects(z.geom, s.geom) GROUP BY 1
          false; SELECT id, rank() OVER (PARTITION BY kind ORDER BY id) FROM spots
          false; SELECT id FROM spots ORDER BY id LIMIT 10
          false; TABLE plain
          false; SELECT 1
          """)
  void theFilesHaveEachRowOnce(boolean spread, String query) throws Exception {
    List<List<String>> shards = export(readers(), query);
    assertThat(shards.stream().flatMap(List::stream).sorted())
        .isEqualTo(client.run(query).stream().sorted().toList());
    if (spread) {
      assertThat(shards).noneMatch(List::isEmpty);
    }
    List<String> whole = new Workspace(cluster, directory).csv(query);
    List<List<String>> files = files(query);
    assertThat(files.stream().mapToInt(List::size).max().orElseThrow())
        .isEqualTo(Math.ceilDiv(whole.size(), FILES));
    List<String> inFiles = files.stream().flatMap(List::stream).toList();
    List<String> inShards = copiedShards(query).stream().flatMap(List::stream).toList();
    List<String> inOneCopy = copied(client.connection(), query);
    assertThat(inFiles.stream().sorted()).isEqualTo(whole.stream().sorted().toList());
    assertThat(inShards.stream().sorted()).isEqualTo(inOneCopy.stream().sorted().toList());
    if (query.contains("spots") || query.contains("zones")) {
      assertThat(inFiles).isEqualTo(whole);
      assertThat(inShards).isEqualTo(inOneCopy);
    }
  }

  /**
   * Two tables differ only in their places, and must have the same ids in the same files and order.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM $",
        "SELECT id FROM $ JOIN plain ON n = id % 500 + 1 WHERE id % 3 > 0"
      })
  void testNeitherFileNorPositionTellsAPlace(String query) throws Exception {
    client.run(
        "CREATE TABLE IF NOT EXISTS moved AS SELECT id, kind, ST_Point(100 - ST_Y(geom), ST_X(geom) / 2) AS geom FROM spots");
    for (ThrowingFunction read :
        List.<ThrowingFunction>of(this::files, ParallelExportTest::copiedShards)) {
      List<List<String>> parts = read.apply(query.replace("$", "spots"));
      assertThat(parts).noneMatch(List::isEmpty).isEqualTo(read.apply(query.replace("$", "moved")));
      assertThat(parts.stream().flatMap(List::stream).map(Integer::valueOf)).isSorted();
    }
  }

  private interface ThrowingFunction {
    List<List<String>> apply(String query) throws Exception;
  }

  @Test
  void rowsThatChanceChoseAreChosenOnce() throws Exception {
    String chosen = "(SELECT n FROM plain ORDER BY random() LIMIT 1)";
    for (String query :
        List.of(
            "SELECT n FROM spots, " + chosen + " one",
            "WITH RECURSIVE r(n) AS ("
                + chosen
                + " UNION SELECT n FROM r) SELECT n FROM spots, r")) {
      assertThat(export(readers(), query).stream().flatMap(List::stream).distinct()).hasSize(1);
    }
  }

  @Test
  void allFilesAreOfOneSnapshot() throws Exception {
    client.run("CREATE TABLE fleeting AS TABLE spots");
    SnapshotReaders readers = readers();
    client.run("DROP TABLE fleeting");
    assertThat(export(readers, "TABLE fleeting").stream().flatMap(List::stream)).hasSize(3000);
  }

  @Test
  void aSnapshotIsSharedOnlyWhileItIsHeld() throws Exception {
    String begin = "BEGIN ISOLATION LEVEL REPEATABLE READ;";
    try (SqlClient other = new SqlClient(cluster.connect(2))) {
      String join;
      try (SqlClient exporter = new SqlClient(cluster.connect(3))) {
        exporter.run(begin);
        join =
            "SET TRANSACTION SNAPSHOT '%s'"
                .formatted(exporter.run("SELECT pg_export_snapshot()").getFirst());
        client.run("CREATE TABLE later ()");
        other.run(begin + join);
        assertThat(other.run("SELECT now()")).isEqualTo(exporter.run("SELECT now()"));
        assertThat(other.failure("TABLE later")).isEqualTo("42P01");
        other.run("ROLLBACK");
        assertThat(other.failure(begin + "TABLE plain;" + join)).isEqualTo("25001");
        other.run("ROLLBACK");
        assertThat(other.failure("BEGIN;" + join)).isEqualTo("0A000");
      }
      // The exporter's gateway tells the catalog a moment later.
      TestCluster.await(
          () ->
              catchThrowable(() -> other.run("ROLLBACK;" + begin + join))
                      instanceof SQLException refusal
                  && refusal.getSQLState().equals("22023"));
      for (String name : List.of("x", "999999-0")) {
        other.run("ROLLBACK");
        assertThat(other.failure(begin + "SET TRANSACTION SNAPSHOT '" + name + "'"))
            .isEqualTo("22023");
      }
    }
  }

  @Test
  void aFailureInOneShardLeavesNoFile() {
    assertThatThrownBy(() -> files("SELECT 1 / (id - 77) FROM spots"))
        .hasMessageContaining("division by zero");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void argumentsOfAPreparedStatementReachEveryShard() throws Exception {
    List<String> rows = new ArrayList<>();
    try (SqlClient reader = new SqlClient(cluster.connect())) {
      reader.run("PREPARE part AS SELECT id FROM spots WHERE id <= $1");
      reader.run("BEGIN ISOLATION LEVEL REPEATABLE READ");
      for (String shard : List.of("1/2", "2/2")) {
        reader.run("SET LOCAL geoquilt.result_shard = '" + shard + "'");
        rows.addAll(reader.run("EXECUTE part(25 + 25)"));
      }
    }
    assertThat(rows).hasSize(50).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, zone FROM spots s JOIN zones z ON ST_Intersects(ST_Buffer(z.geom, 3), s.geom)",
        "SELECT id, zone FROM spots s JOIN zones z ON ST_Intersects(z.geom, ST_Translate(s.geom, 1, 1))",
        "SELECT id, n FROM spots JOIN plain ON n = id",
        "SELECT id, zone FROM spots JOIN zones ON zone = id",
        "SELECT id FROM spots WHERE id IN (SELECT n FROM plain)"
      })
  void shardsFitTogetherWhateverTheirSessionsHaveSet(String query) throws Exception {
    List<String> rows = new ArrayList<>();
    try (SqlClient reader = new SqlClient(cluster.connect())) {
      reader.run("BEGIN ISOLATION LEVEL REPEATABLE READ");
      for (int shard : List.of(1, 2)) {
        reader.run("SET LOCAL geoquilt.result_shard = '" + shard + "/2'");
        rows.addAll(reader.run(query));
        reader.run("SET LOCAL geoquilt.gather_rows = 1");
      }
    }
    assertThat(rows.stream().sorted()).isEqualTo(client.run(query).stream().sorted().toList());
  }

  @Test
  void whatOneGatewayHasLearntDoesNotStopAnExport() throws Exception {
    String query =
        "SELECT kind, count(DISTINCT p.id) FROM many s JOIN plots p ON ST_Intersects(p.geom, s.geom) GROUP BY 1";
    try (SqlClient analyst = new SqlClient(cluster.connect(1))) {
      analyst.run(
          """
          CREATE TABLE many AS SELECT i % 50 AS kind, ST_Point(i % 997 / 100.0, i % 991 / 100.0) AS geom
          FROM generate_series(1, 200000) i;
          CREATE TABLE plots AS SELECT i::bigint AS id, ST_Expand(ST_Point(i % 200 / 20.0, i / 200 / 20.0), 0.025) AS geom
          FROM generate_series(0, 39999) i;
          SET geoquilt.gather_rows = 16""");
      analyst.run("CALL system.rebalance()");
      List<String> usual = analyst.run("EXPLAIN " + query);
      for (int runs = 0; usual.equals(analyst.run("EXPLAIN " + query)); runs++) {
        assertThat(runs).isLessThan(1000);
        analyst.run(query);
      }
    }
    assertThat(export(readers(), query).stream().flatMap(List::stream)).hasSize(50);
  }
}
