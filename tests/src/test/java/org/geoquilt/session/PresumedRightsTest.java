package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.RightsBasis;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A feed's load leaves the last check of its rights to its epoch, at another gateway. */
@Tag("slow")
class PresumedRightsTest extends RightsFixture {
  PresumedRightsTest() {
    super(new TestCluster(3, 1));
  }

  @BeforeEach
  void createTable() throws SQLException {
    administrator.run("DROP TABLE IF EXISTS guarded, fed, beside");
    administrator.run(
        "CREATE TABLE guarded (n integer); ALTER TABLE guarded ENABLE ROW LEVEL SECURITY");
    administrator.run("CREATE TABLE fed (n integer); GRANT INSERT ON fed TO ann");
    administrator.run("GRANT loader TO leo");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          leo | CREATE POLICY p ON guarded USING (n IN (SELECT n FROM fed)) | 42501
          leo | REVOKE loader FROM leo          | 42501
          ann | CREATE TABLE beside (n integer) |
          ann | ALTER USER leo PASSWORD 'secret' |
          ann | INSERT INTO fed VALUES (0)      |
          """)
  void testChangeBeforeTheCommitCounts(String user, String change, String failure)
      throws SQLException {
    SqlClient writer = logIn(user, 2);
    for (int load = 0; load < RightsBasis.SETTLING_VERSIONS; load++) {
      administrator.run("INSERT INTO fed VALUES (0)");
    }
    writer.run("BEGIN; INSERT INTO fed VALUES (1)");
    Catalog ofWriter = cluster.gateway(2).catalog();
    TestCluster.await(() -> ofWriter.presumeRights(_ -> {}).isPresent());

    administrator.run(change);

    if (failure == null) {
      writer.run("COMMIT");
    } else {
      assertFails(failure, writer, "COMMIT");
    }
    assertThat(administrator.run("SELECT sum(n) FROM fed"))
        .containsExactly(failure == null ? "1" : "0");
  }
}
