package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.Test;

/** Checks who can read a copy that {@code system.restore_table} has made. */
class RestoredCopyTest {
  @Test
  void testLoadersCopyShowsNoHiddenRowToOtherLoaders() throws SQLException {
    try (HistoryFixture history = new HistoryFixture(new TestCluster(1))) {
      String version =
          history.commit(
              "CREATE ROLE leo IN ROLE loader; CREATE ROLE lia IN ROLE loader",
              "CREATE TABLE nests AS SELECT 'eagle' AS species",
              "ALTER TABLE nests OWNER TO leo; ALTER TABLE nests ENABLE ROW LEVEL SECURITY");
      history.commit(
          "SET ROLE leo",
          "CALL system.restore_table('nests', " + version + ", 'copy')",
          "RESET ROLE");

      assertThat(history.readAs("leo", "", "TABLE copy")).containsExactly("eagle");
      assertThat(history.readAs("lia", "", "TABLE copy")).isEmpty();
    }
  }
}
