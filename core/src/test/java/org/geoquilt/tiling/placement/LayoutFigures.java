package org.geoquilt.tiling.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.geoquilt.geometry.Grid;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.ReplicaSet;
import org.geoquilt.tiling.Shard;

/** What the tests of placement count in a layout. */
final class LayoutFigures {
  private static final int QUERIES = 1000;
  private static final int LINES = 200;

  private LayoutFigures() {}

  static void assertSound(Layout layout, Map<String, String> hosts) {
    FailureDomains domains = new FailureDomains(hosts);
    assertThat(layout.workers()).isEqualTo(hosts.keySet());
    for (ReplicaSet set : layout.replicaSets()) {
      assertThat(set.replicas()).hasSize(Math.min(3, hosts.size())).doesNotHaveDuplicates();
      assertThat(domains.accepts(set.replicas())).as("the spread of %s", set.replicas()).isTrue();
    }
    assertThat(layout.shards())
        .extracting(Shard::id)
        .doesNotHaveDuplicates()
        .doesNotContain(Shard.NONE);
  }

  /** Over the mean, when each wide query reads every set of replicas on its least busy worker. */
  static double busiestReader(Layout layout) {
    Map<String, Double> work = new HashMap<>();
    layout.workers().forEach(worker -> work.put(worker, 0.0));
    for (int query = 0; query < QUERIES; query++) {
      for (ReplicaSet set : layout.replicaSets()) {
        work.merge(
            Collections.min(set.replicas(), Comparator.comparing(work::get)),
            set.weight(),
            Double::sum);
      }
    }
    return greatestOverMean(work);
  }

  /** Over the mean. */
  static double fullestWorker(Layout layout) {
    return greatestOverMean(holdings(layout));
  }

  static Map<String, Double> holdings(Layout layout) {
    Map<String, Double> held = new HashMap<>();
    for (ReplicaSet set : layout.replicaSets()) {
      set.replicas().forEach(worker -> held.merge(worker, set.weight(), Double::sum));
    }
    return held;
  }

  private static double greatestOverMean(Map<String, Double> figures) {
    var summary = figures.values().stream().mapToDouble(Double::doubleValue).summaryStatistics();
    return summary.getMax() / summary.getAverage();
  }

  static long fewestDomains(Layout layout, Map<String, String> hosts) {
    return layout.replicaSets().stream()
        .mapToLong(set -> set.replicas().stream().map(hosts::get).distinct().count())
        .min()
        .orElseThrow();
  }

  /** How often lines across the square from (0, 0) to (10, 10) leave what some worker holds. */
  static double borders(Layout layout) {
    double crossings = 0;
    for (int line = 0; line < LINES; line++) {
      for (int step = 1; step < LINES; step++) {
        crossings +=
            Sets.difference(holders(layout, step - 1, line), holders(layout, step, line)).size();
        crossings +=
            Sets.difference(holders(layout, line, step - 1), holders(layout, line, step)).size();
      }
    }
    return crossings;
  }

  private static Set<String> holders(Layout layout, int x, int y) {
    long key = Grid.key(10 * (x + 0.5) / LINES, 10 * (y + 0.5) / LINES);
    return Set.copyOf(layout.tiles().get(layout.indexOf(key)).replicas());
  }
}
