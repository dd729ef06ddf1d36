package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class CursorsTest {
  private static final TestCluster CLUSTER = new TestCluster(2);
  private static final String HASTY = "SET LOCAL statement_timeout = 500; ";

  @BeforeAll
  static void load() throws SQLException {
    try (SqlClient loader = new SqlClient(CLUSTER.connect())) {
      loader.createNumbers();
    }
  }

  @AfterAll
  static void stop() {
    CLUSTER.close();
  }

  @Test
  void aHeldCursorOutlivesTheTimeoutOfAnotherStatement() throws SQLException {
    try (SqlClient ann = new SqlClient(CLUSTER.connect())) {
      ann.run("DECLARE unread CURSOR WITH HOLD FOR SELECT count(*) FROM numbers");
      ann.run("DECLARE begun CURSOR WITH HOLD FOR SELECT n FROM numbers");
      assertThat(ann.run("FETCH 1 begun")).hasSize(1);
      assertThat(ann.failure(HASTY + SqlClient.ENDLESS)).isEqualTo("57014");
      assertThat(ann.run("FETCH ALL unread")).containsExactly("20000");
      assertThat(ann.run("FETCH ALL begun")).hasSize(19_999);
    }
  }

  @Test
  void aHeldCursorWhoseFetchFailedSkipsNoRows() throws SQLException {
    try (SqlClient ann = new SqlClient(CLUSTER.connect())) {
      ann.run("DECLARE endless CURSOR WITH HOLD FOR " + SqlClient.ENDLESS);
      assertThat(ann.failure(HASTY + "FETCH 1 endless")).isEqualTo("57014");
      // On a slow machine the time may have run out before the FETCH began.
      TestCluster.await(() -> ann.failure(HASTY + "FETCH 1 endless").equals("34000"));
    }
  }

  @Test
  void fetchingZeroGivesTheCurrentRowAgain() throws SQLException {
    try (SqlClient ann = new SqlClient(CLUSTER.connect())) {
      ann.run("BEGIN; DECLARE few SCROLL CURSOR FOR SELECT n FROM numbers WHERE n < 3 ORDER BY n");
      assertThat(ann.run("FETCH 0 few")).isEmpty();
      assertThat(ann.run("FETCH 2 few")).containsExactly("0", "1");
      assertThat(ann.run("FETCH 0 few")).containsExactly("1");
      ann.run("MOVE 1 few");
      assertThat(ann.run("FETCH FORWARD 0 few")).containsExactly("2");
      assertThat(ann.run("FETCH 1 few")).isEmpty();
      assertThat(ann.run("FETCH 0 few")).isEmpty();
    }
  }
}
