package org.geoquilt.bench.placement;

import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.IntToDoubleFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.geoquilt.bench.atlas.AtlasTable;
import org.geoquilt.bench.placement.AtlasSample.Extent;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;
import org.geoquilt.tiling.placement.Placement;
import org.geoquilt.tiling.routing.ReplicaSelector;

/** Measures one layout. */
final class Figures {
  /** This many workers, evenly spaced, are tried in turn as the dead or the hot one. */
  private static final int TRIALS = 25;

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
    figures.balance(layout.workOf(unseen.sample()).weigh(layout.cells()));
    unseen.shapes().forEach(figures::colocation);
    figures.death();
    figures.heat();
    return figures.figures;
  }

  private void put(String description, String format, double figure) {
    figures.put(description, String.format(Locale.ROOT, format, figure));
  }

  private void balance(double[] unseen) {
    IntToDoubleFunction planned = tile -> layout.tiles().get(tile).weight();
    IntToDoubleFunction stored = tile -> layout.tiles().get(tile).rowWeight();
    put("busiest / mean, replica 1", "%.3f", busiest(planned, 0, 1));
    put("busiest / mean, replica 1, unseen rows", "%.3f", busiest(tile -> unseen[tile], 0, 1));

    put("fullest / mean, all replicas", "%.3f", busiest(stored, 0, Placement.REPLICAS));
  }

  private double busiest(IntToDoubleFunction weights, int firstRank, int endRank) {
    Map<String, Double> loads = new HashMap<>();
    for (int tile = 0; tile < layout.tiles().size(); tile++) {
      for (String worker : replicas(tile).subList(firstRank, endRank)) {
        loads.merge(worker, weights.applyAsDouble(tile), Double::sum);
      }
    }
    return greatestShare(loads.values()) * workers.size();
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
    for (int rank = 0; rank < Placement.REPLICAS; rank++) {
      int chosen = rank;
      put(
          table.sqlName() + " on several workers, replica " + (rank + 1),
          "%.3f%%",
          percent(spreads, spread -> holders(spread.tiles, chosen) > 1));
    }
    put(
        table.sqlName() + " that their reader does not hold whole",
        "%.3f%%",
        percent(spreads, spread -> !holdsAll(spread.reader, spread.tiles)));
  }

  private long holders(int[] tiles, int rank) {
    return Arrays.stream(tiles).mapToObj(tile -> replicas(tile).get(rank)).distinct().count();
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

  private KeyRanges readBy(String worker) {
    return KeyRanges.of(
        layout.tiles().stream()
            .filter(tile -> tile.replicas().getFirst().equals(worker))
            .map(Tile::cell)
            .toList());
  }

  /** What a query over everything does when one worker is dead. */
  private void death() {
    double takers = 0;
    double busiest = 0;
    for (String dead : trials()) {
      Set<String> alive = new HashSet<>(workers);
      alive.remove(dead);
      KeyRanges orphaned = readBy(dead);
      Collection<KeyRanges> shares = shares(KeyRanges.ALL, alive);
      takers += (double) shares.stream().filter(orphaned::intersects).count();
      busiest = Math.max(busiest, greatestWeight(shares) * alive.size());
    }
    put("one dead: workers that take over its tiles, mean", "%.1f", takers / TRIALS);
    put("one dead: busiest / mean, worst", "%.3f", busiest);
  }

  /** What a query does whose window is just what one worker reads. */
  private void heat() {
    double greatest = 0;
    for (String hot : trials()) {
      greatest += greatestWeight(shares(readBy(hot), Set.copyOf(workers)));
    }
    put("one hot region: greatest part on one worker, mean", "%.1f%%", 100 * greatest / TRIALS);
  }

  private Collection<KeyRanges> shares(KeyRanges ranges, Set<String> usable) {
    return ReplicaSelector.divide(layout, ranges, usable, Map.of()).shares().values();
  }

  private double greatestWeight(Collection<KeyRanges> shares) {
    return greatestShare(
        shares.stream()
            .map(share -> layout.touching(share).stream().mapToDouble(Tile::weight).sum())
            .toList());
  }
}
