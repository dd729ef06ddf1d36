package org.geoquilt.tiling.routing;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;

/**
 * Replica selection: decides which replica reads which keys. The goals, in order: only a usable
 * replica that has not called the keys missing; few tasks for little work; equal work otherwise;
 * compact patches; and the same worker every time, so that its memory is warm.
 *
 * <p>An instance holds what depends only on a layout. That takes as long to make as a thousand
 * small divisions, and which workers are usable changes from one call to the next.
 */
public final class ReplicaSelector {
  private static final Cache<Layout, ReplicaSelector> LATEST =
      CacheBuilder.newBuilder().weakKeys().maximumSize(8).concurrencyLevel(1).build();

  /**
   * Disjoint shares which, with the keys in the stranded tiles, add up to the ranges asked for.
   *
   * @param shares never an empty one
   * @param stranded the tiles in which some of the keys have no replica left
   */
  public record Division(Map<String, KeyRanges> shares, List<Tile> stranded) {}

  /**
   * What a caller knows beyond the layout.
   *
   * @param speeds for some workers, the part of a full share that they should get; above 0
   * @param compactWeight keys of no more weight than this go to as few workers as can read them
   */
  public record Terms(Map<String, Double> speeds, double compactWeight) {
    public static final Terms USUAL = new Terms(Map.of(), KeyAssignment.TASK_WEIGHT);
  }

  private record Question(KeyRanges ranges, Set<String> usable, Terms terms) {}

  private final Cache<Question, Division> recent =
      CacheBuilder.newBuilder().maximumSize(16).concurrencyLevel(1).build();
  private final Layout layout;
  private final Set<String> names;
  private final List<String> workers;

  /** For each tile, its replicas as positions in {@link #workers}, the preferred first. */
  private final int[][] replicas;

  private ReplicaSelector(Layout layout) {
    this.layout = layout;
    names = Set.copyOf(layout.workers());
    String[] sorted = names.stream().sorted().toArray(String[]::new);
    workers = List.of(sorted);
    replicas = new int[layout.tiles().size()][];
    Arrays.setAll(
        replicas,
        tile ->
            layout.tiles().get(tile).replicas().stream()
                .mapToInt(name -> Arrays.binarySearch(sorted, name))
                .toArray());
  }

  /**
   * Divides keys among workers, in time proportional to the tiles that they touch.
   *
   * @param layout the same object for as long as it does not change, or each call starts afresh
   * @param excluded for some workers, keys that they must not be given
   */
  public static Division divide(
      Layout layout, KeyRanges ranges, Set<String> usable, Map<String, KeyRanges> excluded) {
    return divide(layout, ranges, usable, excluded, Terms.USUAL);
  }

  /** The same, by other terms than the usual ones. */
  public static Division divide(
      Layout layout,
      KeyRanges ranges,
      Set<String> usable,
      Map<String, KeyRanges> excluded,
      Terms terms) {
    ReplicaSelector choice = of(layout);
    return excluded.isEmpty() && choice.spansMostTiles(ranges)
        ? choice.divideAgain(new Question(ranges, Set.copyOf(usable), terms))
        : choice.divide(ranges, usable, excluded, terms);
  }

  /** The same as {@link Layout#workers}, without walking the tiles each time. */
  public static Set<String> workersOf(Layout layout) {
    return of(layout).names;
  }

  private static ReplicaSelector of(Layout layout) {
    return LATEST.asMap().computeIfAbsent(layout, ReplicaSelector::new);
  }

  private boolean spansMostTiles(KeyRanges ranges) {
    return !ranges.isEmpty()
        && layout.indexOf(ranges.endKey(ranges.size() - 1) - 1) - layout.indexOf(ranges.firstKey(0))
            > replicas.length / 2;
  }

  /** Queries over whole tables ask the same question one after another, and it is the dearest. */
  private Division divideAgain(Question question) {
    Division division = recent.getIfPresent(question);
    if (division == null) {
      division = divide(question.ranges, question.usable, Map.of(), question.terms);
      recent.put(question, division);
    }
    return division;
  }

  private Division divide(
      KeyRanges ranges, Set<String> usable, Map<String, KeyRanges> excluded, Terms terms) {
    long[] cuts =
        excluded.values().stream()
            .flatMapToLong(keys -> Arrays.stream(keys.bounds()))
            .sorted()
            .toArray();
    double[] speedOf = new double[workers.size()];
    Arrays.setAll(
        speedOf,
        worker ->
            usable.contains(workers.get(worker))
                ? terms.speeds.getOrDefault(workers.get(worker), 1.0)
                : 0);
    KeyAssignment assignment = new KeyAssignment(workers, speedOf);
    int cut = 0;
    for (int range = 0; range < ranges.size(); range++) {
      long key = ranges.firstKey(range);
      int position = layout.indexOf(key);
      while (key < ranges.endKey(range)) {
        Tile tile = layout.tiles().get(position);
        while (cut < cuts.length && cuts[cut] <= key) {
          cut++;
        }
        long end = Math.min(ranges.endKey(range), tile.cell().endKey());
        end = cut < cuts.length ? Math.min(end, cuts[cut]) : end;
        assignment.add(tile, key, end, allowed(moving(replicas[position], speedOf), key, excluded));
        position += end == tile.cell().endKey() ? 1 : 0;
        key = end;
      }
    }
    return assignment.divide(terms.compactWeight);
  }

  private static int[] moving(int[] candidates, double[] speedOf) {
    for (int candidate : candidates) {
      if (speedOf[candidate] == 0) {
        return IntStream.of(candidates).filter(worker -> speedOf[worker] > 0).toArray();
      }
    }
    return candidates;
  }

  private int[] allowed(int[] candidates, long key, Map<String, KeyRanges> excluded) {
    return excluded.isEmpty()
        ? candidates
        : IntStream.of(candidates)
            .filter(
                worker -> !excluded.getOrDefault(workers.get(worker), KeyRanges.NONE).contains(key))
            .toArray();
  }
}
