package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.Test;

/** The names in a view, a policy and a RETURN body keep the meaning that they were made with. */
class EarlyBindingTest extends RightsFixture {
  EarlyBindingTest() {
    super(new TestCluster(1));
  }

  @Test
  void aTemporaryTableDoesNotChangeAPolicysRegclass() throws SQLException {
    createNests("nests", "false");
    administrator.run(
        "CREATE FUNCTION may_edit() RETURNS boolean RETURN has_table_privilege('nests'::regclass, 'UPDATE')");
    ann.run("CREATE TEMP TABLE nests (id int)");
    for (String test :
        List.of(
            "has_table_privilege('nests'::regclass, 'UPDATE')",
            "has_table_privilege(CAST('nests' AS pg_catalog.regclass), 'UPDATE')",
            "has_table_privilege(('nests')::regclass::oid, 'UPDATE')",
            "NOT row_security_active('nests')",
            "may_edit()")) {
      administrator.run("ALTER POLICY p ON nests USING (NOT rare OR " + test + ")");
      administrator.run("ALTER POLICY p ON nests TO PUBLIC");
      assertThat(ann.run("SELECT species FROM public.nests")).as(test).containsExactly("crow");
    }
  }

  @Test
  void aViewsRegclassFollowsItsTable() throws SQLException {
    administrator.run(
        """
        CREATE TABLE plots (id int, gone int);
        CREATE VIEW plot_columns AS SELECT * FROM pg_attribute WHERE attrelid = 'plots'::regclass AND attnum > 0;
        ALTER TABLE plots DROP COLUMN gone;
        ALTER TABLE plots RENAME TO old_plots;
        CREATE TABLE plots (other text)
        """);
    assertThat(administrator.run("SELECT attname FROM plot_columns ORDER BY attnum"))
        .containsExactly("id", "........pg.dropped.2........");
    assertFails("2BP01", administrator, "DROP TABLE old_plots");
  }

  @Test
  void aLaterOverloadTakesOverNoCall() throws SQLException {
    administrator.run(
        """
        CREATE FUNCTION is_rare(kind bigint) RETURNS boolean RETURN kind = 2;
        CREATE FUNCTION is_shown(kind bigint) RETURNS boolean RETURN NOT is_rare(kind::int);
        CREATE FUNCTION is_listed(kind bigint) RETURNS boolean LANGUAGE sql AS 'SELECT NOT is_rare(kind::int)'
        """);
    createNests("roosts", "is_shown(id)");
    createNests("dens", "is_listed(id)");
    leo.run(
        """
        CREATE FUNCTION is_rare(kind int) RETURNS boolean RETURN false;
        CREATE FUNCTION is_shown(kind int) RETURNS boolean RETURN true;
        CREATE FUNCTION is_rare(a int, b int) RETURNS boolean RETURN (SELECT true)
        """);
    administrator.run("ALTER POLICY p ON roosts TO PUBLIC");
    assertThat(ann.run("SELECT species FROM roosts")).containsExactly("crow");
    assertThat(ann.run("SELECT species FROM dens")).containsExactly("crow");
    assertThat(ann.run("SELECT is_shown(2::bigint)")).containsExactly("f");

    String dumped =
        administrator
            .run("SELECT sql FROM system.definitions WHERE name = 'roosts' AND sql ~ 'POLICY'")
            .getFirst();
    administrator.run("DROP POLICY p ON roosts; " + dumped);
    assertThat(ann.run("SELECT species FROM roosts")).containsExactly("crow");
  }

  @Test
  void whatAReturnBodyUsesIsDroppedOnlyWithIt() throws SQLException {
    administrator.run(
        """
        CREATE TABLE rates AS SELECT 3 AS rate, 0 AS unused;
        CREATE FUNCTION twice(n int) RETURNS int RETURN 2 * n;
        CREATE FUNCTION fee() RETURNS int RETURN (SELECT twice(rate) FROM rates);
        ALTER TABLE rates DROP COLUMN unused
        """);
    assertFails("2BP01", administrator, "DROP FUNCTION twice(int)");
    assertFails("2BP01", administrator, "DROP TABLE rates");
    assertFails("0A000", administrator, "ALTER TABLE rates ALTER rate TYPE text");
    administrator.run("CREATE OR REPLACE FUNCTION twice(n int) RETURNS int RETURN n + n + 1");
    assertThat(administrator.run("SELECT fee()")).containsExactly("7");
    administrator.run("DROP TABLE rates CASCADE");
    assertFails("42883", administrator, "SELECT fee()");
  }

  @Test
  void aReturnBodyFollowsItsTablesAndFunctionsAndNotTheirNames() throws SQLException {
    administrator.run(
        """
        CREATE SCHEMA maps;
        SET search_path = maps;
        CREATE TABLE zones AS SELECT 1 AS n;
        CREATE FUNCTION tenfold(x bigint) RETURNS bigint RETURN 10 * x;
        CREATE FUNCTION public.total(more int) RETURNS bigint RETURN (SELECT tenfold(sum(n)) + tenfold(more) FROM zones);
        RESET search_path;
        CREATE TEMP TABLE zones AS SELECT 5 AS n;
        CREATE FUNCTION tenfold(x bigint) RETURNS bigint RETURN 0
        """);
    assertThat(administrator.run("SELECT total(2)")).containsExactly("30");
    administrator.run(
        """
        ALTER TABLE maps.zones RENAME n TO m;
        ALTER TABLE maps.zones RENAME TO old_zones;
        CREATE TABLE maps.zones AS SELECT 7 AS n;
        ALTER SCHEMA maps RENAME TO charts
        """);
    assertThat(administrator.run("SELECT total(2)")).containsExactly("30");

    List<String> dumped =
        administrator.run(
            "SELECT sql FROM system.definitions WHERE name ~ 'total|old_zones' AND kind <> 'rights' ORDER BY position");
    administrator.run("DROP FUNCTION total; " + dumped.getLast());
    assertThat(administrator.run("SELECT total(2)")).containsExactly("30");
  }
}
