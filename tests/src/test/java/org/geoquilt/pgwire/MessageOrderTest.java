package org.geoquilt.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.geoquilt.cluster.lock.ForgetfulKeeper;
import org.geoquilt.data.type.Type;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements, portals and parameters mean what they do in PostgreSQL, in any order of messages. */
@Tag("slow")
class MessageOrderTest {
  private static final TestCluster CLUSTER = new TestCluster(2);
  private static final String IDS = "SELECT id FROM nests ORDER BY id";

  private BareClient client;

  @BeforeEach
  void connect() throws SQLException, IOException {
    client = new BareClient(CLUSTER.url(1));
    client.query(
        """
        DROP TABLE IF EXISTS nests;
        CREATE TABLE nests (id serial, code char(4), note varchar(9));
        INSERT INTO nests (code) VALUES ('ab')
        """);
  }

  @AfterEach
  void disconnect() throws SQLException {
    client.close();
  }

  @AfterAll
  static void stop() {
    CLUSTER.close();
  }

  @Test
  void aDescribedInsertGoesIntoTheTableAsItIsWhenItIsExecuted() throws IOException {
    client.open("late", "INSERT INTO nests VALUES (2) RETURNING id").message('D', "Plate");
    client.open("", "ALTER TABLE nests ADD n int").execute("");
    assertThat(client.execute("late").sync()).containsExactly("ALTER TABLE", "2", "INSERT 0 1");
    assertThat(client.query(IDS)).containsExactly("1", "2", "SELECT 2");
  }

  @Test
  void testLoneUpdateWhoseResultWasSentDoesNotRestart() throws Exception {
    assertThat(raceWithUpdate("UPDATE nests SET id = 2 WHERE id = 1")).containsExactly("40001");
    assertThat(client.query(IDS)).containsExactly("11", "SELECT 1");
  }

  @Test
  void testUpdateDoesNotRunAgainUnderRepeatableRead() throws Exception {
    client.query("SET default_transaction_isolation = 'repeatable read'");
    assertThat(raceWithUpdate("UPDATE nests SET id = 2")).containsExactly("40001");
    assertThat(client.query(IDS)).containsExactly("11", "SELECT 1");
  }

  @Test
  void testPipelineHoldsItsLocksUntilSync() throws Exception {
    assertThat(client.open("", "UPDATE nests SET id = id * 2").execute("").flush())
        .containsExactly("UPDATE 1");
    try (BareClient other = new BareClient(CLUSTER.url(1))) {
      String update = "UPDATE nests SET id = id + 10";
      assertThat(other.query("SET LOCAL lock_timeout = 1; " + update)).endsWith("55P03");
      assertThat(client.sync()).isEmpty();
      other.query(update);
    }
    assertThat(client.query(IDS)).containsExactly("12", "SELECT 1");
  }

  /**
   * Returns the answers to the Sync that commits it, after it has lost its lock to another client.
   */
  private List<String> raceWithUpdate(String update) throws Exception {
    assertThat(client.open("", update).execute("").flush()).containsExactly("UPDATE 1");
    try (BareClient other = new BareClient(CLUSTER.url(1));
        ForgetfulKeeper _ = ForgetfulKeeper.takeOver(CLUSTER)) {
      other.query("UPDATE nests SET id = id + 10");
    }
    return client.sync();
  }

  @Test
  void describingChangesNothing() throws IOException {
    client.query("SET app.mark = 'old'");
    for (String sql :
        List.of(
            "SELECT setval('nests_id_seq', 50)",
            "SELECT AddGeometryColumn('nests', 'geom', 4326, 'POINT', 2)",
            "SELECT (SELECT set_config('app.mark', 'new', false))",
            "SELECT set_config('app.mark', 'new', false)")) {
      assertThat(client.open("", sql).message('D', "P").message('D', "S").sync()).isEmpty();
    }
    assertThat(client.query("INSERT INTO nests (code) VALUES (NULL) RETURNING *; SHOW app.mark"))
        .containsExactly("2||", "INSERT 0 1", "old", "SHOW");
  }

  @Test
  void aPortalThatWritesRunsOnce() throws IOException {
    assertThat(client.open("", "INSERT INTO nests VALUES (2)").execute("").execute("").sync())
        .containsExactly("INSERT 0 1", "55000");
    assertThat(client.open("", IDS).execute("").execute("").sync())
        .containsExactly("1", "SELECT 1", "SELECT 0");
  }

  @Test
  void aQuerysSnapshotIsThatOfItsBind() throws IOException {
    client.open("early", IDS).open("", "DELETE FROM nests").execute("");
    assertThat(client.execute("early").sync()).containsExactly("DELETE 1", "1", "SELECT 1");
  }

