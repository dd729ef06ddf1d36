package org.geoquilt.cluster.query;

import java.util.HashMap;
import java.util.Map;

/**
 * How much of a wide query each worker should read at peak, so that all are equally busy. Equal
 * weight is not equal work: some places cost the current queries more, and some processors are
 * slower. A long queue shows that too, but only for as long as it lasts; this remembers it.
 *
 * @param factors by worker, over an equal share; 1 for those that are not named
 */
record Shares(Map<String, Double> factors) {
  static final Shares EQUAL = new Shares(Map.of());

  /** The part of an imbalance that one step mends. More would swing, as its effect comes late. */
  private static final double GAIN = 0.2;

  /** The part of its factor that a step forgets, so that gateways do not drift apart. */
  private static final double LEAK = 0.01;

  private static final double LEAST = 0.25;
  private static final double MOST = 2;

  /** One step, to be taken about once a second. Workers without a pressure keep their factors. */
  Shares after(Map<String, Pressure> pressures) {
    double mean = pressures.values().stream().mapToDouble(Pressure::busy).average().orElse(0);
    Map<String, Double> next = new HashMap<>(factors);
    pressures.forEach(
        (worker, pressure) -> {
          double mended = Math.exp(GAIN * (mean - pressure.busy()));
          next.put(worker, Math.clamp(Math.pow(of(worker), 1 - LEAK) * mended, LEAST, MOST));
        });
    return new Shares(next);
  }

  /** The factors, each multiplied by the worker's speed of the moment if it has one. */
  Map<String, Double> times(Map<String, Double> speeds) {
    Map<String, Double> products = new HashMap<>(factors);
    speeds.forEach((worker, speed) -> products.put(worker, of(worker) * speed));
    return products;
  }

  private double of(String worker) {
    return factors.getOrDefault(worker, 1.0);
  }
}
