package org.geoquilt.join.preaggregate;

import java.util.BitSet;
import java.util.List;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.join.probe.FilteredSegmentIndex;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.scan.LiveRows;
import org.geoquilt.scan.SegmentScan;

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

  /** Reading a chunk costs about as much as joining so many more classes. */
  private static final int USES_A_CHUNK = 4;

  /** Whether any live row settles a semi-join or an anti-join, whichever it is. */
  final boolean anyMatchDecides;

  private final FilteredSegmentIndex side;
  private final TaskContext context;

  /** Whether the rows have no subjoin, and the join keeps every pair that the index has of them. */
  private final boolean standsAlone;

  /** The columns that the outputs read, whose tuples are the codes; null if no code is shared. */
  private final PackedTuples columns;

  private final char[][] chunks;
  private int[] tuples;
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
    standsAlone = indexed.edges().isEmpty() && hasOwnPairs;
    anyMatchDecides =
        standsAlone && !edge.kind().outputsRight() && edge.residual().equals(Expr.TRUE);
    BitSet read = new BitSet();
    indexed.outputs().forEach(output -> read.or(output.inputs()));
    List<Integer> wanted = anyMatchDecides ? List.of() : read.stream().boxed().toList();
    boolean shares = standsAlone && indexed.outputs().stream().allMatch(Determinism::canMove);
    columns =
        shares
            ? PackedTuples.of(indexed.scan(), wanted, side.scan.segment, MOST_SHARED_CODES)
            : null;
    chunks = new char[Math.ceilDiv(side.scan.segment.rows(), CHUNK_ROWS)][];
  }

  LiveRows live() {
    return side.live;
  }

  SegmentScan scan() {
    return side.scan;
  }

  /** Whether {@link #stableCodeOf} depends only on the edge, the segment and its deleted rows. */
  boolean areStable() {
    return standsAlone && !side.scan.hasVolatileFilter();
  }

  /** Like {@link #of}, but it always gives a row the same code. */
  int stableCodeOf(int row) {
    if (columns != null && chunks[row / CHUNK_ROWS] == null) {
      chunks[row / CHUNK_ROWS] = read(row - row % CHUNK_ROWS);
    }
    return of(row);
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
    } else if (columns != null && columns.bound == 1) {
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
    tuples = tuples == null ? new int[Math.min(side.scan.segment.rows(), CHUNK_ROWS)] : tuples;
    char[] codes = new char[Math.min(side.scan.segment.rows() - first, CHUNK_ROWS)];
    columns.read(first, first + codes.length, tuples);
    for (int from = 0; from < codes.length; from += Long.SIZE) {
      long live = side.live.word((first + from) / Long.SIZE);
      for (int i = from; i < Math.min(codes.length, from + Long.SIZE); i++) {
        codes[i] = (char) ((tuples[i] + 1) & -(live >>> i & 1));
      }
    }
    return codes;
  }
}
