package org.geoquilt.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The map and the list of tables show what is stored now, as what it is. */
@Tag("peers")
class PageMapTest extends PageFixture {
  private static final String OF_MAP = "import('./map.js').then(({ map }) => %s)";
  private static final String SPECIES =
      "map.queryRenderedFeatures().flatMap(({ properties }) => properties.species ?? [])";

  @BeforeAll
  static void hideNests() throws SQLException {
    createNests();
  }

  private static void awaitOnlySpecies(String species) {
    browser.await(
        OF_MAP.formatted("[...new Set(" + SPECIES + ")].join() === arguments[0]"), species);
  }

  @ParameterizedTest
  @ValueSource(strings = {"MULTIPOINT(4 4, 6 6)", "GEOMETRYCOLLECTION(MULTIPOINT(4 4, 6 6))"})
  void testMultiPointIsDrawnAndMarkedAsPoints(String shape) {
    openAs("bob");
    runToEnd("SELECT '" + shape + "'::geometry");
    browser.click("#rows tbody tr");
    for (String source : new String[] {"result", "mark"}) {
      String kinds =
          "map.queryRenderedFeatures().filter(({ source }) => source === arguments[0])"
              + ".map(({ layer }) => layer.type).join()";
      browser.await(
          OF_MAP.formatted("!map.isMoving() && " + kinds + ".includes('circle')"), source);
      assertThat(browser.evaluate(OF_MAP.formatted(kinds), source).asText()).doesNotContain("line");
    }
  }

  @Test
  void testTickedTableFollowsUpdatesAndPolicies() throws SQLException {
    openAs("ann");
    browser.click("[aria-label='Draw nests']");
    awaitOnlySpecies("wren");
    execute("UPDATE nests SET rare = NOT rare");
    awaitOnlySpecies("osprey");
    execute("DROP POLICY common ON nests; CREATE POLICY rare ON nests USING (rare)");
    awaitOnlySpecies("wren");
  }

  @Test
  void testTickedTableFollowsAnUpdateThatKeepsItsSizeAndExtent() throws SQLException {
    execute("CREATE TABLE dens AS SELECT 'fox' AS species, ST_Point(10.5, 50.5, 4326) AS geom");
    openAs(ADMINISTRATOR);
    browser.click("[aria-label='Draw dens']");
    awaitOnlySpecies("fox");
    runToEnd("UPDATE dens SET species = 'badger'");
    awaitOnlySpecies("badger");
  }

  @Test
  void testTableIsDrawnAgainAfterAnOutage() {
    openAs("bob");
    browser.whileOffline(
        () -> {
          browser.click("[aria-label='Draw trees']");
          browser.awaitText("#legends", "was lost");
        });
    browser.awaitText("#legends", "trees in a cell");
    browser.await("!document.querySelector('#legends').textContent.includes('was lost')");
  }

  @Test
  void testViewsAreListed() throws SQLException {
    execute("CREATE VIEW not_granted AS SELECT 1 AS one");
    openAs("ann");
    assertThat(textOf("#tables")).contains("rare_nests").doesNotContain("not_granted");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ST_Point(500000, 5500000)",
        "ST_Point(500000, 5500000, 4326)",
        "ST_MakeEnvelope(0, 0, 5000, 5000)"
      })
  void testShapeInMetresIsNotPutOnTheMap(String shape) {
    openAs("bob");
    String longitude = OF_MAP.formatted("map.getCenter().lng");
    double before = browser.evaluate(longitude).asDouble();
    runToEnd("SELECT " + shape);
    assertThat(textOf("#message")).contains("Not on the map");
    assertThat(browser.evaluate(longitude).asDouble()).isEqualTo(before);
  }
}
