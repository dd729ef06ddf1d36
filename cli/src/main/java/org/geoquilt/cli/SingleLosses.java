package org.geoquilt.cli;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds the workers and host labels whose loss alone would leave a tile with no replica, which
 * costs data, or with one, which stops loads. A replica counts if its worker is up.
 */
final class SingleLosses {
  private SingleLosses() {}

  /**
   * The lines that {@code status} prints.
   *
   * @param labels the host label of each worker that is up
   */
  static List<String> describe(List<List<String>> replicaSets, Map<String, String> labels) {
    Set<String> costData = new TreeSet<>();
    Set<String> stopLoads = new TreeSet<>();
    for (List<String> replicas : replicaSets) {
      List<String> up = replicas.stream().filter(labels::containsKey).toList();
      List<String> losses = new ArrayList<>(up);
      up.forEach(worker -> losses.add("host " + labels.get(worker)));
      for (String loss : losses) {
        int left = up.size() - Collections.frequency(losses, loss);
        if (left == 0) {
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
    if (replicaSets.stream()
        .anyMatch(replicas -> Collections.disjoint(replicas, labels.keySet()))) {
      lines.add("Some tiles have no replica that is up.");
    }
    return lines.isEmpty()
        ? List.of("Losing any one worker or host would cost no data and stop no loads.")
        : lines;
  }
}
