package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Every way to take a role is checked, and no stored default keeps a user from logging in. */
class RoleDefaultsTest {
  private static final TestCluster CLUSTER = new TestCluster(1);
  private static SqlClient administrator;

  @BeforeAll
  static void start() throws SQLException {
    administrator = new SqlClient(CLUSTER.connect());
    administrator.run("CREATE USER boss PASSWORD 'secret' IN ROLE administrator");
  }

  @AfterAll
  static void stop() throws SQLException {
    administrator.close();
    CLUSTER.close();
  }

  private static SqlClient logIn(String user, String options) throws SQLException {
    String url = "jdbc:postgresql://127.0.0.1:" + CLUSTER.port(1) + "/geoquilt" + options;
    return new SqlClient(DriverManager.getConnection(url, user, "secret"));
  }

  @Test
  void aDefaultRoleThatTheUserMayNotTakeIsIgnoredWithAWarning() throws SQLException {
    administrator.run("CREATE USER ann PASSWORD 'secret'");
    try (SqlClient ann = logIn("ann", "")) {
      ann.run("ALTER ROLE ann SET role = 'boss'");
    }
    try (SqlClient ann = logIn("ann", "")) {
      assertThat(ann.run("SELECT current_user")).containsExactly("ann");
      assertThat(ann.connection().getWarnings().getMessage()).contains("set role \"boss\"");
      ann.run("RESET ROLE");
      assertThat(ann.failure("ALTER ROLE boss PASSWORD 'mine'")).isEqualTo("42501");
    }
  }

  @Test
  void aDefaultRoleOfWhichTheUserIsAMemberIsTaken() throws SQLException {
    administrator.run(
        "CREATE ROLE team; CREATE USER bob PASSWORD 'secret' IN ROLE team; ALTER ROLE bob SET role = team");
    try (SqlClient bob = logIn("bob", "")) {
      assertThat(bob.run("SELECT current_user")).containsExactly("team");
    }
  }

  @Test
  void aLoginThatAsksForAnothersRoleIsRefused() throws SQLException {
    administrator.run("CREATE USER cy PASSWORD 'secret'");
    assertThatThrownBy(() -> logIn("cy", "?options=-c%20role=boss").close())
        .hasFieldOrPropertyWithValue("SQLState", "42501");
  }

  @Test
  void aSessionThatHasLostItsRoleChangesNothingInThatName() throws SQLException {
    administrator.run("CREATE ROLE chief; CREATE USER di PASSWORD 'secret' IN ROLE chief");
    try (SqlClient di = logIn("di", "")) {
      di.run("SET ROLE chief");
      di.run("BEGIN; ALTER ROLE chief PASSWORD 'mine'");
      administrator.run("REVOKE chief FROM di");
      for (String sql :
          List.of(
              "COMMIT",
              "ALTER ROLE chief PASSWORD 'mine'",
              "ALTER ROLE CURRENT_USER SET search_path = mine",
              "CREATE TEMP VIEW lent AS SELECT 1")) {
        assertThatThrownBy(() -> di.run(sql), sql).hasFieldOrPropertyWithValue("SQLState", "42501");
      }
    }
  }

  @Test
  void defaultsThatAnEarlierReleaseAcceptedStopNoLogin() throws SQLException {
    administrator.run("CREATE USER ed PASSWORD 'secret'");
    CLUSTER
        .catalog()
        .users()
        .update(
            "geoquilt",
            "geoquilt",
            all ->
                all.withSettings(
                    all.settings()
                        .with("ed", "lock_timeout", "5 seconds")
                        .with("ed", "geoquilt.removed", "1")
                        .with("ed", "statement_timeout", "9s")));
    TestCluster.await(
        () ->
            administrator.sees("SELECT rolconfig IS NULL FROM pg_roles WHERE rolname = 'ed'", "f"));
    try (SqlClient ed = logIn("ed", "")) {
      assertThat((Iterable<Throwable>) ed.connection().getWarnings()).hasSize(2);
      assertThat(ed.run("SHOW lock_timeout")).containsExactly("0");
      assertThat(ed.run("SHOW statement_timeout")).containsExactly("9s");
    }
  }
}
