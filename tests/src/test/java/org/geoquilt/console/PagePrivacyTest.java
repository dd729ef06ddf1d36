package org.geoquilt.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The page shows no user what is hidden from them, and leaves nothing to the next user. */
@Tag("peers")
class PagePrivacyTest extends PageFixture {
  private static final String IN_A_BOX = " WHERE geom && ST_MakeEnvelope(10, 50, 10.2, 50.2, 4326)";
  private static final String POST =
      """
      fetch('api/run', {method: 'POST', body: arguments[1],
        headers: {'Geoquilt-Console': 1, Authorization: arguments[0]}})\
      """;

  @BeforeAll
  static void hideNests() throws SQLException {
    createNests();
    execute("GRANT SELECT ON trees TO ann");
  }

  private static String token() {
    return browser.evaluate("sessionStorage.token").asText();
  }

  private static String answerTo(String token, String sql) {
    return browser.evaluate(POST + ".then((answer) => answer.text())", token, sql).asText();
  }

  private static void restartGateway() {
    cluster.kill("coordinator-1");
    cluster.start("coordinator-1");
  }

  /** The page may have noticed by itself that its login has ended, and have covered the button. */
  private static void pressRunAfterLoginEnded() {
    browser.evaluate("document.querySelector('#run').click()");
  }

  @ParameterizedTest
  @ValueSource(strings = {"nests", "rare_nests"})
  void testQueryOfHiddenRowsShowsNoPlanOrWork(String relation) {
    String sql = "SELECT count(*) FROM " + relation + IN_A_BOX;
    openAs("ann");
    runToEnd(sql);
    assertThat(textOf("#plan")).contains("The plan is not shown").doesNotContain("Scan");
    assertThat(textOf("#work")).contains("waited").doesNotContain("worker-", "CPU");
    assertThat(answerTo(token(), sql)).contains("Done").doesNotContain("Scan", "Work", "progress");
  }

  /** All tables share one tiling, so the tiles under an open table tell of hidden rows too. */
  @ParameterizedTest
  @ValueSource(strings = {"ann", "bob"})
  void testPlanOfOpenTableShowsNoTilesOrWorkers(String user) throws SQLException {
    String sql = "SELECT sum(id) FROM trees" + IN_A_BOX;
    assertThat(execute("EXPLAIN ANALYZE " + sql).toString()).contains("Tiles", "Workers");
    openAs(user);
    runToEnd(sql);
    assertThat(textOf("#profile")).contains("Scan trees").doesNotContain("Tiles", "worker-");
    for (String explain : new String[] {"EXPLAIN ", "EXPLAIN ANALYZE "}) {
      runToEnd(explain + sql);
      assertThat(textOf("#rows"))
          .contains("Scan trees")
          .doesNotContain("Tiles", "Workers", "tasks:", "CPU");
    }
  }

  @Test
  void testErrorDoesNotNameAHiddenKey() throws SQLException {
    execute(
        "GRANT INSERT ON nests TO ann; CREATE POLICY adding ON nests FOR INSERT WITH CHECK (true)");
    openAs("ann");
    runToEnd("BEGIN; INSERT INTO nests (id) SELECT generate_series(2, 9); SELECT 1 FROM nests");
    assertThat(textOf("#message")).contains("23505").doesNotContain("(2)");
  }

  @Test
  void testNextUserGetsACleanPage() {
    openAs(ADMINISTRATOR);
    runToEnd("SELECT species, geom FROM nests WHERE species = 'osprey'");
    browser.click("[value=cluster]");
    browser.awaitText("#queries", "osprey");
    restartGateway();
    browser.await("document.querySelector('#login').open");
    assertThat(textOf("body")).doesNotContain("osprey");
    enterAs("ann");
    assertThat(textOf("body") + draft()).doesNotContain("osprey");
    assertThat(browser.evaluate("JSON.stringify(sessionStorage)").asText())
        .doesNotContain("osprey");
  }

  @Test
  void testPendingWriteDoesNotRunAsTheNextUser() throws SQLException {
    openAs("bob");
    write("INSERT INTO notes VALUES ('pending')");
    execute("ALTER USER bob PASSWORD 'bob'");
    pressRunAfterLoginEnded();
    enterAs(ADMINISTRATOR);
    assertThat(execute("SELECT * FROM notes WHERE note = 'pending'")).isEmpty();
  }

  @Test
  void testSameUserKeepsTheDraft() throws SQLException {
    openAs("bob");
    write("SELECT 'an hour of work'");
    execute("ALTER USER bob PASSWORD 'bob'");
    pressRunAfterLoginEnded();
    enterAs("bob");
    assertThat(draft()).isEqualTo("SELECT 'an hour of work'");
  }

  @Test
  void testLogOutEndsItsTokenAndWorkButNoOtherLogin() throws SQLException {
    openAs(ADMINISTRATOR);
    String other = token();
    openAs(ADMINISTRATOR);
    String copied = token();
    String state = "SELECT state FROM system.queries WHERE sql LIKE '%-- of a copy'";
    try (SqlClient administrator = new SqlClient(cluster.connect())) {
      // The gateway does not notice that the page of a download has left before its first row.
      browser.evaluate(
          "void " + POST.replace("api/run", "api/download?format=csv"),
          copied,
          SampleTables.ENDLESS + " -- of a copy");
      TestCluster.await(() -> administrator.sees(state, "running"));
      browser.click("#logout");
      browser.await("document.querySelector('#login').open");
      assertThat(answerTo(copied, "INSERT INTO notes VALUES ('late')")).contains("28000");
      TestCluster.await(() -> administrator.sees(state, "cancelled"));
    }
    assertThat(answerTo(other, "SELECT 1")).contains("Done");
  }
}
