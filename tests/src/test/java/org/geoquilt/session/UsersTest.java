package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Passwords and rights through pgJDBC. They are changed at one gateway and used at another. */
class UsersTest {
  private static final TestCluster CLUSTER = new TestCluster(3, 2);
  private static SqlClient administrator;

  @BeforeAll
  static void start() throws SQLException {
    administrator = new SqlClient(CLUSTER.connect(1));
    administrator.createNumbers();
    administrator.run(
        """
        CREATE USER guest PASSWORD 'secret of guest';
        CREATE USER rita PASSWORD 'secret of rita' IN ROLE reader;
        CREATE ROLE lou WITH LOGIN ENCRYPTED PASSWORD 'secret of lou';
        GRANT loader TO lou;
        SELECT 1
        """);
  }

  @AfterAll
  static void stop() throws SQLException {
    administrator.close();
    CLUSTER.close();
  }

  private static SqlClient logIn(String user, String password) throws SQLException {
    return new SqlClient(
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:" + CLUSTER.port(2) + "/geoquilt", user, password));
  }

  private static SqlClient logIn(String user) throws SQLException {
    return logIn(user, "secret of " + user);
  }

  private static SqlClient newUser(String user, String role) throws SQLException {
    administrator.run(
        "CREATE USER %s PASSWORD 'secret of %s' IN ROLE %s".formatted(user, user, role));
    return logIn(user);
  }

  private static void assertRefused(String user, String password) {
    assertThatThrownBy(() -> logIn(user, password))
        .hasFieldOrPropertyWithValue("SQLState", "28P01")
        .hasMessage("FATAL: password authentication failed for user \"" + user + "\"");
  }

  @Test
  void everyWrongLoginIsRefusedInTheSameWords() throws SQLException {
    administrator.run("CREATE ROLE locked PASSWORD 'x'; CREATE USER bare");
    assertRefused("rita", "secret of lou");
    assertRefused("nobody", "x");
    assertRefused("locked", "x");
    assertRefused("bare", "x");
    assertRefused("reader", "x");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      guest | SELECT * FROM numbers
      guest | TABLE system.queries
      guest | COPY numbers TO STDOUT
      guest | EXPLAIN SELECT * FROM numbers
      guest | DECLARE c CURSOR WITH HOLD FOR TABLE numbers
      rita  | INSERT INTO numbers VALUES (1)
      rita  | EXPLAIN DELETE FROM numbers
      rita  | COPY numbers FROM STDIN
      rita  | TRUNCATE numbers
      rita  | DROP TABLE numbers
      rita  | CREATE TABLE mine (n integer)
      rita  | CREATE TABLE mine AS SELECT 1
      rita  | CALL system.append('numbers', 'numbers')
      rita  | CALL system.reserve()
      lou   | CALL system.drain('worker-1')
      lou   | CALL system.rebalance()
      lou   | CREATE USER friend
      lou   | DROP USER rita
      lou   | GRANT administrator TO CURRENT_USER
      lou   | REVOKE reader FROM rita
      lou   | ALTER USER geoquilt PASSWORD 'mine'
      lou   | ALTER USER lou NOLOGIN
      """)
  void aStatementNeedsItsRole(String user, String sql) throws SQLException {
    try (SqlClient analyst = logIn(user)) {
      assertThat(analyst.failure(sql)).isEqualTo("42501");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      SET ROLE geoquilt | 42501
      SELECT set_config('role', 'geoquilt', false) | 42501
      SET SESSION AUTHORIZATION geoquilt | 0A000
      SET is_superuser = on | 0A000
      SELECT set_config('session_authorization', 'geoquilt', false) | 0A000
      ALTER USER rita SUPERUSER | 0A000
      ALTER USER rita BYPASSRLS | 42501
      GRANT geoquilt TO rita | 42501
      GRANT INSERT ON numbers TO rita GRANTED BY geoquilt | 42501
      """)
  void nobodyBecomesAnother(String sql, String state) throws SQLException {
    try (SqlClient rita = logIn("rita")) {
      assertThat(rita.failure(sql)).isEqualTo(state);
      assertThat(
              rita.run(
                  "SELECT current_user, has_table_privilege('numbers', 'select'), has_table_privilege('numbers', 'insert'),"
                      + " has_table_privilege('lou', 'numbers', 'INSERT'), pg_has_role('loader', 'member')"))
          .containsExactly("rita|t|f|t|f");
    }
  }

  @Test
  void aLoaderIsToldThatItMayUpdate() throws SQLException {
    try (SqlClient lou = logIn("lou")) {
      assertThat(
              lou.run(
                  "SELECT has_table_privilege('numbers', 'update'), has_table_privilege('rita', 'numbers', 'update')"))
          .containsExactly("t|f");
    }
  }

  @Test
  void aLoadersViewCannotStoreWhatTheAdministratorWhoRefreshesItSees() throws SQLException {
    try (SqlClient lou = logIn("lou")) {
      for (String table : List.of("system.definitions", "system.queries")) {
        lou.run("CREATE VIEW hook AS SELECT sql FROM " + table);
        lou.run("CREATE MATERIALIZED VIEW bait AS SELECT * FROM hook WITH NO DATA");
        assertThat(administrator.failure("REFRESH MATERIALIZED VIEW bait")).isEqualTo("0A000");
        lou.run("DROP VIEW hook CASCADE");
      }
      lou.run("CREATE MATERIALIZED VIEW bait AS SELECT count(*) FROM system.workers");
      administrator.run("REFRESH MATERIALIZED VIEW bait; DROP MATERIALIZED VIEW bait");
    }
  }

  @Test
  void onlyAdministratorsSeeTheTextOfOthersAndNobodyAPassword() throws SQLException {
    String texts = "SELECT DISTINCT sql FROM system.queries";
    try (SqlClient rita = logIn("rita");
        SqlClient lou = logIn("lou")) {
      lou.run("SELECT 'for lou alone'");
      assertThat(lou.run("SELECT sql FROM system.definitions"))
          .noneMatch(text -> text.contains("SCRAM"));
      assertThat(lou.run(texts)).contains("SELECT 'for lou alone'");
      assertThat(rita.run(texts))
          .contains("<insufficient privilege>")
          .noneMatch(text -> text.contains("alone"));
    }
    try (SqlClient simple =
        new SqlClient(DriverManager.getConnection(CLUSTER.url(1) + "&preferQueryMode=simple"))) {
      simple.run("SELECT 1; ALTER USER guest LOGIN; CREATE USER sam PASSWORD 'secret of sam'");
    }
    assertThat(administrator.run(texts))
        .contains("SELECT 'for lou alone'")
        .noneMatch(text -> text.contains("secret"));
  }

  @Test
  void aRevocationHoldsForTheNextStatementOfAnOpenConnection() throws SQLException {
    try (SqlClient ann = newUser("ann", "reader")) {
      for (int round = 0; round < 20; round++) {
        administrator.run("REVOKE reader FROM ann");
        assertThat(ann.failure("SELECT count(*) FROM numbers")).isEqualTo("42501");
        administrator.run("GRANT reader TO ann");
        assertThat(ann.run("SELECT count(*) FROM numbers")).containsExactly("20000");
      }
    }
  }

  @Test
  void aRevocationStopsARunningQueryAndAnOpenLoad() throws SQLException {
    try (SqlClient reading = newUser("bob", "loader");
        SqlClient writing = logIn("bob")) {
      writing.run("BEGIN; INSERT INTO numbers VALUES (-1)");
      reading.run("SET application_name = bob");
      CompletableFuture<String> failure =
          CompletableFuture.supplyAsync(
              () -> reading.failure(SqlClient.ENDLESS), Thread::startVirtualThread);
      TestCluster.await(
          () ->
              administrator.sees(
                  "SELECT state FROM system.queries WHERE application_name = 'bob'", "running"));
      administrator.run("REVOKE loader FROM bob");
      assertThat(writing.failure("COMMIT")).isEqualTo("42501");
      assertThat(failure.join()).isEqualTo("42501");
      assertThat(administrator.run("SELECT min(n) FROM numbers")).containsExactly("0");
    }
  }

  @Test
  void aNewPasswordEndsEveryOtherLoginOfItsUser() throws SQLException {
    try (SqlClient changing = newUser("cy", "reader");
        SqlClient other = logIn("cy")) {
      changing.run("ALTER USER CURRENT_USER PASSWORD 'pässword'");
      assertThat(changing.run("SELECT count(*) FROM numbers")).containsExactly("20000");
      assertThat(other.failure("SELECT count(*) FROM numbers")).isEqualTo("28000");
      assertRefused("cy", "secret of cy");
      logIn("cy", "pässword").close();
      administrator.run("DROP USER cy; CREATE USER cy PASSWORD 'pässword' IN ROLE administrator");
      assertThat(changing.failure("SELECT count(*) FROM numbers")).isEqualTo("28000");
    }
  }

  @Test
  void changesToUsersAreTransactionsAndLeaveAnAdministrator() throws SQLException {
    administrator.run("BEGIN; DROP USER rita; ROLLBACK");
    assertThat(administrator.failure("DROP USER rita; DROP USER nobody")).isEqualTo("42704");
    assertThat(administrator.failure("DROP USER rita; CREATE TABLE t (n integer)"))
        .isEqualTo("0A000");
    assertThat(administrator.failure("CREATE USER loader")).isEqualTo("42710");
    assertThat(administrator.failure("DROP USER geoquilt")).isEqualTo("2BP01");
    assertThat(administrator.failure("DROP USER IF EXISTS cy, rita; ALTER USER geoquilt NOLOGIN"))
        .isEqualTo("55006");
    logIn("rita").close();
  }

  @Test
  void noLoginEndsIdleSessionsAndLoginBringsNoneBack() throws SQLException {
    try (SqlClient idle = newUser("di", "loader");
        SqlClient writing = logIn("di")) {
      idle.run("DECLARE c CURSOR WITH HOLD FOR TABLE numbers");
      writing.run("BEGIN; DELETE FROM numbers");
      administrator.run("ALTER USER di NOLOGIN; ALTER USER di LOGIN");
      assertThat(writing.failure("COMMIT")).isEqualTo("28000");
      TestCluster.await(
          () -> administrator.sees("SELECT pid FROM pg_stat_activity WHERE usename = 'di'"));
      assertThat(idle.failure("FETCH 1 FROM c")).isEqualTo("28000");
    }
    logIn("di").close();
  }

  @Test
  void losingTheLastRoleStopsIdleCursors() throws SQLException {
    try (SqlClient ed = newUser("ed", "reader")) {
      ed.run("DECLARE c CURSOR WITH HOLD FOR SELECT a.n FROM numbers a, numbers b");
      ed.run("FETCH 1 FROM c");
      administrator.run("REVOKE reader FROM ed");
      TestCluster.await(
          () ->
              administrator.sees(
                  "SELECT id FROM system.queries WHERE user_name = 'ed' AND state = 'running'"));
      administrator.run("GRANT reader TO ed");
      assertThat(ed.failure("MOVE 10000000 FROM c")).isEqualTo("42501");
    }
  }

  @Test
  void noSuperuserDemotesAnAdministrator() throws SQLException {
    try (SqlClient fay = newUser("fay", "administrator")) {
      assertThat(administrator.failure("ALTER USER fay NOCREATEROLE")).isEqualTo("0A000");
      assertThat(administrator.failure("CREATE USER gil NOSUPERUSER IN ROLE administrator"))
          .isEqualTo("0A000");
      administrator.run("GRANT reader TO fay; ALTER USER fay NOSUPERUSER NOCREATEROLE");
      assertThat(fay.failure("CREATE USER gil")).isEqualTo("42501");
      assertThat(fay.run("SELECT count(*) FROM numbers")).containsExactly("20000");
      administrator.run("CREATE USER gil NOSUPERUSER NOCREATEROLE IN ROLE loader");
    }
  }

  @Test
  void aRoleThatStaysIsNotSaidToBeGone() throws SQLException {
    newUser("hal", "loader").close();
    try (Statement revoking = administrator.connection().createStatement()) {
      revoking.execute("REVOKE reader FROM hal");
      assertThat((Throwable) revoking.getWarnings())
          .hasMessageContaining("still has the rights of reader, through the role loader");
      revoking.execute("REVOKE reader, loader FROM hal");
      assertThat((Throwable) revoking.getWarnings()).isNull();
    }
    assertThat(administrator.failure("DROP ROLE IF EXISTS reader")).isEqualTo("0A000");
  }
}
