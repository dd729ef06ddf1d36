package org.geoquilt.sql.planner;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.join.probe.BatchIndex;
import org.geoquilt.join.probe.ComputedSideIndex;
import org.geoquilt.join.probe.SridCheck;
import org.geoquilt.operator.Projection;
import org.geoquilt.operator.hashjoin.CandidatePairs;
import org.geoquilt.operator.hashjoin.JoinKeys;
import org.geoquilt.operator.hashjoin.JoinOutput;
import org.geoquilt.operator.key.RowCoder;
import org.geoquilt.operator.key.RowsByCode;
import org.geoquilt.optimizer.rule.SpatialCondition;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinOperand;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.runtime.Checkpoint;

/**
 * An index nested-loop join whose right side stays in memory, for a few left rows at a time. Its
 * indexes only propose candidates, and the join's whole condition decides. For one thread.
 */
final class ResidentSide {
  /** More pairs than these are worth a query of their own. */
  static final int MOST_PAIRS = 1024;

  /** Gives the candidates of each left row, or nothing if it cannot tell for these rows. */
  private interface Index extends Function<Batch, Optional<IntFunction<int[]>>> {}

  private final Join join;
  private final Batch rows;
  private final JoinOutput output;
  private final List<Index> indexes = new ArrayList<>();

  /** Takes the rows of the right input of an inner, left, semi- or anti-join. */
  ResidentSide(Join join, Batch rows) {
    this.join = join;
    this.rows = rows;
    output = new JoinOutput(join.kind(), join.right().types(), join.condition(), Checkpoint::pass);
    int width = PlanBuilder.width(join.left());
    BitSet right = PlanBuilder.range(width, width + rows.columns().size());
    SpatialCondition.between(join.condition().conjuncts(), PlanBuilder.range(0, width), right)
        .filter(search -> search.distance() == null || search.distance() instanceof Expr.Constant)
        .findFirst()
        .ifPresent(search -> indexes.add(byPlace(search, width)));
    JoinKeys keys = JoinKeys.of(join);
    if (!keys.left().isEmpty()) {
      indexes.add(byKeys(keys));
    }
    if (indexes.isEmpty()) {
      indexes.add(_ -> Optional.of(_ -> RowNumbers.range(0, rows.size())));
    }
  }

  private Index byPlace(SpatialCondition search, int width) {
    JoinOperand shape =
        new JoinOperand(search.side().renumber(column -> column - width), search.distance());
    BatchIndex shapes = ComputedSideIndex.index(shape, search.reach(), rows);
    SridCheck srids = new SridCheck(search.reach(), shapes.srids());
    return left -> {
      BatchIndex probes =
          ComputedSideIndex.index(new JoinOperand(search.probe(), null), search.reach(), left);
      return srids.accepts(probes.srids())
          ? Optional.of(row -> shapes.search(probes.reach(row)::intersects))
          : Optional.empty();
    };
  }

  private Index byKeys(JoinKeys keys) {
    RowCoder coder = new RowCoder(keys.left().stream().map(Expr::type).toList());
    int[] ofRows = coder.encode(new Projection(keys.right()).apply(rows));
    RowsByCode byCode = RowsByCode.of(ofRows, coder.size());
    coder.freeze();
    Projection leftKeys = new Projection(keys.left());
    return left -> {
      int[] codes = coder.encode(leftKeys.apply(left));
      return Optional.of(row -> codes[row] < 0 ? new int[0] : byCode.rowsOf(codes[row]));
    };
  }

  /** Returns the joined rows, or nothing if no index leaves few enough pairs. */
  Optional<Batch> join(Batch left) {
    for (Index index : indexes) {
      Optional<CandidatePairs> pairs = index.apply(left).flatMap(each -> pairs(left.size(), each));
      if (pairs.isPresent()) {
        List<Batch> joined = new ArrayList<>();
        try (BatchSource source = output.join(left, List.of(pairs.get()).iterator())) {
          for (Batch batch = source.next(); batch != null; batch = source.next()) {
            joined.add(batch);
          }
        }
        return Optional.of(Batch.concat(join.types(), joined));
      }
    }
    return Optional.empty();
  }

  private Optional<CandidatePairs> pairs(int count, IntFunction<int[]> candidates) {
    IntArrayList left = new IntArrayList();
    IntArrayList right = new IntArrayList();
    for (int row = 0; row < count; row++) {
      int[] found = candidates.apply(row);
      if (left.size() + found.length > MOST_PAIRS) {
        return Optional.empty();
      }
      // The tree's order would follow places, even where the side's own does not.
      Arrays.sort(found);
      for (int candidate : found) {
        left.add(row);
        right.add(candidate);
      }
    }
    return Optional.of(new CandidatePairs(left.toIntArray(), rows, right.toIntArray()));
  }
}
