package org.geoquilt.join.star;

import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.join.probe.FilteredSegmentIndex;
import org.geoquilt.join.probe.IndexedSplit;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.scan.SegmentScan;
import org.geoquilt.storage.Segment;

/**
 * Dictionary encoding of one segment of a join's side, for one task. Two rows with the same code
 * give the join the same outputs. The reverse need not hold, so if the outputs have many values,
 * each row has a code of its own.
 *
 * <p>So has every row of a side with a subjoin, whether it is live or not. A rollup of such a side
 * then depends on no filter of the chain and on none of its other tables, and a load of those
 * leaves it true.
 */
final class ShapeCodes {
  /** The code of a row that is deleted, or is known to give no output. */
  static final int DEAD = 0;

  private static final int CHUNK_ROWS = 512;

  /**
   * Outputs with more combinations than this tell most rows apart, so reading them gains little.
   */
  private static final int MOST_SHARED_CODES = 1 << 12;

  /** Whether any live row settles a semi-join or an anti-join, whichever it is. */
  final boolean anyMatchDecides;

  private final FilteredSegmentIndex side;
  private final boolean hasSubjoin;

  /** The columns that the outputs read, whose tuples are the codes; null if no code is shared. */
  private final PackedTuples columns;

  /**
   * One more than each row's tuple, in chunks that are read when first needed. Tasks share them.
   */
  private final AtomicReferenceArray<char[]> chunks;

  /** In the cache, the tuples of these columns of the table. */
  private record TuplesKey(List<Integer> columns) {}

  ShapeCodes(JoinEdge edge, IndexedSplit split, TaskContext context) {
    side = split.shapes();

    JoinSide.IndexedSide indexed = (JoinSide.IndexedSide) edge.side();
    hasSubjoin = hasSubjoin(edge);
    anyMatchDecides =
        !hasSubjoin && !edge.kind().outputsRight() && edge.residual().equals(Expr.TRUE);
    BitSet read = new BitSet();
    indexed.outputs().forEach(output -> read.or(output.inputs()));
    List<Integer> wanted = anyMatchDecides ? List.of() : read.stream().boxed().toList();

    Segment segment = side.scan.segment;
    columns =
        hasSubjoin ? null : PackedTuples.of(indexed.scan(), wanted, segment, MOST_SHARED_CODES);
    chunks =
        columns == null || columns.bound == 1
            ? null
            : context
                .memory()
                .cache()
                .value(
                    segment,
                    new TuplesKey(wanted.stream().map(indexed.scan().columns()::get).toList()),
                    () -> new AtomicReferenceArray<>(Math.ceilDiv(segment.rows(), CHUNK_ROWS)),
                    _ -> (long) Character.BYTES * segment.rows());
  }

  static boolean hasSubjoin(JoinEdge edge) {
    return !((JoinSide.IndexedSide) edge.side()).edges().isEmpty();
  }

  /** Whether a join of points keeps every live pair that an index has with this split. */
  static boolean hasOwnPairs(SegmentScan scan) {
    return scan.isAllOfItsPart || (!scan.segment.onlyPoints() && scan.speaksForItsCoverage());
  }

  /** Returns {@link #DEAD}, or any other number. */
  int of(int row) {
    return hasSubjoin
        ? ~row
        : -side.live.bit(row) & (chunks != null ? sharedCodeOf(row) : columns == null ? ~row : 1);
  }

  private int sharedCodeOf(int row) {
    char[] chunk = chunks.get(row / CHUNK_ROWS);
    return (chunk == null ? read(row / CHUNK_ROWS) : chunk)[row % CHUNK_ROWS];
  }

  private char[] read(int chunk) {
    int first = chunk * CHUNK_ROWS;
    int[] tuples = new int[Math.min(side.scan.segment.rows() - first, CHUNK_ROWS)];
    columns.read(first, first + tuples.length, tuples);
    char[] codes = new char[tuples.length];
    for (int i = 0; i < codes.length; i++) {
      codes[i] = (char) (tuples[i] + 1);
    }
    chunks.set(chunk, codes);
    return codes;
  }
}
