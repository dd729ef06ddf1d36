package org.geoquilt.bench.placement;

import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.geoquilt.bench.atlas.AtlasTable;
import org.geoquilt.bench.placement.AtlasSample.Extent;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.ReplicaSet;
import org.geoquilt.tiling.Tile;

/** Measures one layout. */
final class Figures {
  /** This many workers, evenly spaced, are tried in turn as the dead one. */
  private static final int TRIALS = 25;

  private static final int QUERIES = 300;

  private final Layout layout;
  private final List<String> workers;
  private final Map<String, String> figures = new LinkedHashMap<>();

  private Figures(Layout layout, List<String> workers) {
    this.layout = layout;
    this.workers = workers;
  }

  /** Each figure by its description, in the order of the report. */
  static Map<String, String> of(Layout layout, List<String> workers, AtlasSample unseen) {
    Figures figures = new Figures(layout, workers);
    figures.balance(layout.reweighed(unseen.sample()));
    unseen.shapes().forEach(figures::colocation);
    figures.death();
    return figures.figures;
  }

  private void put(String description, String format, double figure) {
    figures.put(description, String.format(Locale.ROOT, format, figure));
  }

  private void balance(Layout unseen) {
    Map<String, Double> stored = new HashMap<>();
    for (Tile tile : layout.tiles()) {
      tile.replicas().forEach(worker -> stored.merge(worker, tile.rowWeight(), Double::sum));
    }
    put(
        "sets of replicas",
        "%.0f",
        (double)
            layout.replicaSets().stream()
                .map(set -> Set.copyOf(set.replicas()))
                .distinct()
                .count());
    put("busiest / mean", "%.3f", busiest(layout, Set.copyOf(workers)));
    put("busiest / mean, unseen rows", "%.3f", busiest(unseen, Set.copyOf(workers)));
    put("fullest / mean", "%.3f", greatestShare(stored.values()) * workers.size());
  }

  /** Over many wide queries, each of which reads every set of replicas on its least busy worker. */
  private static double busiest(Layout weighed, Set<String> alive) {
    Map<String, Double> work = new HashMap<>();
    for (int query = 0; query < QUERIES; query++) {
      for (ReplicaSet set : weighed.replicaSets()) {
        set.replicas().stream()
            .filter(alive::contains)
            .min(Comparator.comparing(worker -> work.getOrDefault(worker, 0.0)))
            .ifPresent(worker -> work.merge(worker, set.weight(), Double::sum));
      }
    }
    return greatestShare(work.values()) * alive.size();
  }

  private static double greatestShare(Collection<Double> loads) {
    var summary = loads.stream().mapToDouble(Double::doubleValue).summaryStatistics();
    return summary.getMax() / summary.getSum();
  }

  private List<String> replicas(int tile) {
    return layout.tiles().get(tile).replicas();
  }

  private void colocation(AtlasTable table, List<Extent> shapes) {
    record Spread(String reader, int[] tiles) {}
    List<Spread> spreads =
        shapes.parallelStream()
            .map(
                shape ->
                    new Spread(
                        replicas(layout.indexOf(shape.homeKey())).getFirst(), shape.tiles(layout)))
            .toList();
    put(
        table.sqlName() + " that a worker at their home does not hold whole",
        "%.3f%%",
        percent(spreads, spread -> !holdsAll(spread.reader, spread.tiles)));
  }

  private boolean holdsAll(String worker, int[] tiles) {
    return Arrays.stream(tiles).allMatch(tile -> replicas(tile).contains(worker));
  }

  private static <T> double percent(List<T> items, Predicate<T> test) {
    return 100.0 * items.stream().filter(test).count() / items.size();
  }

  private List<String> trials() {
    return IntStream.range(0, TRIALS)
        .mapToObj(trial -> workers.get(trial * workers.size() / TRIALS))
        .toList();
  }

  private void death() {
    double worst = 0;
    for (String dead : trials()) {
      Set<String> alive = new HashSet<>(workers);
      alive.remove(dead);
      worst = Math.max(worst, busiest(layout, alive));
    }
    put("one dead: busiest / mean, worst", "%.3f", worst);
  }
}
