package org.geoquilt.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rows, figures and files of a run are that run's, and are what the page says they are. */
@Tag("peers")
class PageResultsTest extends PageFixture {
  @BeforeEach
  void open() {
    openAs(ADMINISTRATOR);
  }

  private static void download(String format) {
    browser.click("[value=" + format + "]");
    awaitIdle();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE copied AS SELECT id FROM trees",
        "INSERT INTO notes SELECT max(id)::text FROM trees RETURNING note"
      })
  void testWriteShowsThePlanAndWorkOfItsQuery(String sql) {
    runToEnd(sql);
    assertThat(textOf("#work")).contains("worker-");
    assertThat(textOf("#plan")).contains("Scan trees");
  }

  @Test
  void testCutResultIsListedAsFinishedWithItsBytes() throws SQLException {
    runToEnd("SELECT id, repeat(md5(id::text), 400) FROM trees -- cut");
    assertThat(textOf("#message")).contains("Only the first");
    assertThat(
            execute(
                "SELECT state, exchanged_bytes > 0 FROM system.queries WHERE sql LIKE '%-- cut'"))
        .containsExactly("finished|t");
  }

  @Test
  void testExampleCannotTakeThePlaceOfARunningQuery() {
    run(SampleTables.ENDLESS);
    browser.awaitText("#status", "0 rows");
    browser.click("#examples [value='1']");
    assertThat(draft()).isEqualTo(SampleTables.ENDLESS);
    browser.click("[value=cluster]");
    browser.awaitText("#queries", "finished");
    browser.evaluate("document.querySelector('#queries tbody tr:last-child').click()");
    assertThat(draft()).isEqualTo(SampleTables.ENDLESS);
  }

  @Test
  void testCutTextIsMarked() {
    runToEnd("SELECT repeat('x', 1001)");
    assertThat(textOf("#rows td")).isEqualTo("x".repeat(1000) + "… (cut short)");
  }

  @Test
  void testSpacesAreKept() {
    runToEnd("SELECT ' a   b'");
    browser.click("#rows tbody tr");
    for (String shown : new String[] {"#rows td", "#details dd"}) {
      assertThat(browser.evaluate("document.querySelector(arguments[0]).innerText", shown).asText())
          .isEqualTo(" a   b");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"ST_Point('NaN', 1)", "ST_MakePoint(1, 1, 'Infinity')"})
  void testGeoJsonRefusesACoordinateThatJsonCannotHold(String shape) {
    runToEnd("SELECT " + shape);
    assertThat(textOf("#status")).startsWith("1 row");
    download("geojson");
    assertThat(textOf("#status")).isEqualTo("Failed");
    assertThat(textOf("#message")).contains("GeoJSON cannot hold");
  }

  @Test
  void testSettingsApplyToTheRowsAndTheirDownload() {
    runToEnd(
        """
        SET timezone = 'Asia/Tokyo';
        SELECT t, extract(hour FROM t) FROM (SELECT timestamptz '2020-01-01 00:00Z' AS t) s
        """);
    download("csv");
    assertThat(textOf("#status")).startsWith("Saved");
    assertThat(textOf("#rows td")).isEqualTo("2020-01-01 09:00:00+09");
    Path file = downloads.resolve("result.csv");
    TestCluster.await(() -> file.toFile().length() > 0);
    assertThat(file).content().endsWith(",9\n");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO notes SELECT id::text FROM trees RETURNING note",
        "INSERT INTO notes VALUES ('a'); SELECT id FROM trees"
      })
  void testNoDownloadIsPromisedAfterAWrite(String sql) {
    runToEnd(sql);
    assertThat(textOf("#message")).contains("Only the first").doesNotContain("download");
    assertThat(browser.evaluate("document.querySelector('#downloads').hidden").asBoolean())
        .isTrue();
  }

  @Test
  void testLateErrorOfADownloadIsNamed() {
    runToEnd("SELECT 1 / (100000 - n) FROM generate_series(1, 100000) n");
    download("csv");
    assertThat(textOf("#message")).contains("22012");
  }

  @Test
  void testDownloadThatIsCancelledHalfwaySaysSo() {
    runToEnd("SELECT n FROM generate_series(1, 100000000000) n WHERE n < 99999 OR random() < 0");
    browser.evaluate(
        """
        void (window.fetch = ((fetch) => (url, options) => fetch(url, options).finally(() =>
          (window.begun ||= url.startsWith('api/download'))))(window.fetch))
        """);
    browser.click("[value=csv]");
    browser.await("window.begun === true");
    browser.click("#cancel");
    awaitIdle();
    assertThat(textOf("#status")).isEqualTo("Cancelled");
  }

  @Test
  void testErrorOfAScriptNamesItsStatement() {
    runToEnd("SELECT 1; SELECT 1 / 0; SELECT 3");
    assertThat(textOf("#message")).contains("division by zero", "statement 2 of 3");
  }

  @Test
  void testPlaceBeyondTheMapsEdgeHasANotice() {
    runToEnd("VALUES (ST_Point(10, 89, 4326)), (ST_Point(10, 84, 4326)), (ST_Point(0, -88, 4326))");
    assertThat(textOf("#message")).contains("85 degrees", "2 rows");
  }

  @Test
  void testRunShowsItsRowsAfterAListedQueryWasChosen() {
    browser.click("[value=rows]");
    browser.evaluate(
        "import('./query.js').then((query) => query.inspect({ sql: 'SELECT 1', cpu_ms: null }))");
    assertThat(browser.evaluate("document.querySelector('#rows').hidden").asBoolean()).isTrue();
    runToEnd("SELECT 2");
    assertThat(browser.evaluate("document.querySelector('#rows').hidden").asBoolean()).isFalse();
  }
}
