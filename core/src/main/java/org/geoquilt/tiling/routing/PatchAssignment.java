package org.geoquilt.tiling.routing;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Backpressure routing: binds each of one query's {@link Patches} to a reader, by the work that
 * already waits at each candidate. A worker that falls behind, whether its places are dear or its
 * machine is slow, gives patches to its stand-ins until it keeps up. See journal/equal-work.md.
 */
final class PatchAssignment {
  /** Work, in points, that costs about as much as starting one more task. */
  static final double TASK_WEIGHT = 100_000;

  /**
   * The part of a worker's backlog that one query makes up for. Several gateways act on the same
   * news, so more would overshoot.
   */
  private static final double GAIN = 0.1;

  /** A patch goes one stand-in further only if that is less loaded by this part of a share. */
  private static final double TOLL = 0.08;

  /**
   * New borders cost about so many points, however small the shares. Where that is more than the
   * toll, backlogs within a dead band around the mean move nothing.
   */
  private static final double BORDER_WEIGHT = 1.2e6;

  /** In shares, so that a slow worker is relieved however little data there is. */
  private static final double WIDEST_BAND = 4;

  /** How many times work may be passed on, from neighbour to neighbour. */
  private static final int PASSES = 4;

  private final Patches patches;
  private final double[] backlogs;
  private final int[] readers;
  private final boolean[] hasTask;

  /** The backlogs are those of all workers, in tasks of an even share of all keys. */
  PatchAssignment(Patches patches, double[] backlogs) {
    this.patches = patches;
    this.backlogs = backlogs;
    readers = new int[patches.size()];
    hasTask = new boolean[backlogs.length];
  }

  /** The candidate that can read most of what is left takes all of that, until nothing is left. */
  int[] fewestReaders() {
    double[] reach = new double[backlogs.length];
    int[] left = IntStream.range(0, readers.length).toArray();
    while (left.length > 0) {
      Arrays.fill(reach, 0);
      for (int patch : left) {
        int[] candidates = patches.candidates(patch);
        for (int rank = 0; rank < candidates.length; rank++) {
          reach[candidates[rank]] += (1 + patches.weight(patch)) * (1 - rank * TOLL);
        }
      }
      int reader = farthestReaching(reach);
      Arrays.stream(left).forEach(patch -> readers[patch] = reader);
      left =
          Arrays.stream(left)
              .filter(
                  patch ->
                      Arrays.stream(patches.candidates(patch)).noneMatch(each -> each == reader))
              .toArray();
    }
    return readers;
  }

  private int farthestReaching(double[] reach) {

    int best = 0;
    double bestScore = 0;
    for (int worker : patches.workers) {
      double score = reach[worker] / (1 + GAIN * backlogs[worker]);
      if (score > bestScore) {
        best = worker;
        bestScore = score;
      }
    }
    return best;
  }

  /**
   * Starts from the layout's readers, and passes patches on for as long as that evens out the
   * loads.
   *
   * @param wholeShare the weight of an even share of all keys
   */
  int[] evenReaders(double wholeShare) {
    double share = patches.totalWeight / patches.workers.length;
    double[] loads = new double[backlogs.length];

    double usual =
        Arrays.stream(patches.workers).mapToDouble(worker -> backlogs[worker]).average().orElse(0);
    double band = Math.clamp((BORDER_WEIGHT / wholeShare - TOLL) / GAIN / 2, 0, WIDEST_BAND);
    for (int worker : patches.workers) {
      double behind = backlogs[worker] - usual;
      loads[worker] = GAIN * wholeShare * (behind - Math.clamp(behind, -band, band));
    }
    for (int patch = 0; patch < readers.length; patch++) {
      readers[patch] = patches.candidates(patch)[0];
      loads[readers[patch]] += patches.weight(patch);
      hasTask[readers[patch]] = true;
    }
    double toll = TOLL * share;
    int pass = 0;
    while (pass < PASSES && passOn(loads, toll)) {
      pass++;
    }
    if (patches.lackReplicas()) {
      double limit = Arrays.stream(loads).sum() / patches.workers.length + toll;
      for (int again = 0; again < PASSES; again++) {
        relieve(loads, Math.max(limit, TASK_WEIGHT));
      }
    }
    return readers;
  }

  /** Tolls add up from neighbour to neighbour, and would leave a lost worker's too much. */
  private void relieve(double[] loads, double limit) {
    for (int patch = 0; patch < readers.length; patch++) {
      double weight = patches.weight(patch);
      for (int candidate : patches.candidates(patch)) {
        int reader = readers[patch];
        if (loads[reader] > limit
            && hasTask[candidate]
            && loads[candidate] + weight < loads[reader]) {
          loads[reader] -= weight;
          loads[candidate] += weight;
          readers[patch] = candidate;
        }
      }
    }
  }

  private boolean passOn(double[] loads, double toll) {
    boolean moved = false;
    for (int patch = 0; patch < readers.length; patch++) {
      int[] candidates = patches.candidates(patch);
      int before = readers[patch];
      loads[before] -= patches.weight(patch);
      double least = Double.POSITIVE_INFINITY;
      for (int rank = 0; rank < candidates.length; rank++) {
        double price =
            loads[candidates[rank]] + rank * toll + (hasTask[candidates[rank]] ? 0 : TASK_WEIGHT);
        if (price < least) {
          least = price;
          readers[patch] = candidates[rank];
        }
      }
      loads[readers[patch]] += patches.weight(patch);
      hasTask[readers[patch]] = true;
      moved |= readers[patch] != before;
    }
    return moved;
  }
}
