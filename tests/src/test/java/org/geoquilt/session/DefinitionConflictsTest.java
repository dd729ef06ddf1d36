package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.function.Function;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.label.LoadRequest;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two changes of one definition, or of an object and of what it uses, are never merged. */
class DefinitionConflictsTest {
  @AutoClose private static final TestCluster CLUSTER = new TestCluster(1);
  private static final String POLICY =
      "CREATE POLICY open ON dens USING (zone IN (SELECT zone FROM zones))";

  @AutoClose private SqlClient ann;
  @AutoClose private SqlClient bob;

  @BeforeEach
  void connect() throws SQLException {
    ann = new SqlClient(CLUSTER.connect());
    bob = new SqlClient(CLUSTER.connect());
    ann.run(
        """
        DROP TABLE IF EXISTS dens, zones, staged CASCADE;
        CREATE TABLE dens (zone int, year bigint); INSERT INTO dens VALUES (1, 2026);
        CREATE TABLE zones (zone int, year bigint); INSERT INTO zones VALUES (1, 2026);
        CREATE TABLE staged AS SELECT 2 AS zone;
        CREATE OR REPLACE FUNCTION one() RETURNS int LANGUAGE sql RETURN 1
        """);
    ann.run("ALTER TABLE staged ADD year bigint DEFAULT 2026");
  }

  private void assertConflicts(String sql) {
    assertThatThrownBy(() -> ann.run(sql)).hasFieldOrPropertyWithValue("SQLState", "40001");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "COMMENT ON TABLE dens IS 'checked'",
        "ALTER TABLE dens RENAME zone TO area",
        "ALTER TABLE dens ADD cubs int DEFAULT 0"
      })
  void testOlderDefinitionDoesNotEraseTheAddedColumnOfAppendedRows(String change)
      throws SQLException {
    ann.run("BEGIN; " + change);
    bob.run("CALL system.append('staged', 'dens')");

    assertConflicts("COMMIT");
    assertThat(bob.run("SELECT year FROM dens")).containsExactly("2026", "2026");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO dens VALUES (3, 2026)",
        "TRUNCATE dens",
        "CREATE INDEX ON dens (zone)"
      })
  void testWriteOrIndexBesideAppendKeepsTheAddedColumn(String change) throws SQLException {
    ann.run("BEGIN; " + change);
    bob.run("CALL system.append('staged', 'dens')");
    ann.run("COMMIT");

    assertThat(bob.run("SELECT year FROM dens WHERE zone = 2")).containsExactly("2026");
  }

  /** Release 0.3 could leave such a policy behind. */
  @Test
  void testPolicyWhoseTableIsGoneCanBeListedAndDropped() throws SQLException {
    ann.run(POLICY);
    Catalog catalog = CLUSTER.catalog();
    Function<Snapshot, CatalogChange> drop =
        head -> new CatalogChange(head.without(head.requireTable("zones")));
    try (Lease load = catalog.openLoad(null)) {
      assertThatThrownBy(() -> catalog.commit(load, LoadRequest.UNLABELLED, drop))
          .hasMessageContaining("what \"dens\" needs");
      catalog.update(load, drop);
    }

    assertThat(ann.run("SELECT qual FROM pg_policies").getFirst()).contains("zones");
    ann.run("INSERT INTO dens VALUES (2, 0)");
    ann.run("DROP POLICY open ON dens");
  }

  @Test
  void testAppendTakesNamesWithTheirSchema() throws SQLException {
    ann.run("CREATE SCHEMA incoming; ALTER TABLE staged SET SCHEMA incoming");
    ann.run("CALL system.append('incoming.staged', 'public.dens')");

    assertThat(ann.run("SELECT zone FROM dens ORDER BY 1")).containsExactly("1", "2");
  }

  @Test
  void testAppendDoesNotDropWhatAPolicyReads() throws SQLException {
    ann.run(POLICY);

    assertThatThrownBy(() -> ann.run("CALL system.append('zones', 'dens')"))
        .hasFieldOrPropertyWithValue("SQLState", "2BP01");
    assertThat(ann.run("SELECT policyname FROM pg_policies")).containsExactly("open");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        POLICY + "| ALTER TABLE zones DROP zone",
        "ALTER TABLE zones DROP zone |" + POLICY,
        POLICY + "| CALL system.append('zones', 'dens')",
        POLICY + "| DROP TABLE zones",
        "ALTER TABLE dens RENAME zone TO area |" + POLICY,
        "ALTER TABLE dens ALTER zone SET DEFAULT 1 | ALTER TABLE dens OWNER TO reader",
        "CREATE SEQUENCE numbers OWNED BY dens.zone | ALTER TABLE dens OWNER TO reader"
      })
  void testSecondOfTwoChangesFails(String second, String first) throws SQLException {
    ann.run("BEGIN; " + second);
    bob.run(first);

    assertConflicts("COMMIT");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          COMMENT ON TABLE dens IS 'new' | COMMENT ON TABLE dens IS NULL
          CREATE OR REPLACE FUNCTION one() RETURNS int LANGUAGE sql RETURN 2 | CREATE OR REPLACE FUNCTION one() RETURNS int LANGUAGE sql RETURN 1
          """)
  void testChangeBackToTheOldSnapshotIsNotTakenForNoChange(String change, String back)
      throws SQLException {
    ann.run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE dens");
    bob.run(change);

    assertConflicts(back + "; COMMIT");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          INSERT INTO dens VALUES (3, 0) | GRANT SELECT ON dens TO PUBLIC
          INSERT INTO dens VALUES (3, 0) | ALTER INDEX single RENAME TO renamed
          CREATE VIEW seen AS TABLE dens | GRANT SELECT ON dens TO PUBLIC
          CREATE VIEW seen AS TABLE dens | COMMENT ON TABLE dens IS 'new'
          CREATE INDEX ON dens (year)    | GRANT SELECT ON dens TO PUBLIC
          """)
  void testChangesThatDoNotConcernEachOtherBothCommit(String second, String first)
      throws SQLException {
    String definitions = "SELECT sql FROM system.definitions WHERE sql ~ 'PUBLIC|renamed|new'";
    ann.run("CREATE UNIQUE INDEX single ON dens (zone)");
    ann.run("BEGIN; " + second);
    bob.run(first);
    int changed = bob.run(definitions).size();

    ann.run("INSERT INTO dens VALUES (4, 0); SAVEPOINT s");
    assertThat(ann.failure("INSERT INTO dens VALUES (1, 0)")).isEqualTo("23505");
    ann.run("ROLLBACK TO s; COMMIT");
    assertThat(bob.run(definitions)).hasSize(changed);
    assertThat(bob.run("SELECT zone FROM dens")).contains("1", "4");
  }
}
