package org.geoquilt.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.DriverManager;
import org.geoquilt.KnownBug;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Earlier releases recorded less of a labelled load, so the tables must tell what they can. */
class EarlierLabelsTest {
  private static final String LABEL = "SET geoquilt.load_label = 'notes'; ";
  private static final String NOTES =
      "INSERT INTO notes VALUES (1, 'one'), (2, 'two'), (3, 'three')";

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({"release-0.1, 3", "release-0.2, 1"})
  @Tag("slow")
  void onlyARetrySucceeds(String release, int coordinators) throws Exception {
    new StoredRelease(release).unpackInto(directory);
    try (TestCluster cluster = new TestCluster(directory, coordinators, 4);
        SqlClient loader = logIn(cluster, "geoquilt")) {
      loader.run("CREATE TABLE counts AS SELECT 0 AS n");
      for (String other :
          new String[] {
            "INSERT INTO counts VALUES (7), (8), (9)",
            "INSERT INTO areas (id) VALUES (7), (8), (9)",
            "TRUNCATE notes; " + NOTES,
            NOTES + "; CREATE TABLE made (n int)",
            NOTES + "; DROP TABLE rivers"
          }) {
        assertThat(loader.failure(LABEL + other)).as(other).isEqualTo("42710");
      }

      loader.run("CREATE USER carol PASSWORD '" + StoredRelease.PASSWORD + "' IN ROLE loader");
      try (SqlClient carol = logIn(cluster, "carol")) {
        assertThat(carol.failure(LABEL + NOTES)).isEqualTo("42710");

        loader.run(LABEL + "BEGIN; INSERT INTO counts VALUES (1)");
        carol.run("DROP TABLE counts");
        assertThat(loader.failure(NOTES)).as("a conflict, which passes").isEqualTo("40001");
        loader.run("ROLLBACK");
      }

      loader.run("DROP MATERIALIZED VIEW frozen, unfilled");
      loader.run("ALTER TABLE notes ALTER n TYPE bigint; TRUNCATE notes");
      loader.run(LABEL + NOTES);
      assertThat(loader.run("TABLE notes")).isEmpty();

      loader.run("DROP TABLE notes; CREATE TABLE notes AS SELECT 0 AS n, 'nought'::text AS note");
      assertThat(loader.failure(LABEL + NOTES)).isEqualTo("42710");
    }
  }

  @Test
  @Tag("slow")
  @KnownBug(name = "label-of-release-0.1", failsWith = "as many other rows")
  void asManyOtherRowsForTheSameTableAreNoRetry() throws Exception {
    StoredRelease.FIRST.unpackInto(directory);
    try (TestCluster cluster = new TestCluster(directory, 3, 4);
        SqlClient loader = logIn(cluster, "geoquilt")) {
      assertThatThrownBy(
              () -> loader.run(LABEL + "INSERT INTO notes (n) VALUES (7), (8), (9)"),
              "as many other rows")
          .hasFieldOrPropertyWithValue("SQLState", "42710");
    }
  }

  private static SqlClient logIn(TestCluster cluster, String user) throws Exception {
    String url =
        "jdbc:postgresql://127.0.0.1:" + cluster.port(1) + "/geoquilt?preferQueryMode=simple";
    return new SqlClient(DriverManager.getConnection(url, user, StoredRelease.PASSWORD));
  }
}
