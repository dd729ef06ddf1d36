package org.geoquilt.optimizer.explain;

import java.util.ArrayList;
import java.util.List;

/**
 * One node of the tree that EXPLAIN prints.
 *
 * @param columns names for the columns of its output
 */
record ExplainNode(
    String title, List<String> details, List<ExplainNode> inputs, List<String> columns) {
  List<String> lines() {
    List<String> lines = new ArrayList<>(List.of(title));
    details.forEach(detail -> lines.add("  " + detail));
    for (ExplainNode input : inputs) {
      List<String> its = input.lines();
      lines.add("-> " + its.getFirst());
      its.stream().skip(1).forEach(line -> lines.add("   " + line));
    }
    return lines;
  }
}
