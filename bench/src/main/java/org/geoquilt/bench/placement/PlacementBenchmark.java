package org.geoquilt.bench.placement;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.geoquilt.bench.atlas.Atlas;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.placement.Placement;
import org.geoquilt.tiling.sampling.Sample;

/** Places a sample of Atlas on some workers, each on its own host, and prints a Markdown table. */
public final class PlacementBenchmark {
  private PlacementBenchmark() {}

  public static void run(Atlas atlas, int workerCount, PrintWriter out) {
    if (workerCount < Placement.REPLICAS) {
      throw new IllegalArgumentException("three replicas need three workers");
    }
    List<String> workers = workers(workerCount);
    Sample seen = AtlasSample.draw(atlas, workerCount, 0).sample();
    AtlasSample unseen = AtlasSample.draw(atlas, workerCount, 1);
    long started = System.nanoTime();
    Layout placed = Placement.plan(Layout.UNPLACED, Sample.NONE, seen, hosts(workers), 0);
    Duration took = Duration.ofNanos(System.nanoTime() - started);
    out.printf(
        "%n%,d workers, %,d tiles, placed in %,d ms%n%n",
        workerCount, placed.tiles().size(), took.toMillis());
    printTable(
        Figures.of(Baselines.random(placed, workers), workers, unseen),
        Figures.of(Baselines.hilbertRanges(placed, workers), workers, unseen),
        Figures.of(placed, workers, unseen),
        out);
    Layout grown = Placement.plan(placed, seen, Sample.NONE, hosts(workers(workerCount + 1)), 0);
    double share = Placement.REPLICAS * grown.rowWeight() / (workerCount + 1);
    out.printf(
        "%nOne more worker: %.2f times its share is copied.%n",
        grown.weightCopiedFrom(placed) / share);
    out.flush();
  }

  private static List<String> workers(int count) {
    return IntStream.rangeClosed(1, count).mapToObj(worker -> "worker-" + worker).toList();
  }

  private static Map<String, String> hosts(List<String> workers) {
    return workers.stream().collect(Collectors.toMap(Function.identity(), Function.identity()));
  }

  private static void printTable(
      Map<String, String> random,
      Map<String, String> hilbert,
      Map<String, String> gainLoss,
      PrintWriter out) {
    String row = "| %-52s | %8s | %14s | %9s |%n";
    out.printf(row, "", "random", "Hilbert ranges", "gain-loss");
    out.println("|---|--:|--:|--:|");
    gainLoss.forEach(
        (name, figure) -> out.printf(row, name, random.get(name), hilbert.get(name), figure));
  }
}
