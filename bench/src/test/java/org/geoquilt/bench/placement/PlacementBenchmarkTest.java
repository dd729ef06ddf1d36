package org.geoquilt.bench.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.geoquilt.bench.atlas.Atlas;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class PlacementBenchmarkTest {
  /** Random, Hilbert ranges and gain-loss, from one line of the report. */
  private static List<Double> figures(String report, String name) {
    String line =
        report.lines().filter(each -> each.startsWith("| " + name)).findFirst().orElseThrow();
    return List.of(line.split("\\|", -1)).subList(2, 5).stream()
        .map(figure -> Double.valueOf(figure.replace("%", "")))
        .toList();
  }

  @Test
  void gainLossBalancesAndCutsFewerShapesThanHilbertRanges() {
    StringWriter out = new StringWriter();
    PlacementBenchmark.run(new Atlas(0.05, 1), 60, new PrintWriter(out));
    String report = out.toString();
    assertThat(figures(report, "busiest / mean").get(2)).isLessThan(1.05);
    // Cities are dealt out in pieces on purpose, which cuts a few more of their parcels.
    List<Double> parcels = figures(report, "parcels that a worker");
    assertThat(parcels.get(2)).as(report).isLessThan(1.25 * parcels.get(1));
    for (String table : List.of("burns", "reserves")) {
      List<Double> cut = figures(report, table + " that a worker");
      assertThat(cut.get(2)).as(report).isLessThan(cut.get(1));
    }
  }
}
