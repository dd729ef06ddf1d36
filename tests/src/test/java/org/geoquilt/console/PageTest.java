package org.geoquilt.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;

/** The page in a real browser. Each test leaves a picture in {@code target/screenshots}. */
@Tag("peers")
class PageTest extends PageFixture {
  /** WebDriver's codes for holding Control, and for Enter. */
  private static final String CONTROL_ENTER = "\uE009\uE007";

  private static final String CONTROL_SPACE = "\uE009 ";

  /** The page opens on the first example, and runs it. */
  @BeforeEach
  void open() {
    browser.open(SampleTables.url(cluster));
    logIn("geoquilt", TestCluster.PASSWORD);
    browser.awaitText("#rows", "total");
    awaitIdle();
  }

  @AfterEach
  void nothingWentWrong(TestInfo test) throws IOException {
    browser.screenshot(
        Path.of("target/screenshots", test.getTestMethod().orElseThrow().getName() + ".png"));
    browser.evaluate("sessionStorage.clear()");
    assertThat(browser.complaints()).isEmpty();
  }

  @Test
  void loggingOutAsksAgainAndAWrongPasswordIsRefused() {
    browser.click("#logout");
    logIn("geoquilt", "a guess");
    browser.awaitText("#refusal", "password authentication failed");
    assertThat(browser.complaints()).singleElement().asString().contains("401");
    assertThat(browser.evaluate("document.querySelector('#tables').textContent").asText())
        .isEmpty();
    logIn("geoquilt", TestCluster.PASSWORD);
    browser.awaitText("#tables", "trees");
  }

  @Test
  void showsAResultWithItsPlanAndDownloadsIt() throws IOException {
    browser.awaitText("#status", "36 rows");
    browser.awaitText("#legends", "Result by");
    browser.click("[value=profile]");
    browser.awaitText("#plan", "spatial join");
    browser.awaitText("#work", "worker-");
    browser.click("[value=csv]");
    Path file = downloads.resolve("result.csv");
    TestCluster.await(() -> file.toFile().length() > 0);
    assertThat(Files.readAllLines(file)).hasSize(37).startsWith("id,order,total,geom");
  }

  @Test
  void everyExampleRuns() {
    int examples = browser.evaluate("document.querySelectorAll('#examples button').length").asInt();
    for (int example = 0; example < examples; example++) {
      browser.click("#examples [value='" + example + "']");
      awaitIdle();
      browser.awaitText("#status", " row");
    }
  }

  @Test
  void drawsEveryKindOfShape() {
    run(
        """
     SELECT 'all kinds' AS name, 'GEOMETRYCOLLECTION(POINT(5 5), LINESTRING(4 4, 6 4), POLYGON((4 4, 6 4, 6 6, 4 6, 4 4)))'::geometry
     UNION ALL SELECT 'raised', 'POINT Z (4 4 1)' UNION ALL SELECT 'nowhere', 'POINT EMPTY'
     """);
    browser.awaitText("#message", "Not on the map");
    awaitOnMap("all kinds");
  }

  @Test
  void cancelsAndExplainsErrors() {
    run(SampleTables.ENDLESS);
    browser.awaitText("#status", "% · 0 rows");
    browser.click("#cancel");
    browser.awaitText("#status", "Cancelled");
    awaitIdle();
    write("");
    browser.click("#editor");
    browser.press("SELECT * FROM tre" + CONTROL_SPACE);
    browser.await(
        "document.querySelector('#editor').shadowRoot.querySelector('[aria-selected]')?.textContent === 'trees'");
    write("");
    browser.press("SELECT * FROM nowhere" + CONTROL_ENTER);
    browser.awaitText("#message", "42P01");
  }

