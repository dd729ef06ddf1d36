package org.geoquilt.bench.hard;

import java.io.IOException;
import java.io.PrintStream;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.geoquilt.bench.mix.BenchClient;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.index.strtree.STRtree;

/**
 * Chains of three tables. The first two are squares, each of which meets about a hundred of the
 * other's, so their join is 50 times its inputs. The third varies, to move the root of the plan.
 */
public final class BlowUp {
  private static final double EXTENT = 64;
  private static final int BYTES_PER_PAIR = 16;

  /** A little over a hundred, since squares at the edge meet fewer. */
  private static final double PARTNERS = 106;

  /** Of a third table's rows, as many lie among the squares as this part of one table's. */
  private static final int SPARSENESS = 25;

  /**
   * One chain.
   *
   * @param share its exchanged bytes over those of the first join's pairs
   */
  record Chain(String third, long pairs, long rows, QueryCost cost, double share) {}

  private final BenchClient client;
  private final SplittableRandom random = new SplittableRandom(1);
  private final int squares;
  private final double side;
  private final List<Geometry> first;
  private final List<Geometry> second;

  BlowUp(BenchClient client, int squares) {
    this.client = client;
    this.squares = squares;
    side = EXTENT * Math.sqrt(PARTNERS / squares) / 2;
    first = scattered(squares, side, 0);
    second = scattered(squares, side, 0);
  }

  public static void run(BenchClient client, int squares, PrintStream out)
      throws SQLException, IOException {
    for (Chain chain : new BlowUp(client, squares).measure()) {
      out.printf(
          "%-12s %d pairs, then %d rows: %d bytes, %.3f%% of the pairs; %.1f s of CPU%n",
          chain.third,
          chain.pairs,
          chain.rows,
          chain.cost.exchangedBytes(),
          100 * chain.share,
          chain.cost.cpuMillis() / 1e3);
    }
  }

  List<Chain> measure() throws SQLException, IOException {
    try (Fixture fixture = new Fixture(client)) {
      load(fixture);
      long[][] partners = partnersOfSecond(first);
      List<Geometry> fewShapes = scattered(squares / SPARSENESS, side / 8, 0);
      List<Geometry> manyShapes = new ArrayList<>(fewShapes);
      manyShapes.addAll(scattered(squares, side / 8, -2 * EXTENT));
      return List.of(
          chain(fixture, partners, "few_shapes", fewShapes),
          chain(fixture, partners, "points", scattered(squares / SPARSENESS, 0, 0)),
          chain(fixture, partners, "many_shapes", manyShapes));
    }
  }

  void load(Fixture fixture) throws SQLException, IOException {
    fixture.load("chain_first", first);
    fixture.load("chain_second", second);
  }

  private Chain chain(Fixture fixture, long[][] ofFirst, String name, List<Geometry> third)
      throws SQLException, IOException {
    fixture.load("chain_" + name, third);
    client.execute("CALL system.rebalance()");
    long[][] ofThird = partnersOfSecond(third);
    long pairs = 0;
    long rows = 0;
    long sum = 0;
    for (int row = 0; row < squares; row++) {
      pairs += ofFirst[row][0];
      rows += ofFirst[row][0] * ofThird[row][0];
      sum += ofFirst[row][1] * ofThird[row][0] + ofFirst[row][0] * ofThird[row][1];
    }
    String sql =
        """
        SELECT count(*), sum(a.id + c.id) FROM chain_first a
        JOIN chain_second b ON ST_Intersects(a.geom, b.geom)
        JOIN chain_%s c ON ST_Intersects(b.geom, c.geom)""";
    QueryCost cost = QueryCost.of(client, sql.formatted(name), rows, sum);
    return new Chain(
        name, pairs, rows, cost, (double) cost.exchangedBytes() / BYTES_PER_PAIR / pairs);
  }

  /** For each row of the second table, how many of these it meets, and the sum of their ids. */
  private long[][] partnersOfSecond(List<Geometry> others) {
    STRtree tree = new STRtree();
    for (int id = 0; id < others.size(); id++) {
      tree.insert(others.get(id).getEnvelopeInternal(), id);
    }
    long[][] partners = new long[squares][2];
    for (int row = 0; row < squares; row++) {
      long[] found = partners[row];
      tree.query(
          second.get(row).getEnvelopeInternal(),
          id -> {
            found[0]++;
            found[1] += (Integer) id;
          });
    }
    return partners;
  }

  private List<Geometry> scattered(int count, double size, double fromX) {
    return IntStream.range(0, count)
        .mapToObj(
            _ -> Fixture.square(fromX + random.nextDouble(EXTENT), random.nextDouble(EXTENT), size))
        .toList();
  }
}
