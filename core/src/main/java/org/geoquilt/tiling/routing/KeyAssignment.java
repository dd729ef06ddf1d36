package org.geoquilt.tiling.routing;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.tiling.Tile;

/**
 * Greedy assignment of one query's keys to workers, in ranges that each have their own candidate
 * replicas.
 */
final class KeyAssignment {
  /** Work, in points, that costs about as much as starting one more task. */
  static final double TASK_WEIGHT = 100_000;

  /** A worker sheds work only above this multiple of the mean. Placement stays below it. */
  private static final double TOLERANCE = 1.08;

  /** How many times work may be passed on, from neighbour to neighbour. */
  private static final int PASSES = 4;

  private static final int NOBODY = -1;

  private record Range(long firstKey, long endKey, double weight, int[] candidates) {
    boolean allows(int worker) {
      for (int candidate : candidates) {
        if (candidate == worker) {
          return true;
        }
      }
      return false;
    }
  }

  private final List<String> workers;
  private final double[] speeds;
  private final List<Range> ranges = new ArrayList<>();
  private final List<Tile> stranded = new ArrayList<>();
  private double total;

  /** A worker's load is the weight that it reads, over its speed. */
  KeyAssignment(List<String> workers, double[] speeds) {
    this.workers = workers;
    this.speeds = speeds;
  }

  /** Adds keys of one tile, after all that were added before. */
  void add(Tile tile, long firstKey, long endKey, int[] candidates) {
    if (candidates.length > 0) {
      double keys = (double) (tile.cell().endKey() - tile.cell().firstKey());
      double weight = tile.weight() * ((endKey - firstKey) / keys);
      ranges.add(new Range(firstKey, endKey, weight, candidates));
      total += weight;
    } else if (stranded.isEmpty() || !stranded.getLast().equals(tile)) {
      stranded.add(tile);
    }
  }

  ReplicaSelector.Division divide(double compactWeight) {
    int[] readers = total <= compactWeight ? fewestReaders() : balancedReaders();
    LongArrayList[] bounds = new LongArrayList[workers.size()];
    for (int position = 0; position < readers.length; position++) {
      if (bounds[readers[position]] == null) {
        bounds[readers[position]] = new LongArrayList();
      }
      append(bounds[readers[position]], ranges.get(position));
    }
    Map<String, KeyRanges> shares = new LinkedHashMap<>();
    for (int worker = 0; worker < bounds.length; worker++) {
      if (bounds[worker] != null) {
        shares.put(workers.get(worker), new KeyRanges(bounds[worker].toLongArray()));
      }
    }
    return new ReplicaSelector.Division(Collections.unmodifiableMap(shares), List.copyOf(stranded));
  }

  private static void append(LongArrayList bounds, Range range) {
    if (!bounds.isEmpty() && bounds.topLong() == range.firstKey) {
      bounds.popLong();
    } else {
      bounds.add(range.firstKey);
    }
    bounds.add(range.endKey);
  }

  /** The candidate that can read most of what is left takes all of that, until nothing is left. */
  private int[] fewestReaders() {
    double[] reach = new double[workers.size()];
    ranges.forEach(range -> addReach(range, 1, reach));
    int[] readers = new int[ranges.size()];
    int[] left = IntStream.range(0, readers.length).toArray();
    int leftCount = left.length;
    while (leftCount > 0) {
      int reader = farthestReaching(reach);
      int kept = 0;
      for (int i = 0; i < leftCount; i++) {
        Range range = ranges.get(left[i]);
        if (range.allows(reader)) {
          readers[left[i]] = reader;
          addReach(range, -1, reach);
        } else {
          left[kept++] = left[i];
        }
      }
      leftCount = kept;
    }
    return readers;
  }

  /** In whole numbers, so that it returns to exactly 0. Being preferred only breaks ties. */
  private void addReach(Range range, int sign, double[] reach) {
    for (int candidate : range.candidates) {
      reach[candidate] += sign * (ranges.size() + 1.0);
    }
    reach[range.candidates[0]] += sign;
  }

  private int farthestReaching(double[] reach) {
    int best = 0;
    for (int worker = 1; worker < reach.length; worker++) {
      best = reach[worker] * speeds[worker] > reach[best] * speeds[best] ? worker : best;
    }
    return best;
  }

  /** Starts from the preferred replicas; then the overloaded pass runs of ranges to others. */
  private int[] balancedReaders() {
    int[] readers = new int[ranges.size()];
    double[] loads = new double[workers.size()];
    for (int position = 0; position < readers.length; position++) {
      readers[position] = ranges.get(position).candidates[0];
      loads[readers[position]] += load(ranges.get(position), readers[position]);
    }
    double limit = Math.max(TASK_WEIGHT, TOLERANCE * total / candidatesSpeed());
    int pass = 0;
    while (pass < PASSES && shed(readers, loads, limit)) {
      pass++;
    }
    return readers;
  }

  private double load(Range range, int worker) {
    return range.weight / speeds[worker];
  }

  private double candidatesSpeed() {
    boolean[] seen = new boolean[workers.size()];
    double speed = 0;
    for (Range range : ranges) {
      for (int candidate : range.candidates) {
        speed += seen[candidate] ? 0 : speeds[candidate];
        seen[candidate] = true;
      }
    }
    return speed;
  }

  private boolean shed(int[] readers, double[] loads, double limit) {
    boolean moved = false;
    int lastTaker = NOBODY;
    for (int position = 0; position < readers.length; position++) {
      Range range = ranges.get(position);
      int reader = readers[position];
      if (loads[reader] <= limit) {
        continue;
      }
      boolean continues =
          range.allows(lastTaker) && loads[lastTaker] + load(range, lastTaker) <= limit;
      int taker = continues ? lastTaker : leastLoaded(range.candidates, loads);
      if (loads[taker] + load(range, taker) < loads[reader] && (continues || range.weight > 0)) {
        loads[reader] -= load(range, reader);
        loads[taker] += load(range, taker);
        readers[position] = taker;
        lastTaker = taker;
        moved = true;
      }
    }
    return moved;
  }

  private static int leastLoaded(int[] candidates, double[] loads) {
    int least = candidates[0];
    for (int candidate : candidates) {
      least = loads[candidate] < loads[least] ? candidate : least;
    }
    return least;
  }
}
