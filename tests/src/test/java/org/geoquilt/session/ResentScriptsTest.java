package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.geoquilt.KnownBug;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Scripts that set a label and then send several transactions, which bars divide here. Each run has
 * its own session, and stops at its first error.
 */
class ResentScriptsTest {
  private static final TestCluster CLUSTER = new TestCluster(1);
  private static final String NEW_A = "DROP TABLE IF EXISTS a|CREATE TABLE a (n int)|";
  private static final String NEW_B = "DROP TABLE IF EXISTS b|CREATE TABLE b (n int)|";
  private static final String BOTH = "DROP TABLE IF EXISTS a|DROP TABLE IF EXISTS b|";
  private static final String LOAD = "INSERT INTO a VALUES (1), (2)";
  private static final String ARCHIVE =
      "DROP TABLE IF EXISTS b|ALTER TABLE a RENAME TO b|CREATE TABLE a (n int)|";
  private static final String NEW_COLUMN =
      "ALTER TABLE a DROP COLUMN IF EXISTS z|ALTER TABLE a ADD z int|UPDATE a SET z = n";
  private static final String M_REPLACES_N = "ALTER TABLE a DROP n|ALTER TABLE a RENAME m TO n";

  private static final String STAGE = "CREATE TABLE c AS SELECT generate_series(1, 5) n; ";
  private static final String MIGRATION = "ALTER TABLE a ADD k int; DELETE FROM a";
  private static final String STAGED_RELOAD =
      STAGE + "TRUNCATE a; INSERT INTO a TABLE c; DELETE FROM c";

  private String label;

