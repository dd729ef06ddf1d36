package org.geoquilt.bench.timeline;

import java.util.List;
import java.util.function.ToDoubleFunction;

/** Means and quantiles of measurements. */
final class Quantiles {
  private Quantiles() {}

  /** Returns the first index, among so many sorted values, that covers this share of them. */
  static int rank(int count, double share) {
    return Math.max(0, (int) Math.ceil(count * share) - 1);
  }

  /** Returns the sorted values between two quantiles, and at least one. */
  static <T> List<T> between(List<T> sorted, double from, double to) {
    return sorted.subList(rank(sorted.size(), from), rank(sorted.size(), to) + 1);
  }

  static <T> double mean(List<T> all, ToDoubleFunction<T> measure) {
    return all.stream().mapToDouble(measure).average().orElse(0);
  }
}
