package org.geoquilt.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import org.geoquilt.client.load.BulkLoad;
import org.geoquilt.client.load.FileLoad;
import org.geoquilt.client.load.LoadProgress;
import org.geoquilt.client.read.InputFile;
import org.geoquilt.client.read.InputOptions;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code geoquilt load} does under a label that has committed, with one writer and two. */
@Tag("slow")
class LabelledFilesTest {
  private static final TestCluster CLUSTER = new TestCluster(1);
  private static final String COUNT = "SELECT count(*) FROM t";
  private static SqlClient analyst;

  private final String label = UUID.randomUUID().toString();
  @TempDir private Path directory;
  private List<InputFile> files;

  @BeforeAll
  static void start() throws SQLException {
    analyst = new SqlClient(CLUSTER.connect());
    analyst.run("CREATE USER bob PASSWORD 'secret' IN ROLE loader");
  }

  @AfterAll
  static void stop() throws SQLException {
    analyst.close();
    CLUSTER.close();
  }

  @BeforeEach
  void writeFiles() throws Exception {
    analyst.run("DROP TABLE IF EXISTS t, renamed");
    files = List.of(write("a.csv", 1), write("b.csv", 2));
  }

  private InputFile write(String name, int id) throws IOException {
    Path file = Files.writeString(directory.resolve(name), "id,lon,lat\n" + id + ",1,1\n");
    return new InputFile(file, new InputOptions(null, null, null, null));
  }

  private FileLoad command() {
    return new FileLoad("t", files, 4326, false, false, null, label);
  }

  private FileLoad.Outcome load(int writers) throws Exception {
    return load(writers, _ -> CLUSTER.connect());
  }

