package org.geoquilt.join.preaggregate;

import java.util.BitSet;
import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.join.probe.FilteredSegmentIndex;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.key.RowCoder;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.PreAggregate;
import org.geoquilt.plan.Scan;

/**
 * Dictionary encoding of one segment of a join's side, for one task. Two rows with the same code
 * give the join the same outputs. The reverse need not hold, so a row that is not worth reading
 * gets a code of its own.
 */
public final class ShapeCodes {
  /** The code of a row that is deleted, or is known to give no output. */
  static final int DEAD = 0;

  private static final int CHUNK_ROWS = 512;

  /** Outputs with more values than this tell most rows apart, so reading them gains little. */
  private static final int MOST_SHARED_CODES = 1024;

  /** Reading a chunk costs about as much as joining so many more classes. */
  private static final int USES_A_CHUNK = 8;

  /** Whether any live row settles a semi-join or an anti-join, whichever it is. */
  final boolean anyMatchDecides;

  private final FilteredSegmentIndex side;
  private final TaskContext context;

  /** The scan's columns that the outputs read; null if rows share no codes. */
  private final List<Integer> columns;

  private final RowCoder coder;
  private final int[][] chunks;
  private final BitSet touched = new BitSet();

  /** The uses so far, less what the touched chunks would cost. */
  private long credit;

  public ShapeCodes(JoinEdge edge, FilteredSegmentIndex side, TaskContext context) {
    this.side = side;
    this.context = context;
    JoinSide.IndexedSide indexed = (JoinSide.IndexedSide) edge.side();
    // A row that is in several segments matches only once, and only its number can tell that.
    boolean standsAlone = indexed.edges().isEmpty() && side.scan.isAllOfItsPart;
    anyMatchDecides =
        standsAlone && !edge.kind().outputsRight() && edge.residual().equals(Expr.TRUE);
    BitSet read = new BitSet();
    indexed.outputs().forEach(output -> read.or(output.inputs()));
    List<Integer> wanted = anyMatchDecides ? List.of() : read.stream().boxed().toList();
    boolean shares =
        standsAlone
            && indexed.outputs().stream().allMatch(Determinism::canMove)
            && wanted.stream().allMatch(column -> isQuickToCode(indexed.scan(), column));
    columns = shares ? wanted : null;
    List<Type> types = indexed.scan().types();
    coder = shares ? new RowCoder(wanted.stream().map(types::get).toList()) : null;
    chunks = new int[Math.ceilDiv(side.scan.segment.rows(), CHUNK_ROWS)][];
  }

  private boolean isQuickToCode(Scan scan, int column) {
    int stored = scan.columns().get(column);
    return stored != Scan.ROW_ID
        && PreAggregate.canBeKey(scan.types().get(column))
        && side.scan.segment.meanBytes(stored) == 0;
  }

  /** Returns {@link #DEAD}, or any other number. */
  int of(int row) {
    credit++;
    int[] chunk = chunks[row / CHUNK_ROWS];
    return chunk != null ? chunk[row % CHUNK_ROWS] : ofUnread(row);
  }

  private int ofUnread(int row) {
    if (!side.live.contains(row)) {
      return DEAD;
    } else if (columns != null && columns.isEmpty()) {
      return 1;
    } else if (columns == null || coder.size() > MOST_SHARED_CODES) {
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

  private int[] read(int first) {
    int[] rows = RowNumbers.range(first, Math.min(side.scan.segment.rows(), first + CHUNK_ROWS));
    int[] codes = coder.encode(side.scan.batch(rows).select(columns));
    for (int i = 0; i < codes.length; i++) {
      codes[i] = (codes[i] + 1) * side.live.bit(first + i);
    }
    return codes;
  }
}
