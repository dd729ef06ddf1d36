package org.geoquilt.client;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.geoquilt.client.load.BulkLoad;
import org.geoquilt.client.load.FileLoad;
import org.geoquilt.client.load.LoadProgress;
import org.geoquilt.client.load.RowSource;
import org.geoquilt.client.read.InputFile;
import org.geoquilt.client.read.InputOptions;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class ManyWritersTest {
  private static final int ROWS = 500;
  private static TestCluster cluster;
  private static SqlClient analyst;

  @TempDir Path directory;
  private String table;

  @BeforeAll
  static void start() throws SQLException {
    cluster = new TestCluster(3);
    analyst = new SqlClient(cluster.connect());
  }

  @AfterAll
  static void stop() throws SQLException {
    analyst.close();
    cluster.close();
  }

  @BeforeEach
  void createTable(TestInfo test) throws SQLException {
    table = "t" + Math.abs(test.getDisplayName().hashCode() % 100_000);
    analyst.run("CREATE TABLE " + table + " (id bigint NOT NULL, geom geometry(Point, 4326))");
  }

  @Test
  void theFilesOfTwoMachinesAreOneLoad() throws Exception {
    List<List<Path>> files =
        List.of(List.of(file(0), file(1), file(2)), List.of(file(3), write("none.csv", "")));
    ParallelClients.run(
        2,
        machine ->
            assertThat(load(machine + 1, 2, source(2, null, files.get(machine))).run())
                .isEqualTo(new FileLoad.Loaded(4 * ROWS, 0, List.of())));

    assertThat(totals()).containsExactly("2000|2000");
    assertThat(load(2, 2, source(2, null, files.getLast())).run())
        .isEqualTo(new FileLoad.Repeated());
    assertThatThrownBy(load(2, 2, source(2, null, files.getFirst()))::run)
        .hasMessageContaining("other files");
  }

  @Test
  void aLoadThatFailedShowsNothingAndResumesWithTheSameFiles() throws Exception {
    List<Path> files = List.of(file(0), write("1.csv", "x,1,1\n"));
    assertThatThrownBy(load(1, 1, source(1, null, files))::run).hasMessageContaining("line 2");
    assertThat(totals()).containsExactly("0|0");

    assertThatThrownBy(load(1, 1, source(1, null, List.of(file(2), file(1))))::run)
        .hasMessageContaining("other files");
    load(1, 1, source(1, null, List.of(files.getFirst(), file(1)))).run();

    assertThat(totals()).containsExactly("1000|1000");
  }

  @Test
  void aShareThatMayLackRowsDoesNotPassForAWholeOne() throws Exception {
    List<Path> files = List.of(file(0), write("1.csv", "x,1,1\n7777,1,1\n"));
    assertThatThrownBy(load(1, 1, source(1, null, files))::run).hasMessageContaining("line 2");
    Path bad = directory.resolve("bad");
    load(1, 1, source(1, bad, files)).run();
    assertThat(totals()).containsExactly("501|501");

    assertThat(load(1, 1, source(1, bad, files)).run()).isEqualTo(new FileLoad.Repeated());
    assertThatThrownBy(load(1, 1, source(1, null, files))::run).hasMessageContaining("options");
  }

  @Test
  void theRowsWaitInATableOfTheSameTypesAndTiling() throws Exception {
    analyst.run("ALTER TABLE " + table + " ADD at timestamptz(0), ADD other geometry");
    analyst.run("ALTER TABLE " + table + " SET (tile_by = other)");
    load(1, 1, source(1, null, List.of(file(0), file(1)))).run();
    assertThat(totals()).containsExactly("1000|1000");
  }

  @Test
  void aLoadWhoseTableWasAlteredIsNotInDoubt() throws Exception {
    List<Path> files = List.of(file(0), write("1.csv", "x,1,1\n"));
    assertThatThrownBy(load(1, 1, source(1, null, files))::run).hasMessageContaining("line 2");
    analyst.run("ALTER TABLE " + table + " ALTER id TYPE int");
    assertThatThrownBy(load(1, 1, source(1, null, List.of(file(0), file(1))))::run)
        .hasMessageContaining("has changed");
  }

  @Test
  void sharesThatWereGivenUpAreSentAgain() throws Exception {
    List<Path> files = List.of(file(0), write("1.csv", "x,1,1\n7777,1,1\n"));
    BulkLoad failed = load(1, 1, source(1, null, files));
    assertThatThrownBy(failed::run).hasMessageContaining("line 2");
    analyst.run(failed.givingUp());

    load(1, 1, source(1, directory.resolve("bad"), files)).run();

    assertThat(totals()).containsExactly("501|501");
    assertThat(Files.readAllLines(directory.resolve("bad.2"))).hasSize(2);
    assertThat(analyst.run("SELECT 1 FROM pg_class WHERE relname LIKE 'incoming%'")).isEmpty();
  }

  @Test
  void aShareIsStoredOnceThoughItsConnectionBreaksBeforeAndAfterTheCommit() throws Exception {
    RowSource files = source(1, null, List.of(file(0)));
    RowSource.Share whole = files.shares().getFirst();
    AtomicInteger attempts = new AtomicInteger();
    RowSource.Rows breaking =
        (connection, into, sent) -> {
          if (attempts.incrementAndGet() > 1) {
            whole.rows().copy(connection, into, sent);
            connection.commit();
          }
          throw new SQLException("the connection broke", "08006");
        };
    load(1, 1, new Unsampled(List.of(new RowSource.Share(table, "", breaking)))).run();

    assertThat(attempts).hasValue(2);
    assertThat(totals()).containsExactly("500|500");
  }

  @Test
  void rowsThatNoWriterSentAreNotPublished() throws Exception {
    RowSource.Rows twice =
        (connection, into, _) -> {
          for (int time = 0; time < 2; time++) {
            connection.createStatement().execute("INSERT INTO " + into + " VALUES (1, NULL)");
            connection.commit();
          }
        };
    BulkLoad load = load(1, 1, new Unsampled(List.of(new RowSource.Share(table, "", twice))));
    assertThatThrownBy(load::run).hasMessageContaining("sent 1 rows, but 2");
    assertThat(totals()).containsExactly("0|0");
    analyst.run(load.givingUp());
  }

  @Test
  void aTableWithAKeyIsRefusedBeforeAnyRowIsSent() throws Exception {
    table = "keyed";
    analyst.run("CREATE TABLE keyed (id bigint PRIMARY KEY, geom geometry(Point, 4326))");
    assertThatThrownBy(load(1, 1, source(1, null, List.of(file(0))))::run)
        .hasMessageContaining("constraint");
    assertThat(analyst.run("SELECT label FROM system.loads WHERE label LIKE 'keyed%share%'"))
        .isEmpty();
  }

  @Test
  void filesOfTheSameNamesAndSizesAreNoRetry() throws Exception {
    load(1, 1, source(1, null, List.of(write("part.csv", "5,5,5\n")))).run();
    assertThatThrownBy(load(1, 1, source(1, null, List.of(write("part.csv", "6,6,6\n"))))::run)
        .hasMessageContaining("other files");
  }

  @Test
  void aTableThatWasMadeAnewIsNotTakenForLoaded() throws Exception {
    BulkLoad load = load(1, 1, source(1, null, List.of(file(0))));
    load.run();
    analyst.run(
        "DROP TABLE %s; CREATE TABLE %<s (id bigint NOT NULL, geom geometry(Point, 4326))"
            .formatted(table));
    assertThatThrownBy(load::run).hasMessageContaining("dropped since");
  }

  @Test
  void aFailureAfterPublishingLeavesTheOutcomeOpen() throws Exception {
    Connections limited =
        _ -> {
          if (!totals().equals(List.of("0|0"))) {
            throw new SQLException("too many connections", "53300");
          }
          return cluster.connect();
        };
    assertThat(load(1, 1, source(1, null, List.of(file(0))), limited).run())
        .isInstanceOf(FileLoad.InDoubt.class);
  }

  @Test
  void aGatewayThatIsCutOffIsPassedOverOnce() throws Exception {
    AtomicInteger asked = new AtomicInteger();
    Connections firstIsCutOff =
        number -> {
          if (number == 0) {
            asked.incrementAndGet();
            throw new SQLException("the catalog cannot be reached", "58000");
          }
          return cluster.connect();
        };
    assertThat(load(1, 1, source(1, null, List.of(file(0))), firstIsCutOff).run())
        .isInstanceOf(FileLoad.Loaded.class);
    assertThat(asked).hasValue(1);
  }

  private record Unsampled(List<RowSource.Share> shares) implements RowSource {
    @Override
    public Forecast forecast(List<Share> some, int workers, LongConsumer read) {
      return new Forecast(List.of(), 0);
    }
  }

  private List<String> totals() throws SQLException {
    return analyst.run("SELECT count(*), count(DISTINCT id) FROM " + table);
  }

  private Path file(int number) throws IOException {
    return write(
        number + ".csv",
        IntStream.range(0, ROWS)
            .mapToObj(row -> "%d,%d,%d\n".formatted(number * ROWS + row, number, row % 90))
            .collect(joining()));
  }

  private Path write(String name, String rows) throws IOException {
    return Files.writeString(directory.resolve(name), "id,lon,lat\n" + rows);
  }

  private RowSource source(int machines, Path rejects, List<Path> files) throws SQLException {
    InputOptions none = new InputOptions(null, null, null, null);
    List<InputFile> inputs = files.stream().map(file -> new InputFile(file, none)).toList();
    try (Connection connection = cluster.connect()) {
      return new FileLoad(table, inputs, 4326, false, false, rejects, table)
          .source(connection, 2, machines);
    }
  }

  private BulkLoad load(int machine, int machines, RowSource source) {
    return load(machine, machines, source, _ -> cluster.connect());
  }

  private BulkLoad load(int machine, int machines, RowSource source, Connections connections) {
    return new BulkLoad(
        new BulkLoad.WriterGroup(table, machine, machines),
        source,
        connections,
        new LoadProgress(_ -> {}));
  }
}
