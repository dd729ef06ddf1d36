package org.geoquilt.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.geoquilt.node.TestCluster;
import org.geoquilt.peers.Postgis;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("peers")
class QueriesAgainstPostgisTest {
  private static final int FIRST_SEED = Integer.getInteger("firstSeed", 0);
  private static final int SEEDS = Integer.getInteger("seeds", 3);
  private static final int QUERIES_PER_SEED = 100;

  /** The first sends these small tables down the paths of large ones. */
  private static final List<Integer> GATHER_ROWS = List.of(0, 1 << 18);

  /** Longer ones can take many seconds each. */
  private static final int MAX_LENGTH = 1200;

  /** To record the answers to new statements, copy the files that this writes. */
  @Test
  void transcriptsHoldWhatPostgisAnswers() throws SQLException, IOException {
    Path recorded = Files.createDirectories(Path.of("target", "transcripts"));
    try (Postgis postgis = new Postgis();
        Connection connection = postgis.connect()) {
      Transcript.createTables(connection);
      for (String name : Transcript.NAMES) {
        Transcript answers = Transcript.read(name).replay(connection);
        Files.writeString(recorded.resolve(name + ".sql"), answers.text());
        assertThat(Transcript.read(name).exchanges()).isEqualTo(answers.exchanges());
      }
    }
  }

  @Test
  void randomQueriesAgree() throws SQLException {
    try (Postgis postgis = new Postgis();
        TestCluster cluster = new TestCluster(3);
        SqlClient reference = new SqlClient(postgis.connect());
        SqlClient analyst = new SqlClient(cluster.connect())) {
      for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
        compare(seed, reference, analyst);
      }
    }
  }

  private static void compare(int seed, SqlClient reference, SqlClient analyst)
      throws SQLException {
    RandomQueries queries = new RandomQueries(seed);
    String tables = "DROP TABLE IF EXISTS t0, t1, t2;" + queries.tables();
    reference.run(tables);
    analyst.run(tables);
    for (int i = 0; i < QUERIES_PER_SEED; i++) {
      String query = queries.next();
      String expected =
          query.length() > MAX_LENGTH ? null : Transcript.answer(reference.connection(), query);
      if (expected != null && !expected.equals("error 0A000")) {
        for (int limit : GATHER_ROWS) {
          analyst.run("SET geoquilt.gather_rows = " + limit);
          String answer = Transcript.answer(analyst.connection(), query);
          // Some subqueries run the query around them twice, and so are refused beside random().
          if (!query.contains("random()") || !answer.equals("error 0A000")) {
            assertThat(answer)
                .as("seed %d, gather_rows %d: %s", seed, limit, query)
                .isEqualTo(expected);
          }
        }
      }
    }
  }
}
