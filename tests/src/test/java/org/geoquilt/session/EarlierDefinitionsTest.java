package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.Optional;
import java.util.Set;
import org.geoquilt.KnownBug;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.CatalogChange;
import org.geoquilt.metadata.Lease;
import org.geoquilt.metadata.LoadRecord;
import org.geoquilt.metadata.LoadRequest;
import org.geoquilt.metadata.LoadSignature;
import org.geoquilt.metadata.SnapshotPin;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.Test;

/** Under labels that lack the words of definitions, only what is stored is acknowledged. */
class EarlierDefinitionsTest {
  private static final String RETYPE = "ALTER TABLE t ALTER n TYPE bigint";

  @Test
  void aLoadIsARetryIfItsEffectsAreThere() throws SQLException {
    try (TestCluster cluster = new TestCluster(2);
        SqlClient ann = new SqlClient(cluster.connect())) {
      ann.run("CREATE TABLE t AS SELECT n, ST_Point(n, n) AS geom FROM generate_series(1, 3) n");
      commitAsEarlierBuild(cluster.catalog(), ann, "retype", RETYPE);
      String label = "SET geoquilt.load_label = 'retype'; ";
      ann.run(label + RETYPE);
      ann.run(label + "SET geoquilt.small_write_rows = 0; " + RETYPE + " USING n + 0");
      assertThat(ann.failure(label + RETYPE + " USING n * 2")).isEqualTo("55000");
      assertThat(ann.failure(label + RETYPE + ", ADD CHECK (n > 0)")).isEqualTo("55000");

      ann.run("RESET geoquilt.load_label; DELETE FROM t WHERE n = 1");
      commitAsEarlierBuild(cluster.catalog(), ann, "other", "COMMENT ON TABLE t IS 'kept'");
      assertThat(ann.failure("SET geoquilt.load_label = 'other'; TRUNCATE t")).isEqualTo("55000");
      assertThat(ann.run("SELECT n FROM t ORDER BY n")).containsExactly("2", "3");
    }
  }

  @Test
  void theColumnsOfAQueryMayHaveModifiersThatTheyLacked() throws SQLException {
    try (TestCluster cluster = new TestCluster(1);
        SqlClient ann = new SqlClient(cluster.connect())) {
      ann.run("CREATE TABLE a AS SELECT 1.25::numeric(6, 2) AS n");
      String copy = "DROP TABLE IF EXISTS t; CREATE TABLE t AS TABLE a UNION ALL TABLE a";
      String fill = "DROP TABLE t; CREATE TABLE t (n numeric(6, 2)); INSERT INTO t TABLE a";
      ann.run("SET geoquilt.load_label = 'copy now'; " + copy);
      ann.run("SET geoquilt.load_label = 'fill now'; " + fill);
      String plain = "DROP TABLE t; CREATE TABLE t AS SELECT n::numeric FROM a";
      Catalog catalog = cluster.catalog();

      commitAsEarlierBuild(catalog, ann, "fill", plain, digestOf(catalog, "fill now"));
      assertThat(ann.failure("SET geoquilt.load_label = 'fill'; " + fill)).isEqualTo("55000");

      commitAsEarlierBuild(catalog, ann, "copy", plain, digestOf(catalog, "copy now"));
      ann.run("SET geoquilt.load_label = 'copy'; " + copy);
      assertThat(ann.run("TABLE t")).containsExactly("1.25");

      String staged =
          "DROP TABLE t; CREATE TABLE t AS TABLE a; DROP TABLE t;"
              + " CREATE TABLE t (n numeric%s); INSERT INTO t TABLE a";
      String other = staged.formatted("(6, 2)");
      ann.run("SET geoquilt.load_label = 'other now'; " + other);
      String first = staged.formatted("");
      commitAsEarlierBuild(
          catalog,
          ann,
          "other",
          "RESET geoquilt.load_label; " + first,
          digestOf(catalog, "other now"));
      assertThat(ann.failure("SET geoquilt.load_label = 'other'; " + other)).isEqualTo("55000");
    }
  }

  @Test
  void soMayOneThatItsLoadRenames() throws SQLException {
    retryACopy("RENAME n TO m");
  }

  @Test
  @KnownBug(name = "some-true-retries-fail", failsWith = "has another definition")
  void soMayOneOfATableThatIsMadeLikeIt() throws SQLException {
    retryACopy("RENAME TO s; CREATE TABLE t (LIKE s); INSERT INTO t TABLE s; DROP TABLE s");
  }

  private static void retryACopy(String alteration) throws SQLException {
    try (TestCluster cluster = new TestCluster(1);
        SqlClient ann = new SqlClient(cluster.connect())) {
      ann.run("CREATE TABLE a AS SELECT 1.25::numeric(6, 2) AS n");
      String load = "DROP TABLE IF EXISTS t; CREATE TABLE t AS %s; ALTER TABLE t %s";
      String copy = load.formatted("TABLE a UNION ALL TABLE a", alteration);
      ann.run("SET geoquilt.load_label = 'now'; " + copy);
      String plain = load.formatted("SELECT n::numeric FROM a", alteration);
      Catalog catalog = cluster.catalog();
      commitAsEarlierBuild(catalog, ann, "copy", plain, digestOf(catalog, "now"));
      ann.run("SET geoquilt.load_label = 'copy'; " + copy);
    }
  }

  private static long digestOf(Catalog catalog, String label) {
    return catalog.load(label).flatMap(LoadRecord::signature).orElseThrow().digest();
  }

  private static void commitAsEarlierBuild(
      Catalog catalog, SqlClient client, String label, String sql) throws SQLException {
    commitAsEarlierBuild(catalog, client, label, sql, 0);
  }

  private static void commitAsEarlierBuild(
      Catalog catalog, SqlClient client, String label, String sql, long digest)
      throws SQLException {
    String user = client.run("SELECT current_user").getFirst();
    try (Lease lease = catalog.openLoad(label)) {
      client.run(sql);
      try (SnapshotPin pin = catalog.pin()) {
        LoadSignature signature = new LoadSignature(user, Set.of("t"), digest, Optional.empty());
        Set<Long> tables = Set.of(pin.snapshot().requireTable("t").id());
        catalog.commit(lease, new LoadRequest(label, signature, tables, 3), CatalogChange::new);
      }
    }
  }
}
