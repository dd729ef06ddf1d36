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

/** The keys of one query, in stretches that each have their own candidates, being dealt out. */
final class KeyAssignment {
  /** Work, in points, that costs about as much as starting one more task. */
  static final double TASK_WEIGHT = 100_000;

  /** A worker sheds work only above this multiple of the mean. Placement stays below it. */
  private static final double TOLERANCE = 1.08;

  /** How many times work may be passed on, from neighbour to neighbour. */
  private static final int PASSES = 4;

  private static final int NOBODY = -1;

  private record Stretch(long firstKey, long endKey, double weight, int[] candidates) {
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
  private final List<Stretch> stretches = new ArrayList<>();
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
      stretches.add(new Stretch(firstKey, endKey, weight, candidates));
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
      append(bounds[readers[position]], stretches.get(position));
    }
    Map<String, KeyRanges> shares = new LinkedHashMap<>();
    for (int worker = 0; worker < bounds.length; worker++) {
      if (bounds[worker] != null) {
        shares.put(workers.get(worker), new KeyRanges(bounds[worker].toLongArray()));
      }
    }
    return new ReplicaSelector.Division(Collections.unmodifiableMap(shares), List.copyOf(stranded));
  }

  private static void append(LongArrayList bounds, Stretch stretch) {
    if (!bounds.isEmpty() && bounds.topLong() == stretch.firstKey) {
      bounds.popLong();
    } else {
      bounds.add(stretch.firstKey);
    }
    bounds.add(stretch.endKey);
  }

  /** The candidate that can read most of what is left takes all of that, until nothing is left. */
  private int[] fewestReaders() {
    double[] reach = new double[workers.size()];
    stretches.forEach(stretch -> addReach(stretch, 1, reach));
    int[] readers = new int[stretches.size()];
    int[] left = IntStream.range(0, readers.length).toArray();
    int leftCount = left.length;
    while (leftCount > 0) {
      int reader = farthestReaching(reach);
      int kept = 0;
      for (int i = 0; i < leftCount; i++) {
        Stretch stretch = stretches.get(left[i]);
        if (stretch.allows(reader)) {
          readers[left[i]] = reader;
          addReach(stretch, -1, reach);
        } else {
          left[kept++] = left[i];
        }
      }
      leftCount = kept;
    }
    return readers;
  }

  /** In whole numbers, so that it returns to exactly 0. Being preferred only breaks ties. */
  private void addReach(Stretch stretch, int sign, double[] reach) {
    for (int candidate : stretch.candidates) {
      reach[candidate] += sign * (stretches.size() + 1.0);
    }
    reach[stretch.candidates[0]] += sign;
  }

  private int farthestReaching(double[] reach) {
    int best = 0;
    for (int worker = 1; worker < reach.length; worker++) {
      best = reach[worker] * speeds[worker] > reach[best] * speeds[best] ? worker : best;
    }
    return best;
  }

  /** Starts from the preferred replicas; then the overloaded pass runs of stretches to others. */
  private int[] balancedReaders() {
    int[] readers = new int[stretches.size()];
    double[] loads = new double[workers.size()];
    for (int position = 0; position < readers.length; position++) {
      readers[position] = stretches.get(position).candidates[0];
      loads[readers[position]] += load(stretches.get(position), readers[position]);
    }
    double limit = Math.max(TASK_WEIGHT, TOLERANCE * total / candidatesSpeed());
    int pass = 0;
    while (pass < PASSES && shed(readers, loads, limit)) {
      pass++;
    }
    return readers;
  }

  private double load(Stretch stretch, int worker) {
    return stretch.weight / speeds[worker];
  }

  private double candidatesSpeed() {
    boolean[] seen = new boolean[workers.size()];
    double speed = 0;
    for (Stretch stretch : stretches) {
      for (int candidate : stretch.candidates) {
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
      Stretch stretch = stretches.get(position);
      int reader = readers[position];
      if (loads[reader] <= limit) {
        continue;
      }
      boolean continues =
          stretch.allows(lastTaker) && loads[lastTaker] + load(stretch, lastTaker) <= limit;
      int taker = continues ? lastTaker : leastLoaded(stretch.candidates, loads);
      if (loads[taker] + load(stretch, taker) < loads[reader]
          && (continues || stretch.weight > 0)) {
        loads[reader] -= load(stretch, reader);
        loads[taker] += load(stretch, taker);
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