  @AfterAll
  static void stop() {
    CLUSTER.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ARCHIVE + LOAD,
        "DROP VIEW IF EXISTS v|" + ARCHIVE + LOAD,
        ARCHIVE + "DROP TABLE IF EXISTS b|" + LOAD,
        BOTH + "CREATE TABLE a (n int); CREATE TABLE b (n int)|" + LOAD,
        NEW_A + NEW_B + LOAD + "|SET geoquilt.load_label = '%s-2'|INSERT INTO b VALUES (3)",
        NEW_A + "CREATE TEMP TABLE own (n int)|CREATE VIEW v AS TABLE a|" + LOAD + "|TABLE own",
        "ALTER TABLE a ADD IF NOT EXISTS z int|ALTER TABLE a ALTER z SET DEFAULT 1|" + LOAD,
        "CREATE TEMP TABLE own (n int)|INSERT INTO own VALUES (1); INSERT INTO a TABLE own",
        "TRUNCATE a|SET geoquilt.load_label = '%s-2'|" + LOAD,
        NEW_COLUMN
      })
  void oneWhoseLoadsHaveLabelsGoesOnWhereverItWasCutOff(String script) throws SQLException {
    List<String> steps = Splitter.on('|').splitToList(script);
    List<String> once = runAfresh(steps);
    for (int cut = 1; cut <= steps.size(); cut++) {
      runAfresh(steps.subList(0, cut));
      assertThat(send(steps)).as("cut off after %d", cut).isEmpty();
      assertThat(contents()).as("cut off after %d", cut).isEqualTo(once);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        NEW_A
            + LOAD
            + "|CREATE TABLE c (n int)|INSERT INTO c VALUES (7)|CALL system.append('c', 'a')",
        NEW_A + LOAD + "|" + NEW_B + "INSERT INTO b TABLE a; DELETE FROM a",
        NEW_A + LOAD + "|TRUNCATE b|INSERT INTO b TABLE a; DELETE FROM a WHERE n = 1",
        NEW_A + LOAD + "|" + NEW_COLUMN,
        "TRUNCATE a|" + LOAD,
        "TRUNCATE a; DROP TABLE b|" + LOAD,
        "TRUNCATE a; CREATE TABLE c (n int)|" + LOAD,
        "ALTER TABLE a RENAME TO c; CREATE TABLE a (n int); INSERT INTO b VALUES (1)|" + LOAD,
        MIGRATION + "|INSERT INTO a VALUES (1)",
        STAGED_RELOAD + "|" + LOAD,
        STAGE + "TRUNCATE a|TRUNCATE c|" + LOAD,
        STAGE + "UPDATE c SET n = 0; TRUNCATE a|" + LOAD,
        "DELETE FROM a WHERE n < 9|" + LOAD,
        "TRUNCATE a; INSERT INTO a VALUES (3)|" + LOAD,
        "DROP TABLE a; CREATE TABLE a AS SELECT 3 n|" + LOAD,
        NEW_A + LOAD + "|DROP TABLE b|ALTER TABLE a RENAME TO b",
        "DROP TABLE IF EXISTS c|ALTER TABLE a RENAME TO c|CREATE TABLE a AS SELECT 1 n"
            + "|DROP TABLE b|ALTER TABLE c RENAME TO b",
        "CREATE TABLE c AS TABLE a|DROP TABLE b|ALTER TABLE c RENAME TO b"
      })
  void whatFollowsItsLastLabelIsNotHalfDoneAgain(String script) throws SQLException {
    List<String> steps = Splitter.on('|').splitToList(script);
    List<String> once = runAfresh(steps);
    assertThat(send(steps)).isEqualTo("55000");
    assertThat(contents()).isEqualTo(once);
  }

  /** Its client goes on after an error, as {@code psql -f} does. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE a ADD m bigint|UPDATE a SET m = n|" + M_REPLACES_N,
        "ALTER TABLE a RENAME n TO m|ALTER TABLE a ADD n int|UPDATE a SET n = m|ALTER TABLE a DROP m",
        "ALTER TABLE a ADD m bigint; UPDATE a SET m = n|" + M_REPLACES_N,
        "CREATE TABLE c (n int)|INSERT INTO c TABLE a|DROP TABLE a|ALTER TABLE c RENAME TO a",
        "ALTER TABLE a RENAME TO c|CREATE TABLE a (n int)|INSERT INTO a TABLE c|DROP TABLE c",
        "ALTER TABLE a RENAME TO c|CREATE TABLE a AS TABLE c|DROP TABLE c",
        "ALTER TABLE a RENAME TO c|INSERT INTO b TABLE c|DROP TABLE c|CREATE TABLE a AS SELECT 1 n",
        "CREATE TEMP TABLE own (n int)|INSERT INTO own TABLE a|TRUNCATE a; INSERT INTO a TABLE own"
      })
  void oneThatMovesValuesDoesNotRemoveThemWithoutItsLoad(String script) throws SQLException {
    List<String> steps = Splitter.on('|').splitToList(script);
    List<String> once = runAfresh(steps);
    for (int again = 0; again < 2; again++) {
      assertThat(sendDespiteErrors(steps)).contains("55000");
      assertThat(contents()).isEqualTo(once);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE a|CREATE TABLE a (n int)|" + LOAD,
        "DROP TABLE c|ALTER TABLE b RENAME TO c|CREATE TABLE b (n int)|INSERT INTO b VALUES (1)",
        "CREATE TEMP TABLE own (n int)|DROP TABLE IF EXISTS own, a|CREATE TABLE a (n int)|" + LOAD
      })
  void aDropThatWasNotRecordedTakesNoRowsOnceTheLoadIsCommitted(String script) throws SQLException {
    runAfresh(List.of("RESET geoquilt.load_label", "DROP TABLE a"));
    List<String> steps = Splitter.on('|').splitToList(script);
    sendDespiteErrors(steps);
    List<String> once = contents("c");
    assertThat(sendDespiteErrors(steps)).contains("55000");
    assertThat(contents("c")).isEqualTo(once);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "RESET geoquilt.load_label|ALTER TABLE a ADD m int|SET geoquilt.load_label = '%s'"
            + "|UPDATE a SET m = n|"
            + M_REPLACES_N,
        "RESET geoquilt.load_label|CREATE TABLE c (n int)|SET geoquilt.load_label = '%s'"
            + "|INSERT INTO c TABLE a|DROP TABLE a|ALTER TABLE c RENAME TO a",
        "INSERT INTO b TABLE a|TRUNCATE a|INSERT INTO a TABLE b|TRUNCATE b",
        "INSERT INTO b VALUES (1)|DELETE FROM a|INSERT INTO a TABLE b|DELETE FROM b",
        "CREATE TABLE c AS TABLE a|TRUNCATE a|INSERT INTO a TABLE c|DROP TABLE c",
        "CREATE TEMP TABLE own AS TABLE a|TRUNCATE a|INSERT INTO a TABLE own",
        "INSERT INTO a VALUES (-1)|DELETE FROM a WHERE n > 0|UPDATE a SET n = -n",
        "INSERT INTO a SELECT -n FROM b|DELETE FROM a WHERE n > 0|UPDATE a SET n = -n",
        "INSERT INTO b VALUES (-1)|TRUNCATE a|INSERT INTO a SELECT n FROM b WHERE n < 0"
            + "|UPDATE b SET n = abs(n)",
        "INSERT INTO b VALUES (-1)|TRUNCATE a|INSERT INTO a SELECT n FROM b WHERE n < 0"
            + "|ALTER TABLE b ALTER n TYPE int USING abs(n)",
        "RESET geoquilt.load_label|ALTER TABLE a ADD m int|SET geoquilt.load_label = '%s'"
            + "|UPDATE a SET m = n|ALTER TABLE a ALTER n TYPE bigint USING m|ALTER TABLE a DROP m",
        "INSERT INTO b TABLE a|ALTER TABLE a RENAME TO c; TRUNCATE c; ALTER TABLE c RENAME TO a"
            + "|INSERT INTO a TABLE b|TRUNCATE b",
        "INSERT INTO b TABLE a|ALTER TABLE a RENAME TO c; DELETE FROM c; ALTER TABLE c RENAME TO a"
            + "|INSERT INTO a TABLE b|TRUNCATE b",
        "RESET geoquilt.load_label|CREATE TABLE c AS SELECT 7 n|SET geoquilt.load_label = '%s'"
            + "|CALL system.append('c', 'b')|TRUNCATE a|INSERT INTO a TABLE b|TRUNCATE b"
      })
  void nothingIsRemovedAfterALoadWhoseEffectsMayBeMissing(String script) throws SQLException {
    List<String> steps = Splitter.on('|').splitToList(script);
    runAfresh(steps);
    List<String> once = values();
    assertThat(sendDespiteErrors(steps)).contains("55000");
    assertThat(values()).isEqualTo(once);
  }

  @Test
  void norFromTheTableThatItOnlyAddsTo() throws SQLException {
    List<String> steps =
        List.of("INSERT INTO a VALUES (-1)", "DELETE FROM a WHERE n > 0", "UPDATE a SET n = -n");
    runAfresh(steps);
    sendDespiteErrors(steps);
    assertThat(values()).as("the rows of the load").containsExactly("1");
  }

  @Test
  void norFromTheSourceOfATemporaryTableThatItCopies() throws SQLException {
    String script =
        "RESET geoquilt.load_label|CREATE TEMP TABLE own AS TABLE a|SET geoquilt.load_label = '%s'"
            + "|INSERT INTO b TABLE own|TRUNCATE a|INSERT INTO a VALUES (3)";
    List<String> steps = Splitter.on('|').splitToList(script);
    runAfresh(steps);
    assertThat(send(steps)).isEqualTo("55000");
  }

  /** The script's bound for old rows is a later one when it is run again. */
  @Test
  void oneThatWasCutOffAfterItsLoadMayDeleteOnlyOlderRows() throws SQLException {
    runAfresh(List.of("INSERT INTO a VALUES (101)"));
    for (String more : List.of("", "; INSERT INTO a VALUES (7), (8), (9)")) {
      assertThat(send(List.of("INSERT INTO a VALUES (101)", "DELETE FROM a WHERE n <= 101" + more)))
          .isEqualTo("55000");
    }
    assertThat(send(List.of("INSERT INTO a VALUES (101)", "DELETE FROM a WHERE n <= 100")))
        .isEmpty();
    assertThat(values()).containsExactly("101");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        LOAD,
        "DROP TABLE a; CREATE TABLE a (n int); " + LOAD,
        "CREATE TABLE c (n int); ALTER TABLE c ADD m int; INSERT INTO c VALUES (1)",
        "CALL system.append('a', 'b')"
      })
  void aSessionGoesOnAfterALoadWhoseTablesHaveOnlyGainedRows(String load) throws SQLException {
    String set = "SET geoquilt.load_label = '%s'";
    runAfresh(List.of("RESET geoquilt.load_label", "UPDATE a SET n = 1", set, load));
    send(List.of("RESET geoquilt.load_label", "INSERT INTO b VALUES (3)"));
    assertThat(send(List.of(load, "UPDATE b SET n = 0", "DROP TABLE IF EXISTS a, b, c"))).isEmpty();
  }

  @Test
  void norAfterAnAppend() throws SQLException {
    List<String> steps =
        List.of(
            "CREATE TABLE c (n int)",
            "RESET geoquilt.load_label; TRUNCATE b; INSERT INTO c VALUES (7)",
            "SET geoquilt.load_label = '%s'",
            "CALL system.append('c', 'b')",
            "TRUNCATE a",
            "INSERT INTO a TABLE b",
            "TRUNCATE b");
    runAfresh(steps);
    assertThat(values()).containsExactly("7");
    sendDespiteErrors(steps.subList(3, steps.size()));
    assertThat(values()).as("the rows of the load").containsExactly("7");
  }

  private static List<String> values() throws SQLException {
    try (SqlClient client = new SqlClient(CLUSTER.connect())) {
      return client.run("SELECT n FROM a ORDER BY 1");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TRUNCATE a",
        "DELETE FROM a; INSERT INTO a VALUES (3)",
        "TRUNCATE a; CREATE TABLE c (n int)",
        MIGRATION,
        STAGED_RELOAD,
        STAGE + "DROP TABLE a; CREATE TABLE a AS TABLE c",
        STAGE + "DELETE FROM a; INSERT INTO a TABLE c; UPDATE a SET n = n + 1",
        "CREATE TABLE c AS TABLE a; DELETE FROM a WHERE n < 0",
        "DROP TABLE a; CREATE TABLE a AS SELECT 3 n; CREATE TABLE c (n int)"
      })
  void oneThatWasCutOffAfterMakingRoomFillsIt(String clearing) throws SQLException {
    runAfresh(List.of(clearing));
    assertThat(send(List.of(clearing, LOAD))).isEmpty();
    assertThat(send(List.of(clearing, "INSERT INTO b VALUES (4)"))).as("another table").isEmpty();
  }

  @Test
  void aTableThatWasEmptiedUnderAnotherNameIsNotFilledTwice() throws SQLException {
    List<String> steps =
        List.of(
            "ALTER TABLE a RENAME TO c; TRUNCATE c; ALTER TABLE c RENAME TO a; DROP TABLE b", LOAD);
    List<String> once = runAfresh(steps);
    send(steps);
    assertThat(contents()).as("refilled").isEqualTo(once);
  }

  @Test
  void norIsOneThatHasLostAsManyOtherRowsSince() throws SQLException {
    List<String> steps = List.of("CREATE TABLE c AS TABLE a; DELETE FROM a WHERE n >= 7", LOAD);
    runAfresh(steps);
    try (SqlClient other = new SqlClient(CLUSTER.connect())) {
      other.run("DELETE FROM a WHERE n = (SELECT min(n) FROM a)");
    }
    assertThat(send(steps)).isEqualTo("55000");
  }

  @Test
  @KnownBug(name = "resent-script-refills-a-renamed-table", failsWith = "refilled")
  void norOneThatWasEmptiedAndThenRenamed() throws SQLException {
    List<String> steps =
        List.of("TRUNCATE a; ALTER TABLE a RENAME TO c", "INSERT INTO c VALUES (7)");
    runAfresh(steps);
    send(steps);
    try (SqlClient other = new SqlClient(CLUSTER.connect())) {
      assertThat(other.run("TABLE c")).as("refilled").containsExactly("7");
    }
  }

  @Test
  void aSessionGoesOnAfterRowsThatAreStillThereOrAReset() throws SQLException {
    runAfresh(List.of(LOAD));
    assertThat(send(List.of(LOAD, "TRUNCATE a"))).isEmpty();
    assertThat(send(List.of(LOAD, "TRUNCATE b"))).isEqualTo("55000");
    assertThat(send(List.of(LOAD, "RESET geoquilt.load_label", "TRUNCATE b"))).isEmpty();
  }

  private List<String> sendDespiteErrors(List<String> steps) throws SQLException {
    List<String> errors = new ArrayList<>();
    try (SqlClient client = new SqlClient(CLUSTER.connect())) {
      client.run("SET geoquilt.load_label = '" + label + "'");
      for (String sql : steps) {
        try {
          client.run(sql.formatted(label));
        } catch (SQLException failure) {
          errors.add(failure.getSQLState());
        }
      }
    }
    return errors;
  }

  @Test
  void norIfItsLoadOnlyFailsForAColumnThatIsGone() throws SQLException {
    runAfresh(List.of("ALTER TABLE a ADD m bigint"));
    List<String> steps = Splitter.on('|').splitToList("UPDATE a SET m = n|" + M_REPLACES_N);
    assertThat(send(steps)).isEmpty();
    List<String> once = contents();

    assertThat(send(steps)).isEqualTo("55000");
    assertThat(contents()).isEqualTo(once);
  }

  private List<String> runAfresh(List<String> steps) throws SQLException {
    try (SqlClient client = new SqlClient(CLUSTER.connect())) {
      client.run(
          """
          DROP TABLE IF EXISTS a, b, c CASCADE;
          CREATE TABLE a AS SELECT 100 AS n; CREATE TABLE b AS SELECT 200 AS n""");
    }
    label = UUID.randomUUID().toString();
    assertThat(send(steps)).isEmpty();
    return contents();
  }

  /** Returns the SQLSTATE of the error, or nothing. */
  private String send(List<String> steps) {
    try (SqlClient client = new SqlClient(CLUSTER.connect())) {
      client.run("SET geoquilt.load_label = '" + label + "'");
      for (String sql : steps) {
        client.run(sql.formatted(label));
      }
      return "";
    } catch (SQLException failure) {
      return failure.getSQLState();
    }
  }

  private static List<String> contents() throws SQLException {
    return contents("v");
  }

  /** Of a, b and a third. */
  private static List<String> contents(String third) throws SQLException {
    List<String> all = new ArrayList<>();
    try (SqlClient client = new SqlClient(CLUSTER.connect())) {
      for (String name :
          client.run(
              "SELECT relname FROM pg_class WHERE relname IN ('a', 'b', '%s') ORDER BY 1"
                  .formatted(third))) {
        all.add(name + client.run("SELECT * FROM " + name + " ORDER BY 1"));
      }
    }
    return all;
  }
}
