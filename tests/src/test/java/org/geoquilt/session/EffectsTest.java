package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.PreparedStatement;
import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A function with an effect acts when it is computed, and at no other time. */
@Tag("slow")
class EffectsTest {
  private static final TestCluster CLUSTER = new TestCluster(1, 1);
  private static final String SET = "set_config('app.tenant', 'new', false)";
  private static final String GET = "current_setting('app.tenant')";
  private SqlClient client;

  @BeforeAll
  static void load() throws SQLException {
    try (SqlClient loader = new SqlClient(CLUSTER.connect(1))) {
      loader.run("CREATE TABLE two (tenant) AS VALUES ('old'), ('new')");
    }
  }

  @BeforeEach
  void connect() throws SQLException {
    client = new SqlClient(CLUSTER.connect(1));
    client.run("SET app.tenant = 'old'");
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
  void explainRunsNoStepOfARecursion() throws SQLException {
    try (SqlClient victim = new SqlClient(CLUSTER.connect(1))) {
      client.run(
          """
          EXPLAIN WITH RECURSIVE r(ended) AS (
            SELECT pg_terminate_backend(%s, 10000) UNION ALL SELECT ended FROM r WHERE false)
          TABLE r
          """
              .formatted(victim.run("SELECT pg_backend_pid()").getFirst()));
      assertThat(victim.run("SELECT 1")).containsExactly("1");
    }
  }

  /** Its steps would run at once, though no row may ever be fetched. */
  @Test
  void aCursorOverARecursionWithAnEffectIsRefused() throws SQLException {
    String cursor =
        "DECLARE c CURSOR WITH HOLD FOR WITH RECURSIVE r(n) AS (SELECT %s UNION TABLE r) TABLE r";
    assertThat(client.failure(cursor.formatted(SET))).isEqualTo("0A000");
    client.run(cursor.formatted("1"));
    assertThat(client.run("FETCH c")).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "EXPLAIN SELECT " + SET,
        "EXPLAIN SELECT (SELECT " + SET + ") FROM two",
        "SELECT " + SET + " LIMIT 0",
        "SELECT " + SET + " FROM two WHERE tenant = 'none'",
        "SELECT (SELECT " + SET + ") WHERE false",
        "SELECT (SELECT " + SET + ") FROM two WHERE tenant = 'none'",
        "SELECT CASE WHEN false THEN (SELECT " + SET + ") END",
        "SELECT FROM (SELECT " + SET + ") s WHERE false",
        "SELECT FROM two WHERE tenant = 'none' AND " + SET + " = 'new'",
        "SELECT WHERE EXISTS (SELECT " + SET + ")",
        "SELECT " + SET + " WHERE false",
        "SELECT FROM two WHERE tenant <> 'none' OR " + SET + " = 'new'",
        "SELECT CASE WHEN tenant = 'none' THEN "
            + SET
            + " END, coalesce(tenant, set_config('app.other', '', false)) FROM two",
        "SELECT " + SET + " FROM pg_settings WHERE name = 'none'",
        "SELECT CASE WHEN n = 3 THEN " + SET + " END FROM generate_series(1, 2) n",
        "SELECT coalesce(n::text, " + SET + ") FROM generate_series(1, 2) n",
        "WITH RECURSIVE r(n) AS (SELECT " + SET + " UNION SELECT n FROM r) SELECT 1",
        "BEGIN; DECLARE c CURSOR FOR SELECT " + SET + "; COMMIT"
      })
  void aCallThatIsNotMadeSetsNothing(String sql) throws SQLException {
    client.run(sql);
    assertThat(client.run("SHOW app.tenant")).containsExactly("old");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT " + SET + " LIMIT 1",
        "SELECT " + SET + " LIMIT 200",
        "SELECT " + SET + " FROM generate_series(1, 2) LIMIT 1",
        "SELECT " + SET + " FROM two",
        "SELECT tenant FROM two WHERE tenant = 'old' OR " + SET + " = 'new'",
        "SELECT CASE WHEN tenant = 'old' THEN " + SET + " END FROM two",
        "SELECT tenant FROM two UNION SELECT " + SET + " ORDER BY 1 LIMIT 1",
        "SELECT (SELECT " + SET + ")",
        "WITH s AS (SELECT " + SET + " AS v) SELECT a.v FROM s a JOIN s b USING (v)",
        "WITH s AS (SELECT "
            + SET
            + "), c AS (SELECT tenant FROM s, two WHERE tenant = "
            + GET
            + ") TABLE c INTERSECT TABLE c",
        "SELECT (SELECT set_config('app.tenant', min(tenant), false) FROM two)",
        "SELECT " + GET + " FROM (SELECT " + SET + ") t",
        "SELECT tenant FROM two WHERE tenant = (SELECT " + SET + ")",
        "SELECT tenant FROM two WHERE " + SET + " IS NOT NULL AND tenant = " + GET,
        "WITH s AS (SELECT " + SET + ") SELECT tenant FROM s, two WHERE tenant = " + GET,
        "WITH s AS (SELECT "
            + SET
            + ") SELECT * FROM two WHERE tenant = "
            + GET
            + " AND EXISTS (TABLE s)",
        "SELECT set_config('app.tenant', 'first', false) UNION ALL SELECT " + SET
      })
  void aCallThatIsSureToBeReachedIsMade(String sql) throws SQLException {
    assertThat(client.run(sql)).contains("new");
    assertThat(client.run("SHOW app.tenant")).containsExactly("new");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT set_config('app.tenant', n::text, false) FROM generate_series(1, 2) n LIMIT 1",
        "SELECT set_config('app.tenant', current_setting('app.tenant') || 'x', false) FROM two",
        "SELECT CASE WHEN n = 3 THEN (SELECT " + SET + ") END FROM generate_series(1, 2) n",
        "SELECT CASE WHEN random() > 2 THEN (SELECT " + SET + ") END",
        "SELECT set_config('timezone', 'Asia/Tokyo', false), to_timestamp(0)::text",
        "SELECT set_config('timezone', 'Asia/Tokyo', false), current_date",
        "SELECT set_config('timezone', 'Asia/Tokyo', false), to_char(date '2020-01-01', 'OF')",
        "SELECT CASE WHEN tenant = 'new' THEN " + SET + " END FROM two LIMIT 1",
        "SELECT CASE WHEN tenant = 'new' THEN " + SET + " END, " + GET + " FROM two",
        "SELECT 'a' UNION ALL SELECT " + SET + " LIMIT 1",
        "DECLARE c CURSOR WITH HOLD FOR SELECT " + SET,
        "DECLARE c CURSOR WITH HOLD FOR SELECT (SELECT " + SET + ")"
      })
  void aCallThatWouldBeLeftOutOrMadeTooOftenIsRefused(String sql) throws SQLException {
    assertThat(client.failure(sql)).startsWith("0A000");
    assertThat(client.run("SHOW app.tenant")).containsExactly("old");
  }

  @Test
  void aCallThatNothingReadsIsMade() throws SQLException {
    client.run("SELECT a FROM (SELECT set_config('app.other', 'x', false) AS a, " + SET + ") t");
    assertThat(client.run("SHOW app.tenant")).containsExactly("new");
  }

  @Test
  void eachRowReadsWhatTheOneBeforeSet() throws SQLException {
    assertThat(
            client.run(
                "SELECT set_config('app.tenant', %1$s || n, false), %1$s FROM generate_series(1, 2) n"
                    .formatted(GET)))
        .containsExactly("old1|old1", "old12|old12");
  }

  @Test
  void describingSetsNothing() throws SQLException {
    try (PreparedStatement statement = client.connection().prepareStatement("SELECT " + SET)) {
      assertThat(statement.getMetaData().getColumnCount()).isOne();
    }
    assertThat(client.run("SHOW app.tenant")).containsExactly("old");
  }

  @Test
  void aCallThatIsMadeSetsItForWhatFollows() throws SQLException {
    assertThat(client.run("SELECT %s, %s, %s".formatted(GET, SET, GET)))
        .containsExactly("old|new|new");
    client.run("SELECT set_config('app.tenant', name, false) FROM pg_settings WHERE name = 'role'");
    assertThat(client.run("SHOW app.tenant")).containsExactly("role");
    assertThat(client.run("SELECT set_config('app.tenant', NULL, false) = ''"))
        .containsExactly("t");
  }
}
