package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A table of rasters is placed, changed and guarded like one of polygons. */
class RasterTablesTest {
  /** A tile has 8 by 8 pixels of one degree, which all hold the same number. */
  private static final String SETUP =
      """
      CREATE FUNCTION tile(x int, y int, pixel int) RETURNS raster RETURN
        ('0100000100000000000000f03f000000000000f0bf'
          || substr(encode(ST_AsBinary(ST_Point(x, y + 8), 'NDR'), 'hex'), 11) || repeat('0', 32)
          || 'e6100000080008004400' || repeat(lpad(to_hex(pixel), 2, '0'), 64))::raster;
      CREATE TABLE spots AS
        SELECT i AS id, ST_Point(i * 7 % 96 + 0.3, i * 11 % 79 + 0.6, 4326) AS geom
        FROM generate_series(1, 3000) i
      """;

  private static final String HEADER =
      "01000001" + "00" + "000000000000f03f".repeat(2) + "0".repeat(72);

  private static TestCluster cluster;
  private static SqlClient admin;

  @BeforeAll
  static void start() throws SQLException {
    cluster = TestCluster.keepingHistoryFor(Duration.ofHours(1), 1, 6);
    admin = new SqlClient(cluster.connect());
    admin.run(SETUP);
    admin.run("CREATE USER ann PASSWORD 'secret'");
  }

  @AfterAll
  static void stop() throws SQLException {
    admin.close();
    cluster.close();
  }

  /** The tiles come in an order that has nothing to do with their places. */
  private static void create(String table) throws SQLException {
    admin.run(
        "CREATE TABLE " + table + " (rid int PRIMARY KEY, rast raster, x int, y int, pixel int)");
    admin.run(
        """
        INSERT INTO %s SELECT i, tile(x, y, i + 1), x, y, i + 1
        FROM (SELECT i, i * 37 %% 100 %% 10 * 8 AS x, i * 37 %% 100 / 10 * 8 AS y
              FROM generate_series(0, 99) i) places ORDER BY i
        """
            .formatted(table));
  }

  /** Compares the joins by place with arithmetic on the table's plain columns. */
  private static void check(SqlClient client, String table) throws SQLException {
    assertThat(
            client.run(
                "SELECT s.id, ST_Value(c.rast, s.geom) FROM spots s JOIN %s c ON ST_Intersects(c.rast, s.geom) ORDER BY 1, 2"
                    .formatted(table)))
        .isNotEmpty()
        .isEqualTo(
            client.run(
                "SELECT s.id, pixel FROM spots s JOIN %s c ON floor(ST_X(geom) / 8) * 8 = x AND floor(ST_Y(geom) / 8) * 8 = y ORDER BY 1, 2"
                    .formatted(table)));
    assertThat(
            client.run(
                "SELECT (ST_SummaryStatsAgg(ST_Clip(rast, zone), 1, true)).sum FROM %s c, ST_MakeEnvelope(4, -9, 99, 99, 4326) zone WHERE ST_Intersects(zone, rast)"
                    .formatted(table)))
        .isEqualTo(
            client.run(
                "SELECT sum(pixel * CASE x WHEN 0 THEN 32 ELSE 64 END) FROM %s c"
                    .formatted(table)));
  }

  @Test
  void testJoinsFollowChangesMovesAndHistory() throws SQLException {
    create("cover");
    check(admin, "cover");
    admin.run("CALL system.create_snapshot('before')");
    admin.run("DELETE FROM cover WHERE ST_Intersects(rast, ST_MakeEnvelope(17, 1, 31, 79, 4326))");
    admin.run("UPDATE cover SET rast = tile(80, y, 200), x = 80, pixel = 200 WHERE x = 40");
    admin.run(
        "INSERT INTO cover VALUES (0, tile(88, 0, 7), 88, 0, 7), (-1, NULL, NULL, NULL, NULL) ON CONFLICT (rid)"
            + " DO UPDATE SET rast = excluded.rast, x = 88, y = 0, pixel = 7");
    assertThat(admin.run("SELECT count(*), count(rast) FROM cover")).containsExactly("81|80");
    for (String step :
        List.of("SELECT 1", "CALL system.rebalance()", "CALL system.drain('worker-2')")) {
      admin.run(step);
      check(admin, "cover");
      check(admin, "system.added('cover', 'before')");
      check(admin, "system.removed('cover', 'before')");
    }
    admin.run("ALTER TABLE cover ADD note text DEFAULT 'new'");
    check(admin, "cover");
    try (SqlClient past = new SqlClient(cluster.connect())) {
      past.run("SET geoquilt.as_of = 'before'");
      assertThat(past.run("SELECT count(rast) FROM cover")).containsExactly("100");
      check(past, "cover");
    }
  }

