package org.geoquilt.cluster.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What a client sees when segment files go bad and workers go away. */
@Tag("slow")
class DamageTest {
  private static final int ROWS = 40_000;
  private static final String QUERY = "SELECT count(*), sum(id), sum(ST_X(geom)) FROM places";
  private static final String HEALTH = "SELECT min(healthy_replicas) FROM system.tiles";

  private final TestCluster cluster = new TestCluster(3);
  private SqlClient analyst;
  private List<String> answer;

  @BeforeEach
  void load() throws SQLException {
    analyst = new SqlClient(cluster.connect());
    analyst.run("CREATE TABLE places (id bigint, geom geometry)");
    analyst.copy(
        "places",
        IntStream.range(0, ROWS)
            .mapToObj(id -> "%d,POINT(%d %d)\n".formatted(id, id % 211, id % 97))
            .collect(Collectors.joining()));
    answer = analyst.run(QUERY);
    TestCluster.await(() -> analyst.sees(HEALTH, "3"));
  }

  @AfterEach
  void stop() throws SQLException {
    analyst.close();
    cluster.close();
  }

  @Test
  void damagedReplicasAreNotReadAndAreMended() throws IOException, SQLException {
    try (FileChannel scribbled = FileChannel.open(segmentOf("worker-1"), WRITE);
        FileChannel cut = FileChannel.open(segmentOf("worker-2"), WRITE)) {
      scribbled.write(ByteBuffer.allocate((int) scribbled.size() / 2), scribbled.size() / 4);
      cut.truncate(cut.size() / 2);
    }
    assertThat(analyst.run(QUERY)).isEqualTo(answer);
    TestCluster.await(() -> analyst.sees(HEALTH, "3"));
    cluster.kill("worker-3");
    assertThat(analyst.run(QUERY)).isEqualTo(answer);
  }

  @Test
  void oneReplicaAnswersQueriesButAcknowledgesNoLoad() throws SQLException {
    cluster.kill("worker-1");
    cluster.kill("worker-2");
    assertThat(analyst.failure("INSERT INTO places VALUES (1, 'POINT(1 1)')")).isEqualTo("58000");
    assertThat(analyst.run(QUERY)).isEqualTo(answer);
    cluster.start("worker-2");
    assertThat(analyst.copy("places", "1,POINT(1 1)\n")).isEqualTo(1);
  }

  @Test
  void lostTablesAreNamedAndGivenUpOnlyByTheAdministrator() throws SQLException {
    analyst.run("CREATE TABLE notes (id bigint)");
    String[] workers = {"worker-1", "worker-2", "worker-3"};
    Stream.of(workers).forEach(cluster::kill);
    Stream.of(workers).forEach(cluster::wipe);
    cluster.start(workers);

    assertThat(analyst.failure(QUERY)).isEqualTo("58000");
    assertThatThrownBy(() -> analyst.run("INSERT INTO notes VALUES (1)"))
        .hasMessageContaining("DROP or TRUNCATE \"places\", and");

    analyst.run("TRUNCATE places");
    analyst.run("INSERT INTO notes VALUES (1)");
    assertThat(analyst.run("SELECT count(*) FROM places")).containsExactly("0");
  }

  @Test
  void aRestartedWorkerStillIgnoresAnOldDiscard() throws IOException {
    Replicas replicas = new RemoteReplicas(cluster.node("worker-2").routes());
    long version = cluster.catalog().latest().version();
    Set<Long> parts = replicas.inventory("worker-1", version).coverage().keySet();
    cluster.kill("worker-1");
    cluster.start("worker-1");
    Path segment = segmentOf("worker-1");

    new RemoteReplicas(cluster.node("worker-1").routes())
        .discard(
            "worker-1",
            new Replicas.Discard(
                version - 1,
                parts,
                Set.of(cluster.catalog().latest().requireTable("places").id()),
                KeyRanges.NONE));

    assertThat(segment).exists();
  }

  private Path segmentOf(String worker) throws IOException {
    try (Stream<Path> files = Files.list(cluster.directory(worker).resolve("segments"))) {
      return files.filter(file -> file.toString().endsWith(".segment")).findAny().orElseThrow();
    }
  }

  @Test
  void replicasWithDifferentBadBlocksMendEachOther() throws IOException, SQLException {
    String[] workers = {"worker-1", "worker-2", "worker-3"};
    Stream.of(workers).forEach(cluster::kill);
    for (int block = 0; block < workers.length; block++) {
      try (FileChannel file = FileChannel.open(segmentOf(workers[block]), WRITE)) {
        file.write(ByteBuffer.wrap("scribble".getBytes(UTF_8)), (block << 16) + 1000);
      }
    }
    cluster.start(workers);
    awaitWholeAgain(workers);
  }

  /** As an earlier release left them after read errors that passed. */
  @Test
  void soundFilesThatWereAllSetAsideComeBack() throws IOException, SQLException {
    String[] workers = {"worker-1", "worker-2", "worker-3"};
    Stream.of(workers).forEach(cluster::kill);
    for (String worker : workers) {
      Path file = segmentOf(worker);
      Files.move(file, file.resolveSibling(file.toFile().getName().replaceAll("-.*", ".corrupt")));
    }
    cluster.start(workers);
    awaitWholeAgain(workers);
  }

  private void awaitWholeAgain(String... workers) throws SQLException {
    TestCluster.await(
        () -> {
          try {
            // Reading is what finds the damage.
            return analyst.run(QUERY).equals(answer)
                && analyst.sees(HEALTH, "3")
                && Stream.of(workers).noneMatch(this::hasCorruptFile);
          } catch (SQLException _) {
            return false;
          }
        });
    assertThat(analyst.run(QUERY)).isEqualTo(answer);
  }

  private boolean hasCorruptFile(String worker) {
    return Stream.of(cluster.directory(worker).resolve("segments").toFile().list())
        .anyMatch(name -> name.endsWith(".corrupt"));
  }

  @Test
  void testRefusedLoadNamesTheTablesOfAllLostTiles() throws SQLException {
    analyst.run(
        "CREATE TABLE notes (id bigint); CREATE TABLE far AS SELECT ST_Point(210, 96) AS geom");
    analyst.run("CREATE TABLE near AS SELECT ST_Point(0, 0) AS geom");
    analyst.run("CALL system.rebalance()");
    String[] workers = {"worker-1", "worker-2", "worker-3"};
    Stream.of(workers).forEach(cluster::kill);

    assertThatThrownBy(() -> analyst.run("INSERT INTO notes VALUES (1)"))
        .hasMessageContainingAll("\"far\"", "\"near\"", "\"places\"");
  }
}
