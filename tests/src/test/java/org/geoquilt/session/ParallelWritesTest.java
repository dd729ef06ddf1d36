package org.geoquilt.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.StringWriter;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.geoquilt.node.TestCluster;
import org.geoquilt.storage.disk.FaultyDisk;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.copy.CopyOut;

/** Statements whose rows the workers write. The gateway's disk refuses whatever comes its way. */
class ParallelWritesTest {
  private static final int ROWS = 60_000;
  private static final String GATEWAY = "coordinator-1";

  private static TestCluster cluster;
  private static SqlClient client;

  @BeforeAll
  static void start() throws SQLException {
    cluster = new TestCluster(5);
    client = new SqlClient(cluster.connect());
    cluster.catalog().setMinTiles(64);
    client.run(
        """
        CREATE TABLE track AS SELECT i AS id, md5(i::text) AS note,
          CASE WHEN i % 1000 > 0 THEN ST_Point(i * 37 % 1009 / 10.0, i * 53 % 839 / 10.0) END AS geom
        FROM generate_series(1, 60000) i;
        CREATE TABLE zones AS SELECT x * 100 + y AS zone, ST_MakeEnvelope(x, y, x + 9.95, y + 9.95) AS geom
        FROM generate_series(0, 90, 10) x, generate_series(0, 80, 10) y""");
    client.run("CALL system.rebalance()");
  }

  @BeforeEach
  void reset() throws SQLException {
    cluster.disk(GATEWAY).failWrites("No space left on device");
    client.run("ROLLBACK");
    client.run(
        "SET geoquilt.small_write_rows = 0; SET geoquilt.gather_rows = 100; DROP TABLE IF EXISTS t");
  }

  @AfterAll
  static void stop() throws SQLException {
    client.close();
    cluster.close();
  }

