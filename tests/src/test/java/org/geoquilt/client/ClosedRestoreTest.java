package org.geoquilt.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.geoquilt.client.backup.Manifest;
import org.geoquilt.client.backup.Restore;
import org.geoquilt.client.backup.RestoreSelection;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Checks that a restore outlasts broken rules, and shows nobody more than the original did. */
class ClosedRestoreTest extends RestoreFixture {
  private static final String NESTS =
      """
      CREATE TABLE nests (id int, rare boolean); INSERT INTO nests VALUES (1, false), (2, true);
      ALTER TABLE nests ENABLE ROW LEVEL SECURITY; GRANT SELECT ON nests TO PUBLIC
      """;

  @BeforeEach
  void createRoles() throws SQLException {
    sql.run("DROP ROLE IF EXISTS ann, bob");
    sql.run("CREATE ROLE ann; CREATE ROLE bob");
  }

  @AfterEach
  void dropFunctions() throws SQLException {
    sql.run("DROP FUNCTION IF EXISTS shown, hidden CASCADE; DROP OWNED BY ann");
  }

  private List<String> restore(String... tables) throws Exception {
    List<String> remarks = new ArrayList<>();
    try (Connection connection = cluster.connect()) {
      new Restore(connection, backup, remarks::add)
          .run(new RestoreSelection(Optional.empty(), List.of(tables)));
    }
    return remarks;
  }

  private static List<String> seenByAnn(String relation) throws SQLException {
    try (SqlClient ann = new SqlClient(cluster.connect())) {
      ann.run("SET ROLE ann");
      return ann.run("SELECT id FROM " + relation);
    }
  }

  @Test
  void testBrokenPolicyClosesOnlyItsTable() throws Exception {
    sql.run(NESTS + "; CREATE TABLE plots AS SELECT 7");
    sql.run("CREATE POLICY every ON nests USING (true)");
    trip.backUp(backup);
    addToBackup(
        "rights",
        "nests",
        "CREATE POLICY p ON nests AS RESTRICTIVE USING ('gone'::regclass IS NULL)");
    trip.empty();

    assertThat(restore()).anyMatch(remark -> remark.contains("POLICY p "));
    assertThat(sql.run("SELECT count(*) FROM nests, plots")).containsExactly("2");
    assertThat(seenByAnn("nests")).isEmpty();
  }

  @Test
  void testInvalidDefaultOfARoleIsLeftOut() throws Exception {
    sql.run(NESTS);
    trip.backUp(backup);
    addToBackup("setting", "", "ALTER ROLE ALL SET \"lock_timeout\" TO '5 seconds'");
    addToBackup("setting", "", "ALTER ROLE ALL SET \"a\".\"b\" TO 'c'");
    trip.empty();
    sql.run("DROP ROLE ann");

    assertThat(restore()).anyMatch(remark -> remark.contains("5 seconds"));
    assertThat(sql.run("SELECT count(*) FROM nests")).containsExactly("2");
    assertThat(
            sql.run("SELECT kind FROM system.definitions WHERE kind = 'setting' OR name = 'ann'"))
        .containsExactlyInAnyOrder("user", "setting");
    sql.run("ALTER ROLE ALL RESET ALL");
  }

  @Test
  void testPolicyThatLostItsTableStopsNoBackup() throws Exception {
    sql.run(NESTS + "; CREATE TABLE secrets AS SELECT 2 AS id");
    sql.run("CREATE POLICY p ON nests USING (id NOT IN (SELECT id FROM secrets))");
    // In release 0.3, system.append dropped its source without a look at policies.
    try (Lease lease = cluster.catalog().openWrite()) {
      cluster
          .catalog()
          .update(lease, base -> new CatalogChange(base.without(base.requireTable("secrets"))));
    }
    sql.run("CREATE TABLE secrets (id int)");
    trip.backUp(backup);
    trip.empty();

    assertThat(restore()).anyMatch(remark -> remark.contains("POLICY \"p\""));
    assertThat(sql.run("SELECT count(*) FROM nests")).containsExactly("2");
    assertThat(seenByAnn("nests")).isEmpty();
  }

  private void addToBackup(String kind, String name, String statement) throws IOException {
    Manifest saved = Manifest.verified(backup);
    List<Manifest.Definition> definitions = new ArrayList<>(saved.definitions());
    definitions.add(new Manifest.Definition(kind, name, statement));
    new Manifest(saved.snapshot(), saved.taken(), definitions, saved.tables(), saved.labels())
        .writeTo(backup);
  }

  @Test
  void testDefaultPrivilegesDoNotApplyToRestoredObjects() throws Exception {
    sql.run(
        """
        CREATE SCHEMA s; CREATE TABLE s.t (id serial); CREATE VIEW s.v AS TABLE s.t;
        CREATE MATERIALIZED VIEW s.m AS TABLE s.t; CREATE FUNCTION s.f() RETURNS int RETURN 1
        """);
    for (String objects : List.of("TABLES", "SEQUENCES", "FUNCTIONS", "SCHEMAS")) {
      sql.run("ALTER DEFAULT PRIVILEGES GRANT ALL ON " + objects + " TO ann");
    }
    List<String> before = trip.contents();
    trip.run(backup);
    assertThat(trip.contents()).isEqualTo(before);
  }

