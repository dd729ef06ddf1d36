package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.geoquilt.cluster.lock.ForgetfulKeeper;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  void aHeldCursorSeesTheWritesOfItsTransactionAndOutlivesThem() throws SQLException {
    try (SqlClient ann = new SqlClient(CLUSTER.connect())) {
      ann.run("CREATE TABLE own AS SELECT n FROM numbers; COMMIT");
      ann.run("BEGIN; UPDATE own SET n = -n; SAVEPOINT s");
      ann.run("DECLARE undone CURSOR WITH HOLD FOR TABLE own; ROLLBACK TO s");
      ann.run("DECLARE begun CURSOR WITH HOLD FOR SELECT n FROM own ORDER BY n");
      ann.run("DECLARE unread CURSOR WITH HOLD FOR SELECT min(n) FROM own");
      assertThat(ann.run("FETCH 1 begun")).containsExactly("-19999");
      ann.run("DROP TABLE own; COMMIT");
      assertThat(
              ann.run(
                  "SELECT id FROM system.queries WHERE state = 'running' AND sql ~ '^DECLARE.*own'"))
          .isEmpty();
      assertThat(ann.run("FETCH 0 begun")).containsExactly("-19999");
      assertThat(ann.run("FETCH ALL begun")).hasSize(19_999).startsWith("-19998").endsWith("0");
      assertThat(ann.run("FETCH ALL unread")).containsExactly("-19999");
      assertThat(ann.failure("FETCH undone")).isEqualTo("34000");

      ann.run("BEGIN ISOLATION LEVEL REPEATABLE READ");
      ann.run("DECLARE repeatable CURSOR WITH HOLD FOR SELECT n FROM numbers; COMMIT");
      assertThat(ann.run("FETCH ALL repeatable")).hasSize(20_000);
    }
  }

  @Test
  void aHeldCursorFailsTheCommitByItsValuesButNotByItsSize() throws SQLException {
    try (SqlClient ann = new SqlClient(CLUSTER.connect())) {
      String begin = "BEGIN; CREATE TABLE made AS TABLE numbers; DECLARE c CURSOR WITH HOLD FOR ";
      ann.run(begin + "SELECT 1 / n FROM made");
      assertThat(ann.failure("COMMIT")).isEqualTo("22012");
      ann.run(begin + "SELECT repeat(n::text, 20) FROM made, generate_series(1, 50); COMMIT");
      assertThat(ann.run("FETCH 5 c")).hasSize(5);
      assertThat(ann.failure("MOVE ALL c")).isEqualTo("53200");
      ann.run("DROP TABLE made");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCommitAfterTheRollbackOfAFailedReadFails(boolean writesAlone) throws SQLException {
    try (SqlClient qgis = new SqlClient(CLUSTER.connect());
        SqlClient bob = new SqlClient(CLUSTER.connect());
        ForgetfulKeeper _ = ForgetfulKeeper.takeOver(CLUSTER)) {
      bob.run("CREATE TABLE edited AS SELECT 1 AS n");
      qgis.run("BEGIN; SAVEPOINT s; UPDATE edited SET n = 2");
      bob.run("UPDATE edited SET n = 3");
      assertThat(qgis.failure("DECLARE c CURSOR WITH HOLD FOR TABLE edited")).isEqualTo("40001");
      qgis.run("ROLLBACK");
      if (writesAlone) {
        qgis.run("UPDATE edited SET n = 4");
      }
      assertThat(qgis.failure("SAVEPOINT s")).isEqualTo("25P01");
      qgis.run("ROLLBACK");
      assertThat(qgis.failure("UPDATE edited SET n = 5")).isEqualTo("40000");
      assertThat(qgis.run("TABLE edited")).containsExactly(writesAlone ? "4" : "3");
      assertThat(qgis.failure("COMMIT")).isEqualTo("40000");
      qgis.run("BEGIN; COMMIT; DROP TABLE edited; COMMIT");
    }
  }

  @Test
  void aRowKeepsItsNumberWhereverTheCursorHasBeen() throws SQLException {
    try (SqlClient ann = new SqlClient(CLUSTER.connect())) {
      ann.run("BEGIN; CREATE TEMP TABLE mixed AS TABLE numbers");
      ann.run("DECLARE c CURSOR WITH HOLD FOR SELECT n, random() FROM mixed");
      List<String> ahead = ann.run("FETCH ABSOLUTE 9000 c");
      assertThat(ann.run("FETCH ABSOLUTE 0 c")).isEmpty();
      assertThat(ann.run("FETCH 0 c")).isEmpty();
      ann.run("DROP TABLE mixed; COMMIT");
      List<String> all = ann.run("FETCH ALL c");
      assertThat(all).hasSize(20_000).doesNotHaveDuplicates();
      assertThat(ahead).containsExactly(all.get(8999));
      for (int row : List.of(20_000, 1, 1, 8193, 8192, 19_999, 3, 4)) {
        assertThat(ann.run("FETCH ABSOLUTE " + row + " IN c")).containsExactly(all.get(row - 1));
        assertThat(ann.run("FETCH 0 c")).containsExactly(all.get(row - 1));
        assertThat(ann.run("FETCH 2 c")).isEqualTo(all.subList(row, Math.min(row + 2, all.size())));
      }
      assertThat(ann.run("FETCH ABSOLUTE 20001 c")).isEmpty();
      assertThat(ann.run("FETCH 0 c")).isEmpty();
    }
  }

  @Test
  void aCursorGoesBackOnlyToRowsThatItHasKept() throws SQLException {
    try (SqlClient ann = new SqlClient(CLUSTER.connect())) {
      ann.run("DECLARE long CURSOR WITH HOLD FOR SELECT generate_series(1, 3000000)");
      assertThat(ann.run("FETCH ABSOLUTE 2999000 long")).containsExactly("2999000");
      assertThat(ann.run("FETCH 1 long")).containsExactly("2999001");
      assertThat(ann.failure("MOVE ABSOLUTE 0 long")).isEqualTo("0A000");
      ann.run("DECLARE c NO SCROLL CURSOR WITH HOLD FOR SELECT generate_series(1, 5)");
      assertThat(ann.run("FETCH ABSOLUTE 3 c")).containsExactly("3");
      assertThat(ann.failure("FETCH ABSOLUTE 2 c")).isEqualTo("0A000");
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
