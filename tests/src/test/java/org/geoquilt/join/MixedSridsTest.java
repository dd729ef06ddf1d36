package org.geoquilt.join;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Shapes in degrees and in metres lie far apart, so no search brings them together. */
@Tag("slow")
class MixedSridsTest {
  private static final String WINDOW = "ST_MakeEnvelope(5000, 5000, 5001, 5001, 3857)";

  private static final String ON_GLOBE =
      "hidden_datums a JOIN hidden_datums b ON ST_DWithin(a.g::geography, b.g::geography, 9)";

  private static TestCluster cluster;
  private static SqlClient analyst;

  @BeforeAll
  static void load() throws SQLException {
    cluster = new TestCluster(3);
    analyst = new SqlClient(cluster.connect());
    analyst.run(
        """
        CREATE TABLE degrees (id int, g geometry(Point, 4326));
        CREATE TABLE metres (id int, g geometry(Polygon, 3857));
        INSERT INTO degrees SELECT i, ST_Point(i % 40, i / 40, 4326) FROM generate_series(0, 1599) i;
        INSERT INTO metres
          SELECT i, ST_MakeEnvelope(1e6 * i, 1e6, 1e6 * i + 9, 2e6, 3857) FROM generate_series(1, 9) i;
        CREATE TABLE cells AS SELECT id, ST_Expand(g, 0.25) AS g FROM degrees;
        CREATE TABLE strays AS
          SELECT * FROM cells UNION ALL SELECT -1, ST_MakeEnvelope(9e5, 9e5, 1e6, 1e6, 3857);
        CREATE TABLE stray_points AS SELECT * FROM degrees UNION ALL SELECT -1, ST_Point(9e5, 9e5, 3857);
        CREATE TABLE mended AS SELECT id, ST_SetSRID(g, 3857) AS g FROM cells;
        CREATE TABLE gaps AS SELECT * FROM cells UNION ALL SELECT -1, 'POINT EMPTY'::geometry
        """);
    analyst.run(
        """
        CREATE TABLE zoned AS
          SELECT id, zone, 0.1::float8 AS r, ST_SetSRID(g, zone) AS g, ST_SetSRID(g, zone) AS h
          FROM cells, (VALUES (4326), (3857)) z(zone) WHERE id < 200;
        CREATE TABLE hidden AS SELECT ST_SetSRID(g, 4326) AS place, zone, g, id, r FROM zoned;
        CREATE TABLE datums AS
          SELECT id, zone, ST_SetSRID(g, zone)::geography AS g
          FROM degrees, (VALUES (4326), (4269)) z(zone) WHERE id < 200;
        CREATE TABLE hidden_datums AS SELECT ST_Point(id, 0) AS place, zone, g::geometry AS g FROM datums
        """);
    analyst.run("UPDATE mended SET g = ST_SetSRID(g, 4326)");
    cluster.catalog().setMinTiles(16);
    analyst.run("CALL system.rebalance()");
  }

  @AfterAll
  static void stop() throws SQLException {
    analyst.close();
    cluster.close();
  }

  /** Queries of a and b. */
  private static Stream<String> joins() {
    Stream<String> byCondition =
        Stream.of(
                "ST_Intersects(a.g, b.g)",
                "ST_Within(a.g, b.g)",
                "ST_Equals(a.g, b.g)",
                "ST_Relate(a.g, b.g, 'T********')",
                "(ST_Touches(a.g, b.g) OR ST_Overlaps(a.g, b.g))",
                "ST_DWithin(a.g, b.g, 0.1)",
                "a.g <-> b.g < 0.1",
                "ST_Intersects(ST_Centroid(a.g), b.g)",
                "ST_Intersects(a.g, ST_Envelope(b.g))",
                "ST_Equals(ST_Envelope(a.g), ST_Envelope(b.g))")
            .flatMap(
                on ->
                    Stream.of(
                        "SELECT count(*) FROM %s a JOIN %s b ON " + on,
                        "SELECT count(b.id) FROM %s a LEFT JOIN %s b ON " + on,
                        "SELECT count(a.id + b.id) FROM %s a FULL JOIN %s b ON " + on,
                        "SELECT count(*) FROM %s a WHERE EXISTS (SELECT FROM %s b WHERE "
                            + on
                            + ")",
                        "SELECT count(*) FROM %s a WHERE NOT EXISTS (SELECT FROM %s b WHERE "
                            + on
                            + ")"));
    String nearest =
        "SELECT sum(n.id) FROM %s a, LATERAL (SELECT id FROM %s b ORDER BY a.g <-> b.g, id LIMIT 1) n";
    return Stream.concat(byCondition, Stream.of(nearest));
  }

