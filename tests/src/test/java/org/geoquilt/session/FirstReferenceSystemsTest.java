package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The first additions to {@code spatial_ref_sys} conflict no more than later ones do. */
class FirstReferenceSystemsTest {
  private static final String ADD = "INSERT INTO spatial_ref_sys (srid) VALUES (%d)";
  private static final String ADDED = "SELECT srid FROM spatial_ref_sys WHERE srid / 10 = 91000";

  private final TestCluster cluster = new TestCluster(1);
  private SqlClient ann;
  private SqlClient bob;

  @BeforeEach
  void connect() throws SQLException {
    ann = new SqlClient(cluster.connect());
    bob = new SqlClient(cluster.connect());
  }

  @AfterEach
  void stop() throws SQLException {
    ann.close();
    bob.close();
    cluster.close();
  }

  @Test
  void testTwoFirstAdditionsBothCommit() throws SQLException {
    ann.run("SET geoquilt.load_label = 'survey'");
    ann.run("BEGIN; CREATE TABLE survey (id int); " + ADD.formatted(910001));
    bob.run(ADD.formatted(910002));
    ann.run("COMMIT");
    assertThat(bob.run(ADDED)).containsExactlyInAnyOrder("910001", "910002");
  }

  @Test
  void testRepeatableReadIsToldToRunAgain() throws SQLException {
    ann.run("BEGIN ISOLATION LEVEL REPEATABLE READ; " + ADD.formatted(910001));
    bob.run(ADD.formatted(910002));
    assertThat(ann.failure("COMMIT")).isEqualTo("40001");
    assertThat(bob.run(ADDED)).containsExactly("910002");
  }
}
