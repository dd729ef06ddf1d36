package org.geoquilt.tiling.sampling;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Cell;

/**
 * Where the work of some rows lies, and which shapes tie places together. {@link Sampler} makes one
 * of bounded size.
 *
 * @param keys strictly increasing
 * @param weights the work that each key stands for, with one point as the unit
 * @param shapes some of the shapes; their work is in {@code weights} as well
 */
public record Sample(long[] keys, double[] weights, List<Shape> shapes) {
  public static final Sample NONE = new Sample(new long[0], new double[0], List.of());

  /**
   * A shape's box, and the work and the number of all the shapes that it stands for.
   *
   * @param table tells the shapes of different tables apart
   */
  public record Shape(Box box, double weight, double count, long table) {
    public Shape(Box box, double weight, double count) {
      this(box, weight, count, 0);
    }

    Shape times(double factor) {
      return new Shape(box, weight * factor, count * factor, table);
    }
  }

  public Sample {
    if (keys.length != weights.length) {
      throw new IllegalArgumentException(keys.length + " keys but " + weights.length + " weights");
    }
    shapes = List.copyOf(shapes);
  }

  /** From keys that may repeat and come in any order. */
  public static Sample sorting(long[] keys, double[] weights, List<Shape> shapes) {
    int[] order = IntStream.range(0, keys.length).toArray();
    LongArrays.radixSortIndirect(order, keys, true);
    LongArrayList distinct = new LongArrayList(keys.length);
    DoubleArrayList sums = new DoubleArrayList(keys.length);
    for (int entry : order) {
      if (!distinct.isEmpty() && distinct.topLong() == keys[entry]) {
        sums.add(sums.popDouble() + weights[entry]);
      } else {
        distinct.add(keys[entry]);
        sums.add(weights[entry]);
      }
    }
    return new Sample(distinct.toLongArray(), sums.toDoubleArray(), shapes);
  }

  /** A sample of all their rows together. */
  public static Sample merge(List<Sample> samples) {
    LongArrayList keys = new LongArrayList();
    DoubleArrayList weights = new DoubleArrayList();
    List<Shape> shapes = new ArrayList<>();
    for (Sample sample : samples) {
      keys.addElements(keys.size(), sample.keys);
      weights.addElements(weights.size(), sample.weights);
      shapes.addAll(sample.shapes);
    }
    return sorting(keys.toLongArray(), weights.toDoubleArray(), shapes);
  }

  /** Of so many times as many rows, which lie alike. */
  public Sample times(double factor) {
    return new Sample(
        keys,
        Arrays.stream(weights).map(weight -> weight * factor).toArray(),
        shapes.stream().map(shape -> shape.times(factor)).toList());
  }

  public double weight() {
    return Arrays.stream(weights).sum();
  }

  /** The weight in each of some cells, which come in key order and cover every key. */
  public double[] weigh(List<Cell> cells) {
    double[] sums = new double[cells.size()];
    int position = 0;
    for (int entry = 0; entry < keys.length; entry++) {
      while (cells.get(position).endKey() <= keys[entry]) {
        position++;
      }
      sums[position] += weights[entry];
    }
    return sums;
  }

  /** Whether splitting the cell, again and again, would divide its weight. */
  public boolean divides(Cell cell) {
    return firstFrom(cell.endKey()) - firstFrom(cell.firstKey()) > 1;
  }

  /** The position of the first key that is at least this one. */
  public int firstFrom(long key) {
    int found = Arrays.binarySearch(keys, key);
    return found >= 0 ? found : -found - 1;
  }

  /**
   * At most {@code limit} shapes, and as many keys at even steps of weight along the curve. The
   * weight of any run of keys is off by less than one step, which is far closer than a random
   * choice would be.
   */
  public Sample thinned(int limit) {
    int stride = Math.max(1, Math.ceilDiv(shapes.size(), limit));
    List<Shape> keptShapes =
        IntStream.iterate(0, shape -> shape < shapes.size(), shape -> shape + stride)
            .mapToObj(shapes::get)
            .map(shape -> shape.times(stride))
            .toList();
    if (keys.length <= limit) {
      return new Sample(keys, weights, keptShapes);
    }
    double step = weight() / limit;
    LongArrayList keptKeys = new LongArrayList();
    DoubleArrayList keptWeights = new DoubleArrayList();
    double owed = step / 2;
    for (int entry = 0; entry < keys.length; entry++) {
      owed += weights[entry];
      if (owed >= step) {
        double paid = Math.floor(owed / step) * step;
        keptKeys.add(keys[entry]);
        keptWeights.add(paid);
        owed -= paid;
      }
    }
    return new Sample(keptKeys.toLongArray(), keptWeights.toDoubleArray(), keptShapes);
  }
}
