package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.geoquilt.metadata.member.Members;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.Test;

/** Checks that a large gateway stores no row that its small workers could not send to a backup. */
class HugeRowTest {
  @Test
  void testRowMustFitTheSmallestWorker() throws Exception {
    try (TestCluster cluster = new TestCluster(2);
        SqlClient sql = new SqlClient(cluster.connect())) {
      Members members = cluster.gateway(1).catalog().members();
      sql.run("CREATE TABLE notes (body text)");
      assertThat(members.smallestWorkerHeap()).isLessThan(Long.MAX_VALUE);
      members.noteHeap("worker-2", 96 << 20);

      sql.copy("notes", "a".repeat(5 << 20) + "\n");
      assertThatThrownBy(() -> sql.copy("notes", "a".repeat(7 << 20) + "\n"))
          .hasFieldOrPropertyWithValue("SQLState", "54000");
      assertThat(sql.run("SELECT count(*) FROM notes")).containsExactly("1");
    }
  }
}
