package org.geoquilt.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import org.geoquilt.node.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A row is in each map tile that holds its place, whatever its system and whoever looks. */
@Tag("slow")
class MapTilesTest {
  private static final HttpClient HTTP = HttpClient.newHttpClient();
  private static final List<String> VIEWERS = List.of("geoquilt", "ann");
  private static TestCluster cluster;
  private static Connection connection;

  @BeforeAll
  static void start() throws SQLException {
    cluster = new TestCluster(1);
    connection = cluster.connect();
    run("CREATE USER ann PASSWORD '%s'".formatted(TestCluster.PASSWORD));
    run(
        """
        INSERT INTO spatial_ref_sys (srid, proj4text) VALUES
          (900915, '+proj=longlat +datum=WGS84'), (900916, '+proj=merc +lon_0=100 +datum=WGS84')""");
    run("REVOKE SELECT ON spatial_ref_sys FROM PUBLIC");
  }

  @AfterAll
  static void stop() throws SQLException {
    connection.close();
    cluster.close();
  }

  @AfterEach
  void dropTable() throws SQLException {
    run("DROP TABLE IF EXISTS sites");
  }

  private static void run(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** The query gives a name and a shape. The policy binds ann, and hides the name "hidden". */
  private static void createSites(String type, String query) throws SQLException {
    run("CREATE TABLE sites (name text, geom %s); INSERT INTO sites %s".formatted(type, query));
    run(
        """
        GRANT SELECT ON sites TO ann; ALTER TABLE sites ENABLE ROW LEVEL SECURITY;
        CREATE POLICY shown ON sites USING (name <> 'hidden')""");
  }

  private static DecodedTile tileAt(String viewer, int zoom, double longitude, double latitude)
      throws IOException {
    MapTile corner = new MapTile(zoom, 0, 0);
    String target =
        "api/tile?table=sites&id=%s&z=%d&x=%d&y=%d"
            .formatted(
                UUID.randomUUID(),
                zoom,
                (long) corner.x(Math.IEEEremainder(longitude, 360)) / VectorTile.EXTENT,
                (long) corner.y(latitude) / VectorTile.EXTENT);
    byte[] login = (viewer + ":" + TestCluster.PASSWORD).getBytes(UTF_8);
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(SampleTables.url(cluster) + target))
            .header(OriginGuard.OWN_HEADER, "1")
            .header("Authorization", "Basic " + Base64.getEncoder().encodeToString(login))
            .build();
    var response = HTTP.sendAsync(request, BodyHandlers.ofByteArray()).join();
    assertThat(response.statusCode()).as(() -> new String(response.body(), UTF_8)).isEqualTo(200);
    return DecodedTile.of(response.body());
  }

  private static List<String> namesAt(String viewer, int zoom, double longitude, double latitude)
      throws IOException {
    return tileAt(viewer, zoom, longitude, latitude).features().stream()
        .map(feature -> feature.properties().get("name"))
        .toList();
  }

  private static void assertDrawn(String name, double longitude, double latitude)
      throws IOException {
    for (String viewer : VIEWERS) {
      for (int zoom : List.of(0, 2, 12)) {
        assertThat(namesAt(viewer, zoom, longitude, latitude))
            .as("%s at zoom %d of %s %s", viewer, zoom, longitude, latitude)
            .contains(name);
      }
    }
  }

