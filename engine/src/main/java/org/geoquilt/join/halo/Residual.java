package org.geoquilt.join.halo;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.eval.AdaptiveBatchSize;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.operator.hashjoin.CandidatePairs;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.JoinEdge;

/**
 * What an edge's residual condition tells its search: which pairs need not be looked at, and when a
 * probe of a semi-join has its match. The join still tests it on all that is found.
 */
final class Residual {
  private final Band band;

  /** Null unless a probe's first match decides its fate. */
  private final Evaluator condition;

  /** The terms that compare no shapes, or null if there are none. */
  private final Evaluator cheapTerms;

  /** The input has so many columns. */
  Residual(JoinEdge edge, int width) {
    boolean repeatable = Determinism.canMove(edge.residual());
    band = repeatable ? Band.of(edge.residual(), width) : null;
    List<Expr> cheap =
        edge.residual().conjuncts().stream()
            .filter(term -> repeatable && !AdaptiveBatchSize.isNeededFor(term))
            .toList();
    cheapTerms = cheap.isEmpty() ? null : ExpressionCompiler.compile(Expr.and(cheap));
    condition = wantsOneMatch(edge) ? ExpressionCompiler.compile(edge.residual()) : null;
  }

  static boolean wantsOneMatch(JoinEdge edge) {
    return !edge.kind().outputsRight() && Determinism.canMove(edge.residual());
  }

  OfBatch forBatch(Batch probes) {
    return new OfBatch(probes);
  }

  final class OfBatch {
    private final Batch probes;
    private final BitSet settled = new BitSet();
    private Band.Bounds bounds;

    private OfBatch(Batch probes) {
      this.probes = probes;
    }

    /** Null if the condition has none. */
    Band.Bounds bounds() {
      bounds = bounds == null && band != null ? band.bounds(probes) : bounds;
      return bounds;
    }

    /**
     * Returns a bit for each of some pairs that may pass the condition.
     *
     * @param outputs gives the side's rows, each with the number of its pair in place of a probe
     */
    BitSet screen(int[] probeOfPair, int count, Supplier<Iterator<CandidatePairs>> outputs) {
      BitSet passing = new BitSet();
      if (cheapTerms != null && count > 0) {
        try {
          outputs.get().forEachRemaining(some -> addPassing(some, probeOfPair, passing));
          return passing;
        } catch (SqlException failure) {
          if (!Band.isOfData(failure)) {
            throw failure;
          }
        }
      }
      passing.set(0, count);
      return passing;
    }

    private void addPassing(CandidatePairs pairs, int[] probeOfPair, BitSet passing) {
      Batch left = probes.take(RowNumbers.take(probeOfPair, pairs.left()));
      for (int row : cheapTerms.select(left.beside(pairs.rightRows().take(pairs.right())))) {
        passing.set(pairs.left()[row]);
      }
    }

    boolean wantsOneMatch() {
      return condition != null;
    }

    boolean isSettled(int probe) {
      return settled.get(probe);
    }

    /** If one match is wanted, only the pairs that settle their probes. */
    CandidatePairs sift(CandidatePairs pairs) {
      if (condition == null) {
        return pairs;
      }
      IntArrayList first = new IntArrayList();
      Batch both = probes.take(pairs.left()).beside(pairs.rightRows().take(pairs.right()));
      for (int pair : condition.select(both)) {
        if (!settled.get(pairs.left()[pair])) {
          settled.set(pairs.left()[pair]);
          first.add(pair);
        }
      }
      int[] kept = first.toIntArray();
      return new CandidatePairs(
          RowNumbers.take(pairs.left(), kept),
          pairs.rightRows(),
          RowNumbers.take(pairs.right(), kept));
    }
  }
}
