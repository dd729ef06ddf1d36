package org.geoquilt.differential;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.geoquilt.data.format.Ewkb;
import org.geoquilt.geometry.AwkwardShapes;
import org.geoquilt.geometry.Presence;
import org.geoquilt.node.TestCluster;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.util.GeometryTransformer;
import org.locationtech.jts.io.WKBWriter;

/**
 * A stored invalid polygon gets the answers that SQL's functions give for the same shape, pair by
 * pair, under every plan. To repeat a seed, add {@code -DfirstSeed=N -Dseeds=1}.
 */
@Tag("slow")
class InvalidPolygonsTest {
  private static final String BOW_TIE = "POLYGON((0 0,2 2,2 0,0 2,0 0))";
  private static final List<String> TABLES = List.of("broken", "spots", "sound");

  private static TestCluster cluster;
  private static SqlClient client;

  @BeforeAll
  static void start() throws SQLException {
    cluster = new TestCluster(5);
    client = new SqlClient(cluster.connect());
    cluster.catalog().setMinTiles(64);
  }

  @AfterAll
  static void stop() throws SQLException {
    client.close();
    cluster.close();
  }

  static LongStream seeds() {
    long first = Long.getLong("firstSeed", 0);
    return LongStream.range(first, first + Long.getLong("seeds", 2));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void testJoinsAgreeWithNestedLoops(long seed) throws SQLException {
    RandomGenerator random = new SplittableRandom(seed);
    boolean inDegrees = seed % 2 == 1;
    AwkwardShapes shapes =
        inDegrees ? new AwkwardShapes(random, 0, 0.5, true) : new AwkwardShapes(random);
    create("broken", 35, () -> sometimesGiant(shapes.invalid(), random));
    create("spots", 200, shapes::point);
    create("sound", 25, () -> sometimesGiant(shapes.shape(), random));
    client.run("CALL system.rebalance()");
    client.run("DELETE FROM broken WHERE id % 7 = 0");
    client.run("UPDATE broken SET id = -id WHERE id % 5 = 0");
    assertThat(client.run("SELECT count(*) FROM broken WHERE g::text = hex")).containsExactly("30");

    List<String> conditions = new ArrayList<>();
    Predicates.TOPOLOGICAL.forEach(name -> conditions.add("ST_" + name + "(a.g, b.g)"));
    conditions.add("ST_DWithin(a.g, b.g, " + 1.3 * shapes.unit() + ")");
    conditions.add("a.g && b.g");
    if (inDegrees) {
      conditions.add("ST_DWithin(a.g::geography, b.g::geography, 20000)");
    }
    for (String other : TABLES) {
      for (String condition : conditions) {
        client.run("SET geoquilt.gather_rows = " + (random.nextBoolean() ? 0 : 1 << 18));
        checkJoin(other, condition);
      }
      checkNearest(other);
    }
    checkOverlays();
  }

  private static void checkJoin(String other, String condition) throws SQLException {
    List<String> expected =
        client.run(
            "SELECT a.id, b.id FROM %s a, %s b WHERE length((%s)::text) = 4"
                .formatted(computed("broken"), computed(other), condition));
    for (String from :
        List.of(
            "broken a JOIN " + other + " b",
            "broken a LEFT JOIN " + other + " b",
            other + " b LEFT JOIN broken a",
            "broken a JOIN " + computed(other) + " b",
            computed("broken") + " a JOIN " + other + " b",
            computed("broken") + " a JOIN " + computed(other) + " b")) {
      String sql = "SELECT a.id, b.id FROM " + from + " ON " + condition;
      Multiset<String> found = HashMultiset.create(client.run(sql));
      found.removeIf(pair -> pair.startsWith("|") || pair.endsWith("|"));
      assertThat(expected.stream().filter(pair -> !found.remove(pair)))
          .as("lost by %s", sql)
          .isEmpty();
      assertThat(found).as("added by %s", sql).isEmpty();
    }
  }

  /** An overlay may refuse an invalid shape, and must then refuse it in both forms. */
  private static void checkOverlays() throws SQLException {
    String query =
        "SELECT ST_Intersection(a.g, b.g), ST_Difference(b.g, a.g) FROM %s a, sound b WHERE (a.id, b.id) = (%s)";
    for (String pair :
        client.run(
            "SELECT a.id || ', ' || b.id FROM broken a JOIN sound b ON a.g && b.g WHERE ST_NPoints(a.g) > 1024 ORDER BY 1")) {
      assertThat(outcome(query.formatted("broken", pair)))
          .as(pair)
          .isEqualTo(outcome(query.formatted(computed("broken"), pair)));
    }
  }

  private static List<String> outcome(String query) {
    try {
      return client.run(query);
    } catch (SQLException refused) {
      assertThat(refused.getMessage()).contains("cannot work with an invalid");
      return List.of();
    }
  }

  private static void checkNearest(String other) throws SQLException {
    String nearest =
        "SELECT b.id, a.d FROM %s b, LATERAL (SELECT a.g <-> b.g AS d FROM broken a ORDER BY a.g <-> b.g LIMIT 1) a";
    String least = "SELECT b.id, min(ST_Distance(a.g, b.g)) FROM %s a, %s b GROUP BY 1";
    assertThat(client.run(nearest.formatted(other)))
        .containsExactlyInAnyOrderElementsOf(
            client.run(least.formatted(computed("broken"), computed(other))));
  }

  /** Repeated vertices make a giant whose exact arrangement is still quick to compute. */
  private static Geometry sometimesGiant(Geometry shape, RandomGenerator random) {
    int copies = random.nextInt(6) == 0 ? Presence.ORDINARY_VERTICES / shape.getNumPoints() + 1 : 1;
    return new GeometryTransformer() {
      @Override
      protected CoordinateSequence transformCoordinates(CoordinateSequence path, Geometry parent) {
        return path.size() == 1
            ? path
            : createCoordinateSequence(
                Stream.of(path.toCoordinateArray())
                    .flatMap(vertex -> Collections.nCopies(copies, vertex).stream())
                    .toArray(Coordinate[]::new));
      }
    }.transform(shape);
  }

  private static String computed(String table) {
    return "(SELECT id, hex::geometry AS g FROM " + table + ")";
  }

  private static void create(String table, int rows, Supplier<Geometry> shapes)
      throws SQLException {
    client.run(
        "DROP TABLE IF EXISTS %1$s; CREATE TABLE %1$s (id int, g geometry, hex text)"
            .formatted(table));
    StringBuilder csv = new StringBuilder();
    for (int id = 0; id < rows; id++) {
      csv.append("%d,%2$s,%2$s\n".formatted(id, WKBWriter.toHex(Ewkb.write(shapes.get()))));
    }
    client.copy(table, csv.toString());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1000})
  void testOneNoticeCountsThem(int smallWriteRows) throws SQLException {
    try (Connection connection = cluster.connect();
        java.sql.Statement statement = connection.createStatement()) {
      statement.execute("SET geoquilt.small_write_rows = " + smallWriteRows);
      statement.execute("CREATE TEMP TABLE given (g geometry)");
      new SqlClient(connection).copy("given", ('"' + BOW_TIE + "\"\nPOINT(1 1)\n").repeat(3));
      assertThat(connection.getWarnings().getMessage())
          .startsWith("stored 3 invalid polygons as given");

      statement.execute("CREATE TEMP TABLE copied AS SELECT * FROM given");
      assertThat(statement.getWarnings().getMessage())
          .startsWith("stored 3 invalid polygons as given");
      assertThat((Object) statement.getWarnings().getNextWarning()).isNull();

      assertThat(
              statement.executeUpdate(
                  "UPDATE copied SET g = ST_MakeValid(g) WHERE NOT ST_IsValid(g)"))
          .isEqualTo(3);
      assertThat((Object) statement.getWarnings()).isNull();
    }
  }

  /** The two types keep such a giant at different keys, and its tombstone must follow. */
  @ParameterizedTest
  @CsvSource({"geometry, 0", "geometry, 1000", "geography, 0", "geography, 1000"})
  void testDeleteGiantWhosePartsOverlap(String type, int smallWriteRows) throws SQLException {
    try (SqlClient writer = new SqlClient(cluster.connect())) {
      writer.run("SET geoquilt.small_write_rows = " + smallWriteRows);
      writer.run(
          """
          DROP TABLE IF EXISTS twice;
          CREATE TABLE twice AS SELECT id, ST_Segmentize(ST_Collect(
            ST_MakeEnvelope(0, 0, 8, 8, 4326), ST_MakeEnvelope(4, 0, 12, 8, 4326)), 0.04)::%s AS g
          FROM generate_series(1, 2) id"""
              .formatted(type));
      writer.run("DELETE FROM twice WHERE id = 1");
      assertThat(writer.run("SELECT id FROM twice WHERE ST_Intersects(g, 'SRID=4326;POINT(6 4)')"))
          .containsExactly("2");
      assertThat(writer.run("SELECT id FROM twice")).containsExactly("2");
    }
  }
}
