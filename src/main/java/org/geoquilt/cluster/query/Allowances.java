package org.geoquilt.cluster.query;

import org.geoquilt.data.Switches;
import java.util.HashMap;
import java.util.Map;

/**
 * How much of an equal share each worker may read, so that none uses much more CPU than the mean.
 *
 * @param factors by worker, at most 1; 1 for those that are not named
 */
record Allowances(Map<String, Double> factors) {
  static final Allowances FULL = new Allowances(Map.of());

  /** One step, to be taken about once a second. */
  Allowances after(Map<String, Pressure> pressures) {
    double mean = pressures.values().stream().mapToDouble(Pressure::cpu).average().orElse(0);
    double cap = Switches.of("cap", 1.08);
    double gain = Switches.of("gain", 0.1);
    Map<String, Double> next = new HashMap<>(factors);
    double usualQueue = Pressure.median(pressures.values()).queue();
    boolean byQueue = Switches.of("allow", 0) == 2;
    if (mean > 0.15) {
      pressures.forEach(
          (worker, pressure) -> {
            double mended = Math.exp(gain * (byQueue ? Math.clamp((usualQueue + 6 - pressure.queue()) / 20, -1, 0.1) : cap - pressure.cpu() / mean));
            next.put(worker, Math.clamp(factors.getOrDefault(worker, 1.0) * mended, 0.4, 1));
          });
    }
    return new Allowances(next);
  }

  /** In steps of a twentieth, so that the same keys stay with the same replicas. */
  Map<String, Double> times(Map<String, Double> speeds) {
    Map<String, Double> product = new HashMap<>(speeds);
    factors.forEach(
        (worker, factor) -> product.merge(worker, Math.ceil(factor * 20) / 20, (a, b) -> a * b));
    return product;
  }
}
