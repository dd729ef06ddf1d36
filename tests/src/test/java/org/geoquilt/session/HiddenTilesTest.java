package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.List;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.Test;

/** A tile's name tells how dense the rows are, so only a reader of all rows learns it. */
class HiddenTilesTest extends RightsFixture {
  HiddenTilesTest() {
    super(new TestCluster(1));
  }

  @Test
  void testErrorNamesNoTileToABoundRole() throws SQLException {
    createNests("nests", "NOT rare");

    cluster.kill("worker-1");

    for (String statement : List.of("TABLE nests", "INSERT INTO nests VALUES (3, 'tit', false)")) {
      assertThatThrownBy(() -> leo.run(statement))
          .hasFieldOrPropertyWithValue("SQLState", "58000")
          .hasMessageNotContainingAny("tile ", "worker-1");
    }
    assertThatThrownBy(() -> administrator.run("TABLE nests"))
        .hasMessageContainingAll("tile ", "worker-1");
  }
}
