package org.geoquilt.storage.store;

import java.util.Map;
import org.geoquilt.geometry.KeyRanges;

/**
 * What one disk holds, synced and not known to be corrupt.
 *
 * @param incarnation of the disk: a new one is drawn whenever the worker starts on it
 * @param coverage for each part, the union of its segments' coverage
 * @param damaged the files that it has set aside, by name, each with its part
 */
public record Inventory(
    long incarnation, long bytes, Map<Long, KeyRanges> coverage, Map<String, Long> damaged) {
  public Inventory {
    coverage = Map.copyOf(coverage);
    damaged = Map.copyOf(damaged);
  }

  public Inventory(long incarnation, long bytes, Map<Long, KeyRanges> coverage) {
    this(incarnation, bytes, coverage, Map.of());
  }

  /** The keys of a part's footprint at which this disk cannot answer for it. */
  public KeyRanges lacking(long part, KeyRanges footprint) {
    return footprint.minus(coverage.getOrDefault(part, KeyRanges.NONE));
  }
}
