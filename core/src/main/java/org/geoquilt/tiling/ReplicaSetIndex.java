package org.geoquilt.tiling;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.geoquilt.geometry.Grid;
import org.geoquilt.geometry.KeyRanges;

/**
 * A layout as runs of keys that have the same replicas. There are far fewer runs than tiles, so
 * routing a query walks no tiles. Immutable.
 */
final class ReplicaSetIndex {
  /** The part of one set that a search has found so far. */
  private static final class Found {
    final LongArrayList bounds = new LongArrayList();
    double weight;
  }

  private final Layout layout;
  private final List<List<String>> replicas;

  /** The first key of each run, and the limit of all keys after the last. */
  private final long[] runStarts;

  private final int[] setOfRun;
  private final double[] weightBeforeTile;
  private final double[] weightBeforeRun;
  private final List<ReplicaSet> sets;
  private final Map<String, KeyRanges> rangesByWorker;

  ReplicaSetIndex(Layout layout, Function<Tile, List<String>> workersOf) {
    this.layout = layout;
    List<Tile> tiles = layout.tiles();
    Map<List<String>, Integer> numbers = new LinkedHashMap<>();
    LongArrayList starts = new LongArrayList();
    IntArrayList setsOfRuns = new IntArrayList();
    weightBeforeTile = new double[tiles.size() + 1];
    for (int position = 0; position < tiles.size(); position++) {
      Tile tile = tiles.get(position);
      int set = numbers.computeIfAbsent(workersOf.apply(tile), _ -> numbers.size());
      if (setsOfRuns.isEmpty() || setsOfRuns.topInt() != set) {
        starts.add(tile.cell().firstKey());
        setsOfRuns.add(set);
      }
      weightBeforeTile[position + 1] = weightBeforeTile[position] + tile.weight();
    }
    starts.add(Grid.KEY_LIMIT);
    replicas = List.copyOf(numbers.keySet());
    runStarts = starts.toLongArray();
    setOfRun = setsOfRuns.toIntArray();
    weightBeforeRun = Arrays.stream(runStarts).mapToDouble(this::weightBefore).toArray();
    sets = search(KeyRanges.ALL);
    Map<String, KeyRanges> held = new TreeMap<>();
    for (ReplicaSet set : sets) {
      set.replicas().forEach(worker -> held.merge(worker, set.keys(), KeyRanges::union));
    }
    rangesByWorker = Collections.unmodifiableMap(new LinkedHashMap<>(held));
  }

  Map<String, KeyRanges> rangesByWorker() {
    return rangesByWorker;
  }

  List<ReplicaSet> within(KeyRanges ranges) {
    return ranges.equals(KeyRanges.ALL) ? sets : search(ranges);
  }

  private List<ReplicaSet> search(KeyRanges ranges) {
    Int2ObjectMap<Found> bySet = new Int2ObjectLinkedOpenHashMap<>();
    for (int range = 0; range < ranges.size(); range++) {
      long key = ranges.firstKey(range);
      int position = Arrays.binarySearch(runStarts, key);
      double before = weightBefore(key);
      for (int run = position >= 0 ? position : -position - 2; key < ranges.endKey(range); run++) {
        long end = Math.min(ranges.endKey(range), runStarts[run + 1]);
        double after = end == runStarts[run + 1] ? weightBeforeRun[run + 1] : weightBefore(end);
        Found found = bySet.computeIfAbsent(setOfRun[run], _ -> new Found());
        found.bounds.add(key);
        found.bounds.add(end);
        found.weight += after - before;
        key = end;
        before = after;
      }
    }
    return bySet.int2ObjectEntrySet().stream()
        .map(
            found ->
                new ReplicaSet(
                    replicas.get(found.getIntKey()),
                    new KeyRanges(found.getValue().bounds.toLongArray()),
                    found.getValue().weight))
        .toList();
  }

  /** A tile's weight is taken to lie evenly on its keys. */
  private double weightBefore(long key) {
    int position = layout.indexOf(key);
    Tile tile = layout.tiles().get(position);
    double keys = (double) (tile.cell().endKey() - tile.cell().firstKey());
    return weightBeforeTile[position] + tile.weight() * ((key - tile.cell().firstKey()) / keys);
  }
}
