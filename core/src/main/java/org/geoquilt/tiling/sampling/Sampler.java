package org.geoquilt.tiling.sampling;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.geoquilt.geometry.Fragment;
import org.geoquilt.geometry.Grid;
import org.geoquilt.geometry.Presence;
import org.locationtech.jts.geom.Geometry;

/** Weighs rows as they stream by, and keeps a {@link Sample} of bounded size. One thread only. */
public final class Sampler {
  /** What a shape costs before its first vertex, in points. */
  private static final double SHAPE_WEIGHT = 32;

  private static final int KEYS_PER_WORKER = 1024;
  private static final int SHAPES_PER_WORKER = 1024;

  /** Keys drawn for each one kept. 8,192 draws know a worker's share to about 1%. */
  private static final int DRAWS_PER_KEY = 8;

  private static final int MOST_WORKERS = 1024;

  private final int keyLimit;

  /** For 400 workers these are three million, which as objects would cost more than their rows. */
  private final LongArrayList drawnKeys = new LongArrayList();

  private final List<Sample.Shape> drawnShapes = new ArrayList<>();
  private final WeightedReservoir<Long> keys;
  private final WeightedReservoir<Sample.Shape> shapes;

  private long table;

  /** A sampler fine enough to divide its rows among this many workers. */
  public Sampler(int workers) {
    int shares = Math.clamp(workers, 1, MOST_WORKERS);
    SplittableRandom random = new SplittableRandom(shares);
    keyLimit = keysFor(workers);
    keys = new WeightedReservoir<>(keyLimit * DRAWS_PER_KEY, drawnKeys, random);
    shapes = new WeightedReservoir<>(shares * SHAPES_PER_WORKER, drawnShapes, random);
  }

  /** How many keys are enough to divide rows among this many workers. */
  public static int keysFor(int workers) {
    return Math.clamp(workers, 1, MOST_WORKERS) * KEYS_PER_WORKER;
  }

  /** Says which table the following rows are of. */
  public void turnTo(long otherTable) {
    table = otherTable;
  }

  /** One row, whose geometry may be null if it is a point. */
  public void add(Geometry geometry, Presence row) {
    add(row, geometry == null ? 0 : geometry.getNumPoints());
  }

  /** Adds the points that have these keys. */
  public void addPoints(long[] homeKeys) {
    for (long key : homeKeys) {
      addWeight(key, 1);
    }
  }

  /** One row. Only an ordinary shape's vertices are counted from the argument. */
  public void add(Presence row, int vertices) {
    add(row, vertices, 1);
  }

  /** One row that stands for several like it. */
  public void add(Presence row, int vertices, double count) {
    double shapeWeight =
        switch (row.form()) {
          case PLACELESS, POINT -> {
            addWeight(row.homeKey(), count);
            yield 0;
          }
          case ORDINARY -> addWeight(row.homeKey(), count * (SHAPE_WEIGHT + vertices));
          case GIANT ->
              row.fragments().stream().mapToDouble(fragment -> add(fragment, count)).sum();
        };
    if (shapeWeight > 0 && shapes.wants(shapeWeight)) {
      shapes.keep(new Sample.Shape(row.box(), shapeWeight, count, table), shapeWeight);
    }
  }

  /** A fragment weighs at its middle vertex, or as near to that as its cell allows. */
  private double add(Fragment fragment, double count) {
    double[] coordinates = fragment.coordinates();
    long key = fragment.cell().firstKey();
    if (coordinates.length > 0) {
      int middle = coordinates.length / 4 * 2;
      long vertex = Grid.key(coordinates[middle], coordinates[middle + 1]);
      key = Math.clamp(vertex, key, fragment.cell().endKey() - 1);
    }
    return addWeight(key, count * (1 + coordinates.length / 2.0));
  }

  private double addWeight(long key, double weight) {
    if (keys.wants(weight)) {
      keys.keep(key, weight);
    }
    return weight;
  }

  private static Sample.Shape standingFor(Sample.Shape shape, double weight) {
    return shape.times(weight / shape.weight());
  }

  /** That of {@link #sample}, which takes far longer. */
  public double weight() {
    return keys.weight();
  }

  /** Of all the rows so far. */
  public Sample sample() {
    double[] shapeWeights = shapes.weights();
    List<Sample.Shape> kept =
        IntStream.range(0, shapeWeights.length)
            .mapToObj(shape -> standingFor(drawnShapes.get(shape), shapeWeights[shape]))
            .toList();
    return Sample.sorting(drawnKeys.toLongArray(), keys.weights(), kept).thinned(keyLimit);
  }
}
