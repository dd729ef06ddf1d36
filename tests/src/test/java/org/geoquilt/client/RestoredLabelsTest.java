package org.geoquilt.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.geoquilt.client.backup.Restore;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Test;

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
}
