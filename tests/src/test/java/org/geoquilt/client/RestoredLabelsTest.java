package org.geoquilt.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.geoquilt.client.backup.LoadVerdicts;
import org.geoquilt.client.backup.Restore;
import org.geoquilt.client.backup.RestoreSelection;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that labels and producers come back as they were, however often a restore is tried. */
class RestoredLabelsTest extends RestoreFixture {
  private static void load(String label) throws SQLException {
    load(label, "fixes");
  }

  private static void load(String label, String table) throws SQLException {
    try (SqlClient feed = new SqlClient(cluster.connect())) {
      feed.run("SET geoquilt.load_label = '" + label + "'");
      feed.run("INSERT INTO " + table + " VALUES (1)");
    }
  }

  private List<String> restore(Set<String> stored, Set<String> lost) throws Exception {
    List<String> remarks = new ArrayList<>();
    try (Connection connection = cluster.connect()) {
      new Restore(connection, backup, remarks::add)
          .run(RestoreSelection.EVERYTHING, new LoadVerdicts(stored, lost));
    }
    return remarks;
  }

  /** Checks that a restore without verdicts asks just this, and changes nothing. */
  private void assertAsks(String... questions) throws SQLException {
    List<String> before = state();
    assertThatThrownBy(() -> trip.restore(backup))
        .isInstanceOf(IllegalStateException.class)
        .satisfies(
            refusal ->
                assertThat(refusal.getMessage().lines().filter(line -> line.startsWith("  ")))
                    .map(String::strip)
                    .containsExactlyInAnyOrder(questions));
    assertThat(state()).isEqualTo(before);
  }

  private static List<String> state() throws SQLException {
    List<String> lines = trip.contents();
    lines.addAll(sql.run("SELECT label FROM system.loads WHERE label <> '' ORDER BY 1"));
    lines.addAll(positions());
    return lines;
  }

  private static List<String> positions() throws SQLException {
    return sql.run("SELECT name, number FROM system.producers ORDER BY 1");
  }

  @AfterEach
  void forgetProducers() throws SQLException {
    for (String name : sql.run("SELECT name FROM system.producers")) {
      sql.run("CALL system.forget_producer('" + name + "')");
    }
  }

  @Test
  void testForgottenProducerStaysForgotten() throws Exception {
    sql.run("CREATE TABLE fixes (n int)");
    for (String producer : List.of("again", "gone")) {
      load("producer:" + producer + ":1");
      load("producer:" + producer + ":2");
      sql.run("CALL system.forget_producer('" + producer + "')");
    }
    load("producer:again:1");
    trip.backUp(backup);
    trip.empty();
    sql.run("CALL system.forget_producer('again')");
    trip.restore(backup);

    assertThat(sql.run("SELECT name, number FROM system.producers WHERE name <> 'feed'"))
        .containsExactly("again|1");
  }

  @Test
  void testLaterAttemptThatFailsLeavesTheLabelsOfAnOpenRestore() throws Exception {
    String labels =
        "BEGIN; CREATE TABLE fixes (n int); CALL system.restore_labels("
            + "'june', '1', '', '', '{}', 'producer:feed:%d', '', '', '', '{}')";
    try (SqlClient second = new SqlClient(cluster.connect())) {
      sql.run(labels.formatted(2));
      second.run(labels.formatted(5));
      sql.run("COMMIT");
      second.run("ROLLBACK");
    }
    assertThatThrownBy(() -> load("june")).hasFieldOrPropertyWithValue("SQLState", "23G01");
    load("producer:feed:3");
  }

  @Test
  void testLoadsThatCameAfterTheBackupAreNamed() throws Exception {
    sql.run("CREATE TABLE fixes (n int)");
    load("monday");
    load("producer:collar:1");
    trip.backUp(backup);
    load("tuesday");
    load("producer:collar:2");
    trip.empty();
    List<String> remarks = new ArrayList<>();
    try (Connection connection = cluster.connect()) {
      new Restore(connection, backup, remarks::add).run();
    } finally {
      sql.run("CALL system.forget_producer('collar')");
    }

    assertThat(remarks)
        .singleElement()
        .asString()
        .contains("2 ", "tuesday", "producer:collar:2")
        .doesNotContain("monday");
  }

