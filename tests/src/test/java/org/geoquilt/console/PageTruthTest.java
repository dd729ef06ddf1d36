package org.geoquilt.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What the page says of results and of other queries is true, and a gesture does one thing. */
@Tag("peers")
class PageTruthTest extends PageFixture {
  private static final String OF_MAP = "import('./map.js').then(({ map }) => %s)";

  private static CompletableFuture<String> failureOf(SqlClient client, String sql) {
    return CompletableFuture.supplyAsync(() -> client.failure(sql), Thread::startVirtualThread);
  }

  private static void awaitStopButtons(int count) {
    browser.await("document.querySelectorAll('#queries .stop').length === arguments[0]", count);
  }

  private static void chooseListed(String words) {
    browser.click("[value=cluster]");
    browser.evaluate("document.querySelector('#query-filter').value = ''");
    browser.type("#query-filter", words);
    browser.await("document.querySelectorAll('#queries tbody tr').length > 0");
    browser.evaluate("document.querySelector('#queries td.sql').click()");
    awaitIdle();
  }

  @Test
  void testRankingNeedsNoKey() throws SQLException {
    execute(
        """
        CREATE TABLE a_few AS SELECT kind, ST_MakeEnvelope(9, 49, east, 50.001, 4326) AS geom
        FROM (VALUES ('oak', 10.001), ('oak', 10.001), ('oak', 10.006), (NULL, 10.011)) v (kind, east)
        """);
    execute("GRANT SELECT ON a_few, trees TO ann");
    openAs("ann");
    assertThat(textOf("#examples [aria-pressed=true]")).isEqualTo("Rank a_few by trees");
    assertThat(execute("SELECT kind, total FROM (" + draft().replace(";", "") + ") ranked"))
        .containsExactlyInAnyOrder("|3", "oak|2", "oak|1", "oak|1");
  }

  @Test
  void testDoubleClickStopsOneQuery() throws SQLException {
    openAs(ADMINISTRATOR);
    try (SqlClient first = new SqlClient(cluster.connect());
        SqlClient second = new SqlClient(cluster.connect())) {
      var ends =
          List.of(failureOf(first, SampleTables.ENDLESS), failureOf(second, SampleTables.ENDLESS));
      browser.click("[value=cluster]");
      String click =
          "document.querySelector('#queries .stop').dispatchEvent(new MouseEvent('click', {detail: arguments[0]}))";
      awaitStopButtons(2);
      browser.evaluate(click, 1);
      awaitStopButtons(1);
      browser.evaluate(
          "void (window.fetch = ((real) => (url, ...rest) => (window.stops += url.includes('stop'), real(url, ...rest)))(fetch), window.stops = 0)");
      browser.evaluate(click, 2);
      assertThat(browser.evaluate("window.stops").asInt()).isZero();
      execute(
          "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE query LIKE 'SELECT count%'");
      assertThat(ends).map(CompletableFuture::join).containsOnly("57014");
    }
  }

  @Test
  void testUncommittedWriteThatBlocksAnotherCanBeStopped() throws SQLException {
    execute("CREATE TABLE gates AS SELECT 1 AS id");
    openAs(ADMINISTRATOR);
    try (SqlClient holder = new SqlClient(cluster.connect());
        SqlClient waiter = new SqlClient(cluster.connect())) {
      holder.run("BEGIN; UPDATE gates SET id = 2");
      for (int later = 0; later < 10; later++) {
        execute("TABLE gates");
      }
      var end = failureOf(waiter, "UPDATE gates SET id = id + 10; SELECT 1 / (id - 11) FROM gates");
      browser.click("[value=cluster]");
      awaitStopButtons(2);
      assertThat(textOf("#queries tbody tr:nth-child(2)")).contains("uncommitted");
      browser.evaluate("document.querySelectorAll('#queries .stop')[1].click()");
      assertThat(end.join()).as("it met the row as it was").isEqualTo("22012");
    }
  }

  @Test
  void testFinishedQueryWithoutAPlanHasNotFailed() throws SQLException {
    try (SqlClient client = new SqlClient(cluster.connect());
        PreparedStatement query =
            client
                .connection()
                .prepareStatement("SELECT count(*) AS given FROM plots WHERE id > ?")) {
      query.setInt(1, 3);
      query.execute();
      client.run("SELECT count(*) AS lengthy FROM plots WHERE id IN (" + "1, ".repeat(4000) + "2)");
    }
    openAs(ADMINISTRATOR);
    chooseListed("given");
    assertThat(textOf("#status")).endsWith("finished");
    chooseListed("lengthy");
    assertThat(textOf("#status")).endsWith("finished");
    assertThat(textOf("#message")).contains("only the beginning");

    openAs("bob");
    write("SELECT 'mine'");
    chooseListed("finished insufficient");
    assertThat(textOf("#status")).endsWith("finished");
    assertThat(draft()).isEqualTo("SELECT 'mine'");
  }

  @Test
  void testShapesAtTheDateLineAreFramedAndDrawn() {
    openAs("bob");
    runToEnd("SELECT 'LINESTRING(179 10, -179 11)'::geography");
    browser.await(OF_MAP.formatted("map.getBounds().getEast() - map.getBounds().getWest() < 10"));
    runToEnd("SELECT ST_Point(200, 30, 4326)");
    assertThat(textOf("#message")).isEmpty();
    browser.await(OF_MAP.formatted("Math.abs(map.getCenter().lng + 160) < 1"));
  }

  @Test
  void testLongValuesAndRastersStaySmall() {
    openAs("bob");
    runToEnd("SELECT geom, repeat(id::text, 900) FROM plots");
    assertThat(browser.evaluate("document.querySelector('#legends').offsetHeight").asInt())
        .isBetween(50, 250);
    runToEnd(
        "SELECT '0100000000"
            + "000000000000F03F".repeat(2)
            + "00".repeat(36)
            + "2C01C800'::raster");
    assertThat(textOf("#rows td")).isEqualTo("Raster, 300 by 200 pixels, 0 bands");
  }

  @Test
  void testSurveyGoesWithItsGateway() {
    openAs(ADMINISTRATOR);
    browser.click("[value=cluster]");
    browser.awaitText("#workers", "worker-1");
    browser.whileOffline(() -> TestCluster.await(() -> !textOf("#workers").contains("worker-1")));
    browser.awaitText("#workers", "worker-1");
  }
}
