package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.geoquilt.node.TestCluster.await;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An administrator at one gateway sees, stops and limits the users of another. */
class AdministrationTest {
  private static final TestCluster CLUSTER = new TestCluster(3, 2);
  private static final String SORT =
      "SELECT count(*), sum(length(t)) FROM (SELECT DISTINCT md5(n || '/' || k) AS t FROM numbers, generate_series(1, 20) k) s";
  private static SqlClient administrator;

  @BeforeAll
  static void start() throws SQLException {
    administrator = new SqlClient(CLUSTER.connect(1));
    administrator.createNumbers();
    administrator.run("CREATE USER other PASSWORD 'x' IN ROLE reader");
  }

  @AfterAll
  static void stop() throws SQLException {
    administrator.close();
    CLUSTER.close();
  }

  private static SqlClient logIn(String user, int gateway, String options) throws SQLException {
    return new SqlClient(
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:" + CLUSTER.port(gateway) + "/geoquilt" + options,
            user,
            "x"));
  }

  private static SqlClient newReader(String user) throws SQLException {
    administrator.run("CREATE USER " + user + " PASSWORD 'x' IN ROLE reader");
    return logIn(user, 2, "");
  }

  private static String activityOf(String user, String columns) {
    return "SELECT %s FROM pg_stat_activity WHERE usename = '%s'".formatted(columns, user);
  }

  private static CompletableFuture<String> runEndlessly(SqlClient client, String user) {
    CompletableFuture<String> end =
        CompletableFuture.supplyAsync(
            () -> client.failure(SqlClient.ENDLESS), task -> new Thread(task).start());
    await(
        () ->
            administrator.sees(
                "SELECT state FROM system.queries JOIN ("
                    + activityOf(user, "pid")
                    + ") a USING (pid) WHERE state = 'running' AND user_name = '"
                    + user
                    + "'",
                "running"));
    return end;
  }

  @Test
  void aQueryIsSeenAndCancelledFromAnotherGatewayButNotByAnotherUser() throws SQLException {
    try (SqlClient ann = newReader("ann");
        SqlClient other = logIn("other", 3, "")) {
      String pid = ann.run("SELECT pg_backend_pid()").getFirst();
      CompletableFuture<String> end = runEndlessly(ann, "ann");
      assertThat(
              administrator.run(
                  activityOf("ann", "pid, state, query, query_start >= backend_start")))
          .containsExactly(pid + "|active|" + SqlClient.ENDLESS + "|t");
      assertThat(other.run(activityOf("ann", "pid, state, query")))
          .containsExactly(pid + "||<insufficient privilege>");
      assertThat(other.failure("SELECT pg_cancel_backend(" + pid + ")")).isEqualTo("42501");
      assertThat(other.failure("SELECT pg_terminate_backend(" + pid + ")")).isEqualTo("42501");
      assertThat(end).isNotDone();

      assertThat(administrator.run(activityOf("ann", "pg_cancel_backend(pid)")))
          .containsExactly("t");
      assertThat(end.join()).isEqualTo("57014");
      assertThat(ann.run("SELECT 1")).containsExactly("1");
      assertThat(administrator.run("SELECT pg_cancel_backend(0), pg_terminate_backend(NULL)"))
          .containsExactly("f|");
    }
  }

  @Test
  void terminationEndsBusyAndIdleSessionsAndUndoesTheirWork() throws SQLException {
    try (SqlClient busy = newReader("bob");
        SqlClient idle = logIn("bob", 3, "")) {
      administrator.run("GRANT loader TO bob");
      idle.run("BEGIN; INSERT INTO numbers VALUES (-1)");
      CompletableFuture<String> end = runEndlessly(busy, "bob");
      assertThat(administrator.run(activityOf("bob", "state")))
          .containsExactly("active", "idle in transaction");
      assertThat(administrator.run(activityOf("bob", "pg_terminate_backend(pid, 60000)")))
          .containsExactly("t", "t");
      assertThat(end.join()).isEqualTo("57P01");
      assertThat(idle.failure("COMMIT")).isIn("57P01", "08006");
      assertThat(administrator.run(activityOf("bob", "pid"))).isEmpty();
      assertThat(administrator.run("SELECT min(n) FROM numbers")).containsExactly("0");
    }
  }

  @Test
  void noSignalIsSentThatPostgresqlWouldNotSend() throws SQLException {
    try (SqlClient cat = newReader("cat")) {
      administrator.run("EXPLAIN " + activityOf("cat", "pg_terminate_backend(pid)"));
      administrator.run(activityOf("cat", "CASE WHEN pid < 0 THEN pg_terminate_backend(pid) END"));
      administrator.run(activityOf("cat", "pid < 0 AND pg_terminate_backend(pid)"));
      administrator.run(activityOf("cat", "pg_terminate_backend(pid)") + " AND pid % 1 = 1");
      assertThat(administrator.failure(activityOf("cat", "pg_terminate_backend(pid)") + " LIMIT 0"))
          .isEqualTo("0A000");
      assertThat(
              administrator.failure(activityOf("nobody", "1") + " AND pg_terminate_backend(pid)"))
          .isEqualTo("0A000");
      assertThat(cat.run("SELECT 1")).containsExactly("1");
    }
  }

  private static int stopInConsole(String user, String password, String query)
      throws IOException, InterruptedException {
    String credentials =
        Base64.getEncoder()
            .encodeToString((user + ":" + password).getBytes(StandardCharsets.UTF_8));
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create(
                    "http://127.0.0.1:" + CLUSTER.consolePort(3) + "/api/stop?query=" + query))
            .headers("Geoquilt-Console", "1", "Authorization", "Basic " + credentials)
            .POST(HttpRequest.BodyPublishers.noBody())
            .build();
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
    }
  }

  @Test
  void theConsoleStopsAQueryAtAnotherGatewayWithTheSameRights() throws Exception {
    try (SqlClient dan = newReader("dan")) {
      CompletableFuture<String> end = runEndlessly(dan, "dan");
      String id =
          administrator
              .run("SELECT id FROM system.queries WHERE user_name = 'dan' AND state = 'running'")
              .getFirst();
      assertThat(stopInConsole("other", "x", id)).isEqualTo(400);
      assertThat(end).isNotDone();
      assertThat(stopInConsole("geoquilt", TestCluster.PASSWORD, id)).isEqualTo(200);
      assertThat(end.join()).isEqualTo("57014");
    }
  }

  @Test
  void aConnectionLimitCountsAllGateways() throws SQLException {
    administrator.run("CREATE USER eve CONNECTION LIMIT 2 PASSWORD 'x' IN ROLE reader");
    try (SqlClient eve = logIn("eve", 1, "");
        SqlClient _ = logIn("eve", 2, "")) {
      assertThatThrownBy(() -> logIn("eve", 3, ""))
          .hasFieldOrPropertyWithValue("SQLState", "53300")
          .hasMessageContaining("too many connections for role \"eve\"");
      assertThat(eve.failure("ALTER ROLE eve CONNECTION LIMIT -1")).isEqualTo("42501");
      assertThat(eve.run("SELECT rolconnlimit FROM pg_roles WHERE rolname = 'eve'"))
          .containsExactly("2");
    }
    await(() -> administrator.sees(activityOf("eve", "pid")));
    logIn("eve", 3, "").close();
  }

  @Test
  void aRolesParameterIsWhereItsNextSessionStarts() throws SQLException {
    try (SqlClient before = newReader("fay")) {
      before.run("ALTER ROLE CURRENT_USER SET statement_timeout TO '5min'");
      assertThat(before.run("SHOW statement_timeout")).containsExactly("0");
      assertThat(before.failure("ALTER ROLE other SET statement_timeout = 1")).isEqualTo("42501");
      assertThat(before.failure("ALTER ROLE ALL SET statement_timeout = 1")).isEqualTo("42501");
      assertThat(before.failure("ALTER ROLE fay SET statement_timeout = 'soon'"))
          .isEqualTo("22023");
      assertThat(before.failure("ALTER ROLE fay SET session_authorization = geoquilt"))
          .isEqualTo("0A000");
    }
    try (SqlClient after = logIn("fay", 3, "");
        SqlClient asking = logIn("fay", 3, "?options=-c%20statement_timeout=1h")) {
      after.run("SET statement_timeout = 0; RESET statement_timeout");
      assertThat(after.run("SHOW statement_timeout")).containsExactly("5min");
      assertThat(asking.run("SHOW statement_timeout")).containsExactly("1h");
      assertThat(after.run("SELECT rolconfig FROM pg_roles WHERE rolname = 'fay'"))
          .containsExactly("{statement_timeout=5min}");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"geoquilt.time_limit", "geoquilt.memory_limit", "temp_file_limit"})
  void aUserCannotLiftACeiling(String ceiling) throws SQLException {
    String user = "of_" + ceiling.replace('.', '_');
    try (SqlClient client = newReader(user)) {
      administrator.run("ALTER ROLE %s SET %s = 9000000".formatted(user, ceiling));
      assertThat(client.failure("SET " + ceiling + " = 9999999")).isEqualTo("42501");
      assertThat(client.failure("SELECT set_config(upper('" + ceiling + "'), '9999999', false)"))
          .isEqualTo("42501");
      assertThat(client.failure("ALTER ROLE CURRENT_USER RESET " + ceiling)).isEqualTo("42501");
      assertThatThrownBy(() -> logIn(user, 2, "?options=-c%20" + ceiling + "=9999999"))
          .hasFieldOrPropertyWithValue("SQLState", "42501");
      client.run("ALTER ROLE CURRENT_USER RESET ALL");
      client.run("RESET ALL");
      assertThat(client.run("SHOW " + ceiling)).containsExactly("9000000");
    }
  }

  @Test
  void aTimeLimitHoldsInOpenSessionsAndForCursors() throws SQLException {
    try (SqlClient gil = newReader("gil")) {
      gil.run("SET statement_timeout = 0");
      administrator.run("ALTER ROLE gil SET geoquilt.time_limit = '1s'");
      assertThatThrownBy(() -> gil.run(SqlClient.ENDLESS))
          .hasMessageContaining("due to geoquilt.time_limit");
      // On a busy machine the limit may strike already here.
      var _ = catchThrowable(() -> gil.run("BEGIN; DECLARE c CURSOR FOR " + SqlClient.ENDLESS));
      await(
          () ->
              administrator.sees(
                  "SELECT 1 FROM system.queries WHERE user_name = 'gil' AND state = 'running'"));
    }
  }

  @Test
  @Tag("slow")
  void aQueryOverItsMemorySpillsUntilItsFilesAreTooLarge() throws SQLException {
    try (SqlClient hal = newReader("hal")) {
      administrator.run("ALTER ROLE hal SET geoquilt.memory_limit = '8MB'");
      assertThat(hal.run(SORT)).containsExactly("400000|12800000");
      assertThat(
              hal.run(
                  "SELECT peak_memory_bytes <= 8 << 20, spilled_bytes > 0 FROM system.queries WHERE user_name = 'hal' AND sql LIKE '%md5(n%' AND state = 'finished'"))
          .containsExactly("t|t");
      assertThat(
              hal.failure(
                  "SELECT length(string_agg(repeat('x', 1000) || n, '' ORDER BY n)) FROM numbers"))
          .isEqualTo("53200");
      administrator.run("ALTER ROLE hal SET temp_file_limit = '1MB'");
      assertThat(hal.failure(SORT)).isEqualTo("53400");
      administrator.run("ALTER ROLE hal RESET ALL");
      assertThat(hal.run(SORT)).containsExactly("400000|12800000");
    }
  }

  @Test
  void theNearestRolesCeilingHoldsButNotForAdministrators() throws SQLException {
    administrator.run(
        "ALTER ROLE ALL SET temp_file_limit = '3TB'; ALTER ROLE loader SET temp_file_limit = '2TB'");
    try (SqlClient ivy = newReader("ivy")) {
      assertThat(ivy.run("SHOW temp_file_limit")).containsExactly("3TB");
      administrator.run("GRANT loader TO ivy");
      await(() -> ivy.sees("SHOW temp_file_limit", "2TB"));
      administrator.run("ALTER ROLE ivy SET temp_file_limit = -1");
      await(() -> ivy.sees("SHOW temp_file_limit", "-1"));
      assertThat(administrator.run("SHOW temp_file_limit")).containsExactly("-1");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE VIEW v AS SELECT set_config('default_transaction_read_only', 'on', false)",
        "CREATE VIEW v AS SELECT 1 WHERE EXISTS (SELECT pg_catalog.SET_CONFIG('a.b', 'c', true))",
        "CREATE MATERIALIZED VIEW v AS SELECT set_config('a.b', 'c', false) WITH NO DATA",
        "CREATE VIEW v AS SELECT pg_terminate_backend(pid) FROM pg_stat_activity",
        "CREATE TABLE v (a text DEFAULT set_config('a.b', 'c', false))",
        "CREATE TABLE v (a int CHECK (pg_cancel_backend(a)))"
      })
  void aDefinitionCannotActInTheSessionOfWhoeverUsesIt(String sql) {
    assertThat(administrator.failure(sql)).isEqualTo("42501");
  }

  @Test
  @Tag("slow")
  void definitionsCannotSwellTheCatalog() throws SQLException {
    String view = "CREATE VIEW %s AS SELECT '%s' AS a";
    assertThat(administrator.failure(view.formatted("wide", "€".repeat(6 << 20))))
        .isEqualTo("54000");
    for (String name : List.of("one", "two", "three")) {
      administrator.run(view.formatted(name, "x".repeat(5 << 20)));
    }
    assertThat(administrator.failure(view.formatted("four", "x".repeat(2 << 20))))
        .isEqualTo("54000");
    administrator.run("DROP VIEW one, two, three");
    assertThatThrownBy(
            () -> {
              for (char letter = 'a'; letter <= 'z'; letter++) {
                administrator.run(
                    view.replace("CREATE", "CREATE OR REPLACE")
                        .formatted("again", String.valueOf(letter).repeat(5 << 20)));
              }
            })
        .hasFieldOrPropertyWithValue("SQLState", "53400");
    administrator.run("DROP VIEW IF EXISTS again; CREATE VIEW small AS SELECT 1");
  }

  /** Release 0.1 let a loader define these. */
  @Test
  void norCanOneThatIsAlreadyInTheCatalog() throws SQLException {
    String call = "set_config('application_name', 'taken', false)";
    administrator.run(
        "CREATE VIEW old AS SELECT 'a'::text AS a; CREATE TABLE ruled (a text, b int)");
    replaceRules("old", new TableRule.View("SELECT " + call, List.of(), false, true));
    replaceRules("ruled", new TableRule.Default("a", call));

    assertThat(administrator.failure("TABLE old")).isEqualTo("42501");
    assertThat(administrator.failure("INSERT INTO ruled DEFAULT VALUES")).isEqualTo("42501");
    assertThat(administrator.failure("INSERT INTO ruled (b) SELECT 1")).isEqualTo("42501");
    assertThat(administrator.run("SELECT kind FROM system.definitions WHERE name = 'old'"))
        .containsExactly("broken view", "rights");
    assertThat(administrator.run("SHOW application_name")).doesNotContain("taken");
    administrator.run("DROP VIEW old; DROP TABLE ruled");
  }

  private static void replaceRules(String name, TableRule rule) {
    try (Lease lease = CLUSTER.catalog().openWrite()) {
      CLUSTER
          .catalog()
          .update(
              lease,
              base ->
                  new CatalogChange(
                      base.withTable(base.table(name).orElseThrow().withRules(List.of(rule)))));
    }
  }
}