  @ParameterizedTest
  @MethodSource("joins")
  void aJoinFailsIfAnyTwoRowsDiffer(String join) {
    for (List<String> tables :
        List.of(
            List.of("degrees", "metres"),
            List.of("metres", "cells"),
            List.of("degrees", "strays"),
            List.of("stray_points", "cells"))) {
      assertFails(join.formatted(tables.toArray()));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a.zone = (SELECT max(zone) FROM zoned) AND b.zone = (SELECT max(zone) FROM zoned) AND a.id = 7",
        "NOT (a.zone IS DISTINCT FROM b.zone) AND a.zone + b.zone > 8000 AND a.id = 7",
        "NOT a.zone <> b.zone AND a.zone + b.zone > 8000 AND a.id = 7",
        "(a.zone = b.zone OR a.zone IS NULL AND b.zone IS NULL) AND a.zone + b.zone > 8000 AND a.id = 7",
        "a.zone IN (SELECT max(zone) FROM zoned) AND b.zone > (SELECT min(zone) FROM zoned) AND a.id = 7"
      })
  void zonesMayBeKeptApartInAnyWay(String condition) throws SQLException {
    String join = "SELECT count(*) FROM hidden a JOIN hidden b ON %s AND ST_Intersects(a.g, b.g)";
    assertThat(analyst.run(join.formatted(condition))).containsExactly("1");
  }

