package org.geoquilt.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.DriverManager;
import java.util.List;
import java.util.Optional;
import org.geoquilt.KnownBug;
import org.geoquilt.metadata.EarlierRecords;
import org.geoquilt.metadata.zookeeper.ZooKeeperStore;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Earlier releases recorded less of a labelled load, so the tables must tell what they can. */
class EarlierLabelsTest {
  private static final String LABEL = "SET geoquilt.load_label = 'notes'; ";
  private static final String NOTES =
      "INSERT INTO notes VALUES (1, 'one'), (2, 'two'), (3, 'three')";
  private static final String WEST =
      """
      SET geoquilt.load_label = 'west/1';
      INSERT INTO spots (geom, kind) SELECT ST_Point(x, y), 'west'
        FROM generate_series(-10, -1) x, generate_series(-10, 10) y ORDER BY x, y""";
  private static final String TWO_TABLES =
      """
      SET geoquilt.load_label = 'two';
      INSERT INTO notes (n) VALUES (0); TRUNCATE areas; INSERT INTO areas (id) VALUES (7)""";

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
      if (release.equals("release-0.1")) {
        // With nothing to compare, one that would leave the table empty is not taken on trust.
        assertThat(loader.failure(LABEL + NOTES.replace("two", "TWO"))).isEqualTo("55000");
        assertThat(loader.failure(LABEL + NOTES)).isEqualTo("55000");
        resend(loader, LABEL + NOTES + "; DELETE FROM notes"); // As for a staging table.
      } else {
        resend(loader, LABEL + NOTES);
      }
      assertThat(loader.run("TABLE notes")).isEmpty();
      loader.run("INSERT INTO notes VALUES (4, 'four')");
      resend(loader, LABEL + NOTES);
      assertThat(loader.run("SELECT n FROM notes")).containsExactly("4");
      if (release.equals("release-0.1")) {
        loader.run("CREATE TABLE staged (n int)");
        assertThat(loader.failure(LABEL + NOTES + "; TRUNCATE staged")).isEqualTo("55000");
      }

