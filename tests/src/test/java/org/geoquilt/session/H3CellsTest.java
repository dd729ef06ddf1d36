package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the H3 functions and their type. The cells and their measures are those of h3-py. */
class H3CellsTest {
  private static TestCluster cluster;
  private static SqlClient sql;

  @BeforeAll
  static void start() throws SQLException {
    cluster = new TestCluster(1);
    sql = new SqlClient(cluster.connect());
    sql.run("CREATE EXTENSION h3_postgis CASCADE; CREATE TABLE cells (c h3index PRIMARY KEY)");
    sql.copy("cells", "8928308280fffff\n");
  }

  @AfterAll
  static void stop() throws SQLException {
    sql.close();
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          h3_lat_lng_to_cell(ST_Point(-122.41795, 37.77594, 4326), 9)         ; 8928308280fffff
          c::bigint, c::bigint::h3index = '8928308280fffff', to_json(c)       ; 617700169958293503|t|"8928308280fffff"
          h3_cell_to_parent(c), h3_get_resolution(c), h3_is_valid_cell('12')  ; 8828308281fffff|9|f
          ST_AsEWKT(h3_cell_to_geometry(c), 5)                                ; `SRID=4326;POINT(-122.41846 37.7767)`
          round(h3_cell_area(c, 'm^2'))                                       ; 109398
          round(ST_Area(h3_cell_to_boundary_geography(c), false))             ; 109398
          (SELECT count(DISTINCT d) || '/' || max(h3_grid_distance(c, d)) FROM h3_grid_disk(c, 2) d) ; 19/2
          h3_compact_cells(ARRAY(SELECT h3_cell_to_children(c, 11)))          ; 8928308280fffff
          (SELECT count(*) FROM h3_polygon_to_cells(ST_MakeEnvelope(0, 0, 1, 1), 6)) ; 459
          (SELECT count(*) BETWEEN 500 AND 1500 FROM h3_polygon_to_cells('POLYGON((179.96 0,-179.96 0,-179.96 0.08,179.96 0.08,179.96 0))'::geometry, 9)) ; t
          (SELECT count(*) FROM h3_uncompact_cells(ARRAY[c, h3_cell_to_parent(c)])) ; 56
          """)
  void testValue(String values, String expected) throws SQLException {
    assertThat(sql.run("SELECT " + values + " FROM cells")).containsExactly(expected);
  }

  @Test
  void testOutlinesCoverTheMapOnceAcrossTheAntimeridianAndThePoles() throws SQLException {
    assertThat(
            sql.run(
                """
                SELECT count(*), round(sum(ST_Area(g))), bool_and(ST_IsValid(g)), ST_Extent(g)
                FROM (SELECT DISTINCT h3_latlng_to_cell(ST_Point(x, y), 0) AS c
                      FROM generate_series(-180, 180, 4) x, generate_series(-90, 90, 4) y) t,
                  h3_cell_to_boundary_geometry(c) g"""))
        .containsExactly("122|64800|t|BOX(-180 -90,180 90)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          h3_cell_to_children('8029fffffffffff', 15)              ; 54000
          h3_polygon_to_cells(ST_MakeEnvelope(0, 0, 9, 9), 15)    ; 54000
          h3_grid_disk('8928308280fffff', 2000000000)             ; 22023
          h3_cell_to_parent('ffffffffffffffff')                   ; 22023
          h3_cell_to_parent('8928308280fffff', 10)                ; 22023
          h3_latlng_to_cell(ST_Point(5e5, 4e6), 9)                ; 22023
          h3_latlng_to_cell(ST_Point(1, 2), 16)                   ; 22023
          'owl'::h3index                                          ; 22P02
          """)
  void testRefusal(String value, String state) {
    assertThat(sql.failure("SELECT " + value)).isEqualTo(state);
  }
}
