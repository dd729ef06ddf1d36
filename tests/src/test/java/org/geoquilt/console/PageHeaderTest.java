package org.geoquilt.console;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Map;
import org.geoquilt.node.TcpProxy;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The header and the login tell the truth about the cluster, or nothing. */
@Tag("peers")
class PageHeaderTest extends PageFixture {
  @BeforeAll
  static void hideNests() throws SQLException {
    createNests();
  }

  /** The worker holds no tile, as after its replicas have been made again elsewhere. */
  @Test
  void testWorkerThatIsDownShowsThoughNoTileLacksIt() throws SQLException {
    cluster.start("worker-4");
    execute("CALL system.drain('worker-4')");
    cluster.kill("worker-4");
    for (String user : new String[] {ADMINISTRATOR, "bob"}) {
      openAs(user);
      browser.click("[value=cluster]");
      browser.awaitText("#workers", "down");
      assertThat(textOf("#health")).isEqualTo("1 of 4 workers down");
      assertThat(browser.evaluate("!!document.querySelector('#health.good')").asBoolean())
          .isFalse();
    }
  }

  @Test
  void testHiddenFiguresAreNotShownAsZero() {
    openAs("bob");
    runToEnd("SELECT count(*) FROM trees");
    browser.click("[value=cluster]");
    browser.awaitText("#queries", "finished");
    assertThat(textOf("#health") + textOf("#summary")).doesNotContain("tiles", "replicas", "0 B");
    assertThat(textOf("#queries")).doesNotContain(" ms");
    browser.evaluate("document.querySelector('#queries tbody tr').click()");
    assertThat(textOf("#work")).doesNotContain("0");
  }

  @Test
  void testUserWhoCannotSeeTheClusterGetsNoBadge() {
    openAs("ann");
    browser.await("document.querySelector('#health').textContent !== 'Loading'");
    assertThat(textOf("#health")).isEmpty();
    browser.click("[value=cluster]");
    browser.awaitText("#cluster", "does not have the role reader");
  }

  @Test
  void testLoginSaysThatTheGatewayCannotBeReached() {
    openAs("ann");
    browser.click("#logout");
    browser.await("document.querySelector('#login').open");
    browser.whileOffline(
        () -> {
          logIn("ann", "ann");
          browser.await("document.querySelector('#refusal').textContent !== ''");
        });
    assertThat(textOf("#refusal")).contains("The gateway cannot be reached");
  }

  @Test
  void testHeaderFitsAPhone() {
    openAs(ADMINISTRATOR);
    browser.awaitText("#health", "workers");
    browser.devTools(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", 340, "height", 700, "deviceScaleFactor", 1, "mobile", false));
    try {
      String right = "document.querySelector('#logout').getBoundingClientRect().right";
      assertThat(browser.evaluate(right).asInt()).isLessThanOrEqualTo(340);
    } finally {
      browser.devTools("Emulation.clearDeviceMetricsOverride", Map.of());
    }
  }

  @Test
  void testBadgeTellsOfAGatewayThatIsSilent() throws IOException {
    try (TcpProxy proxy =
        new TcpProxy(HostAndPort.fromParts("127.0.0.1", cluster.consolePort(1)))) {
      openAs(ADMINISTRATOR, "http://" + proxy.address() + "/");
      browser.awaitText("#health", "worker");
      proxy.cut();
      browser.awaitText("#health", "no answer");
      proxy.heal();
      browser.awaitText("#health", "worker");
    }
  }
}
