package org.geoquilt.scan;

import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Scan;
import org.geoquilt.storage.Segment;

/** A scan's filter, as what the {@link SegmentFilter}s of one task share. For one thread. */
record ScanFilter(Scan scan, List<Term> terms, List<KeyCondition> keys, StoredRows storedRows) {
  /** A term of the conjunction. It is compiled only if a segment cannot test it on its lanes. */
  record Term(Expr condition, Supplier<Evaluator> evaluator) {}

  static ScanFilter of(Scan scan) {
    List<Term> terms =
        scan.filter().conjuncts().stream()
            .map(term -> new Term(term, Suppliers.memoize(() -> ExpressionCompiler.compile(term))))
            .toList();
    List<KeyCondition> keys = new ArrayList<>();
    terms.forEach(term -> KeyCondition.of(scan, term.condition()).ifPresent(keys::add));
    return new ScanFilter(scan, terms, keys, new StoredRows());
  }

  /**
   * Returns null if a bound on the row's id rules a segment out. Otherwise it returns the filter
   * without that term, if all the segment's rows pass it. Only the last term can be such a bound.
   */
  ScanFilter forRowIdsOf(Segment segment) {
    if (terms.isEmpty()
        || !(terms.getLast().condition instanceof Expr.Call(String test, List<Expr> operands, _))
        || !(test.equals("<=") || test.equals(">"))
        || !(operands.getFirst() instanceof Expr.Input(int column, _))
        || scan.columns().get(column) != Scan.ROW_ID
        || !(operands.getLast() instanceof Expr.Constant(Long bound, _))
        || bound == null
        || (segment.leastRowId() <= bound && bound < segment.greatestRowId())) {
      return this;
    }
    return test.equals(">") == segment.leastRowId() > bound
        ? new ScanFilter(scan, terms.subList(0, terms.size() - 1), keys, storedRows)
        : null;
  }

  ScanFilter withoutFirstTerm() {
    return new ScanFilter(scan, terms.subList(1, terms.size()), keys, storedRows);
  }
}
