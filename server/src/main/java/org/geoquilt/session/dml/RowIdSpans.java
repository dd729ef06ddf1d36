package org.geoquilt.session.dml;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Optional;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.RowIds;
import org.geoquilt.plan.Scan;
import org.geoquilt.storage.write.PartSorter;

/**
 * Finds the shift that lets an UPDATE keep the order of its rows without sorting them. A table's
 * row ids lie in a few spans, about one for each load or writer, and those are laid end to end.
 */
final class RowIdSpans {
  /** They are sent with every task. */
  private static final int MOST_SPANS = 1 << 17;

  /**
   * An UPDATE of scattered rows leaves their gaps in the spans, which may so double each time. A
   * sort closes them again.
   */
  private static final long MOST_IDS_A_ROW = 1 << 12;

  private static final long SPAN = 1L << PartSorter.ORDINAL_BITS;

  private RowIdSpans() {}

  /** A logical plan for the least and the greatest id of each span. */
  static Plan of(Table table) {
    Plan ids =
        new Scan(table.id(), table.name(), List.of(Scan.ROW_ID), List.of(Type.BIGINT), Expr.TRUE);
    Expr span = Expressions.call("/", PlanBuilder.lastColumn(ids), PlanBuilder.bigint(SPAN));
    return new Aggregate(
        PlanBuilder.append(ids, List.of(span)),
        List.of(1),
        List.of(PlanBuilder.call("min", Type.BIGINT, 0), PlanBuilder.call("max", Type.BIGINT, 0)));
  }

  /** From the rows of that plan. Nothing if the spans are too many or too sparse. */
  static Optional<RowIds.Shifted> shift(BatchSource spans, long tableRows) {
    LongArrayList least = new LongArrayList();
    LongArrayList greatest = new LongArrayList();
    try (spans) {
      for (Batch rows = spans.next(); rows != null; rows = spans.next()) {
        least.addElements(least.size(), ((LongVector) rows.column(1).flat()).values());
        greatest.addElements(greatest.size(), ((LongVector) rows.column(2).flat()).values());
        if (least.size() > MOST_SPANS) {
          return Optional.empty();
        }
      }
    }
    // Spans do not overlap, so their ends sort alike.
    least.sort(null);
    greatest.sort(null);
    return Optional.of(RowIds.Shifted.packing(least.toLongArray(), greatest.toLongArray()))
        .filter(shift -> shift.length() <= Math.max(SPAN, MOST_IDS_A_ROW * tableRows));
  }
}
