package org.geoquilt.join.star;

import java.util.Map;
import org.geoquilt.data.vector.Batch;

/**
 * A batch of points on their way to the joins.
 *
 * @param points the scan's columns
 * @param slots of each point; null if each has a slot of its own
 * @param probes the scan's columns for one point of each slot
 * @param counts how many points each stands for; null if only for itself
 * @param states by the position of a call, its state over the points that each stands for
 */
public record SlottedPoints(
    Batch points, int[] slots, Batch probes, long[] counts, Map<Integer, Batch> states) {
  /** Each point has a slot of its own. */
  public static SlottedPoints apart(Batch points) {
    return new SlottedPoints(points, null, points, null, Map.of());
  }
}
