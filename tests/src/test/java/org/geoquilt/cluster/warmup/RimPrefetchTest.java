package org.geoquilt.cluster.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.geoquilt.node.FreePorts;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The workers here hold enough rows to warm up, which those of most tests do not. */
@Tag("slow")
class RimPrefetchTest {
  private static final int WORKERS = 6;
  private static final String CHAIN =
      """
      SELECT count(*) || ' ' || sum(a.i + 7 * b.i + 31 * c.i) FROM plots a
      JOIN ponds b ON ST_Intersects(a.g, b.g) JOIN woods c ON ST_Intersects(b.g, c.g)
      """;

  @Test
  void testFirstJoinAfterLargeLoadFindsRimsAndTheirIndexes() throws SQLException {
    try (TestCluster cluster = clusterThatWarmsUp();
        SqlClient analyst = new SqlClient(cluster.connect())) {
      load(cluster, analyst);
      assertRimsAreCopied(cluster);
      analyst.run("SET geoquilt.even_shares = on");

      assertThat(methods(analyst)).contains("join index").doesNotContain("tree search");
      assertSameWithoutRims(analyst);

      change(analyst, 3);
      assertSameWithoutRims(analyst);
    }
  }

  /** The workers come back without a warm-up, so only their files can give them rims. */
  @Test
  void testRimsComeBackFromFilesAndCatchUp() throws SQLException {
    try (TestCluster cluster = clusterThatWarmsUp();
        SqlClient analyst = new SqlClient(cluster.connect())) {
      load(cluster, analyst);
      List<String> workers =
          IntStream.rangeClosed(1, WORKERS).mapToObj("worker-%d"::formatted).toList();
      for (String worker : workers) {
        File rims = cluster.directory(worker).resolve("rims").toFile();
        TestCluster.await(
            () -> rims.exists() && rims.list((_, name) -> name.endsWith(".rim")).length == 3);
      }
      for (int round = 0; round < 2; round++) {
        change(analyst, 3 + 2 * round);
        List<String> answer = analyst.run(CHAIN);
        workers.forEach(cluster::kill);
        skippingWarmUps(
            true,
            () ->
                workers.stream()
                    .map(name -> cluster.begin(name, false))
                    .map(CompletableFuture::join)
                    .toList());
        for (String worker : workers) {
          InetSocketAddress monitor = monitorOf(cluster, worker);
          TestCluster.await(() -> metric(monitor, "rim_bytes") > 0);
        }

        assertThat(analyst.run(CHAIN)).isEqualTo(answer);
        assertSameWithoutRims(analyst);
      }
    }
  }

  private static void change(SqlClient analyst, int step) throws SQLException {
    analyst.run("DELETE FROM ponds WHERE i % " + step + " = 0");
    analyst.run("INSERT INTO woods SELECT -i, ST_Translate(g, 0.3, 0.2) FROM woods");
  }

  private static void load(TestCluster cluster, SqlClient analyst) throws SQLException {
    createSquares(analyst, "new_plots", 100, 0.4);
    createSquares(analyst, "new_ponds", 50, 0.9);
    createSquares(analyst, "new_woods", 30, 1.3);
    cluster.catalog().setMinTiles(64);
    analyst.run("CALL system.rebalance()");
    analyst.run(
        """
          CREATE TABLE new_dots AS
          SELECT i, md5(i::text) AS name, ST_Point((i % 1000 + 0.5) / 20, (i / 1000 + 0.5) / 16) AS g
          FROM generate_series(0, 799999) i
          """);
    for (String table : List.of("plots", "ponds", "woods", "dots")) {
      analyst.run("CREATE TABLE %1$s (LIKE new_%1$s)".formatted(table));
    }
    analyst.run(
        "CALL system.append('new_plots', 'plots', 'new_ponds', 'ponds',"
            + " 'new_woods', 'woods', 'new_dots', 'dots')");
  }

  /** The quick tests skip every warm-up. A worker looks at that property as it starts. */
  private static TestCluster clusterThatWarmsUp() {
    return skippingWarmUps(false, () -> new TestCluster(WORKERS));
  }

  private static <T> T skippingWarmUps(boolean skips, Supplier<T> start) {
    String usual = System.getProperty(WorkerWarmUp.SKIP_PROPERTY, "false");
    System.setProperty(WorkerWarmUp.SKIP_PROPERTY, String.valueOf(skips));
    try {
      return start.get();
    } finally {
      System.setProperty(WorkerWarmUp.SKIP_PROPERTY, usual);
    }
  }

  private static void assertRimsAreCopied(TestCluster cluster) {
    long published =
        cluster.catalog().latest().tables().stream()
            .mapToLong(table -> table.log().version())
            .max()
            .orElseThrow();
    for (int worker = 1; worker <= WORKERS; worker++) {
      assertThat(metric(monitorOf(cluster, "worker-" + worker), "rims_prefetched_version"))
          .isGreaterThanOrEqualTo((double) published);
    }
  }

  private static InetSocketAddress monitorOf(TestCluster cluster, String worker) {
    InetSocketAddress address = FreePorts.onLoopback(FreePorts.take(1));
    cluster.node(worker).serveMonitor(address);
    return address;
  }

  private static double metric(InetSocketAddress monitor, String name) {
    String url = "http://%s:%d/metrics".formatted(monitor.getHostString(), monitor.getPort());
    try (InputStream page = URI.create(url).toURL().openStream()) {
      return Pattern.compile("(?m)^geoquilt_" + name + " (.*)")
          .matcher(new String(page.readAllBytes(), UTF_8))
          .results()
          .mapToDouble(found -> Double.parseDouble(found.group(1)))
          .findFirst()
          .orElseThrow();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void createSquares(SqlClient client, String table, int aSide, double radius)
      throws SQLException {
    client.run(
        """
        CREATE TABLE %1$s AS
        SELECT i, ST_Expand(ST_Point(i %% %2$d * 50.0 / %2$d, i / %2$d * 50.0 / %2$d), %3$s) AS g
        FROM generate_series(0, %2$d * %2$d - 1) i
        """
            .formatted(table, aSide, radius));
  }

  private static void assertSameWithoutRims(SqlClient analyst) throws SQLException {
    List<String> answer = analyst.run(CHAIN);
    analyst.run("SET geoquilt.use_rims = off");
    assertThat(methods(analyst)).contains("tree search");
    assertThat(analyst.run(CHAIN)).isEqualTo(answer);
    analyst.run("RESET geoquilt.use_rims");
  }

  /** A shape that crosses the border without a rim is searched for, here and next door. */
  private static String methods(SqlClient analyst) throws SQLException {
    return String.join("\n", analyst.run("EXPLAIN ANALYZE " + CHAIN));
  }
}
