package org.geoquilt.cluster.replication;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.layer.LayerStore;
import org.geoquilt.storage.layer.TableCheckpoint;
import org.geoquilt.storage.layer.VersionSpan;
import org.geoquilt.storage.store.Inventory;

/**
 * What a gateway or the controller can ask of a worker's disk. Every call blocks, may be repeated,
 * and fails with a {@code SqlException}. What a call returns has been synced.
 */
public interface Replicas {
  /** The limit of a call that its worker ends by itself when its work stands still. */
  Duration WHILE_IT_PROGRESSES = Duration.ofDays(7);

  /**
   * Fetch whatever the worker lacks of a log's rows in some ranges, from any of these peers. What
   * none of them gives, it salvages from corrupt files. The log is not abridged.
   *
   * @param canWait whether no load or query needs it, so that the peers' queries go first
   */
  record Copy(ChangeLog log, KeyRanges ranges, List<String> peers, boolean canWait) {
    public Copy(ChangeLog log, KeyRanges ranges, List<String> peers) {
      this(log, ranges, peers, false);
    }

    /** Returns the keys of all these copies. */
    public static KeyRanges keysOf(List<Copy> copies) {
      return copies.stream().map(Copy::ranges).reduce(KeyRanges.NONE, KeyRanges::union);
    }

    /** A copy of a part that is not committed yet. */
    public Copy(long part, KeyRanges ranges, List<String> peers) {
      this(ChangeLog.ofPending(List.of(new PartRef(part, false, ranges))), ranges, peers);
    }
  }

  /**
   * Take the changes of some tables into synced layers, at the keys that the worker is given.
   *
   * @param awaitsMerges whether the call returns only when those layers have been merged. It fails
   *     if the merges stand still
   */
  record Checkpoints(List<TableCheckpoint> tables, KeyRanges keys, boolean awaitsMerges) {}

  /**
   * Delete some parts, and cut the layers of some storages down to the keys that the worker should
   * keep.
   *
   * @param version of the catalog on which this was decided; the worker ignores the order if it has
   *     since given its inventory for a later one
   * @param mended corrupt files of parts that have all their replicas again
   * @param dropped the unread changes of storages that no table has at that version
   * @param truncated the unread changes below a floor of their storage. Each span ends at that
   *     floor
   */
  record Discard(
      long version,
      Set<Long> deleted,
      Set<Long> trimmed,
      KeyRanges kept,
      Set<String> mended,
      List<VersionSpan> dropped,
      List<VersionSpan> truncated) {
    public Discard(long version, Set<Long> deleted, Set<Long> trimmed, KeyRanges kept) {
      this(version, deleted, trimmed, kept, Set.of(), List.of(), List.of());
    }

    Discard withoutTrimming() {
      return new Discard(version, deleted, Set.of(), kept, mended, dropped, truncated);
    }

    public boolean isEmpty() {
      return deleted.isEmpty()
          && trimmed.isEmpty()
          && mended.isEmpty()
          && dropped.isEmpty()
          && truncated.isEmpty();
    }

    /** Carries out what concerns the layers, if the order is still good at each step. */
    public void applyTo(LayerStore layers, BooleanSupplier stillGood) {
      dropped.forEach(span -> layers.pruner().dropWholeLayers(span, stillGood));
      truncated.forEach(span -> layers.pruner().drop(span, stillGood));
      trimmed.forEach(storage -> layers.pruner().keepOnly(storage, kept, stillGood));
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

  /**
   * The same. A worker warms up after a throttled copy, and {@code fetched} is called before that,
   * as soon as it needs its peers no more.
   *
   * @param keysAfter those for whose tasks it warms up, which may be none
   */
  default void copy(
      String worker,
      List<Copy> copies,
      long bytesPerSecond,
      KeyRanges keysAfter,
      Runnable fetched) {
    copy(worker, copies, bytesPerSecond);
  }

  /** The next inventory says how far the worker got. */
  void checkpoint(String worker, Checkpoints order);

  /** Returns when the worker is ready for queries on the rows that a bulk load has published. */
  default void warmUpForPublished(String worker) {}

  void discard(String worker, Discard discard);
}
