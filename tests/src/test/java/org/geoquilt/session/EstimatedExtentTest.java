package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** ST_EstimatedExtent, which must tell nothing of rows that its caller cannot read. */
class EstimatedExtentTest {
  @AutoClose private static TestCluster cluster;
  @AutoClose private SqlClient sql;

  @BeforeAll
  static void start() throws SQLException {
    cluster = new TestCluster(1);
    try (SqlClient owner = new SqlClient(cluster.connect())) {
      owner.run("CREATE USER ann");
    }
  }

  @BeforeEach
  void connect() throws SQLException {
    sql = new SqlClient(cluster.connect());
  }

  private void create(String table) throws SQLException {
    sql.run(
        "CREATE TABLE "
            + table
            + " AS SELECT i AS id, ST_Point(i, -i) AS geom FROM generate_series(1, 9) i");
    sql.run("GRANT SELECT ON " + table + " TO ann");
  }

  @Test
  void testExtentHoldsAllRows() throws SQLException {
    create("nests");
    sql.run("SET ROLE ann");
    assertThat(sql.run("SELECT ST_EstimatedExtent('nests', 'geom')"))
        .containsExactly("BOX(1 -9,9 -1)");
    assertThat(
            sql.run(
                "SELECT ST_EstimatedExtent(f_table_schema, f_table_name, f_geometry_column, true) FROM geometry_columns WHERE f_table_name = 'nests'"))
        .containsExactly("BOX(1 -9,9 -1)");
    assertThat(sql.failure("SELECT ST_EstimatedExtent('public', 'none', 'geom')"))
        .isEqualTo("42P01");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE setts ENABLE ROW LEVEL SECURITY; CREATE POLICY few ON setts USING (id < 3)",
        "REVOKE SELECT ON setts FROM ann; GRANT SELECT (id) ON setts TO ann",
        "UPDATE setts SET geom = ST_SnapToGrid(geom, 100)",
        "CREATE TABLE more AS SELECT 0 AS id, ST_Point(77, 77) AS geom; COMMIT; UPDATE more SET geom = NULL; COMMIT; CALL system.append('more', 'setts')",
        "TRUNCATE setts"
      })
  void testExtentOfHiddenOrRemovedRowsIsNotGiven(String hiding) throws SQLException {
    sql.run("DROP TABLE IF EXISTS setts");
    create("setts");
    sql.run(hiding);
    sql.run("SET ROLE ann");
    assertThat(sql.run("SELECT ST_EstimatedExtent('setts', 'geom')")).containsExactly("");
  }
}
