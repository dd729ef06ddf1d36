package org.geoquilt.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.client.backup.Manifest;
import org.geoquilt.client.backup.Restore;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.version.CatalogChange;
import org.junit.jupiter.api.Test;

/** A text that an earlier release stored, and this one refuses, must stop no backup or restore. */
class RefusedTextsTest extends RestoreFixture {
  private static final String REFUSED = "SELECT n FROM t WHERE WHERE";

  private List<String> restore(Manifest.Definition... definitions) throws Exception {
    new Manifest(1, "", List.of(definitions), List.of(), List.of()).writeTo(backup);
    List<String> remarks = new ArrayList<>();
    try (Connection connection = cluster.connect()) {
      new Restore(connection, backup, remarks::add).run();
    }
    return remarks;
  }

  private static void store(String relation, UnaryOperator<Table> change) {
    try (Lease lease = cluster.catalog().openWrite()) {
      cluster
          .catalog()
          .update(
              lease,
              head -> new CatalogChange(head.withTable(change.apply(head.requireTable(relation)))));
    }
  }

  @Test
  void testFunctionIsLeftOutAndNamed() throws Exception {
    List<String> remarks =
        restore(
            new Manifest.Definition(
                "function",
                "f()",
                "CREATE FUNCTION f() RETURNS int LANGUAGE sql AS '" + REFUSED + "'"),
            new Manifest.Definition("table", "t", "CREATE TABLE t (n int)"));

    assertThat(remarks).singleElement().asString().contains("Left out", REFUSED);
    assertThat(sql.run("TABLE t")).isEmpty();
  }

  @Test
  void testViewStopsNoBackup() throws Exception {
    sql.run("CREATE TABLE t AS SELECT 1 AS n; CREATE VIEW v AS TABLE t");
    store(
        "v",
        view ->
            view.withRules(
                List.of(
                    new TableRule.View(
                        REFUSED, view.view().orElseThrow().sources(), false, true))));
    trip.backUp(backup);
    sql.run("DROP VIEW v; DROP TABLE t");
    trip.restore(backup);

    assertThat(Manifest.verified(backup).definitions())
        .anyMatch(each -> each.broken() && each.sql().contains(REFUSED));
    assertThat(sql.run("TABLE t")).containsExactly("1");
  }

  @Test
  void testCheckCostsNoRows() throws Exception {
    sql.run("CREATE TABLE t AS SELECT 'OAK' AS code");
    store(
        "t",
        table ->
            table.withRules(List.of(new TableRule.Check("c", "code COLLATE \"C\" ~ '^[A-Z]+$'"))));
    trip.run(backup);

    assertThat(sql.run("TABLE t")).containsExactly("OAK");
  }
}