  private static List<String> digest(String rows) throws SQLException {
    cluster.disk(GATEWAY).heal();
    List<String> all = client.run(rows).stream().sorted().toList();
    cluster.disk(GATEWAY).failWrites("No space left on device");
    return List.of(all.size() + " rows", "hash " + all.hashCode());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, note, zone, p.geom FROM track p JOIN zones z ON ST_Intersects(z.geom, p.geom)",
        "SELECT id, note, ST_Translate(geom, -40, 7) AS geom FROM track",
        "SELECT id, note FROM track",
        "SELECT note, count(*) AS id FROM track GROUP BY 1",
        "SELECT id, note, ST_Buffer(geom, CASE WHEN id % 5001 = 0 THEN 60 ELSE 0.01 END, 1) AS geom FROM track",
        "SELECT id, note, geom FROM track UNION ALL SELECT 0, 'at the gateway', ST_Point(1, 1)",
        "SELECT id, note, geom FROM track WHERE id < 0"
      })
  @Tag("slow")
  void aTableHasTheRowsOfItsQuery(String query) throws SQLException {
    client.run("CREATE TABLE t AS " + query);
    assertThat(digest("TABLE t")).isEqualTo(digest(query));
    client.run("DELETE FROM t WHERE note < '8'");
    assertThat(digest("TABLE t"))
        .isEqualTo(digest("SELECT * FROM (" + query + ") q WHERE note >= '8'"));
  }

  /** COPY sorts the whole rows, and a write only their keys. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, zone, p.geom FROM track p JOIN zones z ON ST_DWithin(z.geom, p.geom, 1) WHERE id < 9000",
        "SELECT id, zone, z.geom FROM zones z LEFT JOIN track p ON ST_Intersects(z.geom, p.geom) AND id < 9000 AND zone % 70 > 0",
        "SELECT id, id % 7, geom FROM track WHERE id < 9000 ORDER BY nullif(left(note, 1), 'a') DESC"
      })
  void testRowsAreNumberedInTheOrderOfTheirCopy(String query) throws Exception {
    client.run("CREATE TABLE t (n serial, id int, zone int, geom geometry)");
    client.run("INSERT INTO t (id, zone, geom) " + query);
    cluster.disk(GATEWAY).heal();
    assertThat(copied("SELECT id, zone, geom FROM t"))
        .hasSizeGreaterThan(7000)
        .isEqualTo(copied(query));
    assertThat(
            client.run(
                "SELECT bool_and(n = place) FROM (SELECT n, row_number() OVER () AS place FROM t) r"))
        .containsExactly("t");
  }

  private static List<String> copied(String query) throws Exception {
    StringWriter text = new StringWriter();
    client.copying().copyOut("COPY (" + query + ") TO STDOUT", text);
    return text.toString().lines().toList();
  }

  @Test
  void testOnlyTheKeysOfSavedRowsAreExchanged() throws SQLException {
    String save = "CREATE TABLE t AS SELECT repeat(note, 30), geom FROM track WHERE id <= 5000";
    client.run(save);
    String exchanged =
        client
            .run("SELECT exchanged_bytes FROM system.queries WHERE sql = '" + save + "'")
            .getFirst();
    assertThat(Long.parseLong(exchanged)).isPositive().isLessThan(5000 * 30 * 32 / 4);
  }

  /** The ranges that have not been sent yet need the dead worker's shuffle files. */
  @Test
  @Tag("slow")
  void testCopyIsTheSameIfAWorkerDiesInItsMiddle() throws Exception {
    cluster.disk(GATEWAY).heal();
    client.run("SET geoquilt.gather_rows = 400");
    String query = "SELECT id, repeat(note, 20), geom FROM track";
    List<String> lines = new ArrayList<>();
    CopyOut copy = client.copying().copyOut("COPY (" + query + ") TO STDOUT");
    for (byte[] line = copy.readFromCopy(); line != null; line = copy.readFromCopy()) {
      lines.add(new String(line, 0, line.length - 1, UTF_8));
      if (lines.size() == 1000) {
        cluster.kill("worker-3");
      }
    }
    cluster.start("worker-3");
    TestCluster.await(() -> client.sees("SELECT min(healthy_replicas) FROM system.tiles", "3"));
    assertThat(lines.equals(copied(query))).as("the same %s lines", lines.size()).isTrue();
    assertThat(lines).hasSize(ROWS);
  }

  /** The last row fails, so the first can only have come before it was computed. */
  @Test
  void testLargeCopyBeginsBeforeItsLastRowsAreJoined() throws Exception {
    CopyOut copy =
        client
            .copying()
            .copyOut(
                "COPY (SELECT id, 1 / (60000 - id + 0 * zone) FROM track, (SELECT zone FROM zones WHERE zone < 20) z) TO STDOUT");
    assertThat(new String(copy.readFromCopy(), UTF_8)).isEqualTo("1\t0\n");
    assertThatThrownBy(
            () -> {
              while (copy.readFromCopy() != null) {
                Thread.onSpinWait();
              }
            })
        .hasMessageContaining("division by zero");
  }

  @Test
  void testWorkersPrintInstantsInTheZoneOfTheSession() throws Exception {
    client.run("BEGIN; SET LOCAL TimeZone = 'Asia/Kolkata'");
    assertThat(copied("SELECT to_timestamp(id) FROM track WHERE id <= 2000").getFirst())
        .isEqualTo("1970-01-01 05:30:01+05:30");
  }

  @Test
  void theGatewayCouldNotHaveWrittenThem() throws SQLException {
    client.run("SET geoquilt.small_write_rows = 999999");
    assertThat(client.failure("CREATE TABLE t AS TABLE track")).isEqualTo("53100");
    client.run("RESET geoquilt.small_write_rows");
    client.run("CREATE TABLE t AS TABLE track");
  }

  @Test
  void serialNumbersLeaveNoGap() throws SQLException {
    client.run(
        """
        CREATE TABLE t (n serial PRIMARY KEY, id int, size int DEFAULT 7,
          twice int GENERATED ALWAYS AS (2 * id) STORED, note text, geom geometry)""");
    String insert = "INSERT INTO t (id, note, geom) TABLE track";
    client.run(insert + ";" + insert);
    client.run("INSERT INTO t (id) VALUES (0)");
    assertThat(
            client.run(
                "SELECT count(DISTINCT n), min(n), max(n), bool_and(size = 7 AND twice = 2 * id) FROM t"))
        .containsExactly("120001|1|120001|t");
    client.run("INSERT INTO t (n, note) SELECT id + 200000, note FROM track");
    assertThat(client.run("INSERT INTO t (id) VALUES (0) RETURNING n")).containsExactly("260001");
  }

  @Test
  @Tag("slow")
  void testWorkersNumberSeveralColumnsAndExplicitCalls() throws SQLException {
    client.run("CREATE SEQUENCE down INCREMENT -3");
    client.run("CREATE TABLE t AS SELECT nextval('down') AS n, id FROM track ORDER BY id");
    client.run(
        "ALTER TABLE t ADD a serial, ADD b bigint GENERATED ALWAYS AS IDENTITY (INCREMENT 5)");
    assertThat(
            client.run("SELECT count(*) FROM t WHERE n = 2 - 3 * id AND a = id AND b = 5 * id - 4"))
        .containsExactly("" + ROWS);
    client.run("UPDATE t SET n = nextval('down')");
    client.run("INSERT INTO t (n, id) SELECT nextval('down'), id FROM track");
    assertThat(
            client.run(
                "SELECT count(DISTINCT n), max(n), min(n), max(a), max(b), currval('down') FROM t"))
        .containsExactly("120000|-180001|-539998|120000|599996|-539998");
  }

  @Test
  void oneBadRowRefusesAll() throws SQLException {
    client.run(
        "CREATE TABLE t (id int PRIMARY KEY, note text NOT NULL CHECK (note <> ''), geom geometry)");
    String insert = "INSERT INTO t SELECT %s, %s, geom FROM track";
    assertThat(client.failure(insert.formatted("least(id, 59999)", "note"))).isEqualTo("23505");
    assertThat(client.failure(insert.formatted("id", "CASE WHEN id <> 7 THEN note END")))
        .isEqualTo("23502");
    assertThat(client.failure(insert.formatted("id", "left(note, id - 1)"))).isEqualTo("23514");
    assertThat(client.run("SELECT count(*) FROM t")).containsExactly("0");
  }

  @Test
  void aLabelLoadsOnce() throws SQLException {
    client.run("CREATE TABLE t (LIKE track)");
    String load = "SET geoquilt.load_label = 'copy of track'; INSERT INTO t TABLE track";
    client.run(load);
    assertThat(client.failure(load)).isEqualTo("23G01");
    client.run("RESET geoquilt.load_label");
    assertThat(client.run("SELECT count(*) FROM t")).containsExactly("" + ROWS);
  }

  @Test
  void aTransactionSeesItsOwnWritesAndCanTakeThemBack() throws SQLException {
    client.run("CREATE TABLE t AS TABLE track");
    client.run("BEGIN; INSERT INTO t TABLE t; UPDATE t SET id = -id WHERE id % 2 = 0");
    client.run("DELETE FROM t WHERE id > 0");
    assertThat(client.run("SELECT count(*), max(id) FROM t")).containsExactly(ROWS + "|-2");
    client.run("ROLLBACK");
    assertThat(digest("TABLE t")).isEqualTo(digest("TABLE track"));
  }

  @Test
  @Tag("slow")
  void rewritesKeepTheOrderOfLoading() throws SQLException {
    client.run("CREATE TABLE t AS SELECT * FROM track ORDER BY id");
    client.run("ALTER TABLE t ADD speed int DEFAULT 1");
    client.run("UPDATE t SET geom = ST_Translate(geom, 1, 1)");
    client.run("UPDATE t SET speed = 2 FROM generate_series(1, 2)");
    client.run("ALTER TABLE t ADD place serial");
    cluster.disk(GATEWAY).heal();
    assertThat(
            client.run(
                "SELECT bool_and(n = id AND place = id) FROM (SELECT id, place, row_number() OVER () n FROM t) r"))
        .containsExactly("t");
  }

  @Test
  @Tag("slow")
  void updatesOfScatteredRowsGoOnWhenTheirIdsHaveGrownSparse() throws SQLException {
    client.run("CREATE TABLE t AS SELECT *, 0 AS round FROM track WHERE id <= 12000 ORDER BY id");
    for (int round = 1; round <= 18; round++) {

      client.run("UPDATE t SET round = %d WHERE id %% 20 > %<d OR id %% 20 = 0".formatted(round));
    }
    client.run("UPDATE t SET round = round");
    cluster.disk(GATEWAY).heal();
    assertThat(
            client.run(
                "SELECT count(*), bool_and(n = m) FROM (SELECT row_number() OVER () n, row_number() OVER (ORDER BY round, id) m FROM t) r"))
        .containsExactly("12000|t");
  }

  @Test
  void aWriterWhoseSpoolRotsCostsOnlyTime() throws SQLException {
    FaultyDisk disk = cluster.disk("worker-2");
    disk.damageScratchFiles(FaultyDisk.Damage.FLIPPED_BIT);
    try {
      client.run("CREATE TABLE t AS TABLE track");
    } finally {
      disk.heal();
    }
    assertThat(disk.faults()).isPositive();
    assertThat(digest("TABLE t")).isEqualTo(digest("TABLE track"));
  }

  @Test
  @Tag("slow")
  void noStatementFailsWhileOneWorkerAtATimeDiesAndTilesMove() throws Exception {
    client.run("CREATE TABLE t AS TABLE track");
    CompletableFuture<Void> faults =
        CompletableFuture.runAsync(ParallelWritesTest::harmEachWorker, Thread::startVirtualThread);
    int rounds = 0;
    for (; !faults.isDone(); rounds++) {
      client.run(
          """
          BEGIN; INSERT INTO t SELECT -id, note, geom FROM track; UPDATE t SET id = id + 1 WHERE id > 0;
          DELETE FROM t WHERE id < 0; COMMIT""");
    }
    faults.get();
    assertThat(digest("SELECT id - %d, note, geom FROM t".formatted(rounds)))
        .isEqualTo(digest("TABLE track"));
  }

  private static void harmEachWorker() {
    try (SqlClient administrator = new SqlClient(cluster.connect())) {
      for (int worker = 1; worker <= 5; worker++) {
        Thread.sleep(700L * worker);
        cluster.kill("worker-" + worker);
        Thread.sleep(2000);
        cluster.start("worker-" + worker);
        TestCluster.await(
            () -> administrator.sees("SELECT min(healthy_replicas) FROM system.tiles", "3"));
      }
      administrator.run("CALL system.drain('worker-1')");
      administrator.run("CALL system.undrain('worker-1')");
      administrator.run("CALL system.rebalance()");
    } catch (SQLException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}
