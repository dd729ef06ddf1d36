package org.geoquilt.join;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.scan.SegmentScan;

/** Follows a branch's links from rows of one piece, except where the plan has the result. */
final class SubjoinRows {
  private final SegmentScan piece;
  private final MaterializedSubjoinIndex materialized;
  private final UnaryOperator<BatchSource> links;
  private final BitSet listed = new BitSet();

  /**
   * Prepares a piece.
   *
   * @param links joins and filters the scan's batches, keeping their first column
   */
  SubjoinRows(
      SegmentScan piece, MaterializedSubjoinIndex materialized, UnaryOperator<BatchSource> links) {
    this.piece = piece;
    this.materialized = materialized;
    this.links = links;
    KeyRanges homes = materialized.homes;
    for (int range = 0; range < homes.size(); range++) {
      listed.set(
          piece.segment.firstRowFrom(homes.firstKey(range)),
          piece.segment.firstRowFrom(homes.endKey(range)));
    }
  }

  /** The scan's columns and those that the links add, for distinct rows. */
  BatchSource follow(int[] rows) {
    if (listed.isEmpty()) {
      return search(rows);
    }
    BatchSource known = materialized.join(piece, Arrays.stream(rows).filter(listed::get).toArray());
    int[] others = Arrays.stream(rows).filter(row -> !listed.get(row)).toArray();
    return others.length == 0 ? known : known.followedBy(search(others));
  }

  private BatchSource search(int[] rows) {
    return links.apply(BatchSource.of(List.of(piece.batch(rows))));
  }
}
