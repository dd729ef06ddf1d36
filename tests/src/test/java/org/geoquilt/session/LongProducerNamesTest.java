package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Checks that the most producers with the longest names can still be listed, as a backup needs. */
@Tag("slow")
class LongProducerNamesTest {
  @Test
  void testAllProducersAreListed() throws SQLException {
    try (TestCluster cluster = new TestCluster(1);
        SqlClient sql = new SqlClient(cluster.connect())) {
      String deer = Character.toString(0x1F98C).repeat(185);
      for (List<Integer> some : Lists.partition(IntStream.range(0, 10_000).boxed().toList(), 500)) {
        sql.run(
            some.stream()
                .map(number -> "'producer:" + deer + number + ":1', '', '', '', '{}'")
                .collect(Collectors.joining(", ", "CALL system.restore_labels(", ")")));
      }
      assertThat(sql.run("SELECT count(*) FROM system.producers")).containsExactly("10000");
    }
  }
}
