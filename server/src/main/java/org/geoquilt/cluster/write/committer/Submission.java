package org.geoquilt.cluster.write.committer;

import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.geoquilt.cluster.write.load.CommitVerdict;
import org.geoquilt.cluster.write.load.SmallLoad;
import org.geoquilt.cluster.write.load.UnsortedRows;
import org.geoquilt.geometry.KeyRanges;

/** A load that waits at the committer for its verdict. Only the first verdict counts. */
final class Submission {
  private static final int MAX_EPOCH_LOADS = 1024;
  private static final long MAX_EPOCH_BYTES = 4 * UnsortedRows.MAX_BYTES;

  final SmallLoad load;

  /** Its place among all the loads and turns that have come to the committer. */
  final long position;

  final CompletableFuture<CommitVerdict> verdict = new CompletableFuture<>();

  /** When it arrived, on {@link System#nanoTime}'s scale. */
  final long arrived = System.nanoTime();

  /** How many epochs have ended without a verdict on it. */
  int rounds;

  /** Whether one of its epochs has failed for want of the catalog. */
  boolean hasMissedCatalog;

  private KeyRanges lastKeys = KeyRanges.NONE;
  private boolean touchesLastKeys;

  Submission(SmallLoad load, long position) {
    this.position = position;
    this.load = load;
  }

  /** Removes as many from the head of the queue as one epoch may have. */
  static List<Submission> takeEpoch(Deque<Submission> queue) {
    List<Submission> loads = new ArrayList<>();
    long bytes = 0;
    while (!queue.isEmpty() && loads.size() < MAX_EPOCH_LOADS && bytes < MAX_EPOCH_BYTES) {
      loads.add(queue.remove());
      bytes += loads.getLast().load.bytes();
    }
    return loads;
  }

  /** See {@link SmallLoad#touches}. The last answer is kept. */
  boolean touches(KeyRanges keys) {
    if (!keys.equals(lastKeys)) {
      touchesLastKeys = load.touches(keys);
      lastKeys = keys;
    }
    return touchesLastKeys;
  }
}
