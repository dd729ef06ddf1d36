package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks {@code system.restore_table}. */
class RestoreTableTest {
  private static HistoryFixture history;

  @BeforeAll
  static void start() throws SQLException {
    history = new HistoryFixture(new TestCluster(2));
    history.commit("CREATE ROLE ann");
  }

  @AfterAll
  static void stop() throws SQLException {
    history.close();
  }

  private static String restore(String table, String point) {
    return "CALL system.restore_table('%s', '%s')".formatted(table, point);
  }

  @Test
  void testWrongDeleteIsUndoneAndTheRestoreToo() throws SQLException {
    String good =
        history.commit(
            "CREATE TABLE birds (id serial PRIMARY KEY, twice int GENERATED ALWAYS AS (2 * id) STORED, geom geometry)",
            "INSERT INTO birds (geom) SELECT ST_Point(i % 100, i % 71) FROM generate_series(1, 40000) i",
            "CREATE VIEW totals AS SELECT count(*), sum(twice) FROM birds",
            "GRANT SELECT ON totals TO ann");
    String spoilt = history.commit("DELETE FROM birds WHERE id > 1");
    history.commit("BEGIN", restore("birds", good), "ROLLBACK");
    assertThat(history.read("", "TABLE totals")).containsExactly("1|2");

    history.commit(restore("birds", good));
    assertThat(history.readAs("ann", "", "TABLE totals")).containsExactly("40000|1600040000");
    assertThat(history.admin().run("INSERT INTO birds DEFAULT VALUES RETURNING id"))
        .containsExactly("40001");
    history.commit(restore("birds", spoilt));
    assertThat(history.read("", "TABLE totals")).containsExactly("1|2");
  }

  @Test
  void testDroppedTableComesBackWithKeysNumberingAndRights() throws SQLException {
    String good =
        history.commit(
            "CREATE TABLE nests (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, n serial, secret boolean CHECK (secret IS NOT NULL))",
            "INSERT INTO nests (secret) VALUES (true), (false)");
    history.commit(
        "ALTER TABLE nests RENAME secret TO rare",
        "GRANT SELECT ON nests TO ann",
        "ALTER TABLE nests ENABLE ROW LEVEL SECURITY",
        "CREATE POLICY p ON nests USING (NOT rare)",
        "DROP TABLE nests",
        restore("nests", good));

    assertThat(history.readAs("ann", "", "SELECT id FROM nests")).containsExactly("2");
    assertThat(history.admin().run("INSERT INTO nests (secret) VALUES (true) RETURNING id, n"))
        .containsExactly("3|3");
    assertThat(
            history
                .admin()
                .failure("INSERT INTO nests OVERRIDING SYSTEM VALUE VALUES (1, 9, true)"))
        .isEqualTo("23505");
    assertThat(history.admin().failure("INSERT INTO nests DEFAULT VALUES")).isEqualTo("23514");
  }

  @Test
  void testDroppedColumnComesBack() throws SQLException {
    String good =
        history.commit(
            "CREATE TABLE ponds (id serial PRIMARY KEY, name text UNIQUE)",
            "INSERT INTO ponds (name) VALUES ('mere')",
            "CREATE VIEW pond_ids AS SELECT id FROM ponds");
    history.commit(
        "ALTER TABLE ponds DROP name",
        "ALTER TABLE ponds ADD depth int",
        restore("ponds", good),
        "INSERT INTO ponds (name) VALUES ('tarn')");
    assertThat(history.read("", "SELECT * FROM ponds JOIN pond_ids USING (id) ORDER BY id"))
        .containsExactly("1|mere", "2|tarn");
    assertThat(history.admin().failure("INSERT INTO ponds (name) VALUES ('mere')"))
        .isEqualTo("23505");
  }

  @Test
  void testTableThatWasDroppedAndMadeAgainIsOverwritten() throws SQLException {
    String good =
        history.commit(
            "CREATE TABLE roads (id serial PRIMARY KEY, name text)",
            "INSERT INTO roads (name) VALUES ('a'), ('b')");
    history.commit(
        "DROP TABLE roads",
        "CREATE TABLE roads (width int, id serial PRIMARY KEY)",
        restore("roads", good),
        "INSERT INTO roads (name) VALUES ('c')");
    assertThat(history.read("", "SELECT * FROM roads ORDER BY id"))
        .containsExactly("1|a", "2|b", "3|c");
  }

  @Test
  void testCopyUnderAnotherNameLeavesTheTableAlone() throws SQLException {
    String good =
        history.commit(
            "CREATE TABLE fires (id serial PRIMARY KEY)", "INSERT INTO fires DEFAULT VALUES");
    history.commit(
        "UPDATE fires SET id = 5",
        "CALL system.restore_table('fires', %s, 'old_fires')".formatted(good));
    assertThat(history.read("", "SELECT * FROM fires, old_fires")).containsExactly("5|1");
    history.commit("ALTER TABLE fires RENAME TO burns");
    assertThat(history.admin().failure(restore("fires", good))).isEqualTo("55000");
    assertThat(history.admin().failure(restore("old_fires", good))).isEqualTo("42P01");
    history.commit(restore("burns", good));
    assertThat(history.read("", "TABLE burns")).containsExactly("1");
    history.commit("DROP TABLE burns", "INSERT INTO old_fires DEFAULT VALUES");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP ROLE helpers",
        "DROP ROLE helpers; CREATE ROLE helpers; GRANT helpers TO ann"
      })
  void testRestrictivePolicyOutlivesItsRole(String change) throws SQLException {
    history.commit("DROP TABLE IF EXISTS eyries", "DROP ROLE IF EXISTS helpers");
    String before =
        history.commit(
            "CREATE ROLE helpers",
            "GRANT helpers TO ann",
            "CREATE TABLE eyries AS SELECT generate_series(1, 2) AS id",
            "GRANT SELECT ON eyries TO PUBLIC",
            "ALTER TABLE eyries ENABLE ROW LEVEL SECURITY",
            "CREATE POLICY everything ON eyries USING (true)",
            "CREATE POLICY common ON eyries AS RESTRICTIVE TO helpers USING (id = 1)");
    history.commit("DROP TABLE eyries", change);
    history.commit(restore("eyries", before));

    assertThat(history.readAs("ann", "", "TABLE eyries")).containsExactly("1");
  }
}
