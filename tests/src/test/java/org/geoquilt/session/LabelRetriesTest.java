package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import org.geoquilt.KnownBug;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A retry succeeds whatever its first attempt did, and nothing else passes for one. */
class LabelRetriesTest {
  private static final TestCluster CLUSTER = new TestCluster(1);
  private static final String TAKEN = "42710";
  private static final String ONE = "INSERT INTO t VALUES (1)";

  private final String name = UUID.randomUUID().toString();
  private final String label = "SET geoquilt.load_label = '" + name + "'";
  private SqlClient ann;

  @BeforeEach
  void connect() throws SQLException {
    ann =
        new SqlClient(
            DriverManager.getConnection(CLUSTER.url(1) + "&preferQueryMode=extendedForPrepared"));
    ann.run("DROP TABLE IF EXISTS t, u, made, staged CASCADE");
    ann.run(
        "CREATE TABLE t (n int CHECK (n >= 0)); INSERT INTO t VALUES (5); CREATE TABLE u (n int)");
  }

  @AfterEach
  void disconnect() throws SQLException {
    ann.close();
  }

  @AfterAll
  static void stop() {
    CLUSTER.close();
  }

  private String labelled(String sql) {
    return label + "; " + sql;
  }

  private List<String> version() throws SQLException {
    return ann.run("SELECT max(version) FROM system.loads");
  }

