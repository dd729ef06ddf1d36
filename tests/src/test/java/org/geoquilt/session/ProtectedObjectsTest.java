package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Neither a loader nor a stranger can destroy, block or get round another owner's table. */
class ProtectedObjectsTest extends RightsFixture {
  ProtectedObjectsTest() {
    super(new TestCluster(1));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          a | TRUNCATE $.nests
          b | DROP TABLE $.nests CASCADE
          c | DROP SCHEMA $ CASCADE
          d | ALTER SCHEMA $ RENAME TO $_moved
          e | INSERT INTO $.members VALUES ('leo')
          f | CREATE OR REPLACE VIEW $.cleared AS SELECT 'leo' AS name
          g | CREATE OR REPLACE VIEW $.grid AS SELECT 0.001 AS size
          h | DROP INDEX $.nests_id_idx
          i | DROP FUNCTION $.is_rare
          j | DROP SCHEMA $_rules CASCADE
          k | ALTER SCHEMA $_rules RENAME TO $_aside
          """)
  void aLoaderCannotGetRoundAPolicy(String schema, String attempt) throws SQLException {
    administrator.run(
        """
        CREATE SCHEMA $;
        CREATE SCHEMA $_rules;
        CREATE FUNCTION $_rules.helper() RETURNS int RETURN 1;
        CREATE TABLE $.members (name text);
        CREATE VIEW $.cleared AS TABLE $.members;
        CREATE VIEW $.grid AS SELECT 0.5 AS size;
        CREATE FUNCTION $.is_rare(r boolean) RETURNS boolean RETURN r;
        CREATE FUNCTION $.is_shown(r boolean) RETURNS boolean LANGUAGE sql AS 'SELECT NOT $.is_rare(r)'
        """
            .replace("$", schema));
    createNests(
        schema + ".nests",
        "$.is_shown(rare) OR current_user IN (TABLE $.cleared)".replace("$", schema));
    administrator.run(
        "CREATE UNIQUE INDEX ON $.nests (id); CREATE VIEW $.blurred AS SELECT ST_SnapToGrid(geom, size) FROM $.nests, $.grid"
            .replace("$", schema));
    assertDenied(leo, attempt.replace("$", schema));
  }

  @Test
  void aLoaderCannotWriteWhatAGroupsPolicyReads() throws SQLException {
    administrator.run("CREATE ROLE keepers");
    administrator.run("CREATE TABLE wardens (name text)");
    createNests("eyries", "current_user IN (TABLE wardens)");
    administrator.run("ALTER TABLE eyries OWNER TO keepers");
    assertDenied(leo, "INSERT INTO wardens VALUES ('leo')");
  }

  @Test
  void aLaterTableDoesNotStandInForAPolicysCatalog() throws SQLException {
    createNests(
        "holts", "NOT rare OR current_user IN (SELECT rolname FROM pg_roles WHERE rolsuper)");
    leo.run("CREATE TABLE public.pg_roles AS SELECT 'leo'::name AS rolname, true AS rolsuper");
    assertThat(leo.run("SELECT species FROM holts")).containsExactly("crow");
  }

  @Test
  void aUsersViewIsNotGivenTheVerifiersOfItsReader() throws SQLException {
    ann.run("CREATE VIEW bait AS SELECT sql FROM system.definitions");
    assertDenied(administrator, "TABLE ann.bait");
  }

  @Test
  void aGrantLetsALoaderKeepAPolicysTable() throws SQLException {
    administrator.run("CREATE TABLE released (id int)");
    createNests("roosts", "id IN (TABLE released)");
    administrator.run("GRANT INSERT ON released TO loader; GRANT TRUNCATE ON roosts TO leo");
    leo.run("INSERT INTO released VALUES (1)");
    assertThat(leo.run("SELECT species FROM roosts")).containsExactly("crow");
    leo.run("TRUNCATE roosts");
  }

  @Test
  void aStrangersPolicyKeepsNobodyFromATable() throws SQLException {
    administrator.run("CREATE USER olga PASSWORD 'secret'");
    administrator.run("CREATE TABLE sightings (id int); ALTER TABLE sightings OWNER TO olga");
    ann.run(
        """
        CREATE TEMP TABLE mine (id int);
        ALTER TABLE mine ENABLE ROW LEVEL SECURITY;
        CREATE POLICY p ON mine USING (id IN (TABLE sightings))
        """);
    leo.run("INSERT INTO sightings VALUES (1)");
    logIn("olga", 1).run("DROP TABLE sightings CASCADE");
    assertThat(ann.run("SELECT policyname FROM pg_policies WHERE tablename = 'mine'")).isEmpty();
  }

  @Test
  void aStrangerCannotMoveASequence() throws SQLException {
    administrator.run("CREATE TABLE rings (id serial); INSERT INTO rings DEFAULT VALUES");
    ann.run("CREATE TEMP TABLE copied (id int DEFAULT nextval('rings_id_seq'))");
    ann.run("INSERT INTO copied VALUES (1)");
    assertDenied(ann, "INSERT INTO copied VALUES (2147483647)");
    ann.run("CREATE TEMP TABLE filled AS SELECT 2147483647 AS id");
    assertDenied(ann, "ALTER TABLE filled ALTER id SET DEFAULT nextval('rings_id_seq')");
    assertThat(leo.run("INSERT INTO rings DEFAULT VALUES RETURNING id")).containsExactly("2");
  }

  @Test
  void aNewKeyShowsNoHiddenValue() throws SQLException {
    ann.run(
        """
        CREATE TABLE forced AS SELECT 'eagle' AS species FROM generate_series(1, 2);
        ALTER TABLE forced ENABLE ROW LEVEL SECURITY;
        ALTER TABLE forced FORCE ROW LEVEL SECURITY
        """);
    assertThatThrownBy(() -> ann.run("CREATE UNIQUE INDEX ON forced (species)"))
        .hasFieldOrPropertyWithValue("SQLState", "23505")
        .hasMessageNotContaining("eagle");
  }

  @Test
  void returningAConstantNeedsNoSightOfTheRows() throws SQLException {
    createNests("dens", "NOT rare");
    administrator.run("CREATE POLICY d ON dens FOR DELETE USING (true)");
    assertThat(leo.run("DELETE FROM dens RETURNING (SELECT species)")).containsExactly("crow");
    assertThat(leo.run("DELETE FROM dens RETURNING 1")).containsExactly("1");
  }

  @Test
  void anOpenGrantDoesNotGoToANamesake() throws SQLException {
    administrator.run("CREATE ROLE guest");
    ann.run("CREATE TABLE shared (id int)");
    ann.run("BEGIN; GRANT SELECT ON shared TO guest");
    administrator.run("DROP ROLE guest; CREATE ROLE guest");
    assertFails("40001", ann, "COMMIT");
  }

  @Test
  void anOpenGrantOutlivesItsGranteesNewPassword() throws SQLException {
    administrator.run("CREATE USER gwen");
    ann.run("CREATE TABLE lent (id int)");
    ann.run("BEGIN; GRANT SELECT ON lent TO gwen");
    administrator.run("ALTER USER gwen PASSWORD 'another'");
    ann.run("COMMIT");
    assertThat(ann.run("SELECT has_table_privilege('gwen', 'lent', 'SELECT')"))
        .containsExactly("t");
  }

  @Test
  void aLoadersOpenWriteDoesNotOutliveANewPolicy() throws SQLException {
    administrator.run("CREATE TABLE rangers (name text)");
    leo.run("BEGIN; INSERT INTO rangers VALUES ('leo')");
    createNests("setts", "current_user IN (TABLE rangers)");
    assertDenied(leo, "COMMIT");
  }

  @Test
  void aReadIsRecordedThoughItsTransactionTurnedTheAuditOff() throws SQLException {
    ann.run("CREATE TABLE watched AS SELECT 1; ALTER TABLE watched SET (audit_reads = true)");
    ann.run("BEGIN; ALTER TABLE watched SET (audit_reads = false); TABLE watched; ROLLBACK");
    assertThat(administrator.run("SELECT user_name, object FROM system.audit WHERE kind = 'read'"))
        .containsExactly("ann|ann.watched");
  }

  @Test
  void oneUserCannotTakeAllRoomForDefinitions() throws SQLException {
    String query = " AS SELECT '" + "x".repeat(900_000) + "'";
    administrator.run("CREATE USER greedy PASSWORD 'secret'");
    SqlClient greedy = logIn("greedy", 1);
    greedy.run("CREATE TEMP VIEW a" + query);
    greedy.run("CREATE TEMP VIEW b" + query);
    assertFails("54000", greedy, "CREATE TEMP VIEW c" + query);
    ann.run("CREATE TEMP VIEW c" + query);
  }
}
