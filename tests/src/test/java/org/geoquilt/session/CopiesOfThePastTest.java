package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Whichever version of a table a transaction has copied, and however it then takes the table's name
 * or rows away, it leaves behind no row that another has added meanwhile.
 */
class CopiesOfThePastTest {
  private static final TestCluster CLUSTER =
      TestCluster.keepingHistoryFor(Duration.ofDays(1), 1, 1);

  /** The first argument is a version at which the table had its rows in an earlier storage. */
  private static final List<String> COPIES =
      List.of(
          "CREATE TABLE saved AS TABLE live.inbox",
          "CREATE TABLE saved AS SELECT * FROM system.added('live.inbox', %2$s)",
          "CREATE TABLE saved AS SELECT * FROM system.removed('live.inbox', %2$s)",
          "SET LOCAL geoquilt.as_of = %2$s; CREATE TABLE saved AS TABLE live.inbox; RESET geoquilt.as_of",
          "SET LOCAL geoquilt.as_of = %1$s; CREATE TABLE saved AS TABLE live.inbox; RESET geoquilt.as_of",
          "CALL system.restore_table('live.inbox', '%2$s', 'public.saved')");

  private static final List<String> REMOVALS =
      List.of(
          "TRUNCATE live.inbox",
          "DROP TABLE live.inbox",
          "ALTER TABLE live.inbox RENAME TO former",
          "ALTER SCHEMA live RENAME TO old");

  @AfterAll
  static void stop() {
    CLUSTER.close();
  }

  static Stream<Arguments> copiesAndRemovals() {
    return COPIES.stream()
        .flatMap(copy -> REMOVALS.stream().map(removal -> Arguments.of(copy, removal)));
  }

  @Test
  void testSwapOfSchemasWaitsForAnOpenWriter() throws SQLException {
    try (SqlClient mover = new SqlClient(CLUSTER.connect());
        SqlClient loader = new SqlClient(CLUSTER.connect())) {
      loader.run("CREATE SCHEMA fed; CREATE TABLE fed.inbox AS SELECT 1 AS id");
      loader.run("BEGIN; INSERT INTO fed.inbox VALUES (2)");
      String swap =
          """
          SET LOCAL lock_timeout = '100ms'; CREATE SCHEMA next; CREATE TABLE next.inbox AS TABLE fed.inbox;
          ALTER SCHEMA fed RENAME TO former; ALTER SCHEMA next RENAME TO fed
          """;
      assertThat(mover.failure(swap)).isEqualTo("55P03");

      loader.run("COMMIT");
      mover.run(swap.replace("100ms", "0"));
      assertThat(loader.run("SELECT id FROM fed.inbox ORDER BY id")).containsExactly("1", "2");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO kept.inbox VALUES (2)",
        "INSERT INTO kept.inbox SELECT generate_series(1, 50000)",
        "DELETE FROM kept.inbox",
        "TRUNCATE kept.inbox"
      })
  void testWriteOfAnOlderBlockFailsAfterASwapOfSchemas(String write) throws SQLException {
    try (SqlClient mover = new SqlClient(CLUSTER.connect());
        SqlClient loader = new SqlClient(CLUSTER.connect())) {
      mover.run("DROP SCHEMA IF EXISTS kept, earlier CASCADE");
      mover.run("CREATE SCHEMA kept; CREATE TABLE kept.inbox AS SELECT 1 AS id");
      loader.run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE kept.inbox");
      mover.run(
          """
          CREATE SCHEMA later; CREATE TABLE later.inbox AS TABLE kept.inbox;
          ALTER SCHEMA kept RENAME TO earlier; ALTER SCHEMA later RENAME TO kept
          """);

      assertThat(loader.failure(write + "; COMMIT")).isEqualTo("40001");
      assertThat(mover.run("TABLE earlier.inbox")).containsExactly("1");
    }
  }

  /** The copy ends at a version, or at the time when the block began, which a load has followed. */
  @ParameterizedTest
  @MethodSource("removals")
  void testRemovalFailsIfTheCopyLacksALoadDuringTheBlock(String removal) throws SQLException {
    try (SqlClient mover = new SqlClient(CLUSTER.connect());
        SqlClient loader = new SqlClient(CLUSTER.connect())) {
      for (String copy :
          List.of(
              "SELECT * FROM system.added('live.inbox', %s, now())",
              "SELECT * FROM system.added('live.inbox', %s, %s)",
              "SELECT * FROM system.added('live.inbox', %s)")) {
        loader.run("DROP SCHEMA IF EXISTS live, old CASCADE; DROP TABLE IF EXISTS saved");
        loader.run("CREATE SCHEMA live; CREATE TABLE live.inbox (id int)");
        String since = loader.run("TABLE system.snapshot").getFirst();
        loader.run("INSERT INTO live.inbox VALUES (1)");

        mover.run("BEGIN");
        String until = copy.contains("now()") ? "" : mover.run("TABLE system.snapshot").getFirst();
        loader.run("INSERT INTO live.inbox VALUES (2)");
        mover.run("CREATE TABLE saved AS " + copy.formatted(since, until));

        if (mover.run("TABLE saved").size() == 2) {
          mover.run(removal + "; COMMIT");
        } else {
          assertThat(mover.failure(removal + "; COMMIT")).as(copy).isEqualTo("40001");
          mover.run("ROLLBACK");
        }
      }
    }
  }

  static List<String> removals() {
    return REMOVALS;
  }

  @ParameterizedTest
  @MethodSource("copiesAndRemovals")
  void testRemovalFailsOnlyAfterAnothersLoad(String copy, String removal) throws SQLException {
    try (SqlClient mover = new SqlClient(CLUSTER.connect());
        SqlClient loader = new SqlClient(CLUSTER.connect())) {
      loader.run("DROP SCHEMA IF EXISTS live, old CASCADE; DROP TABLE IF EXISTS saved");
      loader.run("CREATE SCHEMA live; CREATE TABLE live.inbox AS SELECT 1 AS id");
      String beforeRewrite = loader.run("TABLE system.snapshot").getFirst();
      loader.run("ALTER TABLE live.inbox ALTER id TYPE bigint");
      String afterRewrite = loader.run("TABLE system.snapshot").getFirst();
      loader.run("UPDATE live.inbox SET id = 2");
      String block = "BEGIN; " + copy.formatted(beforeRewrite, afterRewrite);

      mover.run(block);
      loader.run("INSERT INTO live.inbox VALUES (3)");
      assertThat(mover.failure(removal + "; COMMIT")).isEqualTo("40001");
      mover.run("ROLLBACK");
      assertThat(loader.run("SELECT id FROM live.inbox ORDER BY id")).containsExactly("2", "3");

      mover.run(block);
      mover.run(removal + "; COMMIT");
    }
  }
}
