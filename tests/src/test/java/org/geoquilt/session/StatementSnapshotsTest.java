package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.Test;

/** Under READ COMMITTED, a later INSERT and a COPY get the latest rows, definitions and rights. */
class StatementSnapshotsTest extends RightsFixture {
  StatementSnapshotsTest() {
    super(new TestCluster(1));
  }

  @Test
  void aLaterInsertReadsTheLatestRowsAndKeys() throws SQLException {
    leo.run(
        """
        CREATE TABLE rates AS SELECT 1 AS rate;
        CREATE TABLE fees (id int PRIMARY KEY, fee int);
        CREATE FUNCTION rate() RETURNS int LANGUAGE sql STABLE AS 'SELECT max(rate) FROM rates'
        """);
    leo.run("BEGIN; INSERT INTO fees VALUES (1, rate())");
    administrator.run("INSERT INTO rates VALUES (2)");
    leo.run("INSERT INTO fees VALUES (2, rate())");
    assertThat(leo.run("SELECT max(fee) FROM fees")).containsExactly("2");
    administrator.run("INSERT INTO fees VALUES (3, 0)");
    assertFails("23505", leo, "INSERT INTO fees VALUES (3, 0)");
  }

  @Test
  void aLaterInsertIsCheckedByTheLatestRowsOfAPolicysTable() throws SQLException {
    administrator.run(
        """
        CREATE TABLE members AS SELECT 'ann' AS name;
        CREATE TABLE reports (id int);
        GRANT ALL ON members, reports TO ann;
        ALTER TABLE reports ENABLE ROW LEVEL SECURITY;
        CREATE POLICY p ON reports WITH CHECK (current_user IN (SELECT name FROM members))
        """);
    ann.run("BEGIN; INSERT INTO reports VALUES (1)");
    administrator.run("DELETE FROM members");
    assertDenied(ann, "INSERT INTO reports VALUES (2)");
  }

  private void beginBesideAnotherDeletion(String table) throws SQLException {
    administrator.run(
        "CREATE TABLE %1$s (id int PRIMARY KEY); INSERT INTO %1$s VALUES (1), (2); GRANT ALL ON %1$s TO ann"
            .formatted(table));
    ann.run("BEGIN; DELETE FROM " + table + " WHERE id = 1");
    administrator.run("DELETE FROM " + table + " WHERE id = 2");
  }

  @Test
  void aCopyMayUseAKeyThatAnotherHasJustDeleted() throws SQLException {
    beginBesideAnotherDeletion("plots");
    ann.copy("plots", "2\n");
    ann.run("COMMIT");
    assertThat(ann.run("TABLE plots")).containsExactly("2");
  }

  @Test
  void aCopyKeepsNoRevokedRight() throws SQLException {
    beginBesideAnotherDeletion("notes");
    administrator.run("REVOKE ALL ON notes FROM ann");
    assertThatThrownBy(() -> ann.copy("notes", "7\n"))
        .hasFieldOrPropertyWithValue("SQLState", "42501");
  }
}