  @Test
  void testViewsOfAMissingOwnerDoNotRunAsTheAdministrator() throws Exception {
    sql.run(NESTS + "; CREATE POLICY p ON nests USING (NOT rare)");
    sql.run(
        """
        CREATE SCHEMA b AUTHORIZATION bob; SET ROLE bob; CREATE VIEW b.v AS TABLE nests;
        CREATE MATERIALIZED VIEW b.m AS TABLE nests; GRANT SELECT ON b.v, b.m TO ann; RESET ROLE;
        CREATE VIEW above AS TABLE b.v; GRANT SELECT ON above TO ann
        """);
    trip.backUp(backup);
    trip.empty();
    sql.run("DROP ROLE bob");

    assertThat(restore("nests", "b.v", "b.m", "above")).anyMatch(remark -> remark.contains("bob"));
    sql.run("GRANT USAGE ON SCHEMA b TO ann");
    assertThat(seenByAnn("b.v")).containsExactly("1");
    assertThat(seenByAnn("above")).containsExactly("1");
    assertThat(sql.failure("REFRESH MATERIALIZED VIEW b.m")).isEqualTo("42809");
    assertThat(seenByAnn("b.m")).containsExactly("1");
  }

  @Test
  void testLaterOverloadsStayUnused() throws Exception {
    sql.run(NESTS);
    sql.run(
        """
        CREATE SCHEMA s; GRANT USAGE ON SCHEMA s TO ann; CREATE FUNCTION s.blur(n bigint) RETURNS int RETURN 1;
        CREATE POLICY p ON nests USING (id = s.blur(id)); CREATE FUNCTION s.via(n int) RETURNS int RETURN s.blur(n);
        CREATE VIEW v AS SELECT s.blur(id) * s.via(id) AS id FROM nests; GRANT SELECT ON v TO ann;
        CREATE MATERIALIZED VIEW m AS SELECT s.blur(id) FROM nests;
        CREATE FUNCTION s.blur(n int) RETURNS int RETURN n
        """);
    trip.run(backup);

    assertThat(seenByAnn("nests")).containsExactly("1");
    assertThat(seenByAnn("v")).containsExactly("1", "1");
    assertThat(sql.run("SELECT s.blur(2)")).containsExactly("2");
    sql.run("REFRESH MATERIALIZED VIEW m");
    assertThat(sql.run("TABLE m")).containsExactly("1", "1");
  }

  @Test
  void testViewOfARenamedColumnNeedsNoOtherColumns() throws Exception {
    sql.run(
        """
        CREATE TABLE t AS SELECT 1 AS id, 2 AS secret; GRANT SELECT (id) ON t TO ann;
        CREATE VIEW v AS SELECT id FROM t; ALTER VIEW v OWNER TO ann; ALTER TABLE t RENAME id TO n
        """);
    trip.run(backup);
    assertThat(seenByAnn("v")).containsExactly("1");
  }

  @Test
  void testRevokedMembershipIsNotGivenBack() throws Exception {
    sql.run("CREATE ROLE wardens; GRANT bob, wardens TO ann");
    trip.backUp(backup);
    sql.run("REVOKE bob FROM ann; DROP ROLE wardens");

    List<String> remarks = restore();
    assertThat(sql.run("SELECT sql FROM system.definitions WHERE kind = 'membership'"))
        .containsExactly("GRANT \"wardens\" TO \"ann\"");
    assertThat(remarks).singleElement().asString().contains("bob");
  }

  @Test
  void testSingleTableComesWithTheRightsOfItsMissingSchema() throws Exception {
    sql.run(
        "CREATE SCHEMA s; GRANT USAGE ON SCHEMA s TO ann; CREATE TABLE s.t AS SELECT 1 AS id; GRANT SELECT ON s.t TO ann");
    trip.backUp(backup);
    trip.empty();
    restore("s.t");
    assertThat(seenByAnn("s.t")).containsExactly("1");

    sql.run("DROP TABLE s.t; REVOKE USAGE ON SCHEMA s FROM ann");
    restore("s.t");
    assertThatThrownBy(() -> seenByAnn("s.t")).hasFieldOrPropertyWithValue("SQLState", "42501");
  }

  @Test
  void testSingleTableComesWithItsFunctions() throws Exception {
    sql.run(NESTS);
    sql.run(
        """
        CREATE FUNCTION hidden(r boolean) RETURNS boolean RETURN r;
        CREATE FUNCTION shown(r boolean) RETURNS boolean RETURN NOT HIDDEN(r);
        CREATE POLICY p ON nests USING (shown(rare));
        CREATE TABLE plots (id int); CREATE VIEW all_plots AS TABLE plots
        """);
    trip.backUp(backup);
    trip.empty();
    dropFunctions();

    assertThat(restore("nests", "all_plots")).singleElement().asString().contains("all_plots");
    assertThat(seenByAnn("nests")).containsExactly("1");
  }
}
