package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An older transaction or cursor must pass both as things were and as they are. */
class OldSnapshotRightsTest extends RightsFixture {
  private static final String BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1";

  OldSnapshotRightsTest() {
    super(new TestCluster(3, 1));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          42501 | blurred   | $      | UPDATE $ SET geom = NULL; GRANT SELECT ON $ TO ann
          42501 | narrowed  | $      | DROP VIEW $_view; ALTER TABLE $ DROP geom; GRANT SELECT ON $ TO ann
          42501 | emptied   | $      | TRUNCATE $; GRANT SELECT ON $ TO ann
          42501 | joined    | $      | TRUNCATE $; GRANT $_team TO ann
          42501 | viewed    | $_view | DELETE FROM $ WHERE rare; GRANT SELECT ON $_view TO ann
          40001 | replaced  | $_view | CREATE OR REPLACE VIEW $_view AS SELECT * FROM $ WHERE NOT rare; GRANT SELECT ON $_view TO ann
          40001 | redefined | $_view | CREATE OR REPLACE FUNCTION $_shown(r boolean) RETURNS boolean RETURN NOT r; GRANT SELECT ON $_view TO ann
          40001 | called    | $      | CREATE OR REPLACE FUNCTION $_shown(r boolean) RETURNS boolean RETURN NOT r; ALTER TABLE $ ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON $ USING ($_shown(rare)); GRANT SELECT ON $ TO ann
          40001 | renamed   | $      | ALTER TABLE $ RENAME hidden TO unused; ALTER TABLE $ RENAME rare TO hidden; ALTER TABLE $ ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON $ USING (NOT hidden); GRANT SELECT ON $ TO ann
          """)
  void aLaterRightDoesNotReachWhatWasRemovedBeforeIt(
      String state, String table, String read, String script) throws SQLException {
    createNests(table);
    administrator.run("CREATE ROLE " + table + "_team");
    administrator.run(
        """
        ALTER TABLE $ ADD hidden boolean DEFAULT false;
        CREATE FUNCTION $_shown(r boolean) RETURNS boolean RETURN true;
        CREATE VIEW $_view AS SELECT * FROM $ WHERE $_shown(rare);
        GRANT SELECT ON $ TO $_team
        """
            .replace("$", table));
    ann.run(BEGIN);
    for (String step : script.replace("$", table).split(";", -1)) {
      administrator.run(step);
    }
    assertFails(state, ann, "SELECT geom FROM " + read.replace("$", table));
  }

  @Test
  void endingRowSecurityDoesNotShowARowThatWasDeletedBefore() throws SQLException {
    createNests("opened", "NOT rare");
    ann.run(BEGIN);
    administrator.run("DELETE FROM opened WHERE rare");
    assertThat(ann.run("SELECT species FROM opened")).containsExactly("crow");
    administrator.run("ALTER TABLE opened DISABLE ROW LEVEL SECURITY");
    assertFails("40001", ann, "SELECT species FROM opened");
  }

  @Test
  void aLaterGrantOpensATableThatHasLostNothing() throws SQLException {
    createNests("kept");
    ann.run(BEGIN);
    administrator.run("INSERT INTO kept VALUES (3); GRANT SELECT ON kept TO ann");
    assertThat(ann.run("TABLE kept")).hasSize(2);
  }

  @Test
  void aViewThatWasGrantedAllAlongShowsItsOldRows() throws SQLException {
    createNests("busy");
    administrator.run("CREATE VIEW calm AS SELECT id FROM busy; GRANT SELECT ON calm TO ann");
    ann.run(BEGIN);
    administrator.run("DELETE FROM busy");
    assertThat(ann.run("TABLE calm")).hasSize(2);
  }

  @Test
  void aTransactionsOwnChangeOfRightsHidesNoOthers() throws SQLException {
    administrator.run("CREATE SCHEMA vault; GRANT USAGE ON SCHEMA vault TO ann");
    createNests("vault.nests", "true");
    ann.run(BEGIN + "; ALTER DEFAULT PRIVILEGES IN SCHEMA vault GRANT SELECT ON TABLES TO leo");
    administrator.run("REVOKE USAGE ON SCHEMA vault FROM ann");
    assertDenied(ann, "TABLE vault.nests");
  }

  @Test
  void droppingATableUndoesNoRevoke() throws SQLException {
    createNests("swapped", "true");
    ann.run(BEGIN);
    administrator.run("REVOKE SELECT ON swapped FROM ann");
    administrator.run("DROP TABLE swapped");
    assertDenied(ann, "TABLE swapped");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          fetched  | REVOKE SELECT ON $ FROM ann
          narrower | ALTER POLICY p ON $ USING (NOT rare)
          gone     | REVOKE SELECT ON $ FROM ann; DROP TABLE $
          """)
  void aLostRightStopsTheNextFetch(String table, String script) throws SQLException {
    createNests(table, "true");
    SqlClient reader = logIn("ann", 2);
    reader.run("DECLARE c CURSOR WITH HOLD FOR SELECT species FROM " + table + " ORDER BY id");
    administrator.run("GRANT SELECT ON %1$s TO leo; DELETE FROM %1$s".formatted(table));
    assertThat(reader.run("FETCH c")).containsExactly("crow");
    for (String step : script.replace("$", table).split(";", -1)) {
      administrator.run(step);
    }
    assertDenied(reader, "FETCH c");
  }

