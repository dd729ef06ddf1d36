package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.geoquilt.catalog.Sequence;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that {@code system.restore_table} puts back all of a table's stored definition. */
class RestoredDefinitionsTest {
  private static final String DEFINITIONS =
      "SELECT sql FROM system.definitions WHERE kind <> 'user' ORDER BY 1";

  private static final String TABLE =
      """
      CREATE SCHEMA s; CREATE SEQUENCE s.shared; CREATE SEQUENCE s.codes START 1000;
      CREATE FUNCTION s.shown(eggs int) RETURNS boolean RETURN eggs < 3;
      CREATE TABLE s.t (id serial PRIMARY KEY, down int GENERATED ALWAYS AS IDENTITY (INCREMENT -10),
        code text DEFAULT 'P-' || nextval('s.codes'), tag numeric DEFAULT nextval('s.shared'),
        eggs int NOT NULL DEFAULT 1 CONSTRAINT few CHECK (eggs < 9));
      ALTER SEQUENCE s.codes OWNED BY s.t.code; GRANT USAGE ON SEQUENCE s.t_id_seq, s.codes TO ann;
      COMMENT ON TABLE s.t IS 'nests'; CREATE INDEX by_eggs ON s.t (eggs);
      GRANT SELECT (id) ON s.t TO ann; ALTER TABLE s.t ENABLE ROW LEVEL SECURITY;
      CREATE POLICY p ON s.t USING (s.shown("eggs"));
      INSERT INTO s.t (eggs) VALUES (1), (2), (3), (4); DELETE FROM s.t WHERE eggs = 4
      """;

  private static HistoryFixture history;

  @BeforeAll
  static void start() throws SQLException {
    history = new HistoryFixture(new TestCluster(1));
    history.commit("CREATE ROLE ann");
  }

  @AfterEach
  void empty() throws SQLException {
    history.commit("DROP SCHEMA s CASCADE");
  }

  @AfterAll
  static void stop() throws SQLException {
    history.close();
  }

  private static List<String> nextNumbers(String table) throws SQLException {
    return history.admin().run("INSERT INTO " + table + " DEFAULT VALUES RETURNING id, down, code");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE s.t",
        "DROP SCHEMA s CASCADE; CREATE SCHEMA s",
        "TRUNCATE s.t RESTART IDENTITY",
        "TRUNCATE s.t RESTART IDENTITY; DROP TABLE s.t",
        "ALTER TABLE s.t RENAME eggs TO chicks",
        "ALTER TABLE s.t RENAME id TO n",
        "ALTER TABLE s.t ALTER eggs DROP NOT NULL",
        "ALTER TABLE s.t ALTER code SET NOT NULL, ADD UNIQUE (code)",
        "ALTER TABLE s.t ALTER eggs SET DEFAULT 8",
        "ALTER TABLE s.t ALTER id DROP DEFAULT",
        "ALTER TABLE s.t DROP CONSTRAINT t_pkey",
        "ALTER TABLE s.t DROP CONSTRAINT few",
        "ALTER TABLE s.t ALTER down DROP IDENTITY",
        "ALTER TABLE s.t ALTER down TYPE bigint",
        "ALTER TABLE s.t DROP down, DROP code",
        "ALTER TABLE s.t DROP down; ALTER TABLE s.t ADD down serial",
        "DROP SEQUENCE s.shared CASCADE",
        "ALTER INDEX s.t_pkey RENAME TO k; DROP INDEX s.by_eggs; COMMENT ON TABLE s.t IS NULL"
      })
  void testChangeIsUndone(String change) throws SQLException {
    String good = history.commit(TABLE);
    List<String> before = history.admin().run(DEFINITIONS);
    history.commit(change.split(";", -1));
    history.commit("CALL system.restore_table('s.t', '" + good + "')");

    assertThat(history.admin().run(DEFINITIONS)).containsExactlyElementsOf(before);
    assertThat(nextNumbers("s.t")).containsExactly("5|-41|P-1004");
  }

  @Test
  void testNamesakeGetsTheOldSequencesAndGivesThemBack() throws SQLException {
    String good = history.commit(TABLE, "ALTER TABLE s.t DISABLE ROW LEVEL SECURITY");
    String other =
        history.commit(
            "DROP TABLE s.t", "CREATE TABLE s.t (id serial)", "INSERT INTO s.t DEFAULT VALUES");
    history.commit("CALL system.restore_table('s.t', '" + good + "')");
    assertThat(nextNumbers("s.t")).containsExactly("5|-41|P-1004");

    history.commit("CALL system.restore_table('s.t', '" + other + "')");
    assertThat(history.admin().run("SELECT id, nextval('s.t_id_seq') FROM s.t"))
        .containsExactly("1|6");
  }

  @Test
  void testCopyCountsOnByItselfAndHasNoGrants() throws SQLException {
    String good =
        history.commit(
            TABLE,
            "ALTER DEFAULT PRIVILEGES IN SCHEMA s GRANT SELECT ON TABLES TO ann",
            "ALTER DEFAULT PRIVILEGES IN SCHEMA s GRANT USAGE ON SEQUENCES TO ann");
    String grants = "SELECT sql FROM system.definitions WHERE sql LIKE 'GRANT%' ORDER BY 1";
    List<String> before = history.admin().run(grants);
    history.commit("CALL system.restore_table('s.t', '" + good + "', 's.copy')");

    assertThat(history.admin().run(grants)).isEqualTo(before);
    assertThat(nextNumbers("s.copy")).containsExactly("5|-41|P-1004");
    assertThat(nextNumbers("s.t")).containsExactly("5|-41|P-1004");
  }

  @Test
  void testCountersStayWhileHistoryHasTheirSequences() throws SQLException {
    String positions = "SELECT sql FROM system.definitions WHERE sql LIKE '%setval%' ORDER BY 1";
    history.commit(TABLE, "CALL system.create_snapshot('season')");
    List<String> before = history.admin().run(positions);
    history.commit("DROP TABLE s.t", "CREATE SEQUENCE s.later", "SELECT nextval('s.later')");
    Catalog catalog = history.cluster().catalog();
    List<Sequence> later =
        catalog.latest().namespace().sequences().stream()
            .filter(each -> each.name().equals("later"))
            .toList();
    history.commit("DROP SEQUENCE s.later", "CALL system.forget_history()");
    TestCluster.await(
        () -> {
          catalog.trim();
          return !catalog.sequences().positions(later).getFirst().called();
        });

    assertThat(history.read("season", positions)).isEqualTo(before);
  }
}
