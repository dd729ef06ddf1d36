package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A policy holds the ids of its table's columns, so no rename changes what it means. */
class PolicyColumnsTest extends RightsFixture {
  PolicyColumnsTest() {
    super(new TestCluster(1));
  }

  private void createGuarded(String table, String condition) throws SQLException {
    administrator.run(
        "CREATE TABLE %s_open AS SELECT 1 AS id, 'crow' AS species, 0 AS rank".formatted(table));
    administrator.run("GRANT SELECT ON %s_open TO ann".formatted(table));
    createNests(table, condition.replace("$", table));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          plain      | species = 'crow' AND $.id > 0
          listed     | species IN (SELECT species FROM $_open)
          correlated | EXISTS (SELECT FROM $_open o WHERE species = $.species AND NOT rare)
          derived    | species IN (SELECT species FROM (SELECT 'crow' AS species) s ORDER BY species)
          joined     | EXISTS (SELECT FROM $_open a JOIN $_open b ON b.species = public.$.species)
          paired     | EXISTS (SELECT FROM (SELECT $.species) s NATURAL JOIN $_open)
          converted  | EXISTS (WITH s AS (SELECT (SELECT species::text)) SELECT FROM s NATURAL JOIN $_open)
          whole      | $::text LIKE '%crow%' AND row($.*)::text LIKE '%crow%'
          """)
  void testPolicyFollowsRenames(String table, String condition) throws SQLException {
    createGuarded(table, condition);

    administrator.run(
        """
        ALTER TABLE $ RENAME species TO "Kind";
        ALTER TABLE $ RENAME rare TO scarce;
        ALTER TABLE $ ADD species text DEFAULT 'tit', ADD rare boolean DEFAULT false;
        ALTER TABLE $ RENAME TO $_now
        """
            .replace("$", table));

    String read = "SELECT id FROM %s_now".formatted(table);
    assertThat(ann.run(read)).containsExactly("1");
    String shown =
        administrator
            .run("SELECT qual FROM pg_policies WHERE tablename = '%s_now'".formatted(table))
            .getFirst();
    administrator.run("ALTER POLICY p ON %s_now USING (%s)".formatted(table, shown));
    assertThat(ann.run(read)).containsExactly("1");
  }

  @Test
  void testOnlyTheTablesOwnColumnsAreDependencies() throws SQLException {
    createGuarded("trimmed", "id IN (SELECT id FROM $_open WHERE species = 'crow')");

    administrator.run("ALTER TABLE trimmed DROP species");

    assertThat(ann.run("SELECT id FROM trimmed")).containsExactly("1");
    assertFails("2BP01", administrator, "ALTER TABLE trimmed DROP id");
    assertFails("0A000", administrator, "ALTER TABLE trimmed ALTER id TYPE bigint");
  }

  @Test
  void testNewNameCapturesNoReference() throws SQLException {
    createGuarded(
        "hiding", "EXISTS (SELECT FROM $_open o WHERE o.id = $.id AND NOT rare) AND $::text <> ''");

    assertFails("0A000", administrator, "ALTER TABLE hiding RENAME rare TO rank");
    assertFails("0A000", administrator, "ALTER TABLE hiding RENAME TO o");
    assertFails("0A000", administrator, "ALTER TABLE hiding ADD hiding text");
  }

  @Test
  void testCursorTellsAnEqualTextFromAnEqualPolicy() throws SQLException {
    createNests("swapped", "true");
    administrator.run(
        "ALTER TABLE swapped ADD hidden boolean DEFAULT false; ALTER POLICY p ON swapped USING (NOT hidden)");
    ann.run("BEGIN; DECLARE c CURSOR FOR SELECT species FROM swapped");

    administrator.run(
        """
        ALTER TABLE swapped RENAME hidden TO unused;
        ALTER TABLE swapped RENAME rare TO hidden;
        ALTER POLICY p ON swapped USING (NOT hidden)
        """);

    assertDenied(ann, "FETCH ALL c");
  }

  @Test
  void testNewConditionSeesAColumnThatIsNewerThanTheKeptOne() throws SQLException {
    createGuarded("grown", "true");
    administrator.run(
        """
        ALTER POLICY p ON grown WITH CHECK (id IN (SELECT id FROM grown_open));
        ALTER TABLE grown_open ADD rare boolean DEFAULT false;
        ALTER POLICY p ON grown USING (rare IN (SELECT rare FROM grown_open))
        """);

    assertThat(ann.run("SELECT id FROM grown")).containsExactly("1");
  }

  @Test
  void testOneNameDoesNotMeanTwoTables() throws SQLException {
    createGuarded("torn", "id IN (SELECT id FROM $_open)");
    administrator.run("ALTER TABLE torn_open RENAME TO torn_old; CREATE TABLE torn_open (id int)");

    assertFails(
        "0A000",
        administrator,
        "ALTER POLICY p ON torn WITH CHECK (id IN (SELECT id FROM torn_open))");
  }

  @Test
  void testUndoOfTwoRenamesKeepsThePolicy() throws SQLException {
    createGuarded("undone", "true");
    administrator.run(
        "ALTER TABLE undone ADD hidden boolean DEFAULT false; ALTER POLICY p ON undone USING (NOT hidden AND NOT rare)");
    String version = administrator.run("TABLE system.snapshot").getFirst();
    administrator.run(
        "ALTER TABLE undone RENAME rare TO unused; ALTER TABLE undone RENAME hidden TO rare");

    administrator.run("CALL system.restore_table('undone', '%s')".formatted(version));

    assertThat(ann.run("SELECT id FROM undone")).containsExactly("1");
  }

  @Test
  void testStarInASubqueryKeepsTheTablesColumnNames() throws SQLException {
    createGuarded("starred", "EXISTS (SELECT FROM (SELECT $.*) s NATURAL JOIN $_open)");

    assertFails("0A000", administrator, "ALTER TABLE starred RENAME species TO kind");
  }
}