  private List<String> fate() throws SQLException {
    return ann.run("SELECT state FROM system.loads WHERE label = '" + name + "'");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE t SET n = n - 5",
        "CREATE TABLE made AS SELECT n FROM t",
        "CREATE MATERIALIZED VIEW seen AS SELECT n FROM t",
        "CREATE TEMP TABLE own AS TABLE t; INSERT INTO u TABLE own",
        "BEGIN; CREATE TABLE made (n int); INSERT INTO made VALUES (1); COMMIT",
        "BEGIN; INSERT INTO u TABLE t; CREATE INDEX ON t (n); DROP TABLE t; COMMIT",
        "ALTER TABLE u ALTER n TYPE date USING date '2026-01-01' + n * 2",
        "ALTER TABLE u ALTER n TYPE bigint; ALTER TABLE u RENAME TO made",
        "INSERT INTO u VALUES (1); ALTER TABLE u RENAME TO made; CREATE TABLE u (n int)"
      })
  void aRetrySucceedsThoughItMeetsItsOwnEffects(String sql) throws SQLException {
    ann.run(labelled(sql));
    List<String> once = version();
    ann.run(labelled(sql));
    assertThat(version()).isEqualTo(once);
    assertThat(ann.run("SHOW geoquilt.load_label")).containsExactly("");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ALTER TABLE u ADD m int", "INSERT INTO t TABLE u; DROP TABLE u"})
  void soDoesOneWhoseLinesNoLongerFit(String after) throws SQLException {
    copyThen("1\n2\n", after);
    copyThen("2\n1\n", after);
    assertThatThrownBy(() -> copyThen("1\n3\n", after)).hasMessageContaining("other rows");
  }

  private void copyThen(String lines, String sql) throws SQLException {
    ann.run(labelled("BEGIN"));
    assertThat(ann.copy("u", lines)).isEqualTo(2);
    ann.run(sql + "; COMMIT");
  }

  @Test
  void soDoesOneThatIsDescribedFirst() throws SQLException {
    for (int attempt = 0; attempt < 2; attempt++) {
      ann.run(labelled("BEGIN"));
      try (PreparedStatement insert =
          ann.connection().prepareStatement("INSERT INTO u SELECT n + ? FROM t")) {
        insert.setInt(1, 2);
        insert.getParameterMetaData();
        insert.execute();
      }
      ann.run("DROP TABLE t; COMMIT");
    }
    assertThat(ann.run("TABLE u")).containsExactly("7");
  }

  @Test
  void aReadThatARetryCannotAnswerSaysThatTheLoadIsCommitted() throws SQLException {
    String sql = labelled("INSERT INTO u TABLE t; SELECT count(*) FROM t; DROP TABLE t");
    ann.run(sql);
    assertThatThrownBy(() -> ann.run(sql)).hasMessageContaining("already committed");
  }

  @Test
  void aRetryIsAnsweredThoughItsChangesConflict() throws SQLException {
    String start = labelled("BEGIN; DELETE FROM t WHERE n = 1; " + ONE);
    ann.run(start + "; COMMIT");
    ann.run(start);
    try (SqlClient bob = new SqlClient(CLUSTER.connect())) {
      bob.run("DELETE FROM t WHERE n = 5");
    }
    assertThat(ann.run("TABLE t")).containsExactly("1");
    ann.run("COMMIT");
    assertThat(ann.run("TABLE t")).containsExactly("1");
  }

  @Test
  void aDefinitionThatIsNoLoadFailsAsEverAndLeavesTheLabel() throws SQLException {
    for (int attempt = 0; attempt < 2; attempt++) {
      ann.run(label);
      assertThat(ann.failure("CREATE TABLE u (n int)")).isEqualTo("42P07");
      assertThat(ann.failure("SELECT 1 +")).isEqualTo("42601");
      assertThat(ann.failure("SELECT 1 / 0")).isEqualTo("22012");
      ann.run("INSERT INTO u VALUES (1)");
    }
    assertThat(ann.run("TABLE u")).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE IF EXISTS u; DELETE FROM t",
        "DROP TABLE u; CREATE TABLE made AS TABLE t",
        "INSERT INTO t SELECT n FROM t; DROP TABLE u"
      })
  void aRetrySparesANewTableOfANameThatItOnlyDrops(String sql) throws SQLException {
    ann.run(labelled(sql));
    ann.run("CREATE TABLE u AS SELECT 2 AS n");
    ann.run(labelled(sql));
    assertThat(ann.run("TABLE u")).containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE u",
        "DROP TABLE IF EXISTS u, made",
        "BEGIN; CREATE TABLE made (n int); DROP TABLE u; COMMIT"
      })
  void soDoesThatOfADropWithoutALoad(String sql) throws SQLException {
    ann.run(labelled(sql));
    ann.run(labelled(sql));
    try (SqlClient bob = new SqlClient(CLUSTER.connect())) {
      for (String since : List.of("CREATE TABLE u (n int)", "INSERT INTO u VALUES (2)")) {
        bob.run(since);
        ann.run(labelled(sql));
      }
    }
    assertThat(ann.run("TABLE u")).containsExactly("2");
    ann.run("DROP TABLE u");
    assertThat(ann.failure("TABLE u")).as("the label names one drop").isEqualTo("42P01");
    assertThat(ann.failure(labelled("DROP TABLE staged"))).isEqualTo("42P01");
    assertThat(ann.failure(labelled("INSERT INTO t VALUES (-1)"))).isEqualTo("23514");
  }

  @ParameterizedTest
  @ValueSource(strings = {";", "|"})
  void aScriptThatDropsFirstKeepsTheLabelForItsRowsAndCanStartAgain(String joint)
      throws SQLException {
    String prepare = label + "|DROP TABLE t" + joint + "CREATE TABLE t (n int NOT NULL)";
    for (String sql : Splitter.on('|').split(prepare)) {
      ann.run(sql);
    }
    assertThat(ann.failure("INSERT INTO t VALUES (NULL)")).isEqualTo("23502");
    assertThat(fate()).isEmpty();
    for (String sql : Splitter.on('|').split(prepare + "|" + ONE)) {
      ann.run(sql);
    }
    assertThat(fate()).containsExactly("committed");
    for (String sql : Splitter.on('|').split(prepare + "|" + ONE)) {
      ann.run(sql);
    }
    assertThat(ann.run("TABLE t")).containsExactly("1");
  }

  @Test
  void aLaterDropOfAScriptThatIsSentAgainSparesItsLoad() throws SQLException {
    String script = "|DROP TABLE u|DROP TABLE t|CREATE TABLE t (n int)|" + ONE;
    for (String sql : Splitter.on('|').split(label + script)) {
      ann.run(sql);
    }
    ann.run(labelled("DROP TABLE u"));
    assertThat(ann.failure("DROP TABLE IF EXISTS made, t")).isEqualTo("55000");
    ann.run(ONE);
    assertThat(ann.run("TABLE t")).containsExactly("1");
    assertThat(ann.failure("DROP TABLE t")).isEqualTo("55000");
    ann.run("RESET geoquilt.load_label; DROP TABLE t");
  }

  private void send(String script) throws SQLException {
    for (String sql : Splitter.on('|').split(label + "|" + script)) {
      ann.run(sql);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE u|DROP TABLE t|CREATE TABLE t (n int)|CREATE TABLE u (n int)",
        "DROP TABLE t|CREATE TABLE t (n int)|DROP TABLE u|CREATE TABLE u (n int)",
        "DROP TABLE t|DROP TABLE u|CREATE TABLE t (n int); CREATE TABLE u (n int)",
        "DROP TABLE t, u|CREATE TABLE t (n int)|CREATE TABLE u (m int)|ALTER TABLE u RENAME m TO n",
        "DROP TABLE t|CREATE TABLE t (k int, n text)|ALTER TABLE t DROP n|ALTER TABLE t ADD n int DEFAULT 0"
      })
  void aScriptOfManyDefinitionsCanBeSentAgain(String definitions) throws SQLException {
    for (int attempt = 0; attempt < 3; attempt++) {
      send(definitions + "|INSERT INTO t (n) VALUES (1)");
    }
    assertThat(ann.run("SELECT n FROM t UNION ALL SELECT n FROM u")).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"INSERT INTO t VALUES (2)", "INSERT INTO u VALUES (2)", "UPDATE t SET n = n + 1"})
  void itsLaterLoadsAreNotAppliedTwiceToTablesThatItNoLongerDrops(String second)
      throws SQLException {
    String script = "DROP TABLE t, u|CREATE TABLE t (n int); CREATE TABLE u (n int)|" + ONE;
    send(script);
    send(script + "|" + second);
    List<String> once = ann.run("TABLE t UNION ALL TABLE u");
    assertThat(once).as("the second load of a script that was cut off before it").contains("2");

    send(script);
    assertThat(ann.failure(second)).isEqualTo("55000");
    assertThat(ann.run("TABLE t UNION ALL TABLE u")).containsExactlyInAnyOrderElementsOf(once);
    ann.run("RESET geoquilt.load_label; " + second);
  }

  @Test
  @KnownBug(name = "some-true-retries-fail", failsWith = "already committed")
  void aRetryMayQueryATableThatItDrops() throws SQLException {
    for (int attempt = 0; attempt < 2; attempt++) {
      ann.run(labelled("INSERT INTO u TABLE t; SELECT count(*) FROM t; DROP TABLE t"));
    }
  }

  @Test
  @KnownBug(name = "some-true-retries-fail", failsWith = "already committed")
  void aRetryMayReturnItsRows() throws SQLException {
    for (int attempt = 0; attempt < 2; attempt++) {
      ann.run(labelled(ONE + " RETURNING n"));
    }
  }

  @Test
  void aRetryMayUndoManyFailures() throws SQLException {
    for (int attempt = 0; attempt < 2; attempt++) {
      ann.run(labelled("BEGIN; " + ONE + "; SAVEPOINT s"));
      for (int failure = 1; failure <= 20; failure++) {
        String sql = "CREATE TABLE u (c" + failure + " int)";
        assertThatThrownBy(() -> ann.run(sql), "the %dth failure", failure)
            .hasFieldOrPropertyWithValue("SQLState", "42P07");
        ann.run("ROLLBACK TO s");
      }
      ann.run("INSERT INTO u TABLE t; DROP TABLE t; COMMIT");
    }
    assertThat(ann.run("TABLE u")).containsExactlyInAnyOrder("1", "5");
  }

  @Test
  @KnownBug(name = "some-true-retries-fail", failsWith = "belongs to another load")
  void aRetryMayFollowASwapWithoutALabel() throws SQLException {
    ann.run(labelled(ONE));
    ann.run("CREATE TABLE swapped AS TABLE t; DROP TABLE t; ALTER TABLE swapped RENAME TO t");
    ann.run(labelled(ONE));
  }

  @Test
  @KnownBug(name = "some-true-retries-fail", failsWith = "already committed")
  void aRetryMayDropTheTableThatItsFirstAttemptMade() throws SQLException {
    String load = "CREATE TABLE made (n int); INSERT INTO made VALUES (1)";
    send(load);
    send("DROP TABLE made|" + load);
  }

  @Test
  void aRetryMayFollowALabelledSwapOfEmptyTablesOnceThereAreRows() throws SQLException {
    String swap =
        label.replace("= '", "= 'a")
            + "; CREATE TABLE made AS TABLE t; DROP TABLE t; ALTER TABLE made RENAME TO t";
    for (String sql : List.of(labelled(ONE), "TRUNCATE t", swap, swap)) {
      ann.run(sql);
    }
    assertThat(ann.failure(labelled(ONE))).isEqualTo(TAKEN);
    ann.run("RESET geoquilt.load_label; INSERT INTO t VALUES (2)");
    ann.run(labelled(ONE));
    assertThat(ann.run("TABLE t")).containsExactly("2");
  }

  @Test
  void aLabelledDropMakesNoSuccessor() throws SQLException {
    ann.run(labelled(ONE));
    String anew = "DROP TABLE t; CREATE TABLE t (n int)";
    assertThat(ann.failure(labelled(anew))).isEqualTo("55000");
    ann.run(label.replace("= '", "= 'a") + "; " + anew);
    assertThat(ann.failure(labelled(ONE))).isEqualTo(TAKEN);
  }

  @Test
  void aRetryFailsAfterASavepointJustWhereItsFirstAttemptDid() throws SQLException {
    for (int attempt = 0; attempt < 2; attempt++) {
      ann.run(labelled("BEGIN; SAVEPOINT s"));
      assertThat(ann.failure("CREATE TABLE u (n int)")).isEqualTo("42P07");
      assertThat(ann.failure("ROLLBACK TO s; DROP TABLE made")).isEqualTo("42P01");
      ann.run("ROLLBACK TO s; CREATE TABLE made (n int); UPDATE t SET n = n - 5; SAVEPOINT s");
      assertThat(ann.failure("CREATE INDEX ON staged (n)")).isEqualTo("42P01");
      assertThat(ann.failure("ROLLBACK TO s; UPDATE t SET n = -1")).isEqualTo("23514");
      ann.run("ROLLBACK TO s; COMMIT");
    }
    assertThat(ann.run("TABLE t")).containsExactly("0");
  }

  @ParameterizedTest
  @ValueSource(strings = {ONE, ONE + "; CREATE TABLE made (n int)"})
  void soDoesAWriteThatFailedWhileItWasDescribed(String rest) throws SQLException {
    for (int attempt = 0; attempt < 2; attempt++) {
      ann.run(labelled("BEGIN; SAVEPOINT s"));
      try (PreparedStatement insert =
          ann.connection().prepareStatement("INSERT INTO made VALUES (?)")) {
        insert.setInt(1, 2);
        assertThatThrownBy(insert::getParameterMetaData, "attempt %d", attempt)
            .hasFieldOrPropertyWithValue("SQLState", "42P01");
      }
      ann.run("ROLLBACK TO s; " + rest + "; COMMIT");
    }
    assertThat(ann.run("TABLE t")).containsExactlyInAnyOrder("1", "5");
  }

  @Test
  void soDoesABadRowWhoseStatementFailsForAnotherReasonNow() throws SQLException {
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(ann.failure(labelled("BEGIN; SAVEPOINT s; INSERT INTO t VALUES (-1)")))
          .isEqualTo("23514");
      ann.run("ROLLBACK TO s; INSERT INTO u TABLE t; DROP TABLE t; COMMIT");
    }
    assertThat(ann.run("TABLE u")).containsExactly("5");
  }

  @Test
  void aLoadOfOnlyTemporaryTablesIsNoRetryInAnotherSession() throws SQLException {
    String create = "CREATE TEMP TABLE own (n int)";
    String fill = labelled("INSERT INTO own VALUES (1)");
    for (String sql : List.of(create, fill, fill)) {
      ann.run(sql);
    }
    assertThat(ann.run("TABLE own")).containsExactly("1");
    try (SqlClient other = new SqlClient(CLUSTER.connect())) {
      other.run(create);
      assertThat(other.failure(fill)).isEqualTo(TAKEN);
    }
  }

  @Test
  void oneThatStagesRowsInThemIs() throws SQLException {
    String sql = labelled("CREATE TEMP TABLE own AS TABLE t; INSERT INTO u TABLE own");
    ann.run(sql);
    ann.run("DELETE FROM t");
    try (SqlClient other = new SqlClient(CLUSTER.connect())) {
      other.run(sql);
    }
    assertThat(ann.run("TABLE u")).containsExactly("5");
  }

  @Test
  void aRetryNeedNotCreateTheTableThatItFinds() throws SQLException {
    ann.run(labelled("CREATE TABLE made (n int); INSERT INTO made VALUES (1)"));
    ann.run(labelled("INSERT INTO made VALUES (1)"));
    assertThat(ann.run("TABLE made")).containsExactly("1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "ALTER TABLE u ALTER n TYPE bigint | ALTER TABLE u ALTER n TYPE numeric",
        ONE + " | TRUNCATE t; " + ONE,
        ONE + " | CREATE TABLE made (n int); " + ONE,
        ONE + " | " + ONE + "; CREATE VIEW seen AS TABLE t",
        ONE + " | " + ONE + "; ALTER TABLE t RENAME TO made",
        ONE + " | " + ONE + "; DROP TABLE u",
        ONE + " | " + ONE + "; CREATE TABLE u (n int)",
        "TRUNCATE t; " + ONE + " | " + ONE + "; TRUNCATE t",
        "INSERT INTO u TABLE t; " + ONE + " | " + ONE + "; INSERT INTO u TABLE t",
        ONE + " | BEGIN; CREATE TABLE u (n int); " + ONE + "; COMMIT",
        "CREATE TABLE made AS SELECT 1 | CREATE TABLE made AS SELECT 2"
      })
  void everyStatementCounts(String first, String second) throws SQLException {
    ann.run(labelled(first));
    assertThat(ann.failure(labelled(second))).isEqualTo(TAKEN);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        ONE + " | DROP TABLE t; CREATE TABLE t AS SELECT 9 AS n",
        ONE + " | ALTER TABLE t RENAME TO made; CREATE TABLE t AS SELECT 9 AS n",
        ONE + " | DROP TABLE t",
        ONE
            + " | SET geoquilt.load_label = 'none'; DROP TABLE t; CREATE TABLE t AS SELECT 9 AS n LIMIT 0",
        "DELETE FROM t | DROP TABLE t; CREATE TABLE t AS SELECT 9 AS n",
        "INSERT INTO u TABLE t; DROP TABLE t | CREATE TABLE t AS SELECT 9 AS n",
        "CREATE TABLE made AS TABLE t; DROP TABLE t | CREATE TABLE t AS SELECT 9 AS n",
        "CREATE TABLE made AS TABLE t; DROP TABLE u; ALTER TABLE made RENAME TO u"
            + " | ALTER TABLE u RENAME TO staged; CREATE TABLE u (n int)",
        "CALL system.append('t', 'u') | DROP TABLE u; CREATE TABLE u AS SELECT 9 AS n"
      })
  void aTableThatWasMadeAnewIsAnother(String load, String between) throws SQLException {
    ann.run(labelled(load));
    ann.run(between);
    assertThat(ann.failure(labelled(load))).isEqualTo(TAKEN);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"TRUNCATE t", "DELETE FROM t", "DELETE FROM t; ALTER TABLE t ALTER n TYPE bigint"})
  void soIsOneThatWasReplacedUnderALabelAndIsEmptyNow(String emptying) throws SQLException {
    String append = label.replace("= '", "= 'a") + "; CALL system.append('u', 't')";
    String replace =
        label.replace("= '", "= 'b") + "; DROP TABLE t; CREATE TABLE t AS SELECT 9 AS n";
    String later = label.replace("= '", "= 'c") + "; " + ONE;
    ann.run("DROP TABLE t; CREATE TABLE t (n int)");
    for (String sql :
        List.of(labelled(ONE), "INSERT INTO u VALUES (1)", append, replace, later, emptying)) {
      ann.run(sql);
    }
    assertThat(ann.failure(labelled(ONE))).isEqualTo(TAKEN);
    assertThat(ann.failure(append)).isEqualTo(TAKEN);
    ann.run(replace);
    ann.run(later);
    assertThat(ann.run("TABLE t")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM u",
        "ALTER TABLE u ALTER n TYPE int USING n + 0; TRUNCATE u",
        "SET geoquilt.load_label = 'retype'; ALTER TABLE u ALTER n TYPE int USING n + 0; COMMIT; TRUNCATE u",
        "SET geoquilt.load_label = 'next'; DROP TABLE u; CREATE TABLE u AS SELECT 9 AS n"
      })
  void oneThatWasEmptiedOrReplacedUnderALabelIsTheSame(String between) throws SQLException {
    List<String> loads =
        List.of(
            labelled("INSERT INTO u VALUES (1)"),
            label.replace("= '", "= 'a") + "; CALL system.append('t', 'u')");
    for (String sql : List.of(loads.get(0), loads.get(1), between, loads.get(0), loads.get(1))) {
      ann.run(sql);
    }
    assertThat(ann.run("SELECT n FROM u WHERE n < 9")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t VALUES (1,",
        "COPY t FROM STDIN (FORMAT csv, NO_SUCH_OPTION)",
        "BEGIN READ ONLY; " + ONE,
        "BEGIN; CALL system.append('t', 'u')",
        "CREATE TABLE t (n int); " + ONE,
        "CREATE TABLE made AS SELECT 1 +",
        "ALTER TABLE absent ALTER n TYPE bigint"
      })
  void aLoadThatFailsBeforeItWritesUsesItsLabelUp(String sql) throws SQLException {
    ann.run(label);
    ann.failure(sql);
    ann.run("ROLLBACK");
    ann.run("INSERT INTO u VALUES (1)");
    assertThat(fate()).isEmpty();
  }

  @Test
  void aTransactionHasOneLabel() throws SQLException {
    String two = labelled(ONE + "; SET geoquilt.load_label = 'second'; " + ONE);
    assertThat(ann.failure(two)).isEqualTo("25001");
    assertThat(ann.run("TABLE t")).containsExactly("5");

    ann.run(labelled(ONE + "; RESET geoquilt.load_label"));
    assertThat(fate()).containsExactly("committed");
  }
}
