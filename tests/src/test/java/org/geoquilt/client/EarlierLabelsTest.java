package org.geoquilt.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.stream.Stream;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the labels and producers of earlier releases, which recorded less about them. */
class EarlierLabelsTest {
  @TempDir Path directory;

  /** Writes a backup of one empty table, with these fields for its labels. */
  private Path backupWith(int format, String labels) throws IOException {
    String content =
        ("{'definitions':[{'kind':'table','name':'t','sql':'CREATE TABLE t (n int)'}],"
                + labels
                + "}")
            .replace('\'', '"');
    Files.writeString(
        directory.resolve("manifest.json"),
        "{\"format\":%d,\"sha256\":\"%s\",\"backup\":%s}"
            .formatted(format, Hashing.sha256().hashString(content, UTF_8), content));
    return directory;
  }

  private static TestCluster restored(Path backup) throws Exception {
    TestCluster cluster = new TestCluster(1);
    try (SqlClient admin = new SqlClient(cluster.connect())) {
      admin.run(
          "CREATE USER ann PASSWORD 'secret' IN ROLE loader; CREATE USER bob PASSWORD 'secret' IN ROLE loader");
      admin.run("CREATE USER guest PASSWORD 'secret'");
      new RoundTrip(cluster, admin).restore(backup);
      admin.run("GRANT INSERT ON t TO guest");
      admin.run("CREATE USER newcomer PASSWORD 'secret' IN ROLE loader");
    }
    return cluster;
  }

  /** Returns the SQLSTATE of a load, or "stored". */
  private static String load(TestCluster cluster, String user, String label) {
    try (SqlClient feed =
        new SqlClient(
            DriverManager.getConnection(cluster.url(1) + "&user=" + user + "&password=secret"))) {
      feed.run("SET geoquilt.load_label = '" + label + "'; INSERT INTO t VALUES (1)");
      return "stored";
    } catch (SQLException refusal) {
      return refusal.getSQLState();
    }
  }

  @Test
  void testLabelWithoutAUserIsStoredOnlyForThoseWhoCouldHaveSentIt() throws Exception {
    try (TestCluster cluster = restored(backupWith(1, "'labels':['june']"))) {
      assertThat(load(cluster, "ann", "june")).isEqualTo("23G01");
      assertThat(load(cluster, "guest", "june")).isEqualTo("42710");
      assertThat(load(cluster, "newcomer", "june")).isEqualTo("42710");
    }
  }

  @Test
  void testProducerWithoutAUserGetsThatOfItsLastLoad() throws Exception {
    String loads =
        "'loads':[{'label':'producer:p:2'},{'label':'producer:p:1','rows':'1','user':'bob'},"
            + "{'label':'producer:p:2','rows':'1','user':'ann'}]";
    try (TestCluster cluster = restored(backupWith(3, loads))) {
      assertThat(load(cluster, "bob", "producer:p:2")).isEqualTo("42710");
      assertThat(load(cluster, "ann", "producer:p:2")).isEqualTo("23G01");
      assertThat(load(cluster, "ann", "producer:p:3")).isEqualTo("stored");
    }
  }

  /** Before release 0.3, such a label was like any other, and said nothing of lower numbers. */
  @Test
  void testLabelThatOnlyLooksLikeAProducersStaysOneThroughTwoRestores() throws Exception {
    Path again = directory.resolve("again");
    String labels =
        "'labels':['producer:a:1','producer:a:2','producer:a:4','producer:b:0','producer:c:007']";
    try (TestCluster cluster = restored(backupWith(2, labels));
        SqlClient admin = new SqlClient(cluster.connect())) {
      admin.run("DROP USER newcomer");
      new RoundTrip(cluster, admin).backUp(again);
    }
    try (TestCluster cluster = restored(again)) {
      assertThat(
              Stream.of("a:2", "a:3", "a:4", "b:0", "c:007", "c:1")
                  .map(end -> load(cluster, "ann", "producer:" + end)))
          .containsExactly("23G01", "stored", "23G01", "23G01", "23G01", "stored");
    }
  }
}