  private FileLoad.Outcome load(int writers, Connections connections) throws Exception {
    try (Connection connection = connections.open(0)) {
      if (writers == 1) {
        return command().run(connection, Workspace.SILENT);
      }
      command().createTable(connection, Workspace.SILENT);
      return new BulkLoad(
              new BulkLoad.WriterGroup(label, 1, 1),
              command().source(connection, writers, 1),
              connections,
              new LoadProgress(_ -> {}))
          .run();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void testSameCommandSendsNothing(int writers) throws Exception {
    assertThat(load(writers)).isInstanceOf(FileLoad.Loaded.class);
    analyst.run("ALTER TABLE t ADD note text");
    String readOnly = CLUSTER.url(1) + "&options=-c+default_transaction_read_only%3Don";
    assertThat(load(writers, _ -> DriverManager.getConnection(readOnly)))
        .isEqualTo(new FileLoad.Repeated());
    assertThat(analyst.run(COUNT)).containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void testOtherInputOrUserFails(int writers) throws Exception {
    load(writers);
    String bob = CLUSTER.url(1) + "&user=bob&password=secret";
    assertThatThrownBy(() -> load(writers, _ -> DriverManager.getConnection(bob)))
        .hasMessageContaining("another user");
    assertThatThrownBy(() -> load(3 - writers)).hasMessageContaining("other options");
    write("b.csv", 3);
    assertThatThrownBy(() -> load(writers)).hasMessageContaining("other files");
    assertThat(analyst.run(COUNT)).containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void testSameCommandFailsOnceItsTableIsGone(int writers) throws Exception {
    load(writers);
    analyst.run("ALTER TABLE t RENAME TO renamed");
    assertThatThrownBy(() -> load(writers)).hasMessageContaining("renamed or dropped");
    analyst.run("CREATE TABLE t AS TABLE renamed");
    assertThatThrownBy(() -> load(writers)).hasMessageContaining("renamed or dropped");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void testLabelWithoutDigestFails(int writers) throws Exception {
    analyst.run(
        "SET geoquilt.load_label = '%s'; CREATE TABLE t AS SELECT 1 AS id, ST_Point(1, 1) AS geom"
            .formatted(label));
    assertThatThrownBy(() -> load(writers)).hasMessageContaining("no digest");
  }

  @Test
  void testRetryThatRacesItsFirstAttempt() throws Exception {
    RowCounter overtaken =
        new RowCounter() {
          @Override
          public void begin(String task, long rows) {
            try {
              load(1);
            } catch (Exception failure) {
              throw new AssertionError(failure);
            }
          }

          @Override
          public void row() {}
        };
    try (Connection connection = CLUSTER.connect()) {
      assertThat(command().run(connection, overtaken)).isEqualTo(new FileLoad.Repeated());
    }
    assertThat(analyst.run(COUNT)).containsExactly("2");
  }

  @Test
  void testFailedWritersLeaveNoTableAndCanResume() throws Exception {
    InputOptions plain = new InputOptions(null, null, null, null);
    Path may = Files.writeString(directory.resolve("may.csv"), "n<1,lon,lat\n1,1,1\n");
    Path june = Files.writeString(directory.resolve("june.csv"), "n<1,lon,lat\n2,1,500\n");
    files = List.of(new InputFile(may, plain), new InputFile(june, plain));

    assertThatThrownBy(() -> load(2)).hasMessageContaining("june.csv");
    assertThat(analyst.run("SELECT 1 FROM pg_class WHERE relname = 't'")).isEmpty();

    Files.writeString(june, "n<1,lon,lat\n2,1,50\n");
    assertThat(load(2)).isEqualTo(new FileLoad.Loaded(2, 0, List.of()));
    assertThat(analyst.run("SELECT n_1 FROM t ORDER BY 1")).containsExactly("1", "2");
    assertThat(
            analyst.run(
                "SELECT relrowsecurity::text, col_description(oid, 1) FROM pg_class WHERE relname = 't'"))
        .containsExactly("false|Loaded from the field: n<1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO waiting VALUES (2)",
        "INSERT INTO fresh VALUES (2)",
        "DROP TABLE waiting"
      })
  void testOnlyEmptyTablesAreCreatedBeforeAnAppend(String other) throws Exception {

    analyst.run("CREATE TABLE IF NOT EXISTS waiting AS SELECT 1 AS n");
    assertThatThrownBy(
            () ->
                analyst.run(
                    "CREATE TABLE fresh (n int); "
                        + other
                        + "; CALL system.append('waiting', 'fresh')"))
        .hasMessageContaining("cannot run inside a transaction block");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void testNewTableThatAnotherLoadCreatesFirst(boolean swapped) throws Exception {
    Workspace other = new Workspace(CLUSTER, directory);
    files = List.of(new InputFile(other.write("own.csv", "n<1,n>1\n1,2\n"), FileCases.NO_HINTS));
    try (Connection connection = CLUSTER.connect()) {
      command().createTable(connection, Workspace.SILENT);
      BulkLoad load =
          new BulkLoad(
              new BulkLoad.WriterGroup(label, 1, 1),
              command().source(connection, 2, 1),
              _ -> CLUSTER.connect(),
              new LoadProgress(_ -> {}));
      other.load("t", other.write("other.csv", swapped ? "n>1,n<1\n2,1\n" : "n<1,n>1\n1,2\n"));
      if (swapped) {
        assertThatThrownBy(load::run).hasMessageContaining("has changed since this load began");
      } else {
        assertThat(load.run()).isInstanceOf(FileLoad.Loaded.class);
      }
    }
    assertThat(analyst.run("TABLE t")).isEqualTo(swapped ? List.of("2|1") : List.of("1|2", "1|2"));
  }

  @Test
  void testNewTableNeedsNoAddedColumns() throws Exception {
    InputOptions adding = ArchivesAndLaterFilesTest.options(null, null, true);
    files = List.of(new InputFile(directory.resolve("a.csv"), adding));
    try (Connection connection = CLUSTER.connect()) {
      command().createTable(connection, Workspace.SILENT);
      assertThat(command().source(connection, 2, 1).alterations()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"2026-05-01", "2026-05"})
  void testFailedWritersChangeNoColumnAndCanResume(String date) throws Exception {
    analyst.run(
        "CREATE TABLE t (eventdate date, geom geometry); INSERT INTO t VALUES ('2020-01-02')");
    InputOptions adding = ArchivesAndLaterFilesTest.options(null, null, true);
    String start = "eventDate,n<1,lon,lat\n" + date;
    Path may = Files.writeString(directory.resolve("may.csv"), start + ",1,1,1\n");
    Path june = Files.writeString(directory.resolve("june.csv"), start + ",2.5,1,500\n");
    files = List.of(new InputFile(may, adding), new InputFile(june, adding));
    assertThatThrownBy(() -> load(2)).hasMessageContaining("june.csv");
    assertThat(analyst.run("SELECT *, pg_typeof(eventdate) FROM t"))
        .containsExactly("2020-01-02||date");

    Files.writeString(june, start + ",2,1,50\n");
    assertThat(load(2)).isEqualTo(new FileLoad.Loaded(2, 0, List.of()));
    assertThat(load(2)).isEqualTo(new FileLoad.Repeated());
    assertThat(analyst.run("SELECT eventdate, n_1 FROM t ORDER BY 2"))
        .containsExactly(date + "|1", date + "|2", "2020-01-02|");
    assertThat(analyst.run("SELECT col_description('t'::regclass, 3)"))
        .containsExactly("Loaded from the field: n<1");
  }

  @Test
  void testMendedFileDecidesTheTypesAnew() throws Exception {
    Path file = Files.writeString(directory.resolve("may.csv"), "zip,lon,lat\n1234,1,500\n");
    files = List.of(new InputFile(file, FileCases.NO_HINTS));
    assertThatThrownBy(() -> load(2)).hasMessageContaining("may.csv");
    String staging = "SELECT max(oid::int8) FROM pg_class WHERE relname LIKE 'incoming%'";
    List<String> first = analyst.run(staging);
    assertThatThrownBy(() -> load(2)).hasMessageContaining("may.csv");
    assertThat(analyst.run(staging)).isEqualTo(first);

    Files.writeString(file, "zip,lon,lat\n01234,1,50\n");
    load(2);
    assertThat(analyst.run("SELECT zip FROM t")).containsExactly("01234");
  }

  @Test
  void testResumedLoadWithoutASystemKeepsItsStagingTable() throws Exception {
    FileLoad load = new FileLoad("t", files, 0, false, false, null, label);
    String staging = "SELECT max(oid::int8) FROM pg_class WHERE relname LIKE 'incoming%'";
    try (Connection connection = CLUSTER.connect()) {
      load.createTable(connection, Workspace.SILENT);
      List<String> first = analyst.run(staging);
      load.createTable(connection, Workspace.SILENT);
      assertThat(analyst.run(staging)).isEqualTo(first);
    }
  }

  @Test
  void testMendedHeaderMayNeedNoNewColumn() throws Exception {
    analyst.run("CREATE TABLE t (id bigint, geom geometry)");
    Path file = Files.writeString(directory.resolve("may.csv"), "idd,lon,lat\n1,1,500\n");
    files = List.of(new InputFile(file, ArchivesAndLaterFilesTest.options(null, null, true)));
    assertThatThrownBy(() -> load(2)).hasMessageContaining("may.csv");
    Files.writeString(file, "id,lon,lat\n1,1,50\n");
    load(2);
    assertThat(analyst.run("SELECT id FROM t")).containsExactly("1");
  }
}