  @Test
  void noPartOfAMessageIsIgnored() throws IOException {
    assertThat(client.query("DELETE FROM nests\0 WHERE id = 2")).containsExactly("08P01");
    assertThat(client.parse("", "DELETE FROM nests\0\0\0 WHERE id = 2").sync())
        .containsExactly("08P01");
    assertThat(client.open("", "DELETE FROM nests", "2").execute("").sync())
        .containsExactly("08P01");
    assertThat(client.open("", "DELETE FROM nests").message('E', "", 0, 0).sync())
        .containsExactly("08P01");
    assertThat(client.query(IDS)).containsExactly("1", "SELECT 1");
  }

  @Test
  void aSimpleQueryEndsTheUnnamedStatement() throws IOException {
    client.parse("", "DELETE FROM nests").sync();
    client.query("SELECT 1");
    assertThat(client.bind("", "").execute("").sync()).containsExactly("26000");
  }

  @Test
  void aCursorIsClosedLikeAnyPortal() throws IOException {
    client.query("DECLARE held CURSOR WITH HOLD FOR " + IDS);
    assertThat(client.message('C', "Pheld").message('C', "Punknown").sync()).isEmpty();
    assertThat(client.query("FETCH held")).containsExactly("34000");
  }

  @ParameterizedTest
  @ValueSource(strings = {"RENAME note TO remark", "ALTER note TYPE varchar(20)"})
  void aPreparedStatementGivesOnlyTheColumnsThatItWasDescribedWith(String change)
      throws IOException {
    client.parse("reading", "TABLE nests").message('D', "Sreading");
    client.parse("writing", "INSERT INTO nests VALUES (2) RETURNING *").message('D', "Swriting");
    assertThat(client.bind("", "reading").execute("").sync()).endsWith("SELECT 1");
    client.query("ALTER TABLE nests " + change);
    assertThat(client.message('D', "Sreading").sync()).containsExactly("0A000");
    assertThat(client.bind("", "reading").execute("").sync()).containsExactly("0A000");
    assertThat(client.bind("", "writing").execute("").sync()).containsExactly("0A000");
  }

  @Test
  void anUntypedParameterHasOneTypeWhereverItIsUsed() throws IOException {
    client.query("ALTER TABLE nests ADD instant timestamptz, ADD utc timestamp");
    String noon = "2020-01-02 12:00+05";
    client.open("", "INSERT INTO nests (instant, utc) VALUES ($1::timestamptz, $1)", noon);
    client.execute("").open("", "SELECT utc FROM nests WHERE id = 2").execute("");
    client.open("", "SELECT $1::timestamptz, $1::timestamp", noon).execute("");
    assertThat(client.sync())
        .contains("2020-01-02 07:00:00", "2020-01-02 07:00:00+00|2020-01-02 07:00:00");
  }

  @Test
  void theUseThatPostgresqlMeetsFirstGivesTheType() throws IOException {
    client
        .open("", "SELECT $1::timestamp FROM (SELECT $1::date) d", "2020-01-02 12:00")
        .execute("");
    client.open("", "UPDATE nests SET note = $1 WHERE id = $1", "01").execute("");
    client.open("", "SELECT note || '!' FROM nests WHERE id = 1").execute("");
    assertThat(client.sync()).contains("2020-01-02 00:00:00", "1!");
  }

  @Test
  void aUseThatNeedsATypeHasThatOfAnEarlierOne() throws IOException {
    String day = "SELECT 'in ' || d FROM (SELECT date '2020-01-02') s(d) WHERE ";
    client.open("", day + "d >= $1 AND d < $1 + interval '2 days'", "2020-01-01").execute("");
    assertThat(client.sync()).contains("in 2020-01-02");
    client.open("", day + "d BETWEEN $1 AND $1 + 1", "2020-01-01").execute("");
    assertThat(client.sync()).contains("in 2020-01-02");
    String both = "SELECT 'near' WHERE 1.5 < $1 AND 0 > -$1 AND 2 < $2 AND 0 > -$2";
    client.parse("both", both).message('D', "Sboth");
    client.bind("", "both", "1.75", "3").execute("");
    assertThat(client.sync()).contains("near");
    String first =
        "SELECT $1::date, t FROM (SELECT timestamp '2020-01-02') s(t)"
            + " WHERE t >= $1 AND t < $1 + interval '1 day'";
    client.open("", first, "2020-01-02 12:00").execute("");
    assertThat(client.sync()).contains("2020-01-02|2020-01-02 00:00:00");
  }

  @Test
  void aUseInAWithQueryThatNothingReadsGivesAType() throws IOException {
    client
        .open("", "WITH u AS (SELECT $1::date) SELECT $1::timestamp", "2020-01-02 12:00")
        .execute("");
    assertThat(client.sync()).contains("2020-01-02 00:00:00");
  }

  @Test
  void columnsAreDescribedAfterTheParametersHaveTheirTypes() throws IOException {
    client.parse("both", "SELECT $1::numeric, $1 / 2").message('D', "Sboth");
    client.bind("", "both", "5").execute("");
    assertThat(client.sync()).contains("5|2.5000000000000000");
  }

