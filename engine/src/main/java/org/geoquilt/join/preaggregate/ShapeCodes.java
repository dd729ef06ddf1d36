package org.geoquilt.join.preaggregate;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.join.probe.FilteredSegmentIndex;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.Scan;
import org.geoquilt.storage.PackedColumn;
import org.geoquilt.storage.Segment;

/**
 * Dictionary encoding of one segment of a join's side, for one task. Two rows with the same code
 * give the join the same outputs. The reverse need not hold, so a row that is not worth reading
 * gets a code of its own.
 */
public final class ShapeCodes {
  /** The code of a row that is deleted, or is known to give no output. */
  static final int DEAD = 0;

  private static final int CHUNK_ROWS = 512;

  /**
   * Outputs with more combinations than this tell most rows apart, so reading them gains little.
   */
  private static final int MOST_SHARED_CODES = 1 << 12;

  private static final int[] WHOLE_CHUNK = RowNumbers.range(0, CHUNK_ROWS);

  /** Reading a chunk costs about as much as joining so many more classes. */
  private static final int USES_A_CHUNK = 4;

  /** Whether any live row settles a semi-join or an anti-join, whichever it is. */
  final boolean anyMatchDecides;

  private final FilteredSegmentIndex side;
  private final TaskContext context;

  /** The columns that the outputs read, whose lanes are a code's digits; null if none is shared. */
  private final List<PackedColumn> columns;

  private final char[][] chunks;
  private long[] lanes;
  private long[] nulls;
  private final BitSet touched = new BitSet();

  /** The uses so far, less what the touched chunks would cost. */
  private long credit;

  public ShapeCodes(JoinEdge edge, FilteredSegmentIndex side, TaskContext context) {
    this.side = side;
    this.context = context;
    JoinSide.IndexedSide indexed = (JoinSide.IndexedSide) edge.side();
    // Otherwise the join drops some of the index's pairs, and only the row's number can tell which.
    boolean hasOwnPairs =
        side.scan.isAllOfItsPart
            || (!side.scan.segment.onlyPoints() && side.scan.speaksForItsCoverage());
    boolean standsAlone = indexed.edges().isEmpty() && hasOwnPairs;
    anyMatchDecides =
        standsAlone && !edge.kind().outputsRight() && edge.residual().equals(Expr.TRUE);
    BitSet read = new BitSet();
    indexed.outputs().forEach(output -> read.or(output.inputs()));
    List<Integer> wanted = anyMatchDecides ? List.of() : read.stream().boxed().toList();
    boolean shares = standsAlone && indexed.outputs().stream().allMatch(Determinism::canMove);
    columns = shares ? narrowColumns(indexed.scan(), wanted, side.scan.segment) : null;
    chunks = new char[Math.ceilDiv(side.scan.segment.rows(), CHUNK_ROWS)][];
  }

  /** Returns null unless these columns of the scan are packed, and have few combinations. */
  private static List<PackedColumn> narrowColumns(
      Scan scan, List<Integer> wanted, Segment segment) {
    List<PackedColumn> narrow = new ArrayList<>();
    long combinations = 1;
    for (int column : wanted) {
      int stored = scan.columns().get(column);
      PackedColumn packed = stored == Scan.ROW_ID ? null : segment.packed(stored);
      if (packed == null || packed.values() == null || packed.values().bits() > Short.SIZE) {
        return null;
      }
      combinations *= radix(packed);
      if (combinations > MOST_SHARED_CODES) {
        return null;
      }
      narrow.add(packed);
    }
    return narrow;
  }

  /** A digit is 0 for NULL. */
  private static int radix(PackedColumn column) {
    return (int) (column.values().greatest() - column.values().least()) + 2;
  }

  /** Returns {@link #DEAD}, or any other number. */
  int of(int row) {
    credit++;
    char[] chunk = chunks[row / CHUNK_ROWS];
    return chunk != null ? chunk[row % CHUNK_ROWS] : ofUnread(row);
  }

  private int ofUnread(int row) {
    if (!side.live.contains(row)) {
      return DEAD;
    } else if (columns != null && columns.isEmpty()) {
      return 1;
    } else if (columns == null) {
      return ~row;
    }
    int chunk = row / CHUNK_ROWS;
    if (!touched.get(chunk)) {
      touched.set(chunk);
      credit -= USES_A_CHUNK;
    }
    if (!context.takesFastPath(credit >= 0)) {
      return ~row;
    }
    chunks[chunk] = read(chunk * CHUNK_ROWS);
    return chunks[chunk][row % CHUNK_ROWS];
  }

  private char[] read(int first) {
    lanes = lanes == null ? new long[CHUNK_ROWS] : lanes;
    nulls = nulls == null ? new long[CHUNK_ROWS] : nulls;
    char[] codes = new char[Math.min(side.scan.segment.rows() - first, CHUNK_ROWS)];
    for (PackedColumn column : columns) {
      column.values().read(first, WHOLE_CHUNK, codes.length, 0, codes.length, lanes);
      column.nulls().read(first, WHOLE_CHUNK, codes.length, 0, codes.length, nulls);
      int radix = radix(column);
      long beforeLeast = column.values().least() - 1;
      for (int i = 0; i < codes.length; i++) {
        codes[i] = (char) (codes[i] * radix + ((lanes[i] - beforeLeast) & (nulls[i] - 1)));
      }
    }
    for (int from = 0; from < codes.length; from += Long.SIZE) {
      long live = side.live.word((first + from) / Long.SIZE);
      for (int i = from; i < Math.min(codes.length, from + Long.SIZE); i++) {
        codes[i] = (char) ((codes[i] + 1) & -(live >>> i & 1));
      }
    }
    return codes;
  }
}
