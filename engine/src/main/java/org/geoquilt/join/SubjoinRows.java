package org.geoquilt.join;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.scan.SegmentScan;

/**
 * Runs an indexed side's subjoin for rows of one segment, except for those whose result the plan
 * has materialized.
 */
final class SubjoinRows {
  private final SegmentScan scan;
  private final MaterializedSubjoinIndex materialized;
  private final UnaryOperator<BatchSource> subjoin;
  private final BitSet isMaterialized = new BitSet();

  /**
   * Prepares a segment.
   *
   * @param subjoin joins and filters the scan's batches, keeping their first column
   */
  SubjoinRows(
      SegmentScan scan, MaterializedSubjoinIndex materialized, UnaryOperator<BatchSource> subjoin) {
    this.scan = scan;
    this.materialized = materialized;
    this.subjoin = subjoin;
    KeyRanges homes = materialized.homes;
    for (int range = 0; range < homes.size(); range++) {
      isMaterialized.set(
          scan.segment.firstRowFrom(homes.firstKey(range)),
          scan.segment.firstRowFrom(homes.endKey(range)));
    }
  }

  /** The scan's columns and those that the subjoin adds, for distinct rows. */
  BatchSource join(int[] rows) {
    if (isMaterialized.isEmpty()) {
      return search(rows);
    }
    BatchSource known =
        materialized.join(scan, Arrays.stream(rows).filter(isMaterialized::get).toArray());
    int[] others = Arrays.stream(rows).filter(row -> !isMaterialized.get(row)).toArray();
    return others.length == 0 ? known : known.followedBy(search(others));
  }

  private BatchSource search(int[] rows) {
    return subjoin.apply(BatchSource.of(List.of(scan.batch(rows))));
  }
}
