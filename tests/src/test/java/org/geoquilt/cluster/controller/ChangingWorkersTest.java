package org.geoquilt.cluster.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.geoquilt.node.TestCluster.await;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.sql.SQLException;
import java.util.List;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Service on a real cluster while workers come and go. */
@Tag("slow")
class ChangingWorkersTest {
  private static final String DOTS =
      "SELECT n, ST_MakePoint(n % 200 * 0.1, n / 200 * 0.1) g FROM generate_series(1, 40000) n";

  @Test
  void openTransactionsOutliveAllTheWorkersThatTheyBeganWith() throws SQLException {
    try (TestCluster cluster = new TestCluster(3);
        SqlClient admin = new SqlClient(cluster.connect());
        SqlClient reader = new SqlClient(cluster.connect());
        SqlClient writer = new SqlClient(cluster.connect())) {
      admin.run("CREATE TABLE old AS " + DOTS);
      admin.run("CREATE TABLE source AS " + DOTS);
      admin.run("CREATE TABLE fresh (LIKE old)");
      reader.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM source");
      writer.run(
          "BEGIN; INSERT INTO fresh SELECT * FROM source; DELETE FROM source WHERE n > 9000");
      admin.run("TRUNCATE old");

      cluster.start("worker-4", "worker-5", "worker-6");
      for (String worker : List.of("worker-1", "worker-2", "worker-3")) {
        admin.run("CALL system.drain('" + worker + "')");
        cluster.kill(worker);
      }
      cluster.start("worker-7", "worker-8", "worker-9");
      admin.run("CALL system.rebalance()");

      assertThat(reader.run("SELECT sum(n) FROM old")).containsExactly("800020000");
      assertThat(writer.run("SELECT sum(n) FROM fresh")).containsExactly("800020000");
      writer.run("COMMIT");
      assertThat(admin.run("SELECT sum(n) FROM fresh")).containsExactly("800020000");
      assertThat(admin.run("SELECT sum(n) FROM source")).containsExactly("40504500");
    }
  }

  @Test
  void oneWorkerTakesLoadsWhileOthersJoinSlowly() throws SQLException {
    try (TestCluster cluster = new TestCluster(1);
        SqlClient admin = new SqlClient(cluster.connect())) {
      admin.run("CREATE TABLE dots AS " + DOTS);
      CopyRate.throttle(cluster.catalog(), 1000);

      cluster.start("worker-2", "worker-3");
      admin.run("INSERT INTO dots VALUES (1, 'POINT(1 1)')");

      assertThat(admin.run("SELECT sum(n) FROM dots")).containsExactly("800020001");
    }
  }

  @Test
  void oldVersionsAreForgottenDuringAMove() throws SQLException {
    try (TestCluster cluster = new TestCluster(4);
        SqlClient admin = new SqlClient(cluster.connect())) {
      Catalog catalog = cluster.catalog();
      admin.run("CREATE TABLE dots AS " + DOTS);
      admin.run("CALL system.rebalance()");
      CopyRate.throttle(catalog, 10);
      long before = catalog.latest().version();
      catalog.members().setDraining("worker-4", true);
      await(() -> catalog.latest().version() > before);

      long during = catalog.latest().version();
      try (Lease write = catalog.openWrite()) {
        for (int count = 0; count < 100; count++) {
          catalog.update(
              write,
              base ->
                  new CatalogChange(
                      new Snapshot(base.version() + 1, base.tables(), base.layout())));
        }
      }

      await(() -> catchThrowable(() -> catalog.layoutAt(during)) != null);
      assertThat(catalog.refreshLayout().workers()).contains("worker-4");
    }
  }

  @Test
  void aControllerThatReachesNoWorkerGivesWay() throws IOException {
    try (ServerSocket silence = new ServerSocket(0, 100, InetAddress.getLoopbackAddress());
        TestCluster cluster = new TestCluster(3, 3)) {
      Catalog catalog = cluster.catalog();
      String first = catalog.controller().orElseThrow();
      List<String> workers = List.of("worker-1", "worker-2", "worker-3");

      workers.forEach(worker -> cluster.cut(first, worker, silence.getLocalPort()));

      await(() -> catalog.controller().filter(next -> !next.equals(first)).isPresent());
    }
  }
}