  @Test
  void testLoadsThatARestoreTookBackCanBeSentAgain() throws Exception {
    sql.run("CREATE TABLE fixes (n int)");
    load("first");
    load("producer:buoy:1");
    trip.backUp(backup);
    load("second");
    load("producer:buoy:2");
    load("producer:tag:1");
    trip.empty();
    trip.restore(backup);

    for (String lost : List.of("second", "producer:buoy:2", "producer:tag:1")) {
      assertThat(sql.run("SELECT 1 FROM system.loads WHERE label = '" + lost + "'")).isEmpty();
      load(lost);
    }
    for (String stored : List.of("first", "second", "producer:buoy:1", "producer:buoy:2")) {
      assertThatThrownBy(() -> load(stored)).hasFieldOrPropertyWithValue("SQLState", "23G01");
    }
    assertThat(sql.run("SELECT count(*) FROM fixes")).containsExactly("5");
    assertThat(sql.run("SELECT tables FROM system.loads WHERE label = 'first'"))
        .containsExactly("{fixes}");
    sql.run("CALL system.forget_producer('buoy')");
    sql.run("CALL system.forget_producer('tag')");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE aside AS TABLE fixes; DROP TABLE fixes",
        "CREATE TABLE aside (n int); CALL system.append('fixes', 'aside')",
        "ALTER TABLE fixes RENAME TO aside"
      })
  void testLabelsStayWhereTheirRowsMayLiveOn(String move) throws Exception {
    String label = "kept" + move.length();
    sql.run("CREATE TABLE fixes (n int)");
    trip.backUp(backup);
    load(label);
    load("producer:kept:1");
    sql.run(move);
    if (move.contains("RENAME")) {
      trip.restore(backup);
    } else {
      assertAsks(label, "producer:kept, with the loads 1 to 1");
      restore(Set.of("*"), Set.of());
    }

    for (String stored : List.of(label, "producer:kept:1")) {
      assertThatThrownBy(() -> load(stored)).hasFieldOrPropertyWithValue("SQLState", "23G01");
    }
    sql.run("CALL system.forget_producer('kept')");
  }

  /** Each script leaves a table of the same oid, without the row of the load. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM inbox; ALTER TABLE inbox ALTER n TYPE bigint",
        "DELETE FROM inbox/ALTER TABLE inbox ADD id serial/INSERT INTO inbox VALUES (7)",
        "ALTER TABLE inbox ALTER n TYPE bigint; TRUNCATE inbox",
        "ALTER TABLE inbox RENAME n TO m/CALL system.restore_table('inbox', $)"
      })
  void testCopyOfATableIsNoEvidenceOfAnEarlierLoad(String script) throws Exception {
    String label = "moved" + script.length();
    sql.run("CREATE TABLE fixes (n int)");
    trip.backUp(backup);
    sql.run("CREATE TABLE inbox (n int)");
    String version = sql.run("TABLE system.snapshot").getFirst();
    load(label, "inbox");
    for (String step : script.replace("$", version).split("/", -1)) {
      sql.run(step);
    }
    sql.run("DROP TABLE fixes");

    assertAsks(label);
    restore(Set.of(), Set.of(label));
    load(label, "inbox");
  }

  @Test
  void testLoadIntoACopyIsKnownToBeStored() throws Exception {
    sql.run("CREATE TABLE fixes (n int)");
    trip.backUp(backup);
    sql.run("CREATE TABLE inbox AS SELECT 1 AS n");
    sql.run("ALTER TABLE inbox ALTER n TYPE bigint");
    load("widened", "inbox");
    sql.run("DROP TABLE fixes");
    trip.restore(backup);

    assertThatThrownBy(() -> load("widened")).hasFieldOrPropertyWithValue("SQLState", "23G01");
  }

  @Test
  void testLoadsAfterTheLastChangeToAnyOtherTableAreTakenBack() throws Exception {
    sql.run("CREATE TABLE fixes (n int)");
    load("producer:raft:1");
    trip.backUp(backup);
    load("copied");
    load("producer:raft:2");
    sql.run("CREATE TABLE aside AS TABLE fixes");
    load("uncopied");
    load("producer:raft:3");
    load("producer:kite:1");
    sql.run("DROP TABLE fixes");
    assertAsks("copied", "producer:raft, with the loads 2 to 2");
    List<String> remarks = restore(Set.of("copied", "producer:raft"), Set.of());

    for (String stored : List.of("copied", "producer:raft:2")) {
      assertThatThrownBy(() -> load(stored)).hasFieldOrPropertyWithValue("SQLState", "23G01");
    }
    for (String lost : List.of("uncopied", "producer:raft:3", "producer:kite:1")) {
      load(lost);
    }
    assertThat(remarks)
        .singleElement()
        .asString()
        .endsWith("send them again: uncopied, producer:kite:1, producer:raft:3");
    sql.run("CALL system.forget_producer('raft')");
    sql.run("CALL system.forget_producer('kite')");
  }

  @Test
  void testFeedWhoseLastLoadsHadNoRowsIsNotSetBack() throws Exception {
    trip.backUp(backup);
    sql.run("CREATE TABLE fixes (n int)");
    load("producer:idle:1");
    try (SqlClient feed = new SqlClient(cluster.connect())) {
      feed.run("SET geoquilt.load_label = 'producer:idle:2'");
      feed.run("INSERT INTO fixes SELECT 1 WHERE false");
    }
    trip.restore(backup);

    assertThatCode(() -> load("producer:idle:3")).doesNotThrowAnyException();
    sql.run("CALL system.forget_producer('idle')");
  }

  @Test
  void testProducerThatStaysBehindTheBackupIsNamed() throws Exception {
    sql.run("CREATE TABLE fixes (n int)");
    load("producer:slow:1");
    load("producer:slow:2");
    trip.backUp(backup);
    sql.run("CALL system.forget_producer('slow')");
    load("producer:slow:1");
    sql.run("CREATE TABLE aside AS TABLE fixes; DROP TABLE fixes");
    assertAsks(
        "producer:slow stands at 1 here and at 2 in the backup. If both are one feed, give"
            + " --stored producer:slow:2, and otherwise --stored producer:slow:1");
    assertThatThrownBy(() -> restore(Set.of("*"), Set.of())).hasMessageContaining("stands at 1");
    restore(Set.of("producer:slow:1"), Set.of());

    assertThat(positions()).containsExactly("slow|1");
  }

  @Test
  void testProducerThatStaysAheadOfTheBackupIsNamed() throws Exception {
    trip.backUp(backup);
    sql.run("CREATE TABLE idle AS SELECT 1 AS n");
    sql.run(
        "BEGIN; CREATE TABLE fixes (n int); CALL system.restore_labels('producer:fast:4', '', '', '', '{}'); COMMIT");
    load("producer:fast:5");
    sql.run("DROP TABLE fixes");
    assertAsks("producer:fast, with the loads 1 to 4");
    List<String> remarks = restore(Set.of("producer:fast:2"), Set.of());

    assertThat(positions()).containsExactly("fast|2");
    assertThat(remarks).last().asString().endsWith("send them again: producer:fast:3 to 5");
  }

  @Test
  void testRestoreFailsIfAProducerGoesOnJustBeforeItsCommit() throws Exception {
    sql.run("CREATE TABLE fixes (n int); CREATE TABLE kept (n int)");
    load("producer:late:1");
    trip.backUp(backup);
    load("producer:late:2");
    sql.run("DROP TABLE kept; DROP TABLE fixes");

    assertRestoreFailsBeside("producer:late:3");
    assertThat(positions()).contains("late|3");
  }

  @Test
  void testRestoreFailsIfAProducerOfTheBackupBeginsAnewJustBeforeItsCommit() throws Exception {
    sql.run("CREATE TABLE fixes (n int)");
    load("producer:late:1");
    load("producer:late:2");
    trip.backUp(backup);
    sql.run("DROP TABLE fixes");
    sql.run("CALL system.forget_producer('late')");

    assertRestoreFailsBeside("producer:late:1");
    assertThat(positions()).contains("late|1");
  }

  /** The load commits once the restore has stored its labels, and before it sends anything else. */
  private void assertRestoreFailsBeside(String label) throws Exception {
    try (Connection connection = cluster.connect()) {
      InvocationHandler overtaken =
          (_, method, arguments) -> {
            if (method.getName().equals("commit") && hasRestoredTable(connection)) {
              sql.run("CREATE TABLE other (n int)");
              load(label, "other");
            }
            try {
              return method.invoke(connection, arguments);
            } catch (InvocationTargetException failure) {
              throw failure.getCause();
            }
          };
      Restore restore =
          new Restore(Reflection.newProxy(Connection.class, overtaken), backup, _ -> {});

      assertThatThrownBy(
              () ->
                  restore.run(RestoreSelection.EVERYTHING, new LoadVerdicts(Set.of(), Set.of("*"))))
          .hasMessageContaining("producer \"late\" has sent a load during the restore");
    }
  }

  private static boolean hasRestoredTable(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet found =
            statement.executeQuery("SELECT 1 FROM pg_class WHERE relname = 'fixes'")) {
      return found.next();
    }
  }

  @Test
  void testRestoreThatFailsTakesNothingBack() throws Exception {
    sql.run("CREATE TABLE fixes (n int)");
    load("spared");
    load("producer:spared:1");
    load("producer:spared:2");
    sql.run("DROP TABLE fixes");
    sql.run(
        "BEGIN; CREATE TABLE fixes (n int); CALL system.free_labels(1000000, 'spared');"
            + " CALL system.free_producers(1000000, 'producer:spared:2');"
            + " CALL system.restore_labels('producer:spared:1', '', '', '', '{}'); ROLLBACK");
    sql.run("CALL system.forget_labels(0)");
    sql.run("CREATE TABLE fixes (n int)");

    for (String stored : List.of("spared", "producer:spared:2")) {
      assertThatThrownBy(() -> load(stored)).hasFieldOrPropertyWithValue("SQLState", "23G01");
    }
    load("producer:spared:3");
    sql.run("CALL system.forget_producer('spared')");
  }

  @Test
  void testLostLoadCanBeSentAgainBesideAnotherTable() throws Exception {
    sql.run("CREATE TABLE fixes (n int)");
    trip.backUp(backup);
    load("lost");
    sql.run("DROP TABLE fixes; CREATE TABLE unrelated AS SELECT 1 AS n");
    assertAsks("lost");
    restore(Set.of(), Set.of("lost"));

    assertThatCode(() -> load("lost")).doesNotThrowAnyException();
  }

  @Test
  void testKnownProducerCatchesUpWithTheBackup() throws Exception {
    sql.run("CREATE TABLE fixes (n int)");
    load("producer:behind:1");
    load("producer:behind:2");
    trip.backUp(backup);
    sql.run("CALL system.forget_producer('behind')");
    load("producer:behind:1");
    sql.run("DROP TABLE fixes; CREATE TABLE unrelated AS SELECT 1 AS n");
    restore(Set.of("producer:behind:2"), Set.of());

    assertThat(positions()).containsExactly("behind|2");
  }

  @Test
  void testEachLabelGetsItsOwnVerdictAndMistakesAreRefused() throws Exception {
    sql.run("CREATE USER absent PASSWORD 'secret'");
    sql.run("CREATE TABLE fixes (n int)");
    load("saved");
    trip.backUp(backup);
    for (String label : List.of("day 1", "day 2", "night 1", "producer:owl:1")) {
      load(label);
    }
    sql.run("CREATE TABLE aside AS TABLE fixes; DROP TABLE fixes");
    sql.run("DROP USER absent");
    load("beside", "aside");
    assertAsks("day 1", "day 2", "night 1", "producer:owl, with the loads 1 to 1");
    assertThatThrownBy(() -> restore(Set.of("*"), Set.of("dya 1"))).hasMessageEndingWith("dya 1");
    assertThatThrownBy(() -> restore(Set.of("day*"), Set.of())).hasMessageContaining("night 1");
    assertThatThrownBy(() -> restore(Set.of("producer:owl:2"), Set.of("*")))
        .hasMessageContaining("cannot be 2");
    restore(Set.of("day*"), Set.of("*", "day 2"));

    for (String stored : List.of("saved", "day 1", "beside")) {
      assertThatThrownBy(() -> load(stored)).hasFieldOrPropertyWithValue("SQLState", "23G01");
    }
    for (String lost : List.of("day 2", "night 1", "producer:owl:1")) {
      load(lost);
    }
    assertThat(sql.run("SELECT tables FROM system.loads WHERE label = 'saved'"))
        .containsExactly("{fixes}");
  }

  @Test
  void testLoadsWhoseTablesAreKeptOrSavedNeedNoVerdict() throws Exception {
    sql.run("CREATE TABLE fixes (n int)");
    load("producer:both:1");
    trip.backUp(backup);
    sql.run("CREATE TABLE aside (n int); CREATE TABLE staged AS SELECT 1 AS n");
    load("bulk [1/1] share 1/1 ab for 7", "staged");
    sql.run("SET geoquilt.load_label = 'bulk'");
    sql.run("CALL system.append('staged', 'aside')");
    load("producer:both:2", "aside");
    load("producer:other:1", "aside");
    load("producer:both:3");
    sql.run("DROP TABLE fixes");
    trip.restore(backup);

    assertThat(positions()).containsExactly("both|2", "other|1");
    assertThatThrownBy(() -> load("bulk")).hasFieldOrPropertyWithValue("SQLState", "23G01");
  }

  @ParameterizedTest
  @ValueSource(strings = {"TRUNCATE inbox", "DELETE FROM inbox WHERE n = 1"})
  void testLoadThatMayHaveLeftItsTableIsInQuestion(String removal) throws Exception {
    String label = "passed" + removal.length();
    sql.run("CREATE TABLE fixes (n int)");
    trip.backUp(backup);
    sql.run("CREATE TABLE inbox AS SELECT 2 AS n");
    load(label, "inbox");
    sql.run("INSERT INTO fixes TABLE inbox; " + removal);
    sql.run("INSERT INTO inbox VALUES (3); DROP TABLE fixes");

    assertAsks(label);
  }

  @Test
  void testOnlyAnAdministratorSeesTheFates() throws Exception {
    sql.run("CREATE USER rita PASSWORD 'secret' IN ROLE reader");
    sql.run("SET ROLE rita");
    String failure = sql.failure("TABLE system.load_fates");
    sql.run("RESET ROLE");

    assertThat(failure).contains("42501");
  }
}
