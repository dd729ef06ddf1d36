package org.geoquilt.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The console's requests, over real sockets. {@link PageTest} has the page. */
class ConsoleTest {
  private static final HttpClient HTTP = HttpClient.newHttpClient();
  private static TestCluster cluster;
  private static String token;

  @BeforeAll
  static void start() throws SQLException {
    cluster = SampleTables.start();
    token =
        json(new String(call(basic("geoquilt", TestCluster.PASSWORD), "login", "").body(), UTF_8))
            .asText();
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  private static String basic(String user, String password) {
    return "Basic " + Base64.getEncoder().encodeToString((user + ":" + password).getBytes(UTF_8));
  }

  private static HttpResponse<byte[]> call(String target, String body) {
    return call(token, target, body);
  }

  /** A GET if the body is null. */
  private static HttpResponse<byte[]> call(String authorization, String target, String body) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(SampleTables.url(cluster) + "api/" + target))
            .header(OriginGuard.OWN_HEADER, "1")
            .header("Authorization", authorization);
    if (body != null) {
      request.POST(BodyPublishers.ofString(body));
    }
    return HTTP.sendAsync(request.build(), BodyHandlers.ofByteArray()).join();
  }

  private static String text(String target, String body) {
    return new String(call(target, body).body(), UTF_8);
  }

  private static JsonNode json(String text) {
    try {
      return ConsoleRequest.JSON.readTree(text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String id() {
    return "id=" + UUID.randomUUID();
  }

  private static List<JsonNode> run(String sql) {
    return text("run?" + id(), sql).lines().map(ConsoleTest::json).toList();
  }

  private static List<JsonNode> rows(List<JsonNode> events) {
    return events.stream().flatMap(event -> Streams.stream(event.path("rows"))).toList();
  }

  private static DecodedTile tile(String table, int z, int x, int y) throws IOException {
    String name = URLEncoder.encode(table, UTF_8);
    var response = call("tile?%s&table=%s&z=%d&x=%d&y=%d".formatted(id(), name, z, x, y), null);
    assertThat(response.statusCode()).as(() -> new String(response.body(), UTF_8)).isEqualTo(200);
    return DecodedTile.of(response.body());
  }

  /** With headers that Java's client would not send. The caller closes the socket. */
  private static Socket send(String line, String headers, String body) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), cluster.consolePort(1));
    String request =
        "%s HTTP/1.1\n%s\nAuthorization: %s\nConnection: close\nContent-Length: %d\n\n"
            .formatted(line, headers.replace(", ", "\n"), token, body.length());
    socket.getOutputStream().write((request.replace("\n", "\r\n") + body).getBytes(UTF_8));
    return socket;
  }

  private static String answer(String line, String headers) throws IOException {
    try (Socket socket = send(line, headers, "")) {
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private static void awaitQuery(String sql, String state) {
    TestCluster.await(
        () ->
            rows(List.of(json(text("system?table=queries", null)))).stream()
                .anyMatch(
                    row -> row.get(2).asText().equals(sql) && row.get(3).asText().equals(state)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          200 | GET /                    | Host: localhost:1
          200 | GET /map.js              | Host: [::1]:1
          200 | GET /editor.js | Host: 10.0.0.1
          200 | POST /api/run?id=1       | Host: localhost:1, Origin: http://localhost:1, Geoquilt-Console: 1
          403 | GET /                    | Host: evil.example
          403 | GET /                    | Host: localhost.evil.example
          403 | GET /                    | Accept: */*
          403 | POST /api/run?id=1       | Host: evil.example, Origin: http://evil.example, Geoquilt-Console: 1
          403 | POST /api/run?id=1       | Host: localhost:1, Origin: http://localhost:2, Geoquilt-Console: 1
          403 | POST /api/run?id=1       | Host: localhost:1, Origin: null, Geoquilt-Console: 1
          403 | POST /api/run?id=1       | Host: localhost:1
          403 | GET /api/tables          | Host: localhost:1
          403 | OPTIONS /api/run         | Host: localhost:1, Origin: http://evil.example
          404 | GET /api/run?id=1        | Host: localhost:1, Geoquilt-Console: 1
          404 | GET /%61pi/tables        | Host: localhost:1
          404 | GET /../Console.class    | Host: localhost:1
          404 | GET /lib/../page.css     | Host: localhost:1
          400 | GET /api/tile?id=1&table=trees&z=1&x=2&y=0 | Host: localhost, Geoquilt-Console: 1
          400 | GET /api/tile?id=1&table=none&z=0&x=0&y=0  | Host: localhost, Geoquilt-Console: 1
          """)
  void answersOnlyItsOwnPage(int status, String line, String headers) throws IOException {
    assertThat(answer(line, headers))
        .startsWith("HTTP/1.1 " + status)
        .contains("default-src 'none'", "frame-ancestors 'none'", "nosniff")
        .doesNotContainIgnoringCase("Access-Control-Allow");
  }

  @Test
  void testStopEndsAWriteThatWaitsForALock() throws SQLException {
    String write = "DELETE FROM contested";
    String listed = " FROM system.queries WHERE sql = '" + write + "'";
    try (SqlClient holder = new SqlClient(cluster.connect());
        SqlClient waiter = new SqlClient(cluster.connect())) {
      holder.run("CREATE TABLE contested AS SELECT 1 AS n");
      holder.run("BEGIN; DROP TABLE contested");
      CompletableFuture<String> state =
          CompletableFuture.supplyAsync(() -> waiter.failure(write), Thread::startVirtualThread);
      TestCluster.await(() -> holder.sees("SELECT state" + listed, "waiting"));
      assertThat(text("stop?query=" + holder.run("SELECT id" + listed).getFirst(), ""))
          .isEqualTo("true");
      assertThat(state.join()).isEqualTo("57014");
      assertThat(holder.run("SELECT state" + listed)).containsExactly("cancelled");
      holder.run("COMMIT");
    }
  }

  @Test
  void aRunGivesRowsPlanAndWork() {
    List<JsonNode> events =
        run(
            "SELECT count(*), 9007199254740993, NULL FROM trees t JOIN plots p ON ST_Intersects(p.geom, t.geom) WHERE p.id < 0 OR t.id = 1410");
    assertThat(rows(events)).hasToString("[[\"1\",\"9007199254740993\",null]]");
    assertThat(events).anyMatch(event -> event.path("plan").toString().contains("spatial join"));
    assertThat(events.get(events.size() - 2).get("cpuNanos")).isNotEmpty();
    assertThat(events.getLast().get("tag").asText()).isEqualTo("SELECT 1");
  }

  @Test
  void everyExampleRunsAndFindsSomething() {
    JsonNode examples = json(text("tables", null)).get("examples");
    assertThat(examples).hasSize(7);
    for (JsonNode example : examples) {
      List<JsonNode> events = run(example.get("sql").asText());
      assertThat(events.getLast().get("event").asText())
          .as("%s gave %s", example, events.getLast())
          .isEqualTo("Done");
      assertThat(rows(events)).as(example.toString()).isNotEmpty();
    }
  }

  @Test
  void aLongResultIsCutAndSaysSo() {
    List<JsonNode> events = run("SELECT id FROM trees");
    assertThat(rows(events)).hasSize(QueryRun.MAX_ROWS);
    assertThat(events.getLast().get("truncated").asBoolean()).isTrue();
    assertThat(run("SELECT id FROM trees LIMIT " + QueryRun.MAX_ROWS).getLast().get("truncated"))
        .hasToString("false");
  }

  @Test
  void aChangeIsWholeEvenIfItsResultIsCut() {
    run("CREATE TABLE copies (id bigint); INSERT INTO copies SELECT id FROM trees RETURNING id");
    assertThat(rows(run("SELECT count(*) FROM copies")).getFirst().get(0).asInt())
        .isEqualTo(SampleTables.TREES);
  }

  @Test
  void aRunIsOneTransaction() {
    assertThat(run("INSERT INTO notes VALUES ('a'); SELECT nothing").getLast().get("code").asText())
        .isEqualTo("42703");
    assertThat(run("BEGIN; INSERT INTO notes VALUES ('b')").getLast().get("notices").toString())
        .contains("rolled back");
    assertThat(run("INSERT INTO notes VALUES ('c')").getLast().get("tag").asText())
        .isEqualTo("INSERT 0 1");
    assertThat(rows(run("SELECT * FROM notes"))).hasToString("[[\"c\"]]");
  }

  @Test
  void cancellingStopsTheQuery() {
    String id = id();
    String sql = SampleTables.ENDLESS + " -- cancelled";
    var answer =
        CompletableFuture.supplyAsync(() -> text("run?" + id, sql), Thread::startVirtualThread);
    awaitQuery(sql, "running");
    assertThat(text("cancel?" + id, "")).isEqualTo("true");
    assertThat(answer.join().lines().toList().getLast()).contains("57014");
    awaitQuery(sql, "cancelled");
  }

  @Test
  void leavingStopsTheQuery() throws IOException {
    String sql = SampleTables.ENDLESS + " -- left";
    try (Socket _ = send("POST /api/run?" + id(), "Host: localhost, Geoquilt-Console: 1", sql)) {
      awaitQuery(sql, "running");
    }
    awaitQuery(sql, "cancelled");
  }

  @Test
  void downloadsAreWhole() {
    assertThat(text("download?format=csv&" + id(), "SELECT * FROM trees").lines())
        .hasSize(SampleTables.TREES + 1);
    String sql =
        "SELECT 'a,\"b' AS t, '' AS e, NULL AS n, true AS b, 1.50 AS x, ST_Point(0, 0, 3857) AS g";
    assertThat(text("download?format=csv&" + id(), sql))
        .isEqualTo("t,e,n,b,x,g\n\"a,\"\"b\",\"\",,true,1.50,SRID=3857;POINT(0 0)\n");
    assertThat(json(text("download?format=geojson&" + id(), sql)).at("/features/0"))
        .isEqualTo(
            json(
                """
                {"type": "Feature", "geometry": {"type": "Point", "coordinates": [0, 0]},
                 "properties": {"t": "a,\\"b", "e": "", "n": null, "b": true, "x": 1.5}}
                """));
  }

  @Test
  void columnsOfOneNameAllReachGeoJson() {
    String file = text("download?format=geojson&" + id(), "SELECT 1 AS n, 2 AS n, 3 AS n_2");
    assertThat(json(file).at("/features/0/properties"))
        .isEqualTo(json("{\"n\": 1, \"n_3\": 2, \"n_2\": 3}"));
  }

  @Test
  void aDownloadThatFailsLateDoesNotLookWhole() {
    String sql = "SELECT 1 / (50000 - i) FROM generate_series(1, 60000) i";
    assertThatThrownBy(() -> call("download?format=csv&" + id(), sql))
        .hasCauseInstanceOf(IOException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP TABLE wells", "SELECT 1; DROP TABLE wells", "ANALYZE SELECT 1"})
  void neitherADownloadNorAPlanRunsAnythingButOneQuery(String sql) {
    assertThat(call("download?format=csv&" + id(), sql).statusCode()).isEqualTo(400);
    assertThat(text("plan?" + id(), sql)).doesNotContain("At the gateway");
    assertThat(rows(run("SELECT * FROM wells"))).hasSize(2);
  }

  @Test
  void manyPointsAreDensityAndFewAreRows() throws IOException {
    // A cell of the world's tile is 2.8 degrees wide and, here, 1.8 high: all trees are in two.
    DecodedTile world = tile("trees", 0, 0, 0);
    long atLeast =
        world.features().stream()
            .mapToLong(f -> Long.parseLong(f.properties().get("at_least")))
            .sum();
    assertThat(world.name()).isEqualTo("density");
    assertThat(atLeast).isBetween(SampleTables.TREES / 2L, (long) SampleTables.TREES);
    DecodedTile near = tile("trees", 11, 1083, 690);
    assertThat(near.name()).isEqualTo("rows");
    assertThat(near.features()).hasSizeBetween(400, 800);
    assertThat(tile("trees", 11, 0, 0).features()).isEmpty();
  }

  @Test
  void tablesAreDrawnWhateverTheirSystemOrName() throws IOException {
    // 10 E 50 N is at (2162, 1389) of the world's tile, and 11 E 51 N at (2173, 1371).
    assertThat(tile("roads", 0, 0, 0).features().getFirst().strokes())
        .containsExactly(9, 2 * 2162, 2 * 1389, 10, 2 * 11, 2 * 18 - 1);
    assertThat(tile("wells", 0, 0, 0).features()).hasSize(1);
    assertThat(tile("plots", 0, 0, 0).features()).hasSize(100);
    assertThat(tile("notes", 0, 0, 0).features()).isEmpty();
    assertThat(tile(SampleTables.HOSTILE, 0, 0, 0).features().getFirst().properties())
        .containsEntry(SampleTables.HOSTILE, SampleTables.HOSTILE);
  }

  @Test
  void watchingTheClusterIsNotLoggedAsQueries() {
    int before = json(text("system?table=queries", null)).get("rows").size();
    assertThat(json(text("system?table=workers", null)).get("rows")).hasSize(3);
    assertThat(json(text("system?table=queries", null)).get("rows")).hasSize(before);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "tables",
        "system?table=queries",
        "tile?id=1&table=trees&z=0&x=0&y=0",
        "run?id=1",
        "plan?id=1",
        "download?id=1&format=csv"
      })
  void nothingIsShownWithoutALoginAndTheRoleOfReader(String target) {
    String body = target.matches("(run|plan|download).*") ? "SELECT * FROM wells" : null;
    String forged = token.substring(0, token.lastIndexOf('.')) + ".AAAA";
    for (String wrong :
        List.of("", forged, "Basic ?", basic("geoquilt", "guess"), basic("nobody", ""))) {
      assertThat(call(wrong, target, body).statusCode()).isEqualTo(401);
    }
    run("DROP USER IF EXISTS guest; CREATE USER guest PASSWORD 'g'");
    assertThat(call(basic("guest", "g"), target, body).body())
        .asString(UTF_8)
        .contains(target.equals("tables") ? "\"tables\":[]" : "42501");
  }

  @Test
  void testMapShowsNoHiddenRowOrExtent() throws IOException {
    run("CREATE USER ann PASSWORD 'a' IN ROLE reader");
    run(
        """
        CREATE TABLE nests (bird text, geom geometry(Point, 4326));
        INSERT INTO nests VALUES ('wren', ST_Point(1, 1, 4326)), ('osprey', ST_Point(43.21, 43.21, 4326));
        ALTER TABLE nests ENABLE ROW LEVEL SECURITY; CREATE POLICY common ON nests USING (bird = 'wren')
        """);
    String ann = basic("ann", "a");
    try {
      assertThat(call(ann, "tables", null).body())
          .asString(UTF_8)
          .contains("\"nests\",\"rows\":-1")
          .doesNotContain("43.2");
      assertThat(call(ann, "tile?id=1&table=nests&z=0&x=0&y=0", null).body())
          .asString(UTF_8)
          .contains("wren")
          .doesNotContain("osprey");
      assertThat(json(new String(call(ann, "system?table=tiles", null).body(), UTF_8)).get("rows"))
          .isEmpty();
    } finally {
      run("DROP TABLE nests");
    }
  }

  @Test
  void testListOfTablesDoesNotTellTheKindsOfHiddenShapes() {
    run("CREATE USER ida PASSWORD 'i'");
    run(
        """
        CREATE TABLE sites AS SELECT 'wren' AS bird, ST_Point(1, 1, 4326) AS geom; GRANT SELECT ON sites TO ida;
        ALTER TABLE sites ENABLE ROW LEVEL SECURITY; CREATE POLICY common ON sites USING (bird = 'wren')
        """);
    Supplier<List<JsonNode>> places =
        () ->
            json(new String(call(basic("ida", "i"), "tables", null).body(), UTF_8))
                .findValues("place");
    try {
      List<JsonNode> before = places.get();
      run("INSERT INTO sites VALUES ('osprey', ST_Buffer(ST_Point(43, 43, 4326), 1))");
      assertThat(places.get()).hasSize(1).isEqualTo(before);
    } finally {
      run("DROP TABLE sites");
    }
  }

  @Test
  void testOpenBlockAfterACommitSaysWhatStays() {
    assertThat(
            text("run?" + id(), "BEGIN; CREATE TABLE kept (n int); COMMIT; BEGIN; DROP TABLE kept"))
        .contains("ROLLBACK", "stays stored");
    run("DROP TABLE kept");
  }

  @Test
  void testLongitudesBeyondTheDateLineAreDrawn() throws IOException {
    run(
        "CREATE TABLE buoys AS SELECT lon, ST_Point(lon, 22, 4326) AS geom FROM unnest(ARRAY[200, -250]) lon");
    try {
      assertThat(tile("buoys", 1, 0, 0).features())
          .map(DecodedTile.Feature::properties)
          .containsExactly(Map.of("lon", "200"));
      assertThat(tile("buoys", 1, 1, 0).features())
          .map(DecodedTile.Feature::properties)
          .containsExactly(Map.of("lon", "-250"));
    } finally {
      run("DROP TABLE buoys");
    }
  }

  @ParameterizedTest
  @CsvSource({"27700, 468000, 234000, 0", "4167, 183.5, -44, 1"})
  void testProtectedTableOfAnotherSystemIsDrawn(int srid, String x, String y, int row)
      throws IOException {
    run("CREATE USER uma PASSWORD 'u' IN ROLE reader");
    run(
        """
        CREATE TABLE ports (geom geometry(Point, %d)); INSERT INTO ports VALUES (ST_Point(%s, %s));
        ALTER TABLE ports ENABLE ROW LEVEL SECURITY; CREATE POLICY open ON ports USING (true)
        """
            .formatted(srid, x, y));
    try {
      for (String login : List.of(token, basic("uma", "u"))) {
        var tile = call(login, "tile?" + id() + "&table=ports&z=1&x=0&y=" + row, null);
        assertThat(tile.statusCode()).isEqualTo(200);
        assertThat(DecodedTile.of(tile.body()).features()).hasSize(1);
      }
    } finally {
      run("DROP TABLE ports");
      run("DROP USER uma");
    }
  }

  @Test
  void aReaderNeitherWritesNorSeesNorCancelsTheQueriesOfOthers() throws IOException {
    run("CREATE USER rita PASSWORD 'r' IN ROLE reader");
    String rita = json(new String(call(basic("rita", "r"), "login", "").body(), UTF_8)).asText();
    assertThat(call(rita, "run?id=1", "DROP TABLE wells").body()).asString(UTF_8).contains("42501");
    String sql =
        "SELECT count(*) AS private FROM trees a, trees b, trees c WHERE a.id + b.id + c.id < 0";
    try (Socket _ = send("POST /api/run?id=mine", "Host: localhost, Geoquilt-Console: 1", sql)) {
      awaitQuery(sql, "running");
      assertThat(call(rita, "system?table=queries", null).body())
          .asString(UTF_8)
          .contains("running")
          .doesNotContain("private");
      assertThat(call(rita, "cancel?id=mine", "").body()).asString(UTF_8).isEqualTo("false");
      assertThat(text("cancel?id=mine", "")).isEqualTo("true");
    }
    assertThat(call(rita, "login", "").statusCode()).isEqualTo(401);
    run("ALTER USER rita PASSWORD 'another'");
    assertThat(call(rita, "tables", null).statusCode()).isEqualTo(401);
  }

  @Test
  void aDownloadHoldsNoFormula() {
    String sql = "SELECT '=cmd|x' AS \"@a\", ' +1+1' AS b, '-1.5' AS c, -2 AS d";
    assertThat(text("download?format=csv&" + id(), sql))
        .isEqualTo("'@a,b,c,d\n'=cmd|x,' +1+1,-1.5,-2\n");
  }

  @Test
  void aTokenDoesNotOutliveALockOut() {
    run("CREATE USER locked PASSWORD 'x' IN ROLE reader");
    String old = json(new String(call(basic("locked", "x"), "login", "").body(), UTF_8)).asText();
    assertThat(call(old, "run?" + id(), "SELECT 1").statusCode()).isEqualTo(200);
    run("ALTER USER locked NOLOGIN");
    run("ALTER USER locked LOGIN");
    assertThat(call(old, "run?" + id(), "SELECT 1").statusCode()).isEqualTo(401);
  }

  @Test
  void aRequestWhoseClientDoesNotReadCanBeTerminated() throws IOException {
    String sql = "SELECT repeat(md5(n::text), 99) AS unread FROM generate_series(1, 99999999) n";
    String sessions = " FROM pg_stat_activity WHERE query LIKE 'SELECT repeat%AS unread%'";
    String headers = "Host: localhost, " + OriginGuard.OWN_HEADER + ": 1";
    try (Socket deaf = send("POST /api/download?format=csv&" + id(), headers, sql)) {
      // Until the buffers between them are full.
      int[] waiting = {0};
      TestCluster.await(
          () -> {
            int before = waiting[0];
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(500));
            waiting[0] = available(deaf);
            return before > 0 && waiting[0] == before;
          });
      assertThat(rows(run("SELECT pg_terminate_backend(pid)" + sessions))).hasSize(1);
      TestCluster.await(() -> rows(run("SELECT pid" + sessions)).isEmpty());
    }
  }

  @Test
  void warningsDoNotPileUpWithoutBound() {
    String sql = "BEGIN; SELECT pg_cancel_backend(-n) FROM generate_series(1, 9000) n";
    JsonNode notices = run(sql).getLast().get("notices");
    assertThat(notices.size()).isEqualTo(1025);
    assertThat(notices.get(1024).asText()).contains("rolled back");
  }

  private static int available(Socket socket) {
    try {
      return socket.getInputStream().available();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void aRunThatTheBrowserSendsAgainIsNotRepeated() {
    run("CREATE TABLE clicks (n int)");
    String insert = "INSERT INTO clicks VALUES (1)";
    assertThat(text("run?id=1&once=a", insert)).contains("INSERT 0 1");
    assertThat(text("run?id=1&once=a", insert)).contains("08007");
    assertThat(text("run?id=2&once=b", "DELETE FROM clicks")).contains("DELETE 1");
    run("DROP TABLE clicks");
  }

  @Test
  void testDownloadDoesNotFollowPlaces() {
    run(
        "CREATE TABLE scattered AS SELECT id, ST_Point(id * 3 % 5 * 9, 10, 4326) AS geom FROM generate_series(1, 5) id");
    try {
      assertThat(text("download?format=csv&" + id(), "SELECT id FROM scattered").lines())
          .containsExactly("id", "1", "2", "3", "4", "5");
    } finally {
      run("DROP TABLE scattered");
    }
  }

  @Test
  void testDownloadOverrulesAStaleDatum() {
    assertThat(
            text(
                "download?format=csv&" + id(),
                "SELECT ST_Point(1, 2, 4326) AS g, 'Tokyo' AS geodeticdatum"))
        .endsWith("\nSRID=4326;POINT(1 2),Tokyo\n");
  }

  @Test
  void testListOfTablesDoesNotTellTheSystemOfHiddenRows() throws IOException {
    run("CREATE USER una PASSWORD 'u'");
    run(
        """
        CREATE TABLE roosts (bird text, geom geometry); GRANT SELECT ON roosts TO una;
        ALTER TABLE roosts ENABLE ROW LEVEL SECURITY; CREATE POLICY common ON roosts USING (bird = 'wren')
        """);
    Function<String, byte[]> asUna = target -> call(basic("una", "u"), target, null).body();
    Supplier<List<JsonNode>> places =
        () -> json(new String(asUna.apply("tables"), UTF_8)).findValues("place");
    try {
      List<JsonNode> before = places.get();
      int wrens = 0;
      for (String place : List.of("400000, 300000, 27700", "-200000, 6000000, 3857")) {
        run("INSERT INTO roosts VALUES ('osprey', ST_Point(%s))".formatted(place));
        assertThat(places.get()).isEqualTo(before);
        run("INSERT INTO roosts VALUES ('wren', ST_Point(%s))".formatted(place));
        assertThat(DecodedTile.of(asUna.apply("tile?table=roosts&z=1&x=0&y=0&" + id())).features())
            .hasSize(++wrens);
      }
    } finally {
      run("DROP TABLE roosts");
    }
  }

  @Test
  void testShapesInAnAddedSystemAreDrawnAndSaved() throws IOException {
    run(
        "INSERT INTO spatial_ref_sys (srid, proj4text) VALUES (990001, '+proj=tmerc +lon_0=20 +lat_0=40 +datum=WGS84')");
    run("CREATE TABLE pegs AS SELECT 1 AS id, ST_Point(0, 0, 990001) AS geom");
    try {
      assertThat(rows(run("TABLE pegs")).getFirst().findPath("coordinates").path(0).asDouble())
          .isBetween(19.99, 20.01);
      assertThat(
              json(text("download?format=geojson&" + id(), "TABLE pegs"))
                  .findPath("coordinates")
                  .path(1)
                  .asDouble())
          .isBetween(39.99, 40.01);
      assertThat(tile("pegs", 1, 1, 0).features()).hasSize(1);
    } finally {
      run("DROP TABLE pegs, spatial_ref_sys");
    }
  }

  @Test
  void testPointBeyondTheMapInAnotherDatumHasNoShape() {
    assertThat(
            rows(run("SELECT ST_Point(500000, 44, 4269), ST_Point(183.5, -44, 4167)"))
                .getFirst()
                .findValues("coordinates"))
        .isEmpty();
  }

  @Test
  void testExamplesDoNotTakeAnUntoldSystemForDegrees() {
    var place =
        new MapLayer.Place(
            new RunEvent.Heading("geom", "geometry", "shape"),
            0,
            new double[] {-180, -85, 180, 85},
            true,
            false,
            false,
            GeometrySummary.NONE,
            false);
    assertThat(ExampleQuery.over(List.of(new MapLayer("nests", -1L, "", List.of(), place))))
        .map(ExampleQuery::title)
        .contains("Look at nests")
        .doesNotContain("Count nests on a grid");
  }

  @Test
  void testDownloadDoesNotRepeatAChangeOfASequence() {
    run("CREATE SEQUENCE tickets; CREATE VIEW next_ticket AS SELECT nextval('tickets')");
    try {
      String sql = "SELECT setval('tickets', 7)";
      assertThat(run(sql).getLast().get("downloadable").asBoolean()).isFalse();
      assertThat(call("download?format=csv&" + id(), "TABLE next_ticket").statusCode())
          .isEqualTo(400);
      assertThat(rows(run("TABLE next_ticket"))).hasToString("[[\"8\"]]");
    } finally {
      run("DROP VIEW next_ticket; DROP SEQUENCE tickets");
    }
  }

  @Test
  void testExampleIsOfferedOnlyToThoseWhoMayRunIt() {
    run("CREATE USER otto PASSWORD 'o'");
    assertThat(
            json(new String(call(basic("otto", "o"), "tables", null).body(), UTF_8))
                .get("examples"))
        .isEmpty();
  }

  @Test
  void testProjectedResultCrossesTheDateLineTheShortWay() {
    JsonNode shape =
        rows(run("SELECT ST_Transform('SRID=4326;LINESTRING(179.9 0, 180.1 0)'::geometry, 3832)"))
            .getFirst()
            .findPath("coordinates");
    assertThat(shape).hasSize(2);
    assertThat(shape.at("/0/1/0").asDouble() - shape.at("/0/0/0").asDouble()).isBetween(0.1, 0.3);
  }

  @Test
  void testGeographyInAResultFollowsGreatCircles() {
    JsonNode line =
        rows(run("SELECT 'LINESTRING(10 45, 100 45)'::geography"))
            .getFirst()
            .findPath("coordinates");
    assertThat(line).anyMatch(vertex -> vertex.get(1).asDouble() > 54.7);
  }

  /** The page joins the vertices of a result by lines that are straight in Web Mercator. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SRID=4326;LINESTRING(-120 39, -114.63 35)",
        "SRID=4326;LINESTRING(-60 -50, 70 50)",
        "SRID=4326;LINESTRING(10 70, 10.2 70.2)",
        "SRID=5070;LINESTRING(-2e6 3e6, 2e6 3e6)",
        "SRID=27700;LINESTRING(400000 300000, 430000 300000)"
      })
  void testResultDrawsALongEdgeWhereItRuns(String edge) {
    JsonNode drawn =
        rows(run("SELECT '%s'::geometry".formatted(edge))).getFirst().findPath("shape");
    String strays =
        """
        SELECT max(ST_Distance(drawn, ST_Transform(ST_LineInterpolatePoint('%s'::geometry, n / 7.0), 3857)) / ST_Length(drawn))
        FROM ST_Transform(ST_GeomFromGeoJSON('%s'), 3857) drawn, generate_series(1, 6) n"""
            .formatted(edge, drawn);
    assertThat(rows(run(strays)).getFirst().get(0).asDouble(1)).isLessThan(2e-4);
  }

  @Test
  void testResultAcrossTheDateLineKeepsItsHoleOnBothSides() {
    String sql =
        "SELECT 'POLYGON((170 0, -170 0, -170 9, 170 9, 170 0), (-175 2, -173 2, -173 4, -175 2), (173 2, 175 2, 175 4, 173 2))'::geography";
    assertThat(rows(run(sql)).getFirst().findPath("coordinates"))
        .map(JsonNode::size)
        .containsExactly(3, 3);
  }

  @Test
  void testStoppingGatewayLetsARunningScriptEnd() throws SQLException {
    try (TestCluster own = new TestCluster(1);
        SqlClient holder = new SqlClient(own.connect())) {
      holder.run("CREATE TABLE gates AS SELECT 1 AS id");
      holder.run("BEGIN; UPDATE gates SET id = 2");
      Function<String, CompletableFuture<HttpResponse<String>>> run =
          sql ->
              HTTP.sendAsync(
                  HttpRequest.newBuilder(URI.create(SampleTables.url(own) + "api/run?" + id()))
                      .header(OriginGuard.OWN_HEADER, "1")
                      .header("Authorization", basic("geoquilt", TestCluster.PASSWORD))
                      .POST(BodyPublishers.ofString(sql))
                      .build(),
                  BodyHandlers.ofString());
      var script = run.apply("UPDATE gates SET id = id + 1; SELECT 'gate ' || id FROM gates");
      String waiting = "SELECT 'waiting ' || count(*) FROM system.queries WHERE state = 'waiting'";
      TestCluster.await(() -> run.apply(waiting).join().body().contains("waiting 1"));
      CompletableFuture<Void> stop =
          CompletableFuture.runAsync(
              () -> {
                own.gateway(1).finishWork(Duration.ofDays(1));
                own.gateway(1).close();
              },
              Thread::startVirtualThread);
      TestCluster.await(() -> run.apply("SELECT 1").join().body().contains("is stopping"));
      holder.run("COMMIT");
      assertThat(script.join().body()).contains("gate 3", "Done");
      stop.join();
    }
  }
}
