package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.time.Instant;
import org.geoquilt.metadata.HistoryNotes;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.Test;

/** Checks that a client of any gateway can learn that history was given up early. */
class ShortenedHistoryTest {
  @Test
  void testEarlyLossShowsInSystemHistory() throws SQLException {
    try (HistoryFixture history = new HistoryFixture(new TestCluster(1))) {
      String query = "SELECT extract(epoch FROM shortened_at)::bigint FROM system.history";
      assertThat(history.admin().run(query)).containsExactly("");
      Instant now = Instant.now();
      new HistoryNotes(history.cluster().catalog()).noteShortened(now);

      assertThat(history.admin().run(query)).containsExactly(Long.toString(now.getEpochSecond()));
    }
  }
}
