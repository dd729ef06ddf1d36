package org.geoquilt.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.geoquilt.catalog.Protection;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.client.backup.Manifest;
import org.geoquilt.client.backup.Restore;
import org.geoquilt.client.backup.RestoreSelection;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that a restored rule never relies on another object than it did in the backup. */
class RestoredBindingsTest extends RestoreFixture {
  private static final String STRANGERS_FUNCTION =
      "CREATE FUNCTION s.is_rare(kind int) RETURNS boolean RETURN false";

  @BeforeAll
  static void createRole() throws SQLException {
    sql.run("CREATE ROLE leo IN ROLE loader");
  }

  @BeforeEach
  void createTables() throws SQLException {
    sql.run(
        """
        CREATE SCHEMA s; CREATE TABLE s.nests (kind) AS VALUES (1), (9); CREATE TABLE s.rare (kind) AS VALUES (9);
        CREATE FUNCTION s.is_rare(kind int) RETURNS boolean RETURN kind > 5;
        CREATE FUNCTION s.bound(kind int) RETURNS boolean RETURN s.is_rare(kind);
        CREATE FUNCTION s.quoted(kind int) RETURNS boolean LANGUAGE sql AS 'SELECT s.is_rare(kind)';
        ALTER TABLE s.nests ENABLE ROW LEVEL SECURITY
        """);
  }

  private List<String> restore(String... tables) throws Exception {
    List<String> remarks = new ArrayList<>();
    try (Connection connection = cluster.connect()) {
      new Restore(connection, backup, remarks::add)
          .run(new RestoreSelection(Optional.empty(), List.of(tables)));
    }
    return remarks;
  }

  private static List<String> asLoader(String statement) throws SQLException {
    try (SqlClient leo = new SqlClient(cluster.connect())) {
      leo.run("SET ROLE leo");
      return leo.run(statement);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"s.is_rare(kind)", "s.bound(kind)", "s.quoted(kind)", "kind IN (TABLE s.rare)"})
  void testPolicyDoesNotUseAStrangersNamesake(String isRare) throws Exception {
    sql.run("CREATE POLICY common ON s.nests USING (NOT " + isRare + ")");
    trip.backUp(backup);
    sql.run("DROP TABLE s.nests, s.rare; DROP FUNCTION s.quoted, s.bound, s.is_rare");
    asLoader(STRANGERS_FUNCTION + "; CREATE TABLE s.rare (kind int)");

    List<String> remarks = restore("s.nests");

    assertThat(asLoader("TABLE s.nests")).isEmpty();
    assertThat(remarks).singleElement().asString().contains("CREATE POLICY", "rare");
    assertThat(sql.run("TABLE s.nests")).hasSize(2);
  }

  @Test
  void testPolicyDoesNotUseAnEqualFunctionThatAStrangerOwns() throws Exception {
    sql.run("CREATE POLICY common ON s.nests USING (NOT s.is_rare(kind))");
    trip.backUp(backup);
    sql.run("DROP TABLE s.nests; ALTER FUNCTION s.is_rare OWNER TO leo");

    assertThat(restore("s.nests")).singleElement().asString().contains("CREATE POLICY");
    assertThat(asLoader("TABLE s.nests")).isEmpty();
  }

  @Test
  void testPolicyUsesWhatHasStayedTheSame() throws Exception {
    sql.run(
        "CREATE POLICY common ON s.nests"
            + " USING (NOT (s.bound(kind) OR s.quoted(kind) OR kind IN (TABLE s.rare)))");
    trip.backUp(backup);
    sql.run("DROP TABLE s.nests; GRANT SELECT ON s.rare TO leo; INSERT INTO s.rare VALUES (8)");

    assertThat(restore("s.nests")).isEmpty();
    assertThat(asLoader("TABLE s.nests")).containsExactly("1");
  }

  @Test
  void testViewsDoNotRunAStrangersFunctionAsTheirOwner() throws Exception {
    String query = " AS SELECT * FROM s.nests WHERE NOT s.is_rare(kind);";
    sql.run("CREATE VIEW s.common" + query + "CREATE MATERIALIZED VIEW s.stored" + query);
    trip.backUp(backup);
    sql.run("DROP FUNCTION s.is_rare CASCADE");
    asLoader(STRANGERS_FUNCTION);

    List<String> remarks = restore("s.common", "s.stored");

    assertThat(asLoader("TABLE s.common")).isEmpty();
    assertThat(asLoader("TABLE s.stored")).containsExactly("1");
    assertThat(sql.run("TABLE pg_matviews")).isEmpty();
    assertThat(remarks).hasSize(2).allMatch(remark -> remark.contains("is_rare"));
  }

