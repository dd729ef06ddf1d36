package org.geoquilt.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.geoquilt.KnownBug;
import org.geoquilt.client.backup.Restore;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that labels and producers come back as they were, however often a restore is tried. */
class RestoredLabelsTest extends RestoreFixture {
  private static void load(String label) throws SQLException {
    try (SqlClient feed = new SqlClient(cluster.connect())) {
      feed.run("SET geoquilt.load_label = '" + label + "'");
      feed.run("INSERT INTO fixes VALUES (1)");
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
    trip.restore(backup);

    for (String stored : List.of(label, "producer:kept:1")) {
      assertThatThrownBy(() -> load(stored)).hasFieldOrPropertyWithValue("SQLState", "23G01");
    }
    sql.run("CALL system.forget_producer('kept')");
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
    List<String> remarks = new ArrayList<>();
    try (Connection connection = cluster.connect()) {
      new Restore(connection, backup, remarks::add).run();
    }

    for (String stored : List.of("copied", "producer:raft:2")) {
      assertThatThrownBy(() -> load(stored)).hasFieldOrPropertyWithValue("SQLState", "23G01");
    }
    for (String lost : List.of("uncopied", "producer:raft:3", "producer:kite:1")) {
      load(lost);
    }
    assertThat(remarks).hasSize(2);
    assertThat(remarks.getFirst())
        .endsWith("send them again: uncopied, producer:raft:3, producer:kite:1");
    assertThat(remarks.getLast()).contains("stay committed", " copied", "producer:raft:2");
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
    List<String> remarks = new ArrayList<>();
    try (Connection connection = cluster.connect()) {
      new Restore(connection, backup, remarks::add).run();
    } finally {
      sql.run("CALL system.forget_producer('slow')");
    }

    assertThat(remarks).last().asString().endsWith("stored up to: producer:slow:2");
  }

  @Test
  void testProducerThatStaysAheadOfTheBackupIsNamed() throws Exception {
    trip.backUp(backup);
    sql.run("CREATE TABLE idle AS SELECT 1 AS n");
    sql.run(
        "BEGIN; CREATE TABLE fixes (n int); CALL system.restore_labels('producer:fast:4', '', '', '', '{}'); COMMIT");
    load("producer:fast:5");
    sql.run("DROP TABLE fixes");
    List<String> remarks = new ArrayList<>();
    try (Connection connection = cluster.connect()) {
      new Restore(connection, backup, remarks::add).run();
    } finally {
      sql.run("CALL system.forget_producer('fast')");
    }

    assertThat(remarks).last().asString().contains("stay committed", "producer:fast:4");
  }

  @Test
  void testRestoreThatFailsTakesNothingBack() throws Exception {
    sql.run("CREATE TABLE fixes (n int)");
    load("spared");
    load("producer:spared:1");
    load("producer:spared:2");
    sql.run("DROP TABLE fixes");
    sql.run(
        "BEGIN; CREATE TABLE fixes (n int); CALL system.forget_lost_loads();"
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
  @KnownBug(name = "restore-keeps-later-labels", failsWith = "is already committed")
  void testLostLoadCanBeSentAgainBesideAnotherTable() throws Exception {
    sql.run("CREATE TABLE fixes (n int)");
    trip.backUp(backup);
    load("lost");
    sql.run("DROP TABLE fixes; CREATE TABLE unrelated AS SELECT 1 AS n");
    trip.restore(backup);

    assertThatCode(() -> load("lost")).doesNotThrowAnyException();
  }

  @Test
  @KnownBug(name = "restore-keeps-later-labels", failsWith = "behind|2")
  void testKnownProducerCatchesUpWithTheBackup() throws Exception {
    sql.run("CREATE TABLE fixes (n int)");
    load("producer:behind:1");
    load("producer:behind:2");
    trip.backUp(backup);
    sql.run("CALL system.forget_producer('behind')");
    load("producer:behind:1");
    sql.run("DROP TABLE fixes; CREATE TABLE unrelated AS SELECT 1 AS n");
    trip.restore(backup);
    List<String> positions = sql.run("SELECT name, number FROM system.producers");
    sql.run("CALL system.forget_producer('behind')");

    assertThat(positions).contains("behind|2");
  }
}
