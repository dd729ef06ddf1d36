package org.geoquilt.bench.hard;

import java.io.IOException;
import java.io.PrintStream;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.bench.mix.BenchClient;
import org.locationtech.jts.geom.Coordinate;

/**
 * Points on a grid of parcels. A third are on one corner of four parcels, and 40% are in hot spots,
 * new ones with each load, which together cover 0.1% of the area.
 */
public final class Skew implements AutoCloseable {
  static final int LOADS = 4;

  private static final int FIRST_JOINS = 6;
  private static final int SPOTS_PER_LOAD = 5;
  private static final double HOT_AREA = 0.001;
  private static final double IN_HOT_SPOTS = 0.4;
  private static final int POINTS_PER_PARCEL = 300;

  /** A power of two, so that the edges of parcels are exact, and many are edges of tiles. */
  private static final double PARCEL_SIDE = 0.125;

  private static final String JOIN =
      """
      SELECT count(*), sum(s.id), sum(p.id)
      FROM skew_points s JOIN skew_parcels p ON ST_Intersects(p.geom, s.geom)""";

  private final BenchClient client;
  private final Fixture fixture;
  private final SplittableRandom random = new SplittableRandom(1);
  private final int points;
  private final int across;

  /** What {@link #JOIN} must give. */
  private final long[] answer = new long[3];

  Skew(BenchClient client, int points) throws SQLException, IOException {
    this.client = client;
    this.points = points;
    fixture = new Fixture(client);
    across = (int) Math.sqrt((double) points / POINTS_PER_PARCEL);
    fixture.load(
        "skew_parcels",
        across * across,
        id ->
            Fixture.square(
                id % across * PARCEL_SIDE,
                (double) Math.floorDiv(id, across) * PARCEL_SIDE,
                PARCEL_SIDE));
  }

  /** After each load, joins {@code runs} times to warm up, and as often again to measure. */
  public static void run(BenchClient client, int points, int runs, PrintStream out)
      throws SQLException, IOException {
    out.println("busiest / mean CPU: of one join (median, 10%, 90%), and of all added up");
    try (Skew skew = new Skew(client, points)) {
      for (int load = 1; load <= LOADS; load++) {
        skew.load();
        out.println("load " + load + ", at once  " + skew.firstJoins());
        skew.measure(runs);
        out.println("load " + load + ", warm     " + skew.measure(runs));
      }
    }
  }

  /** These also compile code and build indexes. */
  private String firstJoins() throws SQLException {
    int workers = workerCpu().length;
    StringJoiner shares = new StringJoiner(" ");
    for (int run = 0; run < FIRST_JOINS; run++) {
      shares.add("%.2f".formatted(workers * busiestShare(join())));
    }
    return shares.toString();
  }

  /** The sum shows what the layout does; single runs add whatever else the machine was doing. */
  private String measure(int runs) throws SQLException {
    double[] before = workerCpu();
    List<QueryCost> costs = new ArrayList<>();
    for (int run = 0; run < runs; run++) {
      costs.add(join());
    }
    double[] after = workerCpu();
    int workers = after.length;
    DoubleSummaryStatistics spent =
        IntStream.range(0, workers).mapToDouble(at -> after[at] - before[at]).summaryStatistics();
    costs.sort(Comparator.comparingDouble(Skew::busiestShare));
    QueryCost median = costs.get(runs / 2);
    return "%.2f (%.2f, %.2f)  %.2f  %.0f ms of CPU, %d bytes exchanged"
        .formatted(
            workers * busiestShare(median),
            workers * busiestShare(costs.get(runs / 10)),
            workers * busiestShare(costs.get(runs * 9 / 10)),
            spent.getMax() / spent.getAverage(),
            median.cpuMillis(),
            median.exchangedBytes());
  }

  private double[] workerCpu() throws SQLException {
    return client
        .rows("SELECT cpu_ms FROM system.workers WHERE state = 'up' ORDER BY name")
        .stream()
        .mapToDouble(row -> Double.parseDouble(row.getFirst()))
        .toArray();
  }

  private static double busiestShare(QueryCost cost) {
    return cost.busiestCpuMillis() / cost.cpuMillis();
  }

  /** Loads the next share of the points. */
  void load() throws SQLException, IOException {
    double side = across * Math.sqrt(HOT_AREA / LOADS / SPOTS_PER_LOAD);
    List<Coordinate> spots =
        Stream.generate(() -> within(new Coordinate(), across - side))
            .limit(SPOTS_PER_LOAD)
            .toList();
    fixture.load(
        "skew_points",
        points / LOADS,
        id -> {
          Coordinate place = place(spots, side);
          count(id, place);
          return Fixture.FACTORY.createPoint(
              new Coordinate(place.x * PARCEL_SIDE, place.y * PARCEL_SIDE));
        });
  }

  /** In parcels. */
  private Coordinate place(List<Coordinate> spots, double side) {
    double choice = random.nextDouble();
    if (choice < IN_HOT_SPOTS) {
      return within(spots.get(random.nextInt(spots.size())), side);
    }
    return choice < IN_HOT_SPOTS + 1.0 / 3
        ? new Coordinate(Math.floor(across * 0.4), Math.floor(across * 0.7))
        : within(new Coordinate(), across);
  }

  private Coordinate within(Coordinate corner, double side) {
    return new Coordinate(corner.x + random.nextDouble(side), corner.y + random.nextDouble(side));
  }

  private void count(int id, Coordinate place) {
    for (int x = (int) Math.ceil(place.x) - 1; x <= place.x; x++) {
      for (int y = (int) Math.ceil(place.y) - 1; y <= place.y; y++) {
        answer[0]++;
        answer[1] += id;
        answer[2] += (long) y * across + x;
      }
    }
  }

  QueryCost join() throws SQLException {
    return QueryCost.of(client, JOIN, answer);
  }

  @Override
  public void close() throws SQLException {
    fixture.close();
  }
}
