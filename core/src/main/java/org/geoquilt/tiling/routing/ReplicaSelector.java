package org.geoquilt.tiling.routing;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.Tile;

/**
 * Replica selection: decides which replica reads which keys. The goals, in order: only a usable
 * replica that has not called the keys missing; few tasks for little work; equal backlogs
 * otherwise; compact patches; and the same worker every time, so that its memory is warm.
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
   * @param backlogs the work that waits at each worker, in tasks of an even share of all keys
   * @param compactWeight keys of no more weight than this go to as few workers as can read them
   */
  public record Terms(ToDoubleFunction<String> backlogs, double compactWeight) {
    public static final Terms USUAL = new Terms(_ -> 0, PatchAssignment.TASK_WEIGHT);
  }

  private record Question(KeyRanges ranges, Set<String> usable) {}

  private final Cache<Question, Patches> recent =
      CacheBuilder.newBuilder().maximumSize(16).concurrencyLevel(1).build();
  private final Layout layout;
  private final Set<String> names;
  private final List<String> workers;

  /** For each tile, its replicas as positions in {@link #workers}, the preferred first. */
  private final int[][] replicas;

  private final double[] weightBefore;

  private ReplicaSelector(Layout layout) {
    this.layout = layout;
    names = Set.copyOf(layout.workers());
    String[] sorted = names.stream().sorted().toArray(String[]::new);
    workers = List.of(sorted);
    weightBefore = new double[layout.tiles().size() + 1];
    for (int tile = 0; tile < layout.tiles().size(); tile++) {
      weightBefore[tile + 1] = weightBefore[tile] + layout.tiles().get(tile).weight();
    }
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
    Patches patches =
        excluded.isEmpty() && choice.spansMostTiles(ranges)
            ? choice.cutAgain(new Question(ranges, Set.copyOf(usable)))
            : choice.cut(ranges, usable, excluded);
    return choice.assign(patches, terms);
  }

  private Division assign(Patches patches, Terms terms) {
    double[] backlogs = new double[workers.size()];
    for (int worker : patches.workers) {
      backlogs[worker] = terms.backlogs.applyAsDouble(workers.get(worker));
    }
    PatchAssignment assignment = new PatchAssignment(patches, backlogs);
    int[] readers =
        patches.totalWeight <= terms.compactWeight
            ? assignment.fewestReaders()
            : assignment.evenReaders(weightBefore[replicas.length] / workers.size());
    return new Division(patches.shares(readers, workers), patches.stranded);
  }

  /** The weight of the tiles that hold any of the keys, in even shares of all keys. */
  public static double sharesIn(Layout layout, KeyRanges ranges) {
    ReplicaSelector selector = of(layout);
    double[] before = selector.weightBefore;
    double weight = 0;
    for (int range = 0; range < ranges.size(); range++) {
      weight +=
          before[layout.indexOf(ranges.endKey(range) - 1) + 1]
              - before[layout.indexOf(ranges.firstKey(range))];
    }
    return weight * selector.workers.size() / Math.max(1, before[before.length - 1]);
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
  private Patches cutAgain(Question question) {
    Patches patches = recent.getIfPresent(question);
    if (patches == null) {
      patches = cut(question.ranges, question.usable, Map.of());
      recent.put(question, patches);
    }
    return patches;
  }

  private Patches cut(KeyRanges ranges, Set<String> usable, Map<String, KeyRanges> excluded) {
    long[] cuts =
        excluded.values().stream()
            .flatMapToLong(keys -> Arrays.stream(keys.bounds()))
            .sorted()
            .toArray();
    boolean[] isUsable = new boolean[workers.size()];
    for (int worker = 0; worker < isUsable.length; worker++) {
      isUsable[worker] = usable.contains(workers.get(worker));
    }
    List<Patches.Range> readable = new ArrayList<>();
    List<Tile> stranded = new ArrayList<>();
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
        int[] candidates = allowed(usable(replicas[position], isUsable), key, excluded);
        if (candidates.length > 0) {
          double part = (end - key) / (double) (tile.cell().endKey() - tile.cell().firstKey());
          readable.add(new Patches.Range(key, end, part * tile.weight(), candidates));
        } else if (stranded.isEmpty() || !stranded.getLast().equals(tile)) {
          stranded.add(tile);
        }
        position += end == tile.cell().endKey() ? 1 : 0;
        key = end;
      }
    }
    return new Patches(readable, stranded);
  }

  private static int[] usable(int[] candidates, boolean[] isUsable) {
    for (int candidate : candidates) {
      if (!isUsable[candidate]) {
        return IntStream.of(candidates).filter(worker -> isUsable[worker]).toArray();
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
