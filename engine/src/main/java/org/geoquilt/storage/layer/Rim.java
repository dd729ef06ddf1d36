package org.geoquilt.storage.layer;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import java.util.stream.Stream;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.format.SegmentFile;

/**
 * A copy of all that a table had at some keys of another worker, at one version. It stays true at
 * the keys that no later change has touched. It never counts as a replica.
 *
 * @param undeleted the keys at which later changes have only inserted rows, if anything
 * @param copied the table's version when the copy was made
 * @param checked no change after {@code copied} and up to this version touches the keys
 */
public record Rim(
    KeyRanges keys,
    KeyRanges undeleted,
    long copied,
    long checked,
    List<SegmentFile> rows,
    List<SegmentFile> tombstones,
    long bytes) {
  /** Takes account of committed changes, which are in order, until one of them is left out. */
  public Rim after(List<Change> changes) {
    KeyRanges untouched = keys;
    KeyRanges intact = undeleted;
    long reached = checked;
    for (Change change : changes) {
      if (change.previous() == reached) {
        KeyRanges footprint = change.footprint();
        untouched = untouched.intersects(footprint) ? untouched.minus(footprint) : untouched;
        for (PartRef part : change.parts()) {
          intact = part.tombstones() ? intact.minus(part.footprint()) : intact;
        }
        reached = change.version();
      }
    }
    return new Rim(untouched, intact, copied, reached, rows, tombstones, bytes);
  }

  /**
   * Adds the rows of the changes after this copy, up to a version that it has been checked against.
   * The result counts only their bytes.
   */
  public Rim plus(Rim inserted) {
    checkArgument(inserted.copied <= checked, "a deletion may have been missed");
    KeyRanges both = undeleted.intersection(inserted.keys);
    List<SegmentFile> all = Stream.concat(rows.stream(), inserted.rows.stream()).toList();
    // A storage that was attached brings the tombstones of its own rows.
    List<SegmentFile> deleted =
        Stream.concat(tombstones.stream(), inserted.tombstones.stream()).toList();
    return new Rim(both, both, inserted.copied, inserted.copied, all, deleted, inserted.bytes);
  }

  public Rim without(KeyRanges others) {
    return new Rim(
        keys.minus(others), undeleted.minus(others), copied, checked, rows, tombstones, bytes);
  }

  /** The keys at which this has the rows of a log with the same storage, timeline and floor. */
  public KeyRanges keysOf(ChangeLog log) {
    if (log.version() < copied || log.version() > checked) {
      return KeyRanges.NONE;
    }
    return log.pending().stream().map(PartRef::footprint).reduce(keys, KeyRanges::minus);
  }
}
