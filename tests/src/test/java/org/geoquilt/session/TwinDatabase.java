package org.geoquilt.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.geoquilt.node.TestCluster;

/**
 * One of two clusters that show the analyst ann and the loader leo the same, and differ only in
 * their {@link Secret}. All that anybody may see lies between 0 and 20 degrees.
 */
final class TwinDatabase implements AutoCloseable {
  /**
   * What is hidden: so many rows of this name at this place, and the places within blurred cells.
   */
  record Secret(String name, int rows, double x, double y) {}

  /** The ways to hide the rows that are marked rare. Each makes the relation $ of the query #. */
  static final Map<String, String> BARRIERS =
      new TreeMap<>(
          Map.ofEntries(
              Map.entry("flag", policy("NOT rare")),
              Map.entry("pattern", policy("name NOT LIKE 'eagle%'")),
              Map.entry("mixed", policy("id > 0 AND length(name) < 6")),
              Map.entry(
                  "region", policy("ST_Intersects(geom, ST_MakeEnvelope(-1, -1, 21, 21, 4326))")),
              Map.entry("listed", policy("id IN (SELECT id FROM released)")),
              Map.entry(
                  "zoned",
                  policy("EXISTS (SELECT FROM zones z WHERE ST_Intersects(z.geom, $.geom))")),
              Map.entry("denied", policy("current_user = 'nobody'")),
              Map.entry(
                  "restricted",
                  policy("true") + "; CREATE POLICY q ON $ AS RESTRICTIVE USING (name !~ '^e')"),
              Map.entry(
                  "filtered", view("name, geom FROM $_all WHERE lower(name) NOT LIKE 'eagle%'")),
              Map.entry(
                  "joined",
                  view("name::int::text AS name, geom FROM $_all JOIN released USING (id)")),
              Map.entry(
                  "clipped",
                  view(
                      "name, geom FROM $_all a WHERE EXISTS (SELECT FROM zones z WHERE ST_Intersects(z.geom, a.geom) AND z.id >= 0)")),
              Map.entry(
                  "blurred",
                  view(
                      "name, ST_SnapToGrid(ST_Centroid(ST_Translate(geom, shift, shift)), 1) AS geom FROM (SELECT *, 0 AS shift FROM $_all) a WHERE NOT rare")),
              Map.entry(
                  "deleted",
                  "CREATE TABLE $ AS #; CALL system.create_snapshot('$'); DELETE FROM $ WHERE rare"),
              Map.entry(
                  "moved",
                  "CREATE TABLE $ AS #; CALL system.create_snapshot('$'); DELETE FROM $ WHERE id > 90001;"
                      + " UPDATE $ SET id = 80000, name = '0', geom = ST_Point(3, 3, 4326) WHERE rare")));

  private static final Map<String, String> SHAPES =
      Map.of("points", "place", "areas", "ST_Expand(place, 0.05)");

  private final TestCluster cluster = new TestCluster(2);
  private final Map<String, SqlClient> sessions = new HashMap<>();

  TwinDatabase(Secret secret, int visibleRows) throws SQLException {
    SqlClient administrator = new SqlClient(cluster.connect());
    sessions.put("administrator", administrator);
    administrator.run(
        "CREATE USER ann PASSWORD 'secret'; CREATE USER leo PASSWORD 'secret' IN ROLE loader");
    administrator.run(
        """
        CREATE TABLE released AS SELECT generate_series(1, %d) AS id;
        CREATE TABLE zones AS SELECT id, ST_MakeEnvelope(id %% 2 * 11 - 1, id / 2 * 11 - 1, id %% 2 * 11 + 10, id / 2 * 11 + 10, 4326) AS geom FROM generate_series(0, 3) id;
        GRANT SELECT ON released, zones TO ann; SET app.key = '%s'"""
            .formatted(visibleRows, secret.name()));
    for (String relation : relations()) {
      String[] kinds = relation.split("_", -1);
      String script = BARRIERS.get(kinds[0]).replace("#", rows(secret, kinds, visibleRows));
      for (String statement : (script + "; GRANT SELECT ON $ TO ann").split(";", -1)) {
        administrator.run(statement.replace("$", relation));
      }
    }
    String url = "jdbc:postgresql://127.0.0.1:" + cluster.port(1) + "/geoquilt";
    for (String user : List.of("ann", "leo")) {
      sessions.put(user, new SqlClient(DriverManager.getConnection(url, user, "secret")));
    }
  }

  static List<String> relations() {
    return BARRIERS.keySet().stream()
        .flatMap(barrier -> SHAPES.keySet().stream().sorted().map(shape -> barrier + "_" + shape))
        .toList();
  }

  private static String policy(String condition) {
    return "CREATE TABLE $ AS #; ALTER TABLE $ ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON $ USING ("
        + condition
        + ")";
  }

  private static String view(String selection) {
    return "CREATE TABLE $_all AS #; ALTER TABLE $_all ENABLE ROW LEVEL SECURITY; CREATE VIEW $ AS SELECT id, "
        + selection;
  }

  private static String rows(Secret secret, String[] kinds, int visible) {
    // A blurred row lies anywhere within a third of a degree of its cell's centre.
    double blur = kinds[0].equals("blurred") ? secret.x() / 1000 : 0;
    return String.format(
        Locale.ROOT,
        """
        SELECT id, name, rare, %s AS geom FROM (
          SELECT i AS id, (i %% 7)::text AS name, false AS rare,
            ST_Point(i * 7 %% 20 + sin(i * %f) / 3, i / 20 %% 20 + cos(i * %f) / 3 - 1 / 3.0 * (%f = 0)::int, 4326) AS place
          FROM generate_series(1, %d) i
          UNION ALL SELECT 90000 + i, '%s', true, ST_Point(%f, %f, 4326) FROM generate_series(1, %d) i) r""",
        SHAPES.get(kinds[1]),
        blur + 1,
        blur + 1,
        blur,
        // A join goes by boxes only in large segments. It indexes small ones at once.
        List.of(kinds).equals(List.of("flag", "points")) ? 100 * visible : visible,
        secret.name(),
        secret.x(),
        secret.y(),
        secret.rows());
  }

  /** Returns all that a user learns from a statement: its rows, or its error, and any notices. */
  String observe(String user, String sql) throws IOException {
    SqlClient client = sessions.get(user);
    try {
      if (sql.startsWith("COPY")) {
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        client.copying().copyOut(sql, file);
        return file.toString(UTF_8);
      }
      return client.runWithNotices(sql).toString();
    } catch (SQLException failure) {
      // Versions count all commits, and are no secret.
      return failure.getSQLState() + " " + failure.getMessage().replaceAll("version \\d+", "");
    }
  }

  /** Returns a reply of the console, without any revisions, which count all commits. */
  String askConsole(String user, String path) throws IOException, InterruptedException {
    String login = Base64.getEncoder().encodeToString((user + ":secret").getBytes(UTF_8));
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create("http://127.0.0.1:" + cluster.consolePort(1) + "/api/" + path))
            .header("Geoquilt-Console", "1")
            .header("Authorization", "Basic " + login)
            .build();
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(request, HttpResponse.BodyHandlers.ofString())
          .body()
          .replaceAll("\"revision\":\"[^\"]*\"", "");
    }
  }

  @Override
  public void close() throws SQLException {
    for (SqlClient session : sessions.values()) {
      session.close();
    }
    cluster.close();
  }
}
