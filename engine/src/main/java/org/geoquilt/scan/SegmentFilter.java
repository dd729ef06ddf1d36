package org.geoquilt.scan;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.storage.Segment;

/**
 * A scan's filter for one segment, in two steps: a {@link PackedCondition}, and then the
 * <em>residual</em> terms in their written order, which evaluators test. A residual term moves to
 * the first step once it has been tested on more rows than tabulating it would take. For one
 * thread.
 */
final class SegmentFilter {
  /** The most values that a term is tabulated for, at the first attempt and at the last. */
  private static final int FIRST_TABLE_SIZE = 1 << 6;

  private static final int LAST_TABLE_SIZE = 1 << 15;
  private static final int TABLE_GROWTH = 8;

  private final ScanFilter filter;
  private final Segment segment;
  private final TaskContext context;
  private final List<ScanFilter.Term> residual;
  private PackedCondition packed = PackedCondition.constant(true);
  private long residualRows;
  private int nextTableSize = FIRST_TABLE_SIZE;

  SegmentFilter(ScanFilter filter, Segment segment, TaskContext context) {
    this.filter = filter;
    this.segment = segment;
    this.context = context;
    residual = new ArrayList<>(filter.terms());
    translate(0);
  }

  private void translate(int mostValues) {
    ConditionTranslator translator = new ConditionTranslator(filter.scan(), segment, mostValues);
    List<PackedCondition> terms = new ArrayList<>(List.of(packed));
    residual.removeIf(
        term -> {
          PackedCondition translated = translator.translate(term.condition());
          return translated != null && context.takesFastPath(true) && terms.add(translated);
        });
    packed = terms.size() == 1 ? packed : PackedCondition.combine(true, terms);
  }

  /** May move terms to the first step, so no row may be between the two steps. */
  void adapt() {
    while (hasResidual()
        && nextTableSize <= LAST_TABLE_SIZE
        && context.takesFastPath(residualRows >= nextTableSize)) {
      translate(nextTableSize);
      nextTableSize *= TABLE_GROWTH;
    }
  }

  PackedCondition packed() {
    return packed;
  }

  /** The type of one of the scan's columns. */
  Type type(int column) {
    return filter.scan().types().get(column);
  }

  boolean passesAll() {
    return packed.isAlwaysTrue() && !hasResidual();
  }

  boolean hasResidual() {
    return !residual.isEmpty();
  }

  /** Clears the rows that fail the first step, from a bitmap that begins at a multiple of 64. */
  void keepPacked(int firstRow, long[] bitmap, int words) {
    if (!packed.isAlwaysTrue() && Bitmaps.count(bitmap, words) > 0) {
      packed.keep(filter.storedRows().from(firstRow), bitmap, words);
    }
  }

  /** The positions of the rows that pass the residual terms, of which there is at least one. */
  int[] selectResidual(Batch rows) {
    residualRows += rows.size();
    int[] passing = null;
    for (int i = 0; i < residual.size() && (passing == null || passing.length > 0); i++) {
      passing = residual.get(i).evaluator().get().select(rows, passing);
    }
    return passing;
  }
}
