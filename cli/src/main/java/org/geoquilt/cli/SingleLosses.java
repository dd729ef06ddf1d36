package org.geoquilt.cli;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds the workers and host labels whose loss alone would leave a tile with no replica, which
 * costs data, or with one, which stops loads. A replica counts if it is up to date. Only their
 * number is known, so any replica that is up is taken to be one of those.
 */
final class SingleLosses {
  private SingleLosses() {}

  /** Returns the lines for a cluster whose gateways do not answer, so that all replicas count. */
  static List<String> describe(List<List<String>> replicaSets, Map<String, String> labels) {
    return describe(Maps.toMap(replicaSets, List::size), labels);
  }

  /**
   * Returns the lines that {@code status} prints. The parameters are those of {@link TileHealth}.
   */
  static List<String> describe(Map<List<String>, Integer> healthy, Map<String, String> labels) {
    Set<String> costData = new TreeSet<>();
    Set<String> stopLoads = new TreeSet<>();
    for (List<String> replicas : Maps.filterValues(healthy, count -> count > 0).keySet()) {
      List<String> up = replicas.stream().filter(labels::containsKey).toList();
      List<String> losses = new ArrayList<>(up);
      up.forEach(worker -> losses.add("host " + labels.get(worker)));
      for (String loss : losses) {
        int left = Math.min(up.size(), healthy.get(replicas)) - Collections.frequency(losses, loss);
        if (left <= 0) {
          costData.add(loss);
        } else if (left == 1) {
          stopLoads.add(loss);
        }
      }
    }
    stopLoads.removeAll(costData);
    List<String> lines = new ArrayList<>();
    if (!costData.isEmpty()) {
      lines.add("Losing any one of these would cost data: " + String.join(", ", costData));
    }
    if (!stopLoads.isEmpty()) {
      lines.add("Losing any one of these would stop loads: " + String.join(", ", stopLoads));
    }
    if (healthy.keySet().stream()
        .anyMatch(replicas -> Collections.disjoint(replicas, labels.keySet()))) {
      lines.add("Some tiles have no replica that is up.");
    } else if (healthy.containsValue(0)) {
      lines.add("Some tiles have no replica that is up to date.");
    }
    return lines.isEmpty()
        ? List.of("Losing any one worker or host would cost no data and stop no loads.")
        : lines;
  }
}
