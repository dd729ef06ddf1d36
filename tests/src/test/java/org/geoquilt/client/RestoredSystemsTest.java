package org.geoquilt.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.geoquilt.client.backup.Restore;
import org.geoquilt.client.backup.RestoreSelection;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Checks that the reference systems which users have added come back with the tables. */
class RestoredSystemsTest extends RestoreFixture {
  private static final String ADD =
      "INSERT INTO spatial_ref_sys (srid, proj4text) VALUES (%d, '+proj=utm +zone=%d +datum=WGS84')";

  private static final String LONGITUDE = "SELECT round(ST_X(ST_Transform(geom, 4326))) FROM plots";

  private final List<String> remarks = new ArrayList<>();

  @BeforeEach
  void backUp() throws Exception {
    sql.run(ADD.formatted(990001, 31));
    sql.run("CREATE TABLE plots AS SELECT ST_Point(500000, 0, 990001) AS geom");
    trip.backUp(backup);
    trip.empty();
  }

  private void restore(List<String> tables) throws Exception {
    try (Connection connection = cluster.connect()) {
      new Restore(connection, backup, remarks::add)
          .run(new RestoreSelection(Optional.empty(), tables));
    }
  }

  @Test
  void testOneTableComesWithTheAddedSystems() throws Exception {
    restore(List.of("plots"));

    assertThat(sql.run(LONGITUDE)).containsExactly("3");
    assertThat(remarks).isEmpty();
  }

  @Test
  void testSystemThatTheClusterHasAddedStopsNoRestore() throws Exception {
    sql.run(ADD.formatted(990002, 32));
    restore(List.of());

    assertThat(sql.run(LONGITUDE)).containsExactly("3");
    assertThat(sql.run("SELECT srid FROM spatial_ref_sys WHERE srid > 990000")).hasSize(2);
  }

  @Test
  void testNumberThatMeansAnotherSystemHereIsNamed() throws Exception {
    sql.run(ADD.formatted(990001, 32));
    restore(List.of("plots"));

    assertThat(remarks).singleElement().asString().contains("990001");
  }
}
