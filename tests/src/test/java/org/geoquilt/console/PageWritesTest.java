package org.geoquilt.console;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.geoquilt.node.TcpProxy;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The page stores a write once, and says truly what became of it. */
@Tag("peers")
class PageWritesTest extends PageFixture {
  private static final String INSERT = "INSERT INTO notes VALUES ('a')";
  private static final String FAILS_LATE =
      "SELECT 1 / (100000 - n) FROM generate_series(1, 100000) n";

  @BeforeEach
  void open() throws SQLException {
    execute("DELETE FROM notes");
    openAs(ADMINISTRATOR);
  }

  /** The event carries its own time, so that the test's speed does not matter. */
  private static void clickRun(double epochSeconds, int clickCount) {
    JsonNode box = browser.evaluate("document.querySelector('#run').getBoundingClientRect()");
    for (String type : List.of("mousePressed", "mouseReleased")) {
      browser.devTools(
          "Input.dispatchMouseEvent",
          Map.ofEntries(
              Map.entry("type", type),
              Map.entry("x", box.get("x").asInt() + 9),
              Map.entry("y", box.get("y").asInt() + 9),
              Map.entry("button", "left"),
              Map.entry("clickCount", clickCount),
              Map.entry("timestamp", epochSeconds)));
    }
    awaitIdle();
  }

  private static void pressControlEnter(double epochSeconds, boolean held) {
    browser.devTools(
        "Input.dispatchKeyEvent",
        Map.ofEntries(
            Map.entry("type", "rawKeyDown"),
            Map.entry("key", "Enter"),
            Map.entry("modifiers", 2),
            Map.entry("autoRepeat", held),
            Map.entry("timestamp", epochSeconds)));
    awaitIdle();
  }

  private static double now() {
    return System.currentTimeMillis() / 1000.0;
  }

  /** A pointer that has moved counts from one again, and a user can set a slow double click. */
  @ParameterizedTest
  @CsvSource({"0.06, 2", "0.3, 1", "0.9, 2"})
  void testDoubleClickStoresOnce(double secondsApart, int clickCount) throws SQLException {
    write(INSERT);
    double start = now();
    clickRun(start, 1);
    clickRun(start + secondsApart, clickCount);
    assertThat(execute("TABLE notes")).hasSize(1);
    clickRun(start + 3, 1);
    assertThat(execute("TABLE notes")).hasSize(2);
  }

  @Test
  void testHeldKeysStoreOnce() throws SQLException {
    write(INSERT);
    browser.click("#editor");
    double start = now();
    pressControlEnter(start, false);
    pressControlEnter(start + 1, true);
    pressControlEnter(start + 1.03, true);
    assertThat(execute("TABLE notes")).hasSize(1);
    pressControlEnter(start + 3, false);
    assertThat(execute("TABLE notes")).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        INSERT + ";" + FAILS_LATE,
        FAILS_LATE + ";" + INSERT,
        "BEGIN;" + INSERT + ";" + FAILS_LATE + "; COMMIT",
        FAILS_LATE + "; SELECT 1"
      })
  void testErrorBeyondTheShownRowsFailsTheRun(String sql) throws SQLException {
    runToEnd(sql);
    assertThat(execute("TABLE notes")).isEmpty();
    assertThat(textOf("#message")).contains("22012");
  }

  @Test
  void testWriteWithoutAnAnswerMayHaveBeenStored() throws SQLException, IOException {
    execute(INSERT);
    try (TcpProxy proxy = new TcpProxy(HostAndPort.fromParts("127.0.0.1", cluster.consolePort(1)));
        SqlClient holder = new SqlClient(cluster.connect())) {
      String url = "http://" + proxy.address() + "/";
      openAs(ADMINISTRATOR, url);
      holder.run("BEGIN; UPDATE notes SET note = 'locked'");
      run("UPDATE notes SET note = 'stored'");
      browser.awaitText("#status", "Running · ");
      proxy.cut();
      holder.run("ROLLBACK");
      TestCluster.await(() -> holder.sees("TABLE notes", "stored"));
      proxy.heal();
      awaitIdle();
      assertThat(textOf("#status")).isEqualTo("Outcome unknown");
      assertThat(textOf("#message")).contains("may have been stored");
      browser.open(url + "?again");
      browser.awaitText("#message", "may have been stored");
    }
  }

  @Test
  void testFailureAfterACommitSaysWhatStays() throws SQLException {
    runToEnd("BEGIN;" + INSERT + "; COMMIT; SELECT 1 / 0");
    assertThat(execute("TABLE notes")).hasSize(1);
    assertThat(textOf("#message")).contains("22012", "stays stored");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " RETURNING note"})
  void testWriteThatIsRolledBackIsReportedSo(String returning) throws SQLException {
    runToEnd("BEGIN;" + INSERT + returning);
    assertThat(execute("TABLE notes")).isEmpty();
    assertThat(textOf("#status")).startsWith("ROLLBACK");
  }

  @Test
  void testChangeOfOwnPasswordIsConfirmedWhenItEndsTheLogin() throws SQLException {
    execute("CREATE USER cyd PASSWORD 'cyd' IN ROLE reader");
    openAs("cyd");
    run("ALTER USER cyd PASSWORD 'another'");
    browser.awaitText("#refusal", "ALTER ROLE, succeeded");
  }

  @Test
  void testWaitingWriteNamesItsHolderAndCanBeStoppedOnAPhone() throws SQLException {
    execute("CREATE TABLE gates AS SELECT 1 AS id");
    openAs(ADMINISTRATOR);
    browser.devTools(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", 360, "height", 740, "deviceScaleFactor", 1, "mobile", true));
    try (SqlClient holder = new SqlClient(cluster.connect());
        SqlClient waiter = new SqlClient(cluster.connect())) {
      String pid = holder.run("SELECT pg_backend_pid()").getFirst();
      holder.run("BEGIN; UPDATE gates SET id = 2");
      CompletableFuture<String> end =
          CompletableFuture.supplyAsync(
              () -> waiter.failure("DELETE FROM gates"), Thread::startVirtualThread);
      browser.click("[value=cluster]");
      browser.awaitText("#queries", "Waits for pid " + pid);
      String right = "document.querySelector('#queries button.stop').getBoundingClientRect().right";
      assertThat(browser.evaluate(right).asDouble()).isLessThan(360);
      browser.evaluate("document.querySelector('#queries button.stop').click()");
      assertThat(end.join()).isEqualTo("57014");
    } finally {
      browser.devTools("Emulation.clearDeviceMetricsOverride", Map.of());
    }
  }
}
