package org.geoquilt.peers.changes;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.geoquilt.node.TestCluster;
import org.geoquilt.peers.Postgis;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The properties {@code firstSeed}, {@code scripts} and {@code steps} make a longer run. */
@Tag("peers")
class RandomChangesTest {
  private static final int WORKERS = 6;
  private static final String PROBES =
      """
      CREATE TABLE IF NOT EXISTS probes AS
      SELECT x * 1000 + y AS id, CASE WHEN (x + y) % 2 = 0 THEN ST_MakePoint(x, y)
        ELSE ST_MakeEnvelope(x, y, x + 9, y + 9) END AS geom
      FROM generate_series(-90, 90, 15) x, generate_series(-60, 60, 15) y""";

  @Test
  void bothSystemsEndUpWithTheSameRows(@TempDir Path scratch) throws Exception {
    Multiset<String> tally = TreeMultiset.create();
    List<String> failures = new ArrayList<>();
    try (TestCluster cluster = new TestCluster(WORKERS);
        Postgis postgis = new Postgis();
        SqlClient ours = new SqlClient(cluster.connect());
        SqlClient rival = new SqlClient(cluster.connect());
        SqlClient theirs = new SqlClient(postgis.connect())) {
      Script.Stage stage =
          new Script.Stage(
              cluster, WORKERS, new Side(ours), new Side(rival), new Side(theirs), scratch);
      cluster.catalog().setMinTiles(64);
      theirs.run(PROBES);
      long first = Long.getLong("firstSeed", 0);
      for (long seed = first; seed < first + Long.getLong("scripts", 1); seed++) {
        List.of(stage.ours(), stage.rival(), stage.postgis()).forEach(side -> side.run("ROLLBACK"));
        ours.run(PROBES);
        try {
          new Script(seed, stage, tally).run();
        } catch (AssertionError failure) {
          failures.add("seed " + seed + ": " + failure.getMessage());
        }
      }
    }
    System.out.println(tally);
    assertThat(failures).isEmpty();
  }
}
