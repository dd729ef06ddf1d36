package org.geoquilt.session.state;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.geoquilt.cluster.write.load.LoadMemory;
import org.geoquilt.node.TestCluster;
import org.geoquilt.pgwire.BareClient;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever a session makes its gateway keep counts against its user. */
@Tag("slow")
class SessionMemoryTest {
  private static final TestCluster CLUSTER = new TestCluster(1);
  private static final String USER = "hoarder";
  private static final String INSERT =
      "INSERT INTO notes SELECT repeat(md5(random()::text), 28) FROM generate_series(1, %d);";

  private SqlClient client;

  @BeforeAll
  static void addUser() throws SQLException {
    try (SqlClient administrator = new SqlClient(CLUSTER.connect())) {
      administrator.run("CREATE USER " + USER + " PASSWORD 'x' IN ROLE administrator");
    }
  }

  @BeforeEach
  void connect() throws SQLException {
    client = new SqlClient(DriverManager.getConnection(url(), USER, "x"));
  }

  @AfterEach
  void everythingIsGivenBack() throws SQLException {
    client.close();
    TestCluster.await(() -> SessionMemory.usedBy(USER) == 0);
  }

  @AfterAll
  static void stop() {
    CLUSTER.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT repeat('x', 1000000) FROM generate_series(1, 9)",
        "WITH RECURSIVE r(t) AS (SELECT repeat('x', 1000000) UNION SELECT t FROM r) TABLE r"
      })
  void aCursorCountsWithItsPlan(String query) throws SQLException {
    client.run("DECLARE c CURSOR WITH HOLD FOR " + query);
    assertThat(SessionMemory.usedBy(USER)).isGreaterThan(1_000_000);
    client.run("CLOSE c");
    assertThat(SessionMemory.usedBy(USER)).isLessThan(100_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "CALL system.define('view', 'v', '%s')"})
  void aPreparedDefinitionCountsWithItsTokens(String form) throws SQLException {
    String sql = form.formatted("CREATE VIEW v AS SELECT 1" + ",1".repeat(1000));
    try (PreparedStatement statement = client.connection().prepareStatement(sql)) {
      statement.getParameterMetaData();
      assertThat(SessionMemory.usedBy(USER)).isGreaterThan(100_000);
    }
  }

  @Test
  void greedyUsersTogetherLeaveRoomForAModestOne() throws SQLException {
    long percent = Runtime.getRuntime().maxMemory() / 100;
    try (SessionMemory first = new SessionMemory("first");
        SessionMemory second = new SessionMemory("second");
        SessionMemory third = new SessionMemory("third");
        SessionMemory modest = new SessionMemory("modest")) {
      first.keep(this, 24 * percent);
      second.keep(this, 24 * percent);
      assertThatThrownBy(() -> third.keep(this, 24 * percent))
          .hasMessageContaining("out of memory");
      third.keep(this, 27 * percent / 2);
      modest.keep(this, 3 * percent / 2);
      client.run("DECLARE c CURSOR WITH HOLD FOR SELECT 1");
      first.release(this);
      third.resize(this, 24 * percent);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "'', 1, 500000",
    "'', 12, 1000000",
    "SAVEPOINT s;, 12, 2000000",
    "SELECT count(*) FROM notes;, 12, 2000000"
  })
  void testOpenLoadCountsWithItsRows(String before, int batches, long least) throws SQLException {
    client.run("CREATE TEMP TABLE notes (body text); COMMIT; BEGIN");
    int rows = batches == 1 ? 700 : 200;
    client.run((before + INSERT.formatted(rows)).repeat(batches));
    assertThat(SessionMemory.usedBy(USER)).isGreaterThan(least);
    client.run("ROLLBACK");
    assertThat(SessionMemory.usedBy(USER)).isLessThan(100_000);
  }

  /**
   * Another session of the user takes all but 6 MB of the limit, and the load writes 11 MB in short
   * runs.
   */
  @Test
  void testOpenLoadSpillsWhenItsUsersLoadsKeepMuch() throws SQLException {
    client.run("CREATE TEMP TABLE notes (body text); COMMIT; BEGIN");
    try (SessionMemory other = new SessionMemory(USER)) {
      LoadMemory idle = other.openLoad();
      idle.resize(Runtime.getRuntime().maxMemory() / 4 - 6_000_000);
      client.run(("SAVEPOINT s;" + INSERT.formatted(200)).repeat(60) + "ROLLBACK TO s; COMMIT");
      idle.resize(0);
    }
    assertThat(client.run("SELECT count(DISTINCT body) FROM notes")).containsExactly("11800");
  }

  @Test
  void savepointsCountWithTheSettingsThatTheyKeep() throws SQLException {
    client.run("BEGIN; SAVEPOINT first");
    client.run(numbered("SET a.b%d = '';", 450));
    client.run("SAVEPOINT same;".repeat(50));
    assertThat(SessionMemory.usedBy(USER)).isLessThan(300_000);
    client.run("SET a.b = 1; SAVEPOINT other;".repeat(50));
    assertThat(SessionMemory.usedBy(USER)).isGreaterThan(1_000_000);
    client.run("RELEASE first");
    assertThat(SessionMemory.usedBy(USER)).isLessThan(10_000);
  }

  @Test
  void changesOfUsersCountUntilTheTransactionEnds() throws SQLException {
    client.run("BEGIN;" + "ALTER ROLE CURRENT_USER RESET a.b;".repeat(100));
    assertThat(SessionMemory.usedBy(USER)).isGreaterThan(100_000);
    client.run("ROLLBACK");
    assertThat(SessionMemory.usedBy(USER)).isLessThan(10_000);
  }

  @Test
  void soDoDefinitions() throws SQLException {
    client.run("BEGIN; CREATE VIEW long_one AS SELECT '" + "x".repeat(500_000) + "' AS text");
    client.run("SHOW timezone");
    assertThat(SessionMemory.usedBy(USER)).isGreaterThan(500_000);
    client.run("ROLLBACK");
    assertThat(SessionMemory.usedBy(USER)).isLessThan(10_000);
  }

  @Test
  void aCursorCountsWithTheValuesThatItsQueryHolds() throws SQLException {
    client.run(
        """
        DECLARE c CURSOR WITH HOLD FOR SELECT length(t) + n
        FROM (SELECT repeat('x', 2000000 + i) AS t FROM generate_series(1, 1) i OFFSET 0) held,
          generate_series(1, length(t)) n
        """);
    client.run("FETCH c");
    assertThat(SessionMemory.usedBy(USER)).isGreaterThan(2_000_000);
    client.run("MOVE ALL c");
    assertThat(SessionMemory.usedBy(USER)).isLessThan(100_000);
  }

  @Test
  void aLongNumberCountsWithItsDigits() throws SQLException {
    client.run("DECLARE c CURSOR WITH HOLD FOR SELECT 1");
    long ofShort = SessionMemory.usedBy(USER);
    client.run("DECLARE d CURSOR WITH HOLD FOR SELECT 1e100000 + 1");
    assertThat(SessionMemory.usedBy(USER)).isGreaterThan(2 * ofShort + 40_000);
  }

  @Test
  void aDescribedStatementCountsWithItsParametersAndColumns() throws Exception {
    client.run("CREATE TABLE broad (n int" + numbered(", c%d int", 200) + ")");
    assertThat(keptAfter(bare -> bare.parse("s", "SELECT $60000::int").message('D', "Ss")))
        .isGreaterThan(240_000);
    assertThat(keptAfter(bare -> bare.parse("s", "TABLE broad").message('D', "Ss")))
        .isGreaterThan(10_000);
  }

  @Test
  void aPortalCountsWithItsDecodedValues() throws Exception {
    int textArray = 1009;
    assertThat(
            keptAfter(
                bare ->
                    bare.message('P', "s", "SHOW timezone", (short) 1, textArray)
                        .bind("p", "s", "{a" + ",a".repeat(10_000) + "}")))
        .isGreaterThan(400_000);
  }

  @Test
  void butAValueThatIsNoLargerThanItWasSentCountsOnce() throws Exception {
    int text = 25;
    assertThat(
            keptAfter(
                bare ->
                    bare.message('P', "s", "SET timezone = 'UTC'", (short) 1, text)
                        .bind("p", "s", "a".repeat(50_000))))
        .isBetween(50_000L, 75_000L);
  }

  @Test
  void aClosedStatementCountsWhileAPortalHasIt() throws Exception {
    String view = "CREATE VIEW v AS SELECT 1" + ",1".repeat(1000);
    assertThat(keptAfter(bare -> bare.parse("s", view).bind("p", "s").message('C', "Ss")))
        .isGreaterThan(100_000);
    assertThat(keptAfter(bare -> bare.open("p", view).message('C', "S").message('C', "Pp")))
        .isLessThan(1000);
  }

  @Test
  void aSuspendedPortalCountsWithItsRows() throws Exception {
    client.run("CREATE TABLE notes (note text)");
    String insert =
        "INSERT INTO notes SELECT repeat('x', 1000 + n) FROM generate_series(1, 500) n RETURNING note";
    assertThat(keptAfter(bare -> bare.open("p", insert).message('E', "p", 1)))
        .isGreaterThan(500_000);
    assertThat(keptAfter(bare -> bare.open("p", "SHOW ALL").message('E', "p", 1)))
        .isGreaterThan(60_000);
  }

  private static String numbered(String form, int count) {
    return IntStream.range(0, count).mapToObj(form::formatted).collect(joining());
  }

  /** In a block, which keeps the portals open. */
  private static long keptAfter(Consumer<BareClient> messages) throws Exception {
    long before = SessionMemory.usedBy(USER);
    try (BareClient bare = new BareClient(url() + "?user=" + USER + "&password=x")) {
      bare.query("BEGIN");
      messages.accept(bare);
      assertThat(bare.sync()).noneMatch(answer -> answer.matches("\\d[0-9A-Z]{4}"));
      return SessionMemory.usedBy(USER) - before;
    } finally {
      TestCluster.await(() -> SessionMemory.usedBy(USER) <= before);
    }
  }

  private static String url() {
    return "jdbc:postgresql://127.0.0.1:" + CLUSTER.port(1) + "/geoquilt";
  }

  @Test
  void testManyModestUsersDoNotFillTheHeap() {
    long permille = Runtime.getRuntime().maxMemory() / 1000;
    List<SessionMemory> users =
        IntStream.range(0, 200).mapToObj(n -> new SessionMemory("modest" + n)).toList();
    try {
      for (SessionMemory user : users) {
        assertThatThrownBy(() -> IntStream.range(0, 1000).forEach(_ -> user.keep(this, permille)))
            .hasMessageContaining("out of memory");
      }

      assertThat(users.stream().mapToLong(user -> user.bytesOf(this)).sum())
          .isLessThan(760 * permille);
    } finally {
      users.forEach(SessionMemory::close);
    }
  }

  @Test
  void testSecondLargeUserStopsWhenTheHeapIsReallyShort() {
    long percent = Runtime.getRuntime().maxMemory() / 100;
    try (SessionMemory first = new SessionMemory("first", () -> false);
        SessionMemory second = new SessionMemory("second", () -> false)) {
      first.keep(this, 24 * percent);

      assertThatThrownBy(() -> second.keep(this, 10 * percent))
          .hasMessageContaining("out of memory");
      second.keep(this, percent);
    }
  }

  @Test
  void testUsersWhoWorkTogetherLeaveAnotherItsShare() throws SQLException {
    List<SessionMemory> gang =
        IntStream.range(0, 20).mapToObj(n -> new SessionMemory("gang" + n, () -> true)).toList();
    long step = Runtime.getRuntime().maxMemory() / 100_000;
    try {
      for (SessionMemory user : gang) {
        assertThatThrownBy(() -> IntStream.range(0, 100_000).forEach(_ -> user.keep(this, step)))
            .hasMessageContaining("out of memory");
      }
      client.run("DECLARE c CURSOR WITH HOLD FOR SELECT repeat('x', 3000000)");
      assertThat(client.run("FETCH c").getFirst()).hasSize(3_000_000);
    } finally {
      gang.forEach(SessionMemory::close);
    }
  }
}