  @ParameterizedTest
  @MethodSource("joins")
  void rowsThatAreDeletedOrFilteredOutDoNotCount(String join) throws SQLException {
    List<String> expected = analyst.run(join.formatted("cells", "cells"));
    String filtered = "(SELECT * FROM strays WHERE ST_SRID(g) = 4326)";
    assertThat(analyst.run(join.formatted("mended", filtered))).isEqualTo(expected);
    assertThat(analyst.run(join.formatted(filtered, "mended"))).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*), count(b.id) FROM %s a LEFT JOIN cells b ON %s",
        "SELECT count(*), count(b.id) FROM cells b FULL JOIN %s a ON %s",
        "SELECT count(*) FROM %s a WHERE NOT EXISTS (SELECT FROM cells b WHERE %s)"
      })
  void rowsThatAnOuterJoinKeepsButNeverComparesDoNotCount(String join) throws SQLException {
    String on = "ST_Intersects(a.g, b.g) AND ";
    for (String table : List.of("strays", "stray_points")) {
      assertThat(analyst.run(join.formatted(table, on + "a.id >= 0")))
          .containsExactly(join.contains("EXISTS") ? "1" : "1601|1600");
      assertFails(join.formatted(table, on + "a.id < 9"));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"ST_Intersects(a.g, b.g)", "ST_Equals(a.g, b.g)", "ST_DWithin(a.g, b.g, 0.1)"})
  void aJoinThatDemandsEqualSridsComparesNoOthers(String on) throws SQLException {
    String join = "SELECT count(b.id) FROM %s a %s JOIN %s b ON ST_SRID(b.g) = ST_SRID(a.g) AND ";
    String twice = "(SELECT * FROM cells UNION ALL SELECT id, ST_SetSRID(g, 3857) FROM cells)";
    for (String kind : List.of("INNER", "FULL")) {
      assertThat(analyst.run(join.formatted("strays", kind, "strays") + on))
          .containsExactly("1601");
      assertThat(analyst.run(join.formatted(twice, kind, "cells") + on)).containsExactly("1600");
    }
  }

  @ParameterizedTest
  @MethodSource("joins")
  void aTableWithOneSridDoesNotCountIfNoneOfItsRowsDoes(String join) throws SQLException {
    analyst.run("DROP TABLE IF EXISTS emptied; CREATE TABLE emptied AS SELECT * FROM metres");
    analyst.run("DELETE FROM emptied WHERE id > 0");
    String none = "(SELECT * FROM cells WHERE id > 9999)";
    for (String table : List.of("emptied", "(SELECT * FROM metres WHERE id > 9999)")) {
      assertThat(analyst.run(join.formatted("degrees", table)))
          .isEqualTo(analyst.run(join.formatted("degrees", none)));
      assertThat(analyst.run(join.formatted(table, "cells")))
          .isEqualTo(analyst.run(join.formatted(none, "cells")));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ST_Intersects(a.g, b.g)",
        "ST_Equals(a.g, b.g)",
        "ST_DWithin(a.g, b.g, 0.1)",
        "ST_Distance(a.g, b.g) < 0.1",
        "ST_Relate(a.g, b.g, 'T********')"
      })
  void rowsThatAnEqualityKeepsApartAreNotCompared(String on) throws SQLException {
    for (String kind : List.of("INNER", "LEFT", "FULL")) {
      String join = "SELECT count(a.id + b.id) FROM strays a %s JOIN strays b ON %s AND " + on;
      assertThat(analyst.run(join.formatted(kind, "sign(a.id) = sign(b.id)")))
          .containsExactly("1601");
      assertFails(join.formatted(kind, "abs(a.id) = abs(b.id)"));
    }
    String exists =
        "SELECT count(*) FROM strays a WHERE EXISTS (SELECT FROM cells b WHERE a.id = b.id AND ";
    assertThat(analyst.run(exists + on + ")")).containsExactly("1600");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ST_Intersects(a.h, b.h)",
        "ST_Intersects(ST_Centroid(a.g), ST_Envelope(b.h))",
        "ST_DWithin(a.g, b.g, a.r)",
        "ST_DWithin(a.g, b.h, b.r)",
        "ST_Distance(a.g, b.g) < b.r"
      })
  void norAreTheirOtherShapesOrThoseWithDistancesOfTheirOwn(String on) throws SQLException {
    for (String kind : List.of("INNER", "LEFT")) {
      String join = "SELECT count(a.id + b.id) FROM zoned a %s JOIN zoned b ON %s AND " + on;
      String third = " JOIN zoned c ON c.zone = b.zone AND ST_Intersects(b.h, c.g)";
      assertThat(analyst.run(join.formatted(kind, "a.zone = b.zone"))).containsExactly("400");
      assertThat(analyst.run(join.formatted(kind, "a.zone = b.zone") + third))
          .containsExactly("400");
      assertFails(join.formatted(kind, "a.id = b.id"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"'NaN'::float8", "'Infinity'::float8", "(a.r + 'NaN')", "(b.r + 1e308)"})
  void aLimitBeyondAllNumbersHoldsTheWholeZone(String limit) throws SQLException {
    String join = "SELECT count(*) FROM zoned a JOIN zoned b ON a.zone = b.zone AND ";
    assertThat(analyst.run(join + "ST_Distance(a.g, b.g) < " + limit)).containsExactly("80000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "zoned a JOIN zoned b ON ST_DWithin(a.g, b.g, a.r + b.r)",
        "(SELECT zone, ST_SetSRID(g, zone) AS g FROM cells, (VALUES (4326), (3857)) z(zone)"
            + " WHERE id < 200) a JOIN (SELECT zone, ST_Union(g) AS g FROM zoned GROUP BY 1) b"
            + " ON ST_Intersects(a.g, b.g)",
        "zoned a JOIN zoned b ON ST_DWithin(a.g, b.g, 2 * (a.r + b.r))",
        "zoned a JOIN zoned b ON a.r + b.r > ST_Distance(a.g, b.g)",
        "hidden a JOIN hidden b ON ST_Intersects(a.g, b.g)",
        "hidden a JOIN hidden b ON ST_DWithin(a.g, b.g, a.r + b.r)",
        "hidden a JOIN hidden b ON ST_Within(ST_SetSRID(a.place, a.zone), ST_SetSRID(b.place, b.zone))",
        "(SELECT zone, (ST_Dump(ST_Collect(g))).geom AS g FROM zoned GROUP BY 1) a"
            + " JOIN (SELECT zone, max(id) OVER (), first_value(g) OVER (PARTITION BY id, zone) AS g"
            + " FROM zoned ORDER BY id LIMIT 999) b ON ST_Intersects(a.g, b.g)"
      })
  void anEqualityKeepsAnyRowsApart(String join) throws SQLException {
    assertThat(analyst.run("SELECT count(*) FROM " + join + " AND a.zone = b.zone"))
        .containsExactly("400");
    assertFails("SELECT count(*) FROM " + join + " AND sign(a.zone) = sign(b.zone)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ST_DWithin(a.g, b.g, 9)", "ST_Intersects(a.g, b.g)", "a.g <-> b.g < 9"})
  void andGeographiesOfTwoDatums(String on) throws SQLException {
    String join = "SELECT count(*) FROM datums a JOIN datums b ON " + on;
    assertThat(analyst.run(join + " AND a.zone = b.zone")).containsExactly("400");
    assertThatThrownBy(() -> analyst.run(join + " AND a.id = b.id"))
        .hasMessageContaining("mixed SRID");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TRUE",
        "ST_DWithin(b.g, a.g, 3)",
        "a.g <-> b.g < 3",
        "ST_DWithin(ST_Centroid(a.g), b.g, 3)"
      })
  void theNearestRowOfAZoneIsFoundInIt(String bound) throws SQLException {
    String nearest =
        """
        SELECT count(*) FILTER (WHERE n.id = a.id AND n.d = 0) FROM %s a, LATERAL (
          SELECT id, a.g <-> b.g AS d FROM %s b WHERE %s AND %s ORDER BY a.g <-> b.g, id LIMIT 1) n""";
    for (String table : List.of("zoned", "hidden")) {
      assertThat(analyst.run(nearest.formatted(table, table, bound, "a.zone = b.zone")))
          .containsExactly("400");
      assertThat(analyst.run(nearest.formatted(table, "cells", bound, "a.zone = 4326 + 0 * b.id")))
          .containsExactly("200");
      assertFails(nearest.formatted(table, table, bound, "a.id = b.id"));
    }
  }

  @Test
  void equalSridsMayBeDemandedBeforeACastToGeography() throws SQLException {
    assertThat(analyst.run("SELECT count(*) FROM " + ON_GLOBE + " AND ST_SRID(a.g) = ST_SRID(b.g)"))
        .containsExactly("400");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ON_GLOBE + " AND a.zone = b.zone",
        "zoned a JOIN zoned b ON ST_Intersects(a.g, b.g) AND a.zone IS NOT DISTINCT FROM b.zone",
        "zoned a, zoned b, zoned c"
            + " WHERE ST_Intersects(a.g, b.g) AND a.zone = c.zone AND b.zone = c.zone AND c.id = 0",
        "zoned a, zoned b, zoned c, zoned d WHERE ST_Intersects(a.g, b.g) AND c.id = 0 AND d.id = 0"
            + " AND a.zone = c.zone AND c.zone = d.zone AND d.zone = b.zone",
        "zoned a JOIN zoned b ON ST_DWithin(a.g, b.g, 0.1) WHERE EXISTS"
            + " (SELECT FROM zoned c WHERE c.zone = ST_SRID(a.g) AND c.zone = ST_SRID(b.g))",
        "zoned a, zoned b, zoned c WHERE ST_Intersects(a.g, b.g) AND c.id = 0"
            + " AND a.zone = c.zone AND b.zone::bigint IS NOT DISTINCT FROM c.zone",
        "hidden a, LATERAL (SELECT FROM hidden b WHERE a.zone = b.zone AND ST_Intersects(a.g, b.g)"
            + " ORDER BY a.place <-> b.place LIMIT 1) n",
        "zoned a JOIN zoned b ON ST_Intersects(a.g, b.g)"
            + " AND nullif(a.zone, 4326) IS NOT DISTINCT FROM nullif(b.zone, 4326)"
      })
  void otherWaysToKeepZonesApartDoToo(String join) throws SQLException {
    assertThat(analyst.run("SELECT count(*) FROM " + join)).containsExactly("400");
  }

  @Test
  void zonesThatAreBothNullAreNotKeptApart() {
    assertFails(
        "SELECT count(*) FROM zoned a JOIN zoned b ON ST_Intersects(a.g, b.g)"
            + " AND nullif(sign(a.zone), 1) IS NOT DISTINCT FROM nullif(sign(b.zone), 1)");
  }

  @Test
  void theGuardsOfAChainDoNotDoubleAtEachLink() throws SQLException {
    StringBuilder chain = new StringBuilder("EXPLAIN SELECT count(*) FROM hidden t0");
    for (int link = 1; link <= 8; link++) {
      chain.append(
          " JOIN hidden t%d ON t%1$d.zone = t%d.zone AND ST_Intersects(t%1$d.g, t%2$d.g)"
              .formatted(link, link - 1));
    }
    assertThat(analyst.run(chain.toString()))
        .filteredOn(line -> line.contains("fail_on_mixed_srids"))
        .hasSize(8);
  }

  @Test
  void aConstantFailsEvenWhereItWouldPruneTheWholeScan() {
    for (String table : List.of("degrees", "cells")) {
      assertFails("SELECT count(*) FROM %s WHERE ST_Intersects(g, %s)".formatted(table, WINDOW));
      assertFails("SELECT count(*) FROM %s WHERE ST_DWithin(g, %s, 1)".formatted(table, WINDOW));
      assertFails("SELECT id FROM %s ORDER BY g <-> %s LIMIT 1".formatted(table, WINDOW));
      assertFails(
          "SELECT id FROM (VALUES (%s)) v(w) JOIN %s ON ST_Covers(w, g)".formatted(WINDOW, table));
    }
    assertFails("SELECT id FROM stray_points WHERE ST_Intersects(g, ST_Point(1, 1, 4326))");
  }

  @Test
  void theFarEndOfAChainFailsToo() {
    assertFails(
        "SELECT count(*) FROM degrees a JOIN cells b ON ST_Intersects(a.g, b.g)"
            + " JOIN metres c ON ST_Intersects(b.g, c.g)");
  }

  @Test
  void boxesEmptyShapesAndACastToGeographyNeedNoEqualSrids() throws SQLException {
    assertThat(analyst.run("SELECT count(*) FROM degrees a JOIN metres b ON a.g && b.g"))
        .containsExactly("0");
    assertThat(analyst.run("SELECT count(*) FROM degrees a JOIN gaps b ON ST_Within(a.g, b.g)"))
        .containsExactly("1600");
    assertThat(
            analyst.run(
                "SELECT count(*) FROM degrees a JOIN degrees b"
                    + " ON ST_DWithin(ST_SetSRID(a.g, 0)::geography, b.g::geography, 1)"))
        .containsExactly("1600");
  }

  private static void assertFails(String query) {
    assertThatThrownBy(() -> analyst.run(query), query)
        .as(query)
        .hasMessageContainingAll("Operation on mixed SRID geometries", "4326", "3857");
  }
}
