package org.geoquilt.tiling.routing;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.tiling.Tile;

/**
 * The keys of one query, in the units that are given to workers. A <em>patch</em> is some keys that
 * have the same candidate replicas in the same order: its reader, and then its stand-ins. Replicas
 * are the workers of the nearest regions, so a patch is a compact piece of its reader's region that
 * lies towards those of its stand-ins. Immutable.
 */
final class Patches {
  /** A patch is closed when it has this part of an even share of the query. */
  private static final double LARGEST = 1.0 / 16;

  /** Keys of one tile, and the positions of the workers that may read them. */
  record Range(long firstKey, long endKey, double weight, int[] candidates) {}

  /** The tiles in which some of the keys have no candidate. */
  final List<Tile> stranded;

  final double totalWeight;

  /** The workers that are a candidate for any. */
  final int[] workers;

  private final List<int[]> candidates = new ArrayList<>();
  private final double[] weights;

  /** Runs of keys, in order: the bounds of each, and its patch. */
  private final LongArrayList bounds = new LongArrayList();

  private final IntList patchOfRun = new IntArrayList();

  /** Of ranges in key order, each with some candidate. */
  Patches(List<Range> ranges, List<Tile> stranded) {
    this.stranded = List.copyOf(stranded);
    totalWeight = ranges.stream().mapToDouble(Range::weight).sum();
    workers =
        ranges.stream().flatMapToInt(range -> Arrays.stream(range.candidates)).distinct().toArray();
    double largest = LARGEST * totalWeight / workers.length;
    double[] sums = new double[ranges.size()];
    Map<IntList, Integer> open = new HashMap<>();
    for (Range range : ranges) {
      IntList key = IntArrayList.wrap(range.candidates);
      Integer patch = open.get(key);
      if (patch == null || sums[patch] + range.weight > largest) {
        patch = candidates.size();
        open.put(key, patch);
        candidates.add(range.candidates);
      }
      sums[patch] += range.weight;
      if (!bounds.isEmpty()
          && bounds.topLong() == range.firstKey
          && patchOfRun.getInt(patchOfRun.size() - 1) == patch) {
        bounds.popLong();
      } else {
        bounds.add(range.firstKey);
        patchOfRun.add(patch.intValue());
      }
      bounds.add(range.endKey);
    }
    weights = Arrays.copyOf(sums, candidates.size());
  }

  int size() {
    return weights.length;
  }

  /** Whether some have fewer candidates than others, as when a worker is down. */
  boolean lackReplicas() {
    return candidates.stream().anyMatch(each -> each.length != candidates.getFirst().length);
  }

  double weight(int patch) {
    return weights[patch];
  }

  /** The reader first. */
  int[] candidates(int patch) {
    return candidates.get(patch);
  }

  /** The keys of each worker that reads any, given the reader of each patch. */
  Map<String, KeyRanges> shares(int[] readers, List<String> names) {
    LongArrayList[] keys = new LongArrayList[names.size()];
    for (int run = 0; run < patchOfRun.size(); run++) {
      int reader = readers[patchOfRun.getInt(run)];
      keys[reader] = keys[reader] == null ? new LongArrayList() : keys[reader];
      if (!keys[reader].isEmpty() && keys[reader].topLong() == bounds.getLong(2 * run)) {
        keys[reader].popLong();
      } else {
        keys[reader].add(bounds.getLong(2 * run));
      }
      keys[reader].add(bounds.getLong(2 * run + 1));
    }
    Map<String, KeyRanges> shares = new LinkedHashMap<>();
    for (int worker = 0; worker < keys.length; worker++) {
      if (keys[worker] != null) {
        shares.put(names.get(worker), new KeyRanges(keys[worker].toLongArray()));
      }
    }
    return Collections.unmodifiableMap(shares);
  }
}
