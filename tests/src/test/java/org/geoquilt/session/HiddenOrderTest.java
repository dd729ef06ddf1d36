package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.geoquilt.KnownBug;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.Test;

/** Blurred rows come, and are numbered, as their source was loaded and not as its places lie. */
class HiddenOrderTest extends RightsFixture {
  HiddenOrderTest() {
    super(new TestCluster(2));
  }

  @Test
  @KnownBug(name = "order-of-a-view-reveals-places", failsWith = "the order of loading")
  void testLimitOfAViewDoesNotFollowHiddenPlaces() throws SQLException {
    assertOrderOfLoading("limited", 5, "CREATE VIEW $ AS SELECT id, 0 AS n FROM $_all LIMIT 5");
  }

  @Test
  @KnownBug(name = "load-order-reveals-hidden-places", failsWith = "the order of loading")
  void testSerialNumbersDoNotFollowHiddenPlaces() throws SQLException {
    assertOrderOfLoading(
        "inserted",
        12,
        "CREATE TABLE $ (id int, day date, n serial); INSERT INTO $ SELECT id, '2020-01-01' FROM $_all");
  }

  private void assertOrderOfLoading(String name, int rows, String script) throws SQLException {
    List<List<String>> answers = new ArrayList<>();
    for (int step : List.of(5, 7)) {
      String source =
          "CREATE TABLE $_all AS SELECT id, ST_Point(id * %d %% 12 * 3, 10, 4326) AS geom FROM generate_series(1, 12) id;"
              .formatted(step);
      administrator.run(
          (source + script + "; GRANT SELECT (id, n) ON $ TO ann").replace("$", name + step));
      // A table without places is scanned by a hash of its row ids, so only a view has an order.
      String list = script.contains("CREATE VIEW") ? "id" : "unnest(array_agg(id))";
      answers.add(ann.run("SELECT " + list + " FROM " + name + step));
      assertThat(ann.run("SELECT id FROM " + name + step + " WHERE n NOT IN (0, id)"))
          .as("the order of loading")
          .isEmpty();
    }
    List<String> loaded = IntStream.rangeClosed(1, rows).mapToObj(Integer::toString).toList();
    assertThat(answers).as("the order of loading").isEqualTo(List.of(loaded, loaded));
  }
}
