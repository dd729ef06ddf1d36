package org.geoquilt.bench.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.geoquilt.KnownBug;
import org.geoquilt.bench.atlas.Atlas;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class PlacementBenchmarkTest {
  private static final String OF_20_WORKERS = report(20);
  private static final String OF_60_WORKERS = report(60);

  /** Random, Hilbert ranges and gain-loss, from one line of the report. */
  private static List<Double> figures(String report, String name) {
    String line =
        report.lines().filter(each -> each.startsWith("| " + name)).findFirst().orElseThrow();
    return List.of(line.split("\\|", -1)).subList(2, 5).stream()
        .map(figure -> Double.valueOf(figure.replace("%", "")))
        .toList();
  }

  private static String report(int workers) {
    StringWriter out = new StringWriter();
    PlacementBenchmark.run(new Atlas(0.05, 1), workers, new PrintWriter(out));
    return out.toString();
  }

  private static List<Double> cutShapes(String report, String table) {
    return figures(report, table + " that a worker");
  }

  private static void assertCutsFewerThanHilbertRanges(String report, String table) {
    List<Double> cut = cutShapes(report, table);
    assertThat(cut.get(2)).as(report).isLessThan(cut.get(1));
  }

  @Test
  void gainLossBalancesAndCutsFewerShapesThanHilbertRanges() {
    for (String report : List.of(OF_20_WORKERS, OF_60_WORKERS)) {
      assertThat(figures(report, "busiest / mean").get(2)).isLessThan(1.05);
      assertCutsFewerThanHilbertRanges(report, "burns");
      assertCutsFewerThanHilbertRanges(report, "reserves");
    }
    assertCutsFewerThanHilbertRanges(OF_20_WORKERS, "parcels");
    // From 48 workers on, cities are dealt out in pieces, which cuts a few more of their parcels.
    List<Double> parcels = cutShapes(OF_60_WORKERS, "parcels");
    assertThat(parcels.get(2)).as(OF_60_WORKERS).isLessThan(1.25 * parcels.get(1));
  }

  @Test
  @KnownBug(name = "placement-cuts-too-many-shapes", failsWith = "to be less than")
  void testDealtCitiesCutFewerParcelsThanHilbertRanges() {
    assertCutsFewerThanHilbertRanges(OF_60_WORKERS, "parcels");
  }

  /** Sixty workers have twenty ranges, as twenty workers would have with one replica. */
  @Test
  @KnownBug(name = "placement-cuts-too-many-shapes", failsWith = "to be less than")
  void testReplicasCompleteThreeQuartersOfTheCutShapes() {
    for (String table : List.of("parcels", "burns", "reserves")) {
      assertThat(cutShapes(OF_20_WORKERS, table).get(2))
          .as(table)
          .isLessThan(cutShapes(OF_60_WORKERS, table).get(1) / 4);
    }
  }
}
