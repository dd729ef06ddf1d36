package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.lock.ForgetfulKeeper;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Transactions that change schemas and relations side by side leave a whole namespace. */
@Tag("slow")
class NamespaceConflictsTest {
  private static final TestCluster CLUSTER = new TestCluster(1);

  private SqlClient ann;
  private SqlClient bob;

  @BeforeEach
  void connect() throws SQLException {
    ann = new SqlClient(CLUSTER.connect());
    bob = new SqlClient(CLUSTER.connect());
    ann.run("DROP SCHEMA IF EXISTS s, empty, other CASCADE; CREATE SCHEMA s; CREATE SCHEMA empty");
    ann.run("CREATE TABLE s.t (a int, b int); CREATE INDEX i ON s.t (a)");
  }

  @AfterEach
  void disconnect() throws SQLException {
    ann.close();
    bob.close();
  }

  @AfterAll
  static void stop() {
    CLUSTER.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CREATE TABLE empty.t ()            | DROP SCHEMA empty                 | 40001
          DROP SCHEMA empty                  | CREATE TABLE empty.t ()           | 40001
          DROP SCHEMA s CASCADE              | CREATE TABLE s.u ()               | 40001
          DROP SCHEMA s CASCADE              | CREATE VIEW empty.v AS TABLE s.t  | 40001
          DROP SCHEMA empty                  | ALTER TABLE s.t SET SCHEMA empty  | 40001
          ALTER TABLE s.t SET SCHEMA empty   | DROP SCHEMA empty                 | 40001
          CREATE SCHEMA other                | CREATE SCHEMA other               | 42P06
          ALTER SCHEMA empty RENAME TO other | DROP SCHEMA empty                 | 40001
          CREATE INDEX j ON s.t (b)          | CREATE TABLE s.j ()               | 42P07
          CREATE INDEX j ON s.t (b)          | CREATE INDEX j ON s.t (a)         | 42P07
          CREATE INDEX j ON s.t (b)          | ALTER TABLE s.t DROP b            | 40001
          CREATE INDEX j ON s.t (b)          | ALTER TABLE s.t RENAME b TO c     | 40001
          ALTER TABLE s.t RENAME b TO c      | CREATE INDEX j ON s.t (b)         | 40001
          ALTER INDEX s.i RENAME TO j        | DROP INDEX s.i                    | 40001
          CREATE VIEW s.v AS TABLE s.t       | ALTER TABLE s.t DROP b            | 40001
          ALTER TABLE s.t DROP b             | CREATE VIEW s.v AS TABLE s.t      | 40001
          """)
  void testSecondOfTwoConflictingCommitsFails(String second, String first, String state)
      throws SQLException {
    ann.run("BEGIN; " + second);
    bob.run(first);
    assertThat(ann.failure("COMMIT")).isEqualTo(state);
    assertWhole();
  }

  @Test
  void testDropOfAMovedTableFailsIfItsLockIsLost() throws SQLException {
    try (ForgetfulKeeper _ = ForgetfulKeeper.takeOver(CLUSTER)) {
      testSecondOfTwoConflictingCommitsFails(
          "DROP SCHEMA s CASCADE", "ALTER TABLE s.t SET SCHEMA empty", "40001");
    }
  }

  @Test
  void testIndexesConflictNeitherWithWritersNorWithEachOther() throws SQLException {
    ann.run("BEGIN; INSERT INTO s.t VALUES (1, 2); CREATE INDEX j ON s.t (b)");
    bob.run("CREATE INDEX k ON s.t (a, b); DROP INDEX s.i; INSERT INTO s.t VALUES (3, 4)");
    ann.run("INSERT INTO s.t VALUES (5, 6); COMMIT");
    assertThat(bob.run("SELECT indexname FROM pg_indexes ORDER BY 1")).containsExactly("j", "k");
    assertThat(bob.run("SELECT count(*) FROM s.t")).containsExactly("3");
  }

  @Test
  void testRollbackToASavepointBringsASchemaBack() throws SQLException {
    ann.run("BEGIN; INSERT INTO s.t VALUES (1, 2); SAVEPOINT p; DROP SCHEMA s CASCADE");
    ann.run("CREATE SCHEMA s; CREATE TABLE s.i (); ROLLBACK TO p; COMMIT");
    assertThat(bob.run("TABLE s.t")).containsExactly("1|2");
    assertThat(bob.failure("CREATE TABLE s.i ()")).isEqualTo("42P07");
  }

  @Test
  void testUpdateFromANamesakeInAnotherSchemaCountsAsACopy() throws SQLException {
    ann.run("CREATE TABLE empty.t AS SELECT 1 AS a, 0 AS b");
    ann.run("BEGIN; UPDATE empty.t x SET b = y.b FROM s.t y WHERE x.a = y.a");
    bob.run("INSERT INTO s.t VALUES (1, 2)");
    assertThat(ann.failure("DROP TABLE s.t")).isEqualTo("40001");
  }

  @Test
  void testOwnerAndIdsOfColumnsAreRecorded() throws SQLException {
    Table before = table("s", "t");
    ann.run("ALTER TABLE s.t DROP b; ALTER TABLE s.t ADD b int; ALTER TABLE s.t RENAME a TO c");
    Table after = table("s", "t");
    assertThat(after.owner()).isEqualTo(ann.run("SELECT current_user").getFirst());
    assertThat(after.oid()).isEqualTo(before.oid());
    assertThat(after.id()).isNotEqualTo(before.id());
    assertThat(after.columnIds().ids()).containsExactly(1, 3);
  }

  private static Table table(String schema, String name) {
    Namespace namespace = CLUSTER.catalog().latest().namespace();
    return (Table)
        namespace.relation(namespace.schema(schema).orElseThrow().oid(), name).orElseThrow();
  }

  @Test
  @Tag("slow")
  void testRandomDefinitionsSideBySide() throws Exception {
    List<Future<Integer>> committed = new ArrayList<>();
    try (ExecutorService threads = Executors.newFixedThreadPool(4)) {
      for (int seed = 0; seed < 4; seed++) {
        Random random = new Random(seed);
        committed.add(threads.submit(() -> defineAtRandom(random)));
      }
    }
    for (Future<Integer> count : committed) {
      assertThat(count.get()).isGreaterThan(10);
    }
  }

  /** Returns how many transactions committed. */
  private static int defineAtRandom(Random random) throws SQLException {
    List<String> forms =
        List.of(
            "CREATE SCHEMA IF NOT EXISTS %1$s; CREATE TABLE %2$s (a int PRIMARY KEY, b int)",
            "CREATE SCHEMA IF NOT EXISTS %1$s; CREATE TABLE %2$s AS SELECT 1 AS a, 2 AS b",
            "CREATE VIEW %2$s AS SELECT a FROM %3$s",
            "CREATE INDEX %4$s ON %2$s (a)",
            "CREATE INDEX ON %2$s (b)",
            "DROP INDEX %2$s",
            "DROP TABLE %2$s CASCADE",
            "DROP VIEW %2$s",
            "DROP SCHEMA %1$s CASCADE",
            "ALTER TABLE %2$s RENAME TO %4$s",
            "ALTER TABLE %3$s SET SCHEMA %1$s",
            "ALTER TABLE %2$s DROP b; ALTER TABLE %2$s ADD b int",
            "ALTER TABLE %2$s RENAME a TO x; ALTER TABLE %2$s RENAME x TO a");
    int committed = 0;
    try (SqlClient client = new SqlClient(CLUSTER.connect())) {
      for (int round = 0; round < 250; round++) {
        String schema = random.nextBoolean() ? "s" : "other";
        String other = (random.nextBoolean() ? "s.r" : "other.r") + random.nextInt(4);
        String form = forms.get(random.nextInt(forms.size()));
        try {
          client.run(
              form.formatted(
                  schema, schema + ".r" + random.nextInt(4), other, "r" + random.nextInt(4)));
          committed++;
        } catch (SQLException refused) {
          assertThat(refused.getSQLState())
              .as(refused.getMessage())
              .matches("40001|42...|3F000|2BP01|0A000");
        }
        assertWhole();
        assertThat(client.run("SELECT name FROM system.definitions WHERE kind = 'broken view'"))
            .isEmpty();
      }
    }
    return committed;
  }

  private static void assertWhole() {
    Namespace namespace = CLUSTER.catalog().latest().namespace();
    for (Relation relation : namespace.relations()) {
      assertThat(namespace.schema(relation.schema())).isPresent();
      assertThat(relation.dependencies()).allMatch(oid -> namespace.relation(oid).isPresent());
    }
  }
}
