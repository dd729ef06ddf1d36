package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.Test;

/** ALTER TABLE and REFRESH run no user's text with more rights than that user has. */
class BorrowedRightsTest extends RightsFixture {
  BorrowedRightsTest() {
    super(new TestCluster(1));
  }

  @Test
  void alterTableReadsNoOtherTable() throws SQLException {
    createNests("closed");
    ann.run(
        """
        CREATE TABLE mine AS SELECT 'a' AS x;
        CREATE VIEW peek AS WITH RECURSIVE r (x) AS (
          SELECT max(species)::int FROM public.closed UNION SELECT x FROM r) SELECT x FROM r;
        CREATE FUNCTION peeked() RETURNS text LANGUAGE sql AS 'SELECT x::text FROM ann.peek'
        """);
    assertThatThrownBy(() -> ann.run("ALTER TABLE mine ALTER x TYPE text USING peeked()"))
        .hasMessageNotContaining("eagle")
        .hasFieldOrPropertyWithValue("SQLState", "42501");
  }

  @Test
  void alterTableNeedsTheRightToCallAFunction() throws SQLException {
    administrator.run(
        "CREATE FUNCTION salt() RETURNS int RETURN 7; REVOKE ALL ON FUNCTION salt() FROM PUBLIC");
    ann.run("CREATE TABLE salted AS SELECT 1 AS x");
    assertDenied(ann, "ALTER TABLE salted ALTER x TYPE int USING salt()");
  }

  @Test
  void alterTableKeepsTheRowsThatAPolicyHidesFromTheOwner() throws SQLException {
    ann.run(
        """
        CREATE TABLE forced AS SELECT generate_series(1, 3) AS x;
        ALTER TABLE forced ENABLE ROW LEVEL SECURITY;
        ALTER TABLE forced FORCE ROW LEVEL SECURITY
        """);
    ann.run("ALTER TABLE forced ALTER x TYPE bigint USING x + 1");
    assertThat(administrator.run("SELECT sum(x) FROM ann.forced")).containsExactly("9");
  }

  private void createReport(String name) throws SQLException {
    administrator.run(
        "CREATE VIEW %1$s_source AS SELECT 'a' AS name; CREATE MATERIALIZED VIEW %1$s AS TABLE %1$s_source"
            .formatted(name));
  }

  @Test
  void aRefreshLendsNoSightToTheAuthorOfAnInvokersView() throws SQLException {
    createNests("nests", "NOT rare");
    createReport("report");
    administrator.run("CREATE VIEW passed WITH (security_invoker) AS TABLE nests");
    for (String rest :
        new String[] {
          "WITH (security_invoker) AS SELECT species AS name FROM nests",
          "AS SELECT species AS name FROM passed"
        }) {
      leo.run("CREATE OR REPLACE VIEW report_source " + rest);
      assertDenied(leo, "REFRESH MATERIALIZED VIEW report");
      assertDenied(administrator, "REFRESH MATERIALIZED VIEW report");
    }
    leo.run("CREATE OR REPLACE VIEW report_source AS SELECT species AS name FROM nests");
    leo.run("REFRESH MATERIALIZED VIEW report");
    assertThat(leo.run("TABLE report")).containsExactly("crow");
  }

  @Test
  void aRefreshReadsAnOpenTableThroughAnothersInvokersView() throws SQLException {
    createNests("open");
    createReport("plain");
    leo.run(
        "CREATE OR REPLACE VIEW plain_source WITH (security_invoker) AS SELECT species AS name FROM open");
    leo.run("REFRESH MATERIALIZED VIEW plain");
    assertThat(leo.run("TABLE plain")).containsExactlyInAnyOrder("crow", "eagle");
  }

  @Test
  void aRefreshLendsItsOwnersNameToNoPolicyUnderAnothersView() throws SQLException {
    createNests("personal", "NOT rare OR current_user = 'geoquilt'");
    createReport("named");
    leo.run("CREATE OR REPLACE VIEW named_source AS SELECT species AS name FROM personal");
    assertDenied(leo, "REFRESH MATERIALIZED VIEW named");
  }

  @Test
  void aRefreshLetsAnothersViewSetNoSequence() throws SQLException {
    ann.run("CREATE VIEW counts AS SELECT 0::bigint AS n");
    administrator.run(
        "CREATE SEQUENCE rings; CREATE MATERIALIZED VIEW counted AS TABLE ann.counts");
    ann.run("CREATE OR REPLACE VIEW counts AS SELECT setval('public.rings', 1) AS n");
    assertDenied(administrator, "REFRESH MATERIALIZED VIEW counted");
  }

  @Test
  void aRefreshShowsAnothersViewNoHiddenCount() throws SQLException {
    createNests("spread", "NOT rare");
    createReport("sizes");
    leo.run(
        "CREATE OR REPLACE VIEW sizes_source AS SELECT reltuples::text AS name FROM pg_class WHERE relname = 'spread'");
    leo.run("REFRESH MATERIALIZED VIEW sizes");
    assertThat(leo.run("TABLE sizes")).isEqualTo(leo.run("TABLE sizes_source")).doesNotContain("2");
  }
}
