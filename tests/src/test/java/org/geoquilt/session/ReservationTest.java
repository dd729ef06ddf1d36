package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.geoquilt.cluster.lock.ForgetfulKeeper;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class ReservationTest {
  @Test
  void aSampleThatIsNeverCommittedOutlivesAChangeOfItsTable() throws SQLException {
    try (TestCluster cluster = new TestCluster(1);
        ForgetfulKeeper _ = ForgetfulKeeper.takeOver(cluster);
        SqlClient sampler = new SqlClient(cluster.connect());
        SqlClient other = new SqlClient(cluster.connect())) {
      other.run("CREATE TABLE a (n integer); CREATE TABLE b (n integer)");
      sampler.run("BEGIN");
      sampler.copy("a", "1\n");
      other.run("ALTER TABLE a ALTER n TYPE bigint");

      sampler.copy("b", "2\n");
      sampler.run("CALL system.expect(5)");
      sampler.run("CALL system.reserve()");

      assertThat(sampler.failure("COMMIT")).isEqualTo("40001");
      assertThat(other.run("TABLE a UNION ALL TABLE b")).isEmpty();
    }
  }

  @Test
  void testReservationHoldsUpNoAlteration() throws SQLException {
    try (TestCluster cluster = new TestCluster(1);
        SqlClient sampler = new SqlClient(cluster.connect());
        SqlClient other = new SqlClient(cluster.connect())) {
      other.run("CREATE TABLE a (n integer)");
      sampler.run("BEGIN");
      sampler.copy("a", "1\n");
      String alter = "SET LOCAL lock_timeout = 1; ALTER TABLE a ALTER n TYPE bigint";
      assertThat(other.failure(alter)).isEqualTo("55P03");
      sampler.run("CALL system.expect(5); CALL system.reserve()");
      other.run(alter);
      assertThat(sampler.failure("COMMIT")).isEqualTo("40001");
    }
  }
}
