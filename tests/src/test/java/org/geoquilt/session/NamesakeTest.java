package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No owner, grant or policy outlives its role, or passes to a later role of that name. */
class NamesakeTest extends RightsFixture {
  NamesakeTest() {
    super(new TestCluster(1));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          owner     | ALTER TABLE $ OWNER TO $
          grantee   | GRANT SELECT (id) ON $ TO $
          bound     | CREATE POLICY p ON $ TO $ USING (true)
          housed    | CREATE SCHEMA $ AUTHORIZATION $
          expectant | ALTER DEFAULT PRIVILEGES IN SCHEMA ann GRANT SELECT ON TABLES TO $
          creator   | SET ROLE $; CREATE TEMP VIEW v AS SELECT 1; RESET ROLE
          """)
  void testOpenTransactionGivesNothingToANamesake(String name, String statement)
      throws SQLException {
    createNests(name);
    administrator.run("CREATE ROLE " + name);
    try (SqlClient other = new SqlClient(cluster.connect())) {
      other.run("BEGIN; " + statement.replace("$", name));
      administrator.run("DROP ROLE " + name);
      administrator.run("CREATE ROLE " + name);
      other.run("GRANT SELECT ON %s TO ann".formatted(name));

      assertFails("40001", other, "COMMIT");
    }
  }

  @Test
  void testOpenTransactionGrantsToARoleThatIsNewerThanItself() throws SQLException {
    ann.run("BEGIN; CREATE TABLE early (id int)");
    administrator.run("CREATE ROLE latecomer");

    ann.run("GRANT SELECT ON early TO latecomer; COMMIT");

    assertThat(ann.run("SELECT has_table_privilege('latecomer', 'early', 'SELECT')"))
        .containsExactly("t");
  }

  @Test
  void testOpenDropSeesALaterGrant() throws SQLException {
    administrator.run("CREATE ROLE leaver");
    administrator.run("BEGIN; DROP ROLE leaver");
    ann.run("CREATE TABLE gift (id int); GRANT SELECT ON gift TO leaver");

    assertFails("2BP01", administrator, "COMMIT");
  }

  @Test
  void testTemporaryObjectsNeitherKeepARoleNorPassToItsNamesake() throws SQLException {
    createNests("watched");
    administrator.run("CREATE ROLE crew; GRANT crew TO ann");
    ann.run("CREATE TEMP TABLE notes (id int PRIMARY KEY); GRANT SELECT ON notes TO crew");
    ann.run(
        "SET ROLE crew; CREATE TEMP VIEW lookout AS TABLE watched; GRANT SELECT ON lookout TO ann; RESET ROLE");

    administrator.run("DROP ROLE crew");
    administrator.run("CREATE ROLE crew IN ROLE reader");

    assertDenied(ann, "TABLE lookout");
    assertThat(ann.run("INSERT INTO notes VALUES (1) RETURNING id")).containsExactly("1");
  }

  @Test
  void testUsersOwnTemporaryTableDoesNotKeepThatUser() throws SQLException {
    administrator.run("CREATE USER tim PASSWORD 'secret'");
    logIn("tim", 1).run("CREATE TEMP TABLE anchor (id int)");

    administrator.run("DROP USER tim; CREATE USER tim");

    assertThat(administrator.run("SELECT count(*) FROM pg_roles WHERE rolname = 'tim'"))
        .containsExactly("1");
  }
}
