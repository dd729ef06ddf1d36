package org.geoquilt.join;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterators;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.join.halo.HaloJoin;
import org.geoquilt.join.index.PairList;
import org.geoquilt.join.probe.BatchIndex;
import org.geoquilt.join.probe.EnvelopeExpansion;
import org.geoquilt.join.probe.FactorizedRows;
import org.geoquilt.join.probe.JoinIndexLookup;
import org.geoquilt.join.probe.LookupSource;
import org.geoquilt.join.probe.Matches;
import org.geoquilt.join.probe.PointProbes;
import org.geoquilt.join.probe.PointSearch;
import org.geoquilt.join.probe.ShapeSearch;
import org.geoquilt.join.probe.ShapeSearch.Scope;
import org.geoquilt.join.probe.SridCheck;
import org.geoquilt.join.remote.RemotePointProber;
import org.geoquilt.join.remote.RemoteProber;
import org.geoquilt.join.remote.RemoteTasks;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.hashjoin.CandidatePairs;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinOperand;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.scan.DistinctRows;
import org.geoquilt.scan.SecondaryRows;
import org.geoquilt.scan.StoredColumn;
import org.locationtech.jts.geom.Geometry;

/** Searches with some of a batch's probes, and gives the pairs their positions in the whole batch. */
final class ProbeSubsets {
  private ProbeSubsets() {}

  /** Earlier edges repeat a row for each of its matches; it need only probe once. */
  static Iterator<CandidatePairs> onceForEachRow(
      StoredColumn probes, Function<StoredColumn, Iterator<CandidatePairs>> search) {
    DistinctRows distinct = DistinctRows.of(probes.rows);
    if (distinct.isIdentity()) {
      return search.apply(probes);
    }
    return repeated(distinct, search.apply(probes.at(distinct.values())));
  }

  static Iterator<CandidatePairs> repeated(
      DistinctRows distinct, Iterator<CandidatePairs> once) {
    FactorizedRows repeats = new FactorizedRows(distinct.positions(), distinct.values().length);
    return Iterators.concat(Iterators.transform(once, pairs -> repeat(pairs, repeats)));
  }

  static Iterator<CandidatePairs> ofSome(
      StoredColumn probes,
      int[] positions,
      Function<StoredColumn, Iterator<CandidatePairs>> search) {
    if (positions.length == 0) {
      return Collections.emptyIterator();
    }
    return positions.length == probes.size()
        ? search.apply(probes)
        : renumber(search.apply(probes.take(positions)), positions);
  }

  static Iterator<CandidatePairs> renumber(
      Iterator<CandidatePairs> found, int[] positions) {
    return Iterators.transform(
        found,
        pairs ->
            new CandidatePairs(
                RowNumbers.take(positions, pairs.left()), pairs.rightRows(), pairs.right()));
  }

  private static Iterator<CandidatePairs> repeat(CandidatePairs pairs, FactorizedRows repeats) {
    return Iterators.transform(
        repeats.expand(pairs.left()),
        some ->
            new CandidatePairs(
                some.members(),
                pairs.rightRows(),
                RowNumbers.take(pairs.right(), some.positions())));
  }
}