  @Test
  void testAJoinSearchesTheStoredOutlines() throws SQLException {
    create("searched");
    assertThat(
            String.join(
                "\n",
                admin.run(
                    "EXPLAIN SELECT ST_Value(rast, geom) FROM spots LEFT JOIN (SELECT rid, rast FROM searched) c ON ST_Intersects(rast, geom)")))
        .contains("searched.raster_hull", "Index scan searched");
  }

  @Test
  void testPixelsCountInTheWeightOfTiles() throws SQLException {
    admin.run(
        "CREATE TABLE heavy AS SELECT (substr(tile(-i, -40, 1)::text, 1, 114) || '000100014400'"
            + " || repeat('01', 65536))::raster FROM generate_series(1, 100) i");
    admin.run("CALL system.rebalance()");
    assertThat(admin.run("SELECT sum(weight) > 100 * 65536 / 32 FROM system.tiles"))
        .containsExactly("t");
    admin.run("DROP TABLE heavy");
  }

  @Test
  void testAnotherColumnCanPlaceTheRows() throws SQLException {
    create("twice");
    admin.run("ALTER TABLE twice ADD label geometry DEFAULT 'POINT(1 1)'");
    for (String column : List.of("label", "rast")) {
      admin.run("ALTER TABLE twice SET (tile_by = %s)".formatted(column));
      admin.run("DELETE FROM twice WHERE rid % 7 = " + column.length());
      check(admin, "twice");
    }
  }

  @Test
  void testPoliciesAndGrantsHideTilesAndTheirPlaces() throws SQLException {
    create("guarded");
    create("unseen");
    admin.run(
        """
        GRANT SELECT ON guarded, spots TO ann; GRANT SELECT (rid) ON unseen TO ann;
        ALTER TABLE guarded ENABLE ROW LEVEL SECURITY;
        CREATE POLICY far ON guarded USING (NOT ST_Intersects(rast, ST_MakeEnvelope(41, 0, 99, 99, 4326)))
        """);
    String url = cluster.url(1).replaceAll("user=.*", "user=ann&password=secret");
    try (SqlClient ann = new SqlClient(DriverManager.getConnection(url))) {
      assertThat(ann.run("SELECT count(*), max(x) FROM guarded")).containsExactly("50|32");
      check(ann, "guarded");
      assertThat(ann.run("SELECT count(*) FROM guarded WHERE 1 / (ST_UpperLeftX(rast) - 48) < 0"))
          .containsExactly("50");
      assertThat(ann.failure("SELECT rid FROM unseen WHERE ST_SRID(rast) > 0")).isEqualTo("42501");
      assertThat(ann.run("SELECT rid FROM unseen"))
          .isEqualTo(ann.run("SELECT generate_series(0, 99)"));
    }
  }

  @Test
  void testConstraintsThatAreNotAddedGiveAWarning() throws SQLException {
    create("loose");
    try (Statement call = admin.connection().createStatement()) {
      call.execute("SELECT AddRasterConstraints('', 'loose', 'rast', TRUE, FALSE)");
      assertThat((Throwable) call.getWarnings()).hasMessageContaining("added no constraint");
    }
  }

  @Test
  void testBadTilesAndMissingFunctionsAreRefused() {
    assertThat(admin.failure("SELECT '01zz'::raster")).isEqualTo("22023");
    assertThat(admin.failure("SELECT '" + HEADER + "ffffffff4400'::raster")).isEqualTo("22023");
    // This band names the file /a, outside the database.
    assertThat(admin.failure("SELECT '" + HEADER + "010001008400002f6100'::raster"))
        .isEqualTo("0A000");
    for (String call :
        List.of(
            "ST_Union(r)",
            "ST_Transform(r, 3857)",
            "ST_MapAlgebra(r, 1, NULL, '[rast]')",
            "ST_Contains(r, r)",
            "ST_Intersects(r, 1, r::geometry)",
            "ST_SummaryStatsAgg(r, 1, true, 0.5)")) {
      assertThat(admin.failure("SELECT " + call + " FROM tile(0, 0, 1) r"))
          .as(call)
          .isEqualTo("0A000");
    }
  }
}
