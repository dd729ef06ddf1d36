package org.geoquilt.bench.hard;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.bench.mix.BenchClient;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.prep.PreparedGeometry;
import org.locationtech.jts.geom.prep.PreparedGeometryFactory;
import org.locationtech.jts.io.WKBWriter;

/** An island with a ragged coast, among points and parcels, and then a second one across it. */
public final class Giants {
  private static final int REPLICAS = 3;
  private static final int HEX_DIGITS_PER_BYTE = 2;
  private static final double RADIUS = 20;
  private static final int VERTICES_PER_POINT = 2;
  private static final int VERTICES_PER_PARCEL = 50;

  /**
   * Costs are multiples of the island's size as WKB.
   *
   * @param tiles that the island touches when it is joined
   * @param stored for each replica
   * @param sent for each replica: all that crossed this machine's loopback interface while the
   *     island was loaded and placed, but for the client's own text
   * @param intersects exchanged in all, by its joins with the points and with the parcels
   * @param contains exchanged in all, the first time that a predicate needs the whole island
   */
  record Figures(
      long size,
      long tiles,
      double stored,
      double sent,
      double intersects,
      double contains,
      double containsAgain,
      double giantWithGiant) {
    double perReplica() {
      return stored + intersects / REPLICAS;
    }
  }

  private final BenchClient client;
  private final SplittableRandom random = new SplittableRandom(1);
  private final int vertices;
  private final Geometry island;
  private final long size;

  Giants(BenchClient client, int vertices) {
    this.client = client;
    this.vertices = vertices;
    island = island(0);
    size = new WKBWriter().write(island).length;
  }

  public static void run(BenchClient client, int vertices, PrintStream out)
      throws SQLException, IOException {
    Figures figures = new Giants(client, vertices).measure();
    out.printf("%d bytes across %d tiles; in multiples of that:%n", figures.size, figures.tiles);
    out.printf("%8.3f  stored for each replica%n", figures.stored);
    out.printf(
        "%8.3f  sent for each replica, if the cluster is alone on this machine%n", figures.sent);
    out.printf("%8.3f  exchanged by ST_Intersects with points and parcels%n", figures.intersects);
    out.printf("%8.3f  stored and exchanged, for each replica%n", figures.perReplica());
    out.printf("%8.3f  fetched by the first ST_Contains with parcels%n", figures.contains);
    out.printf("%8.3f  by the second%n", figures.containsAgain);
    out.printf("%8.3f  exchanged by ST_Intersects with another giant%n", figures.giantWithGiant);
  }

  Figures measure() throws SQLException, IOException {
    try (Fixture fixture = new Fixture(client)) {
      long before = storedBytes();
      double sentBefore = loopbackBytes();
      fixture.load("giant_islands", List.of(island));
      client.execute("CALL system.rebalance()");
      double sent = ((loopbackBytes() - sentBefore) / size - HEX_DIGITS_PER_BYTE) / REPLICAS;
      double stored = (double) (storedBytes() - before) / REPLICAS / size;
      List<Geometry> points = scattered(vertices / VERTICES_PER_POINT, 0);
      List<Geometry> parcels = scattered(vertices / VERTICES_PER_PARCEL, 0.2);
      fixture.load("giant_points", points);
      fixture.load("giant_parcels", parcels);
      client.execute("CALL system.rebalance()");
      PreparedGeometry prepared = PreparedGeometryFactory.prepare(island);
      double intersects =
          join("ST_Intersects", "giant_points", points, prepared::intersects)
              + join("ST_Intersects", "giant_parcels", parcels, prepared::intersects);
      double contains = join("ST_Contains", "giant_parcels", parcels, prepared::contains);
      double again = join("ST_Contains", "giant_parcels", parcels, prepared::contains);
      long tiles =
          client.number(
              "SELECT count(*) FROM system.tiles t, giant_islands g"
                  + " WHERE ST_Intersects(ST_SetSRID(t.geom, 0), g.geom)");
      List<Geometry> rivals = List.of(island(RADIUS / 2));
      fixture.load("giant_rivals", rivals);
      double giants = join("ST_Intersects", "giant_rivals", rivals, prepared::intersects);
      return new Figures(size, tiles, stored, sent, intersects, contains, again, giants);
    }
  }

  /** The sum of ids shows a pair that is repeated even if another is lost. */
  private double join(String function, String table, List<Geometry> rows, Predicate<Geometry> test)
      throws SQLException {
    int[] ids = IntStream.range(0, rows.size()).filter(id -> test.test(rows.get(id))).toArray();
    String sql =
        "SELECT count(*), sum(o.id) FROM giant_islands g JOIN %s o ON %s(g.geom, o.geom)"
            .formatted(table, function);
    QueryCost cost = QueryCost.of(client, sql, ids.length, IntStream.of(ids).asLongStream().sum());
    return (double) cost.exchangedBytes() / size;
  }

  /** NaN where the kernel does not say. */
  private static double loopbackBytes() throws IOException {
    Path counter = Path.of("/sys/class/net/lo/statistics/tx_bytes");
    return Files.exists(counter) ? Double.parseDouble(Files.readString(counter)) : Double.NaN;
  }

  private long storedBytes() throws SQLException {
    return client.number("SELECT sum(bytes) FROM system.workers");
  }

  private Geometry island(double centreX) {
    Coordinate[] coast = new Coordinate[vertices + 1];
    for (int vertex = 0; vertex < vertices; vertex++) {
      double angle = 2 * Math.PI * vertex / vertices;
      double radius = RADIUS + 3 * Math.sin(40 * angle) + 0.002 * random.nextDouble();
      coast[vertex] = new Coordinate(centreX + radius * Math.cos(angle), radius * Math.sin(angle));
    }
    coast[vertices] = coast[0];
    return Fixture.FACTORY.createPolygon(coast);
  }

  /** Squares; those with no side are points. */
  private List<Geometry> scattered(int count, double side) {
    return Stream.generate(() -> Fixture.square(ordinate(), ordinate(), side))
        .limit(count)
        .toList();
  }

  private double ordinate() {
    return random.nextDouble(-1.2 * RADIUS, 1.2 * RADIUS);
  }
}