  /** Release 0.3.0 did not cast a call's arguments, and its backups list no dependencies. */
  @Test
  void testPolicyWithoutCastsDoesNotCallAnothersLaterOverload() throws Exception {
    sql.run("CREATE FUNCTION s.hidden(kind bigint) RETURNS boolean RETURN kind > 5");
    sql.run("CREATE POLICY common ON s.nests USING (NOT s.hidden(kind))");
    asLoader("CREATE FUNCTION s.hidden(kind int) RETURNS boolean RETURN false");
    trip.backUp(backup);
    Manifest saved = Manifest.verified(backup);
    List<Manifest.Definition> uncast =
        saved.definitions().stream()
            .map(
                each ->
                    new Manifest.Definition(
                        each.kind(), each.name(), each.sql().replaceAll(" ?:: ?\\w+", "")))
            .toList();
    Files.delete(backup.resolve("manifest.json"));
    new Manifest(saved.snapshot(), saved.taken(), uncast, saved.tables(), List.of())
        .writeTo(backup);
    trip.empty();

    List<String> remarks = restore();

    assertThat(asLoader("TABLE s.nests")).isEmpty();
    assertThat(remarks).singleElement().asString().contains("hidden(integer)");
  }

  @Test
  void testPolicyThatWasBoundToAnothersLaterOverloadStaysSo() throws Exception {
    sql.run("CREATE FUNCTION s.hidden(kind bigint) RETURNS boolean RETURN kind > 5");
    asLoader("CREATE FUNCTION s.hidden(kind int) RETURNS boolean RETURN kind < 5");
    sql.run("CREATE POLICY common ON s.nests USING (NOT s.hidden(kind))");
    trip.run(backup);

    assertThat(asLoader("TABLE s.nests")).containsExactly("9");
  }

  @Test
  void testRulesOfRelease03KeepTheirOverloadInALaterBackup() throws Exception {
    sql.run("CREATE FUNCTION s.hidden(kind bigint) RETURNS boolean RETURN kind > 5");
    sql.run("CREATE POLICY common ON s.nests USING (NOT s.hidden(kind))");
    sql.run("CREATE VIEW s.common AS SELECT kind FROM s.nests WHERE NOT s.hidden(kind)");
    try (Lease lease = cluster.catalog().openWrite()) {
      cluster.catalog().update(lease, head -> new CatalogChange(withoutCasts(head)));
    }
    asLoader("CREATE FUNCTION s.hidden(kind int) RETURNS boolean RETURN false");
    trip.backUp(backup);
    trip.empty();

    assertThat(restore()).isEmpty();
    assertThat(asLoader("TABLE s.nests")).containsExactly("1");
    assertThat(asLoader("TABLE s.common")).containsExactly("1");
  }

  private static Snapshot withoutCasts(Snapshot snapshot) {
    UnaryOperator<String> uncast = text -> text.replaceAll(" ?:: ?\\w+", "");
    Snapshot earlier = snapshot;
    for (Table table : snapshot.namespace().tables()) {
      List<TableRule> rules =
          Lists.transform(
              table.rules(),
              rule ->
                  rule instanceof TableRule.View view
                      ? new TableRule.View(uncast.apply(view.query()), view.sources(), false, true)
                      : rule);
      Protection protection =
          table
              .protection()
              .withPolicies(
                  Lists.transform(
                      table.protection().policies(), policy -> policy.mapConditions(uncast)));
      earlier =
          earlier.withTable(
              table.withRules(rules).withIdentity(table.identity().withProtection(protection)));
    }
    return earlier;
  }

  @Test
  void testRestoredDefaultsAreBoundToAViewAndInACircle() throws Exception {
    sql.run(
        """
        CREATE TABLE s.notes (about oid, other oid); CREATE VIEW s.listed AS TABLE s.notes;
        CREATE TABLE s.replies (about oid DEFAULT 's.notes'::regclass);
        ALTER TABLE s.notes ALTER about SET DEFAULT 's.listed'::regclass,
          ALTER other SET DEFAULT 's.replies'::regclass;
        INSERT INTO s.notes DEFAULT VALUES""");
    trip.run(backup);
    sql.run(
        "ALTER VIEW s.listed RENAME TO a; ALTER TABLE s.replies RENAME TO b; ALTER TABLE s.notes RENAME TO c");

    assertThat(sql.run("INSERT INTO s.c DEFAULT VALUES RETURNING about::regclass, other::regclass"))
        .containsExactly("s.a|s.b");
    assertThat(sql.run("INSERT INTO s.b DEFAULT VALUES RETURNING about::regclass"))
        .containsExactly("s.c");
  }

  @Test
  void testRestoredDefaultAndCheckAreBoundToTheRestoredTable() throws Exception {
    sql.run(
        """
        CREATE TABLE s.notes (about oid); CREATE TABLE s.later (id int);
        ALTER TABLE s.notes ALTER about SET DEFAULT 's.later'::regclass, ADD CHECK (about = 's.later'::regclass);
        ALTER TABLE s.later RENAME TO plots""");
    trip.run(backup);
    sql.run("ALTER TABLE s.plots RENAME TO old_plots; CREATE TABLE s.plots (id int)");

    assertThat(sql.run("INSERT INTO s.notes DEFAULT VALUES RETURNING about::regclass"))
        .containsExactly("s.old_plots");
  }
}
