package org.geoquilt.client;

import java.nio.file.Path;
import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** A cluster for one class of tests, which is emptied after each, and a directory for a backup. */
abstract class RestoreFixture {
  static TestCluster cluster;
  static SqlClient sql;
  static RoundTrip trip;
  @TempDir Path backup;

  @BeforeAll
  static void start() throws SQLException {
    cluster = new TestCluster(3);
    sql = new SqlClient(cluster.connect());
    trip = new RoundTrip(cluster, sql);
  }

  @AfterEach
  void empty() throws SQLException {
    trip.empty();
  }

  @AfterAll
  static void stop() throws SQLException {
    sql.close();
    cluster.close();
  }
}
