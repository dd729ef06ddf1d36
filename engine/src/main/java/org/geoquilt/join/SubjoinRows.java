package org.geoquilt.join;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.scan.SegmentScan;

/** Follows a branch's links from rows of one piece, except where the plan has the result. */
final class SubjoinRows {
  private final SegmentScan piece;
  private final Batch lists;
  private final UnaryOperator<BatchSource> links;
  private final BitSet listed = new BitSet();

  /**
   * Prepares a piece.
   *
   * @param links joins and filters the scan's batches, keeping their first column
   */
  SubjoinRows(
      SegmentScan piece, JoinSide.MaterializedSubjoin known, UnaryOperator<BatchSource> links) {
    this.piece = piece;
    this.lists = known.rows();
    this.links = links;
    KeyRanges homes = known.homes();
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
    BatchSource known = lookUp(Arrays.stream(rows).filter(listed::get).toArray());
    int[] others = Arrays.stream(rows).filter(row -> !listed.get(row)).toArray();
    return others.length == 0 ? known : known.followedBy(search(others));
  }

  private BatchSource search(int[] rows) {
    return links.apply(BatchSource.of(List.of(piece.batch(rows))));
  }

  private BatchSource lookUp(int[] rows) {
    Long2IntMap rowOfId = new Long2IntOpenHashMap(rows.length);
    Arrays.stream(rows).forEach(row -> rowOfId.put(piece.segment.rowId(row), row));
    long[] ids = ((LongVector) lists.column(0).flat()).values();
    IntArrayList origins = new IntArrayList();
    IntArrayList members = new IntArrayList();
    for (int member = 0; member < lists.size(); member++) {
      if (rowOfId.containsKey(ids[member])) {
        origins.add(rowOfId.get(ids[member]));
        members.add(member);
      }
    }
    Batch added = lists.select(IntStream.range(1, lists.columns().size()).boxed().toList());
    return BatchSource.inSlices(
        piece.batch(origins.toIntArray()).beside(added.take(members.toIntArray())));
  }
}
