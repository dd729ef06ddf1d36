package org.geoquilt.cluster.gateway;

import com.google.common.base.Joiner;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.geoquilt.cluster.dispatch.NodeUsage;
import org.geoquilt.cluster.dispatch.ResourceUsage;
import org.geoquilt.operator.JoinMeter;
import org.geoquilt.operator.Stage;

/** What each stage of a query used, for EXPLAIN ANALYZE. For the thread that runs the query. */
final class StageProfile {
  private final ResourceUsage.Meter total;
  private final Map<Stage, ResourceUsage.Meter> meters = new LinkedHashMap<>();
  private Stage current = new Stage("preparation");

  StageProfile(ResourceUsage.Meter total) {
    this.total = total;
  }

  void enter(Stage stage) {
    current = stage;
  }

  /** For the tasks that start now. */
  ResourceUsage.Meter meter() {
    return meters.computeIfAbsent(current, _ -> new ResourceUsage.Meter(total));
  }

  /** Two or three lines for each stage that had tasks, in the order in which they began. */
  List<String> lines(String gateway) {
    List<String> lines = new ArrayList<>();
    meters.forEach(
        (stage, meter) -> {
          ResourceUsage usage = meter.read();
          Map<String, NodeUsage> workers = new TreeMap<>(usage.nodes());
          workers.remove(gateway);
          lines.add(
              "Stage %d, %s: %d rows, %d tasks, %d bytes sent, %d bytes written"
                  .formatted(
                      lines.stream().filter(line -> line.startsWith("Stage")).count() + 1,
                      stage.description(),
                      stage.rows(),
                      usage.tasks(),
                      usage.bytes(),
                      workers.values().stream().mapToLong(NodeUsage::spilledBytes).sum()));
          lines.add(
              "  Most CPU: %s; bytes: %s; memory: %s"
                  .formatted(
                      most(workers, each -> each.cpuNanos() / 1_000_000, " ms"),
                      most(usage.nodes(), NodeUsage::bytes, ""),
                      most(workers, NodeUsage::peakMemoryBytes, " bytes")));
          Map<String, Long> ways = new TreeMap<>(usage.joined());
          ways.keySet().removeIf(JoinMeter::isOfOneJoin);
          if (!ways.isEmpty()) {
            lines.add("  Rows joined by " + Joiner.on("; ").withKeyValueSeparator(": ").join(ways));
          }
        });
    return lines;
  }

  private static String most(
      Map<String, NodeUsage> nodes, ToLongFunction<NodeUsage> measure, String unit) {
    return nodes.entrySet().stream()
        .max(Map.Entry.comparingByValue(Comparator.comparingLong(measure)))
        .map(node -> measure.applyAsLong(node.getValue()) + unit + " on " + node.getKey())
        .orElse("none");
  }
}