  @Test
  void hostileNamesAndValuesStayText() {
    run("SELECT * FROM " + Quoting.nameIfNeeded(SampleTables.HOSTILE));
    browser.awaitText("#rows tbody", SampleTables.HOSTILE);
    awaitOnMap(SampleTables.HOSTILE);
    run("SELECT '%s'::int".formatted(SampleTables.HOSTILE.replace("'", "''")));
    browser.awaitText("#message", SampleTables.HOSTILE);
    browser.click("[aria-label^='Draw <img']");
    awaitOnMap("table" + SampleTables.HOSTILE);
    browser.click("[value=cluster]");
    browser.awaitText("#queries", "onerror");
    assertThat(browser.evaluate("document.images.length === 1 && !window.pwned").asBoolean())
        .isTrue();
  }

  @Test
  void drawsManyPointsAsDensity() {
    run("SELECT ST_MakeEnvelope(0, 40, 21, 59.1, 4326)");
    browser.awaitText("#rows", "Polygon, 5 points");
    awaitIdle();
    run("SELECT 'nothing to draw'");
    browser.awaitText("#rows", "nothing to draw");
    browser.click("[aria-label='Draw trees']");
    browser.awaitText("#legends", "trees in a cell");
    awaitOnMap("rows in this cell");
  }

  @Test
  void leavingStopsADownloadThatHasSentNothing() {
    browser.evaluate(
        "import('./api.js').then((api) => void api.download('left', arguments[0], 'csv').catch(() => {}))",
        SampleTables.ENDLESS + " -- left");
    awaitState("left", "running");
    browser.open(SampleTables.url(cluster) + "?again");
    awaitState("left", "cancelled");
  }

  private static void awaitState(String sqlEnding, String state) {
    browser.await(
        """
        import('./api.js').then((api) => api.system('queries')).then((queries) =>
          queries.some(({ sql, state }) => sql.endsWith(arguments[0]) && state === arguments[1]))
        """,
        sqlEnding,
        state);
  }

  @Test
  void listsFiltersAndStopsAnotherUsersQuery() throws SQLException, IOException {
    try (SqlClient administrator = new SqlClient(cluster.connect())) {
      administrator.run("CREATE USER greedy PASSWORD 'x' IN ROLE reader");
    }
    String url = "jdbc:postgresql://127.0.0.1:" + cluster.port(1) + "/geoquilt";
    try (SqlClient greedy = new SqlClient(DriverManager.getConnection(url, "greedy", "x"))) {
      CompletableFuture<String> end =
          CompletableFuture.supplyAsync(
              () -> greedy.failure(SampleTables.ENDLESS), Thread::startVirtualThread);
      browser.click("[value=cluster]");
      browser.awaitText("#queries", "geoquilt");
      browser.type("#query-filter", "Greedy running");
      browser.await("document.querySelectorAll('#queries tbody tr').length === 1");
      browser.awaitText("#queries", "greedy");
      browser.screenshot(Path.of("target/screenshots/aRunningQuery.png"));
      browser.click("#queries button.stop");
      assertThat(end.join()).isEqualTo("57014");
      browser.awaitText("#query-remark", "Stopped a query of greedy");
      browser.evaluate("document.querySelector('#query-filter').value = ''");
      browser.type("#query-filter", "greedy");
      browser.awaitText("#queries", "cancelled");
    }
  }

  @Test
  void followsTheCluster() {
    browser.click("[value=cluster]");
    browser.awaitText("#health", "all replicas healthy");
    browser.awaitText("#loads", "committed");
    browser.awaitText("#workers", "%");
    awaitOnMap("replicas");
    cluster.kill("worker-3");
    browser.awaitText("#workers", "down");
    browser.awaitText("#health", "short of replicas");
    cluster.start("worker-3", "worker-4");
    browser.evaluate(
        "fetch('api/run?id=1', {method: 'POST', headers: {'Geoquilt-Console': 1, Authorization: sessionStorage.token}, body: 'CALL system.rebalance()'}).then(() => 0)");
    browser.awaitText("#legends", "worker-4");
    browser.awaitText("#health", "all replicas healthy");
    browser.evaluate(
        "[...document.querySelectorAll('#queries td.sql')].find((sql) => !sql.textContent.startsWith('CALL')).click()");
    browser.awaitText("#plan", "At the gateway");
  }
}
