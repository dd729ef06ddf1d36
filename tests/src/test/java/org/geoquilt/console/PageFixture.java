package org.geoquilt.console;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/**
 * A cluster and a browser for one test class, and the steps that a user takes on the page. The user
 * bob is a reader, and ann has only what a test grants her.
 */
abstract class PageFixture {
  static final String ADMINISTRATOR = "geoquilt";

  @TempDir static Path downloads;
  static TestCluster cluster;
  static Browser browser;

  @BeforeAll
  static void start() throws SQLException, IOException {
    cluster = SampleTables.start();
    execute("CREATE USER ann PASSWORD 'ann'; CREATE USER bob PASSWORD 'bob' IN ROLE reader");
    browser = new Browser(downloads);
  }

  @AfterAll
  static void stop() {
    try (TestCluster _ = cluster) {
      browser.close();
    }
  }

  static void logIn(String user, String password) {
    browser.await("document.querySelector('#login').open");
    browser.evaluate("document.querySelector('#login form').reset()");
    browser.type("#login [name=user]", user);
    browser.type("#login [name=password]", password);
    browser.click("#login button");
  }

  static void awaitIdle() {
    browser.await("!document.querySelector('#run').disabled");
  }

  static void write(String sql) {
    browser.evaluate("import('./editor.js').then((editor) => editor.replace(arguments[0]))", sql);
  }

  static void run(String sql) {
    write(sql);
    browser.click("#run");
  }

  /** Clicks the middle of the map until what is drawn there is described with this text. */
  static void awaitOnMap(String text) {
    TestCluster.await(
        () -> {
          browser.click("#map");
          // Sooner would make a double click, which zooms.
          browser.evaluate("new Promise((resolve) => setTimeout(resolve, 600))");
          return browser
              .evaluate("document.querySelector('#details').textContent")
              .asText()
              .contains(text);
        });
  }

  /** Makes the table, policy and view of docs/privileges.md, which ann may read. */
  static void createNests() throws SQLException {
    execute(
        """
        CREATE TABLE nests (id int PRIMARY KEY, species text, rare bool, geom geometry(Point, 4326));
        INSERT INTO nests VALUES (1, 'wren', false, ST_Point(10.5, 50.5, 4326)),
          (2, 'osprey', true, ST_Point(10.1, 50.1, 4326));
        ALTER TABLE nests ENABLE ROW LEVEL SECURITY;
        CREATE POLICY common ON nests FOR SELECT USING (NOT rare);
        CREATE VIEW rare_nests AS SELECT species, ST_SnapToGrid(geom, 0.5) AS geom FROM nests WHERE rare;
        GRANT SELECT ON nests, rare_nests TO ann
        """);
  }

  /** Runs SQL as the administrator, without the console. */
  static List<String> execute(String sql) throws SQLException {
    try (SqlClient administrator = new SqlClient(cluster.connect())) {
      return administrator.run(sql);
    }
  }

  static void openAs(String user) {
    openAs(user, SampleTables.url(cluster));
  }

  /** Opens the page as a new tab would. */
  static void openAs(String user, String url) {
    browser.open(url + "logo.svg");
    browser.evaluate("sessionStorage.clear()");
    browser.open(url);
    enterAs(user);
  }

  /** Logs in, and waits until the page takes a run. */
  static void enterAs(String user) {
    logIn(user, user.equals(ADMINISTRATOR) ? TestCluster.PASSWORD : user);
    browser.await(
        "!document.querySelector('#login').open && !!document.querySelector('#tables li')");
    awaitIdle();
  }

  static void runToEnd(String sql) {
    run(sql);
    awaitIdle();
  }

  static String textOf(String selector) {
    return browser.evaluate("document.querySelector(arguments[0]).textContent", selector).asText();
  }

  static String draft() {
    return browser.evaluate("import('./editor.js').then((editor) => editor.text())").asText();
  }
}
