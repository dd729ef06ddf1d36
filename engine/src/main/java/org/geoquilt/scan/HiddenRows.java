package org.geoquilt.scan;

import java.util.BitSet;
import java.util.Optional;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.plan.Scan;
import org.geoquilt.storage.Segment;

/**
 * The points of a segment that a row policy hides. Every query of many users has that condition,
 * and it mostly drops few rows. So it is tested once, and its rows then count as deleted, which
 * keeps a scan on the paths that need no filter. See journal/rights.md. Thread-safe.
 */
public final class HiddenRows {
  /** A policy with {@code now()} is another condition each time, and so never gets this far. */
  private static final int SCANS_BEFORE_BUILDING = 8;

  private static final int MOST_TABULATED_VALUES = 1 << 15;

  /** The condition reads the table's columns, and not a scan's. */
  private record Key(Expr condition) {}

  private record Union(DeletedRows deleted, DeletedRows withHidden) {}

  /** It is null if the condition cannot be packed, or hides so much that a filter is quicker. */
  private final DeletedRows hidden;

  private volatile Union last;

  private HiddenRows(DeletedRows hidden) {
    this.hidden = hidden;
  }

  /**
   * Returns the deleted rows and those that fail the first of {@link Scan#guards}, if that pays.
   */
  static Optional<DeletedRows> plusDeleted(
      DeletedRows deleted, Scan scan, Segment segment, TaskContext context) {
    if (!segment.onlyPoints()
        || scan.guards().isEmpty()
        || !context.takesFastPath(segment.rows() >= BlockRows.SIZE)) {
      return Optional.empty();
    }
    Expr guard = scan.guards().getFirst();
    ConditionTranslator translator = new ConditionTranslator(scan, segment, MOST_TABULATED_VALUES);
    Amortized<HiddenRows> kept = cached(guard, scan, segment, context);
    if (kept.get() == null) {
      kept.pay(
          1,
          SCANS_BEFORE_BUILDING,
          () -> find(translator.translate(guard), segment.rows()),
          _ -> 2L * segment.rows() / Byte.SIZE);
    }
    return Optional.ofNullable(kept.get())
        .filter(rows -> rows.hidden != null)
        .map(rows -> rows.plus(deleted));
  }

  private static Amortized<HiddenRows> cached(
      Expr guard, Scan scan, Segment segment, TaskContext context) {
    return new Amortized<>(
        context, segment, new Key(guard.renumber(scan.columns()::get)), HiddenRows.class);
  }

  private static HiddenRows find(PackedCondition visible, int rows) {
    if (visible == null) {
      return new HiddenRows(null);
    }
    long[] passing = new long[Math.ceilDiv(rows, Long.SIZE)];
    long[] block = new long[BlockRows.WORDS];
    StoredRows stored = new StoredRows();
    for (int word = 0; word < passing.length; word += BlockRows.WORDS) {
      int first = word * Long.SIZE;
      int words = Bitmaps.fill(block, 0, Math.min(BlockRows.SIZE, rows - first));
      visible.keep(stored.from(first), block, words);
      System.arraycopy(block, 0, passing, word, words);
    }
    BitSet hidden = BitSet.valueOf(passing);
    hidden.flip(0, rows);
    return new HiddenRows(hidden.cardinality() > rows / 2 ? null : DeletedRows.of(hidden));
  }

  @SuppressWarnings(
      "ReferenceEquality") // Tasks share a delete vector until another row is deleted.
  private DeletedRows plus(DeletedRows deleted) {
    Union known = last;
    if (known == null || known.deleted != deleted) {
      known = new Union(deleted, hidden.union(deleted));
      last = known;
    }
    return known.withHidden;
  }
}
