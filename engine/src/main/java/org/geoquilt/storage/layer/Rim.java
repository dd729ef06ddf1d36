package org.geoquilt.storage.layer;

import java.util.List;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.format.SegmentFile;

/**
 * A copy of all that a table had at some keys of another worker, at one version. It stays true at
 * the keys that no later change has touched. It never counts as a replica.
 *
 * @param copied the table's version when the copy was made
 * @param checked no change after {@code copied} and up to this version touches the keys
 */
public record Rim(
    KeyRanges keys,
    long copied,
    long checked,
    List<SegmentFile> rows,
    List<SegmentFile> tombstones,
    long bytes) {
  /** Takes account of committed changes, which are in order, until one of them is left out. */
  public Rim after(List<Change> changes) {
    KeyRanges untouched = keys;
    long reached = checked;
    for (Change change : changes) {
      if (change.previous() == reached) {
        KeyRanges footprint = change.footprint();
        untouched = untouched.intersects(footprint) ? untouched.minus(footprint) : untouched;
        reached = change.version();
      }
    }
    return new Rim(untouched, copied, reached, rows, tombstones, bytes);
  }

  public Rim without(KeyRanges others) {
    return new Rim(keys.minus(others), copied, checked, rows, tombstones, bytes);
  }

  /** The keys at which this has the rows of a log with the same storage, timeline and floor. */
  public KeyRanges keysOf(ChangeLog log) {
    if (log.version() < copied || log.version() > checked) {
      return KeyRanges.NONE;
    }
    return log.pending().stream().map(PartRef::footprint).reduce(keys, KeyRanges::minus);
  }
}