      loader.run("DROP TABLE notes; CREATE TABLE notes AS SELECT 0 AS n, 'nought'::text AS note");
      assertThat(loader.failure(LABEL + NOTES)).isEqualTo("42710");
    }
  }

  @ParameterizedTest
  @CsvSource({"release-0.1, 3, 55000", "release-0.2, 1, 42710"})
  @Tag("slow")
  void whatTheRecordCannotTellTheRowsDo(String release, int coordinators, String refusal)
      throws Exception {
    new StoredRelease(release).unpackInto(directory);
    try (TestCluster cluster = new TestCluster(directory, coordinators, 4);
        SqlClient loader = logIn(cluster, "geoquilt")) {
      for (String other :
          List.of(
              "INSERT INTO notes (n) VALUES (7), (8), (9)",
              NOTES.replace("two", "TWO"),
              "UPDATE notes SET note = 'none'")) {
        assertThat(loader.failure(LABEL + other)).as(other).isEqualTo(refusal);
      }
      assertThat(loader.failure(LABEL + NOTES + "; ALTER TABLE notes ALTER n SET DEFAULT 0"))
          .isEqualTo("55000");

      if (release.equals("release-0.1")) {
        // With serial numbers, into a table of which some rows were deleted and updated since.
        resend(loader, WEST);
        assertThat(loader.failure(WEST.replace("'west'", "'wild'"))).isEqualTo(refusal);
      }

      loader.run("INSERT INTO notes VALUES (4, 'four'); DELETE FROM notes WHERE n = 1");
      resend(loader, LABEL + NOTES);
      assertThat(loader.run("SELECT n FROM notes ORDER BY n")).containsExactly("2", "3", "4");

      // None of these rows has the label's id, as after an UPDATE whose tombstones took that.
      loader.run("UPDATE notes SET note = 'new'; INSERT INTO notes VALUES (5, 'five')");
      assertThat(loader.failure(LABEL + "UPDATE notes SET note = 'newer' WHERE n < 5"))
          .isEqualTo(refusal);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE z (n int); INSERT INTO z VALUES (%d), (5), (6);"
            + " INSERT INTO notes (n) TABLE z; DROP TABLE z",
        "CREATE TEMP TABLE z (n int); INSERT INTO z VALUES (%d), (9);"
            + " INSERT INTO notes (n) SELECT min(n) FROM z"
      })
  @Tag("slow")
  void rowsThatCameThroughATableThatDoesNotLastMustAllBeStored(String load) throws Exception {
    StoredRelease.FIRST.unpackInto(directory);
    try (TestCluster cluster = new TestCluster(directory, 3, 4);
        SqlClient loader = logIn(cluster, "geoquilt")) {
      // As after such a load, none of them has the label's id.
      loader.run("TRUNCATE notes; INSERT INTO notes (n) VALUES (4), (5), (6)");
      assertThat(loader.failure(LABEL + load.formatted(7))).isEqualTo("55000");
      resend(loader, LABEL + load.formatted(4));
      assertThat(loader.run("SELECT n FROM notes ORDER BY n")).containsExactly("4", "5", "6");
    }
  }

  @Test
  @Tag("slow")
  void soDoDeletedRowsUntilAMergeTakesThem() throws Exception {
    StoredRelease.FIRST.unpackInto(directory);
    try (TestCluster cluster = new TestCluster(directory, 3, 4);
        SqlClient loader = logIn(cluster, "geoquilt");
        SqlClient keeper = logIn(cluster, "geoquilt")) {
      keeper.run("BEGIN; TRUNCATE notes"); // Keeps the table from being merged.
      loader.run("INSERT INTO notes VALUES (4, 'four')");
      loader.run("DELETE FROM notes WHERE n < 4");
      assertThat(loader.failure(LABEL + NOTES.replace("two", "TWO"))).isEqualTo("55000");
      resend(loader, LABEL + NOTES);
      assertThat(loader.run("SELECT n FROM notes")).containsExactly("4");
    }
  }

  @Test
  @Tag("slow")
  @KnownBug(name = "label-of-release-0.1", failsWith = "as many other rows")
  void norAreAsManyOtherRowsARetryOnceTheFirstAreGone() throws Exception {
    StoredRelease.FIRST.unpackInto(directory);
    try (TestCluster cluster = new TestCluster(directory, 3, 4);
        SqlClient loader = logIn(cluster, "geoquilt")) {
      loader.run("TRUNCATE notes; INSERT INTO notes VALUES (4, 'four')");
      assertThatThrownBy(
              () -> loader.run(LABEL + "INSERT INTO notes (n) VALUES (7), (8), (9)"),
              "as many other rows")
          .hasFieldOrPropertyWithValue("SQLState", "55000");
    }
  }

  @Test
  @Tag("slow")
  void aSecondTableThatOnlyTheLoadHasTruncatedIsCompared() throws Exception {
    StoredRelease.FIRST.unpackInto(directory);
    try (TestCluster cluster = new TestCluster(directory, 3, 4);
        SqlClient loader = logIn(cluster, "geoquilt")) {
      commitAsTheFirstRelease(cluster, loader);
      assertThat(loader.failure(TWO_TABLES.replace("(7)", "(8)"))).isEqualTo("55000");
      resend(loader, TWO_TABLES);
      loader.run("TRUNCATE areas; INSERT INTO areas (id) VALUES (9)");
      assertThat(loader.failure(TWO_TABLES.replace("(7)", "(8)"))).isEqualTo("55000");
      assertThat(loader.failure(TWO_TABLES))
          .as("which cannot be told from that")
          .isEqualTo("55000");
      assertThat(loader.run("SELECT id FROM areas")).containsExactly("9");
    }
  }

  @Test
  @Tag("slow")
  void soIsOneThatHadLostRowsBefore() throws Exception {
    StoredRelease.FIRST.unpackInto(directory);
    try (TestCluster cluster = new TestCluster(directory, 3, 4);
        SqlClient loader = logIn(cluster, "geoquilt")) {
      loader.run("TRUNCATE areas");
      commitAsTheFirstRelease(cluster, loader);
      assertThatThrownBy(
              () -> loader.run(TWO_TABLES.replace("(7)", "(8)")), "other rows for the second table")
          .hasFieldOrPropertyWithValue("SQLState", "55000");
      resend(loader, TWO_TABLES);
    }
  }

  /** The session then goes on to other work. */
  private static void resend(SqlClient loader, String load) throws Exception {
    loader.run(load);
    loader.run("RESET geoquilt.load_label");
  }

  private static void commitAsTheFirstRelease(TestCluster cluster, SqlClient loader)
      throws Exception {
    loader.run(TWO_TABLES);
    try (ZooKeeperStore store =
        new ZooKeeperStore(
            cluster.ensemble().servers(), ZooKeeperStore.USUAL_TIMEOUT, Optional.empty())) {
      EarlierRecords.keepOnlyTheCount(store, "two");
    }
  }

  private static SqlClient logIn(TestCluster cluster, String user) throws Exception {
    String url =
        "jdbc:postgresql://127.0.0.1:" + cluster.port(1) + "/geoquilt?preferQueryMode=simple";
    return new SqlClient(DriverManager.getConnection(url, user, StoredRelease.PASSWORD));
  }
}
