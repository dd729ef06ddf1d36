package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.geoquilt.metadata.SnapshotPin;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class ManySridsTest {
  private static final String JOIN =
      "SELECT a.i, b.i FROM one a JOIN many b ON ST_DWithin(a.geom, b.geom, 0.5)";

  @Test
  void theCatalogListsFewAndJoinsFindTheRest() throws SQLException {
    try (TestCluster cluster = new TestCluster(3);
        SqlClient client = new SqlClient(cluster.connect())) {
      client.run(
          "CREATE TABLE many AS SELECT i, ST_SetSRID(ST_Point(i, i), i) AS geom FROM generate_series(1, 3000) i");
      client.run(
          "INSERT INTO many SELECT i, ST_SetSRID(ST_Point(i, i), 2000) FROM generate_series(3001, 3100) i");
      client.run("CREATE TABLE one AS SELECT * FROM many WHERE i IN (2000, 3050)");
      try (SnapshotPin pin = cluster.catalog().pin()) {
        assertThat(pin.snapshot().tables()).allMatch(table -> table.geometry().srids().size() < 40);
      }

      assertThat(client.failure(JOIN))
          .isEqualTo(
              client.failure(
                  "SELECT ST_DWithin('SRID=1;POINT(0 0)'::geometry, 'SRID=2;POINT(0 0)'::geometry, 1)"));
      assertThat(client.run(JOIN + " WHERE ST_SRID(b.geom) = 2000"))
          .containsExactlyInAnyOrder("2000|2000", "3050|3050");
      assertThat(
              client.run(
                  "SELECT a.i, (SELECT b.i FROM many b WHERE ST_SRID(b.geom) = 2000 ORDER BY b.geom <-> a.geom LIMIT 1) FROM one a"))
          .containsExactlyInAnyOrder("2000|2000", "3050|3050");
      client.run("DELETE FROM many WHERE ST_SRID(geom) <> 2000");
      assertThat(client.run(JOIN)).containsExactlyInAnyOrder("2000|2000", "3050|3050");
    }
  }
}