  @Test
  void aPromotionClosesNoOldRow() throws SQLException {
    administrator.run("CREATE USER pia PASSWORD 'secret' IN ROLE reader");
    createNests("known");
    SqlClient pia = logIn("pia", 1);
    pia.run(BEGIN);
    administrator.run("DELETE FROM known");
    administrator.run("GRANT loader TO pia");
    administrator.run("REVOKE reader FROM pia; ALTER USER pia BYPASSRLS");
    assertThat(pia.run("TABLE known")).hasSize(2);
  }

  @Test
  void aClosedSchemaStopsTheNextFetch() throws SQLException {
    administrator.run("CREATE SCHEMA survey; GRANT USAGE ON SCHEMA survey TO ann");
    createNests("survey.nests", "true");
    ann.run("DECLARE c CURSOR WITH HOLD FOR TABLE survey.nests");
    administrator.run("REVOKE USAGE ON SCHEMA survey FROM ann");
    assertDenied(ann, "FETCH c");
  }

  @Test
  void leavingARestrictedGroupDoesNotShowARowThatWasDeletedBefore() throws SQLException {
    administrator.run("CREATE ROLE interns; CREATE USER ida PASSWORD 'secret' IN ROLE interns");
    createNests("taught", "true");
    administrator.run(
        "GRANT SELECT ON taught TO ida; CREATE POLICY r ON taught AS RESTRICTIVE TO interns USING (NOT rare)");
    String version = administrator.run("SELECT version FROM system.history").getFirst();
    SqlClient ida = logIn("ida", 1);
    ida.run(BEGIN);
    administrator.run("DELETE FROM taught WHERE rare");
    administrator.run("REVOKE interns FROM ida");
    assertFails("40001", ida, "TABLE taught");
    assertDenied(logIn("ida", 1), "SET geoquilt.as_of = " + version + "; TABLE taught");
  }

  @Test
  void aRevokeStopsASuspendedPortal() throws SQLException {
    createNests("paged", "true");
    ann.connection().setAutoCommit(false);
    try (Statement query = ann.connection().createStatement()) {
      query.setFetchSize(1);
      ResultSet rows = query.executeQuery("TABLE paged");
      assertThat(rows.next()).isTrue();
      administrator.run("REVOKE SELECT ON paged FROM ann");
      assertThatThrownBy(rows::next).hasFieldOrPropertyWithValue("SQLState", "42501");
    }
  }

  /** A gateway polls the users twice a second, so a stale copy would pass nearly every round. */
  @ParameterizedTest
  @CsvSource({
    "bob, reader, TABLE bobs, BEGIN ISOLATION LEVEL REPEATABLE READ",
    "cy, administrator, TABLE system.audit, BEGIN",
    "di, reader, TABLE system.workers, BEGIN"
  })
  void aRevokedRoleGovernsTheNextStatementAtAnotherGateway(
      String user, String role, String query, String begin) throws SQLException {
    createNests(user + "s");
    administrator.run("CREATE USER " + user + " PASSWORD 'secret'");
    SqlClient other = logIn(user, 2);
    for (int round = 0; round < 10; round++) {
      administrator.run("GRANT " + role + " TO " + user);
      other.run("TABLE " + user + "s");
      other.run(begin + "; " + query);
      administrator.run("REVOKE " + role + " FROM " + user);
      assertDenied(other, query);
      other.run("ROLLBACK");
    }
  }

  @Test
  void testLaterPolicyDoesNotTrustAnEarlierMember() throws SQLException {
    createNests("entrusted", "false");
    administrator.run(
        "CREATE TABLE trustees AS SELECT 'ann' AS who; GRANT SELECT ON trustees TO ann");
    ann.run(BEGIN);

    administrator.run("DELETE FROM trustees");
    administrator.run("ALTER POLICY p ON entrusted USING (current_user IN (TABLE trustees))");

    assertFails("40001", ann, "SELECT geom FROM entrusted");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          shown   | CREATE POLICY q ON $ USING (#) | GRANT SELECT ON $ TO ann | TABLE $
          filled  | CREATE POLICY q ON $ USING (#) | GRANT INSERT ON $ TO ann | INSERT INTO $ VALUES (3)
          changed | CREATE POLICY q ON $ USING (#) | GRANT UPDATE (id) ON $ TO ann | UPDATE $ SET id = 3
          cleared | GRANT DELETE ON $ TO ann | CREATE POLICY q ON $ USING (#) | DELETE FROM $
          """)
  void testLaterRightDoesNotMeetAnEarlierPermit(
      String table, String early, String late, String statement) throws SQLException {
    String permitted = "current_user IN (TABLE $_permits)";
    createNests(table, "false");
    administrator.run(
        ("REVOKE ALL ON $ FROM ann; CREATE TABLE $_permits AS SELECT 'ann' AS who; GRANT SELECT ON $_permits TO ann; "
                + early)
            .replace("#", permitted)
            .replace("$", table));
    ann.run(BEGIN);

    administrator.run("DELETE FROM " + table + "_permits");
    administrator.run(late.replace("#", permitted).replace("$", table));

    assertFails("40001", ann, statement.replace("$", table));
  }
}
