package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** System tables and errors tell a bound reader nothing about hidden rows. */
class HiddenCountsTest extends RightsFixture {
  HiddenCountsTest() {
    super(new TestCluster(1));
  }

  @Test
  void testLoadsHideTheRowsOfOthersFromABoundReader() throws SQLException {
    createNests("nests", "NOT rare");
    createNests("ponds");
    administrator.run("SET geoquilt.load_label = 'secret'");
    administrator.run("INSERT INTO nests SELECT g, 'eagle', true FROM generate_series(1, 7) g");
    administrator.run("INSERT INTO nests SELECT g, 'eagle', true FROM generate_series(1, 7) g");
    administrator.run("SET geoquilt.load_label = 'open'");
    administrator.run("INSERT INTO ponds SELECT generate_series(1, 5)");
    leo.run("SET geoquilt.load_label = 'own'");
    leo.run("INSERT INTO nests SELECT g, 'crow', false FROM generate_series(1, 6) g");

    String counts = "SELECT rows FROM system.loads WHERE rows BETWEEN 5 AND 7";
    assertThat(leo.run(counts)).containsExactlyInAnyOrder("5", "6");
    assertThat(administrator.run(counts)).containsExactlyInAnyOrder("5", "6", "7", "7");
    assertThat(leo.run("SELECT state FROM system.loads WHERE label = 'secret'"))
        .containsExactly("committed");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          filtered | SELECT count(*) FROM $ WHERE ST_Intersects(geom, ST_Point(1, 1))
          boxed    | SELECT count(*) FROM $ WHERE ST_DWithin(geom, ST_Point(1, 1), 100)
          paired   | SELECT count(*) FROM $ a JOIN $ b ON ST_Intersects(a.geom, b.geom)
          joined   | SELECT count(*) FROM $ a JOIN $_areas b ON ST_Intersects(a.geom, b.geom)
          drawn    | SELECT count(a.id) FROM $_areas b LEFT JOIN (SELECT * FROM $ WHERE random() < id + 1) a ON ST_Intersects(a.geom, b.geom)
          sampled  | SELECT count(*) FROM $_areas b WHERE EXISTS (SELECT FROM $ a WHERE random() < id + 1 AND ST_Intersects(a.geom, b.geom))
          nearest  | SELECT n.id FROM $_areas a, LATERAL (SELECT id FROM $ ORDER BY geom <-> a.geom LIMIT 1) n
          """)
  void testHiddenRowsSystemCausesNoError(String table, String query) throws SQLException {
    createNests(table, "NOT rare");
    administrator.run(
        """
        INSERT INTO $ VALUES (3, 'owl', true, ST_Point(1, 1, 27700));
        CREATE TABLE $_areas AS SELECT ST_MakeEnvelope(0, 0, 9, 9) AS geom
        """
            .replace("$", table));

    assertThat(leo.run(query.replace("$", table))).containsExactly("1");
  }

  @ParameterizedTest
  @CsvSource({"999, 1, '0, 0, 9, 9'", "50000, 50000, 'g / 1e3, 0, g / 1e3 + 0.01, 1'"})
  void testOnlySystemOfHiddenRowsCausesNoError(int dens, int woods, String box)
      throws SQLException {
    administrator.run("DROP TABLE IF EXISTS dens, woods");
    createNests("dens", "NOT rare");
    administrator.run(
        """
        TRUNCATE dens;
        INSERT INTO dens SELECT g, 'lynx', true, ST_Point(g, g, 32633) FROM generate_series(1, %d) g;
        CREATE TABLE woods AS SELECT ST_MakeEnvelope(%s, 4326) AS geom FROM generate_series(1, %d) g
        """
            .formatted(dens, box, woods));

    assertThat(
            leo.run(
                "SELECT count(d.id) FROM woods w LEFT JOIN dens d ON ST_Intersects(w.geom, d.geom)"))
        .containsExactly("0");
    assertThat(leo.run("SELECT count(*) FROM woods w JOIN dens d ON ST_Intersects(w.geom, d.geom)"))
        .containsExactly("0");
    assertThat(leo.run("SELECT count(*) FROM dens WHERE ST_Intersects(geom, ST_Point(1, 1, 4326))"))
        .containsExactly("0");
  }

  @Test
  void testLoadsHideTheDigestsOfOthersFromABoundReader() throws SQLException {
    createNests("eyries", "NOT rare");
    administrator.run(
        "SET geoquilt.load_label = 'report [1/1] share 1/2 c0ffee for 7'; SET geoquilt.load_digest = 'c0ffee'");
    administrator.run("INSERT INTO eyries VALUES (3, 'eagle', true)");

    String digests = "SELECT label, digest FROM system.loads WHERE label LIKE 'report%'";
    assertThat(leo.run(digests)).containsExactly("report [1/1] share 1/2 0 for 7|");
    assertThat(administrator.run(digests))
        .containsExactly("report [1/1] share 1/2 c0ffee for 7|c0ffee");
  }
}
