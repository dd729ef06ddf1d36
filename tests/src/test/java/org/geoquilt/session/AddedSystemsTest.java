package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Rows that users add to {@code spatial_ref_sys}. */
class AddedSystemsTest {
  private static final String ADD =
      "INSERT INTO spatial_ref_sys (srid, proj4text) VALUES (900914, '+proj=merc +datum=WGS84 +x_0=%d')";
  private static final String EASTING = "SELECT ST_X(ST_Transform(g, 900914)) FROM origin";

  private final TestCluster cluster = new TestCluster(1);
  private SqlClient ann;
  private SqlClient bob;

  @BeforeEach
  void connect() throws SQLException {
    ann = new SqlClient(cluster.connect());
    bob = new SqlClient(cluster.connect());
    ann.run("CREATE TABLE origin AS SELECT ST_Point(0, 0, 4326) AS g");
  }

  @AfterEach
  void stop() throws SQLException {
    ann.close();
    bob.close();
    cluster.close();
  }

  @Test
  void testTransformFollowsEachChange() throws SQLException {
    ann.run("BEGIN; " + ADD.formatted(5));
    assertThat(ann.run(EASTING)).containsExactly("5");
    assertThat(bob.failure(EASTING)).isEqualTo("22023");
    ann.run("ROLLBACK");
    assertThat(ann.failure(EASTING)).isEqualTo("22023");

    ann.run(ADD.formatted(6));
    assertThat(bob.run(EASTING)).containsExactly("6");
    ann.run("UPDATE spatial_ref_sys SET proj4text = proj4text || '0' WHERE srid = 900914");
    assertThat(bob.run(EASTING)).containsExactly("60");
    assertThat(
            bob.run(
                "SELECT count(*) FROM origin WHERE ST_Intersects(g, ST_Transform(ST_Point(60, 0, 900914), 4326))"))
        .containsExactly("1");
    assertThat(ann.failure("INSERT INTO spatial_ref_sys (srid) VALUES (4326)")).isEqualTo("23505");
    ann.run("DELETE FROM spatial_ref_sys WHERE srid = 900914");
    assertThat(bob.failure(EASTING)).isEqualTo("22023");
  }

  @Test
  void testOnlyCopyWithRowsStoresTheList() throws SQLException {
    String kind = "SELECT relkind FROM pg_class WHERE relname = 'spatial_ref_sys'";
    assertThat(ann.copy("public.spatial_ref_sys (srid, srtext)", "")).isZero();
    assertThat(ann.run(kind)).containsExactly("v");
    assertThat(ann.copy("spatial_ref_sys (srid, auth_name, auth_srid)", "900914,EPSG,3857\n"))
        .isOne();
    assertThat(ann.run(kind)).containsExactly("r");
    assertThat(ann.run(EASTING)).containsExactly("0");
  }

  @Test
  void testEverybodyReadsTheListButNotEverybodyChangesIt() throws SQLException {
    ann.run("CREATE ROLE guest");
    ann.run("GRANT SELECT ON origin TO guest; GRANT CREATE ON SCHEMA public TO guest");
    bob.run("SET ROLE guest");
    assertThat(bob.failure(ADD.formatted(1))).isEqualTo("42501");
    ann.run(ADD.formatted(2));
    assertThat(bob.failure("DELETE FROM spatial_ref_sys")).isEqualTo("42501");
    assertThat(bob.run(EASTING)).containsExactly("2");
    assertThat(bob.run("SELECT auth_name FROM spatial_ref_sys WHERE srid = 4326"))
        .containsExactly("EPSG");
  }
}
