package org.geoquilt.tiling.sampling;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Threshold sampling into a reservoir: a bounded random choice from a stream of weighted items. An
 * item lighter than the threshold is kept with probability weight / threshold and then counts as
 * the threshold, so the weight of any subset is estimated without bias. The threshold rises
 * whenever the reservoir is full.
 */
final class WeightedReservoir<T> {
  private static final double THRESHOLD_GROWTH = 1.5;

  private final int capacity;
  private final SplittableRandom random;
  private final List<T> items;
  private final DoubleArrayList weights = new DoubleArrayList();
  private double threshold = 1;

  /** It keeps its items in the given list, which must be empty. */
  WeightedReservoir(int capacity, List<T> items, SplittableRandom random) {
    this.items = items;
    this.capacity = capacity;
    this.random = random;
  }

  /** Draws lots. If it wins, the caller makes the item and calls {@link #keep}. */
  boolean wants(double weight) {
    return weight >= threshold || random.nextDouble() * threshold < weight;
  }

  void keep(T item, double weight) {
    items.add(item);
    weights.add(Math.max(weight, threshold));
    while (items.size() > capacity) {
      raiseThreshold();
    }
  }

  private void raiseThreshold() {
    threshold *= THRESHOLD_GROWTH;
    int kept = 0;
    for (int entry = 0; entry < items.size(); entry++) {
      if (wants(weights.getDouble(entry))) {
        items.set(kept, items.get(entry));
        weights.set(kept++, Math.max(weights.getDouble(entry), threshold));
      }
    }
    items.subList(kept, items.size()).clear();
    weights.size(kept);
  }

  double weight() {
    return weights.doubleStream().sum();
  }

  double[] weights() {
    return weights.toDoubleArray();
  }
}
