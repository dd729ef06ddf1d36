package org.geoquilt.storage;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.geoquilt.geometry.KeyRanges;

/**
 * What one node holds of one table at one snapshot. The segments stay open while the task that was
 * given the view runs.
 *
 * @param held the keys at which every change of the table is here; elsewhere rows are missing
 * @param rows the segments with the rows. Their ranges lie inside {@code held}. At each key a row
 *     is in only one of them, though a shape may be in several
 * @param tombstones likewise, the segments with the ids of deleted rows, each present wherever the
 *     row that it deletes is, and with the same home key
 */
public record TableSegments(KeyRanges held, List<Split> rows, List<Split> tombstones) {
  public static final TableSegments NOTHING =
      new TableSegments(KeyRanges.NONE, List.of(), List.of());

  /** Adds copies of other keys. Their shapes may be in any segment, so all are of one group. */
  public TableSegments with(TableSegments copies) {
    if (copies.held.isEmpty()) {
      return this;
    }
    return new TableSegments(
        held.union(copies.held),
        Stream.concat(rows.stream(), copies.rows.stream())
            .map(split -> new Split(split.segment, split.ranges, 0, split.hidden))
            .toList(),
        Stream.concat(tombstones.stream(), copies.tombstones.stream()).toList());
  }

  /** With each segment's {@linkplain Segment#strata strata} in its place, all with its ranges. */
  public TableSegments stratified() {
    List<Split> strata = new ArrayList<>();
    for (Split split : rows) {
      split
          .segment
          .strata()
          .forEach(
              stratum -> strata.add(new Split(stratum, split.ranges, split.group, split.hidden)));
    }
    return new TableSegments(held, strata, tombstones);
  }

  /**
   * A segment, and the share of its coverage for which it speaks. A row of it that is not present
   * anywhere in those ranges must not be used: it may have been deleted, with no tombstone here.
   *
   * @param group equal for the splits that may have a shape in common
   * @param hidden the rows of versions that the snapshot does not take from this segment. It is
   *     shared, and is not to be changed
   */
  public record Split(Segment segment, KeyRanges ranges, long group, BitSet hidden) {
    /** A split of a load's segment. */
    public Split(Segment segment, KeyRanges ranges) {
      this(segment, ranges, segment.part(), new BitSet(0));
    }
  }
}
