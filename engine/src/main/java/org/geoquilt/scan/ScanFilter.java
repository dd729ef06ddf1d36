package org.geoquilt.scan;

import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Scan;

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

  ScanFilter withoutFirstTerm() {
    return new ScanFilter(scan, terms.subList(1, terms.size()), keys, storedRows);
  }
}