  @Test
  void aUseThatIsNotInTheLastPlanGivesATypeToo() throws IOException {
    String steps = "SELECT id FROM nests WHERE id = $1 UNION SELECT n + 1 FROM r WHERE n <= $1";
    client.open("", "WITH RECURSIVE r(n) AS (" + steps + ") SELECT sum(n) FROM r", "1").execute("");
    client
        .open("", "SELECT count(*) FROM nests WHERE false AND id IN ($1, -$1::int)", "1")
        .execute("");
    assertThat(client.sync()).contains("3", "0");
  }

  @Test
  void aPortalWhosePlanNeedsItsValuesCanBeDescribed() throws IOException {
    for (String sql :
        List.of(
            "SELECT set_config($1, 'x', true)",
            "SELECT current_setting($1), current_setting($1)",
            "EXPLAIN SELECT current_setting($1)",
            "INSERT INTO nests (note) VALUES (current_setting($1)::varchar(9)) RETURNING id")) {
      client.open("", sql, "application_name").message('D', "P").execute("");
      assertThat(client.sync().getLast()).matches("SELECT 1|EXPLAIN|INSERT 0 1");
    }
  }

  @Test
  void theBlanksThatPadAParameterMeanNothing() throws SQLException {
    try (Connection connection = CLUSTER.connect();
        PreparedStatement update =
            connection.prepareStatement("UPDATE nests SET note = ? WHERE code = ?")) {
      update.setObject(1, "cd  ", Types.CHAR);
      update.setObject(2, "ab  ", Types.CHAR);
      assertThat(update.executeUpdate()).isOne();
      assertThat(new SqlClient(connection).run("SELECT note FROM nests")).containsExactly("cd");
    }
  }

  @Test
  void noErrorFollowsACommitBeforeItsSync() throws IOException, SQLException {
    String pid = client.query("SELECT pg_backend_pid()").getFirst();
    client.query("BEGIN; INSERT INTO nests VALUES (2)");
    client.open("", "COMMIT").execute("").message('H').send();
    try (SqlClient other = new SqlClient(CLUSTER.connect())) {
      TestCluster.await(() -> other.sees(IDS, "1", "2"));
      other.run("SELECT pg_terminate_backend(" + pid + ")");
    }
    assertThat(client.rest()).doesNotContain("FATAL");
  }

  /** An error at any of these would be taken for that of the COMMIT before it. */
  @Test
  @Tag("slow")
  void messagesThatRunNothingCannotTimeOutAtABusyGateway() throws Exception {
    client.query("SET statement_timeout = 1");
    List<Connection> others = new ArrayList<>();
    try {
      for (int count = 0; count < 40; count++) {
        others.add(CLUSTER.connect());
      }
      others.forEach(other -> Thread.ofPlatform().daemon().start(() -> keepBusy(other)));
      for (int round = 0; round < 200; round++) {
        Thread.sleep(5);
        assertThat(client.message('C', "P").message('H').sync()).isEmpty();
      }
    } finally {
      for (Connection other : others) {
        other.abort(Runnable::run);
      }
    }
  }

  /** Each of these numbers takes milliseconds to read, and is 0 at its scale. */
  @Test
  @Timeout(value = 1, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void readingParametersCanBeStopped() throws IOException {
    int count = 200_000;
    ByteBuffer array = ByteBuffer.allocate(20 + 14 * count);
    array.putInt(1).putInt(0).putInt(Type.NUMERIC.oid()).putInt(count).putInt(1);
    while (array.hasRemaining()) {
      array.putInt(10).putShort((short) 1).putShort(Short.MIN_VALUE).putInt(0).putShort((short) 1);
    }
    short one = 1;
    client.query("SET statement_timeout = 200");
    client.message('P', "", "SHOW timezone", one, Type.NUMERIC_ARRAY.oid());
    client.message('B', "", "", one, one, one, array.capacity(), array.array(), (short) 0);
    assertThat(client.sync()).containsExactly("57014");
  }

  @Test
  void aTimeBeyondItsDayIsRefused() throws IOException {
    short one = 1;
    for (long micros : List.of(-1L, 86_400_000_001L)) {
      client.message('P', "", "SELECT $1", one, Type.TIME.oid());
      client.message('B', "", "", one, one, one, Long.BYTES, Longs.toByteArray(micros), (short) 0);
      assertThat(client.sync()).containsExactly("22008");
    }
  }

  private static void keepBusy(Connection connection) {
    try {
      while (!connection.isClosed()) {
        new SqlClient(connection)
            .run("SELECT max(md5(repeat(n::text, 99))) FROM generate_series(1, 20000) n");
      }
    } catch (SQLException _) {
      // The test has ended.
    }
  }
}
