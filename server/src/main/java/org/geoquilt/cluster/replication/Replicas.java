package org.geoquilt.cluster.replication;

import java.util.List;
import java.util.Set;
import org.geoquilt.catalog.Part;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.store.Inventory;

/**
 * What a gateway or the controller can ask of a worker's disk. Every call blocks, may be repeated,
 * and fails with a {@code SqlException}. What a call returns has been synced.
 */
public interface Replicas {
  /**
   * Fetch whatever the worker lacks of a part in some ranges, from any of these peers. What none of
   * them gives, it salvages from corrupt files.
   */
  record Copy(long part, KeyRanges ranges, List<String> peers) {}

  /**
   * Write the rows of several parts in some ranges as a new part, from the worker's own segments.
   * Tombstones among parts with rows are applied and vanish; tombstones alone stay tombstones.
   */
  record Merge(List<Part> parts, long into, KeyRanges ranges) {}

  /**
   * Delete some parts wholly, and cut others down to the ranges that the worker should keep.
   *
   * @param version of the catalog on which this was decided; the worker ignores the order if it has
   *     since given its inventory for a later one
   * @param mended corrupt files of parts that have all their replicas again
   */
  record Discard(
      long version, Set<Long> deleted, Set<Long> trimmed, KeyRanges kept, Set<String> mended) {
    public Discard(long version, Set<Long> deleted, Set<Long> trimmed, KeyRanges kept) {
      this(version, deleted, trimmed, kept, Set.of());
    }

    /** No version of the catalog will have these parts, so the order is never out of date. */
    public static Discard ofAborted(Set<Long> parts) {
      return new Discard(Long.MAX_VALUE, parts, Set.of(), KeyRanges.NONE);
    }
  }

  /** What the worker holds. No {@link Discard} from before this catalog version will act later. */
  Inventory inventory(String worker, long version);

  /** Copies as much as the peers have, no faster than this in all. */
  void copy(String worker, List<Copy> copies, long bytesPerSecond);

  /** Merges wherever the worker holds all the parts; the result says where that was. */
  Inventory merge(String worker, Merge merge);

  void discard(String worker, Discard discard);
}