  private static void assertNothingAt(double longitude, double latitude) throws IOException {
    for (String viewer : VIEWERS) {
      assertThat(namesAt(viewer, 7, longitude, latitude)).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3857, 3832, 3413, 54009, 4167, 900916})
  void testWorldwidePointsAreDrawn(int srid) throws Exception {
    createSites(
        "geometry(Point, %d)".formatted(srid),
        """
        SELECT lon, ST_Transform(ST_Point(lon, lat, 4326), %d)
        FROM (VALUES (178.4, -18), (-179.9, 65), (-30.1, 5), (-29.9, -5), (-80.1, 84), (1, -70)) v(lon, lat)"""
            .formatted(srid));
    List<double[]> places = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery("SELECT name, ST_Y(ST_Transform(geom, 4326)) FROM sites")) {
      while (rows.next()) {
        places.add(new double[] {Double.parseDouble(rows.getString(1)), rows.getDouble(2)});
      }
    }
    assertThat(places).hasSize(6);
    for (double[] place : places) {
      assertDrawn(place[0] == 1 ? "1" : Double.toString(place[0]), place[0], place[1]);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "'geometry(Point, 900915)', 900915, 200",
    "'geometry(Point, 4326)', 4326, 740",
    "geometry, 4326, -740",
    "geometry, 0, 200"
  })
  void testLongitudesOfAnotherTurnAreDrawn(String type, int srid, int longitude) throws Exception {
    createSites(type, "VALUES ('buoy', ST_Point(%d, 5, %d))".formatted(longitude, srid));
    assertDrawn("buoy", longitude, 5);
  }

  @Test
  void testRowsWithoutAPlaceLeaveTheOthersOnTheMap() throws Exception {
    createSites(
        "geometry",
        """
        VALUES ('a', 'POINT EMPTY'::geometry), ('b', NULL), ('c', 'POLYGON EMPTY'), ('d', ST_Point(1e30, 1e30, 27700)),
          ('e', 'SRID=27700;LINESTRING(1e9 0, 1 1)'), ('robin', ST_Transform(ST_Point(-1, 52, 4326), 27700))""");
    assertDrawn("robin", -1, 52);
  }

  @Test
  void testMixedSystemsAreDrawn() throws Exception {
    createSites(
        "geometry",
        """
        VALUES ('none', ST_Point(200, 5)), ('grid', ST_Transform(ST_Point(-1, 52, 4326), 27700)),
          ('high', ST_SetSRID(ST_Force3D(ST_Transform(ST_Point(5, 52, 4326), 28992)), 7415))""");
    assertDrawn("none", 200, 5);
    assertDrawn("grid", -1, 52);
    assertDrawn("high", 5, 52);
  }

  @Test
  void testHiddenRowOfAnUnknownSystemChangesNothing() throws Exception {
    createSites("geometry", "VALUES ('hidden', ST_Point(7, 7, 987654))");
    assertThat(namesAt("ann", 0, 1, 1)).isEmpty();
    run("INSERT INTO sites VALUES ('wren', ST_Point(1, 1, 4326))");
    assertThat(namesAt("ann", 0, 1, 1)).containsExactly("wren");
  }

  @Test
  void testLoggedQueryDoesNotTellOfHiddenRows() throws Exception {
    createSites(
        "geometry(Point, 3857)", "VALUES ('wren', ST_Point(5, 5)), ('hidden', ST_Point(43, 43))");
    assertThat(namesAt("ann", 0, 1, 1)).containsExactly("wren");
    try (Statement statement = connection.createStatement();
        ResultSet texts =
            statement.executeQuery(
                "SELECT string_agg(sql, '') FROM system.queries WHERE user_name = 'ann'")) {
      texts.next();
      assertThat(texts.getString(1)).contains("sites").doesNotContain("ST_MakeEnvelope");
    }
  }

  @Test
  void testProjectedShapeCrossesTheDateLineTheShortWay() throws Exception {
    createSites(
        "geometry",
        "VALUES ('fiji', ST_Transform(ST_MakeEnvelope(176, -20, 184, -15, 4326), 3832))");
    assertDrawn("fiji", 179, -17);
    assertDrawn("fiji", -179, -17);
    assertNothingAt(0, -17);
  }

  @ParameterizedTest
  @CsvSource({"3413, 1", "3031, -1"})
  void testRingAroundAPoleIsFilled(int srid, int sign) throws Exception {
    createSites(
        "geometry",
        """
        SELECT 'ice', ST_Difference(ST_Buffer(pole, 3e6), ST_Buffer(pole, 1.5e6))
        FROM ST_Point(0, 0, %d) pole"""
            .formatted(srid));
    for (double longitude : new double[] {-179.9, -45, 46, 179.9}) {
      assertDrawn("ice", longitude, sign * 70);
      assertNothingAt(longitude, sign * 82);
      assertNothingAt(longitude, sign * 50);
    }
  }

  @Test
  void testLongEdgeIsDrawnWhereItRuns() throws Exception {
    createSites("geometry", "VALUES ('route', 'SRID=3995;LINESTRING(-3e6 -1e6, 3e6 -1e6)')");
    assertDrawn("route", 0, 80.8153);
  }

  @Test
  void testDenseProjectedRowsAreCountedAtTheDateLine() throws Exception {
    createSites(
        "geometry",
        """
        SELECT 'n', ST_Transform(ST_Point(179 + n / 1e5, -17, 4326), 3857) FROM generate_series(1, 20001) n""");
    for (String viewer : VIEWERS) {
      DecodedTile tile = tileAt(viewer, 1, 179, -17);
      assertThat(tile.name()).isEqualTo("density");
      assertThat(tile.features()).isNotEmpty();
    }
  }

  @Test
  void testDenseGeographyIsCountedAtTheDateLine() throws Exception {
    createSites(
        "geography",
        """
        SELECT 'n', format('LINESTRING(179.9 %1$s, -179.95 %1$s)', 5 + n / 1e4)::geography
        FROM generate_series(1, 20001) n UNION ALL VALUES ('empty', 'POLYGON EMPTY'::geography)""");
    for (String viewer : VIEWERS) {
      DecodedTile tile = tileAt(viewer, 3, 179.9, 5);
      assertThat(tile.name()).isEqualTo("density");
      assertThat(tile.features()).isNotEmpty();
    }
  }

  @Test
  void testEdgeInDegreesIsDrawnWhereItRuns() throws Exception {
    createSites("geometry(LineString, 4326)", "VALUES ('border', 'LINESTRING(-120 70, -60 10)')");
    assertDrawn("border", -90, 40);
    assertDrawn("border", -110, 60);
  }

  @Test
  void testGeographyFollowsGreatCircles() throws Exception {
    createSites("geography", "VALUES ('flight', 'LINESTRING(10 45, 100 45)')");
    assertDrawn("flight", 55, 54.7356);
    assertNothingAt(55, 45);
    run(
        "INSERT INTO sites VALUES ('fiji', 'POLYGON((177 -20, -178 -20, -178 -16, 177 -16, 177 -20))')");
    assertDrawn("fiji", 178.4, -18);
    assertDrawn("fiji", -179, -18);
    assertNothingAt(20, -18);
  }
}
