package org.geoquilt.join;

import com.google.common.collect.Iterators;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.PointTree.Where;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.join.index.JoinIndex;
import org.geoquilt.join.probe.BatchIndex;
import org.geoquilt.join.probe.FactorizedRows;
import org.geoquilt.join.probe.JoinIndexLookup;
import org.geoquilt.join.probe.Matches;
import org.geoquilt.join.probe.PointSearch;
import org.geoquilt.join.probe.ShapeSearch;
import org.geoquilt.join.probe.ShapeSearch.Scope;
import org.geoquilt.join.probe.SridCheck;
import org.geoquilt.join.remote.RemoteProber;
import org.geoquilt.operator.hashjoin.CandidatePairs;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.JoinOperand;
import org.geoquilt.scan.DistinctRows;
import org.geoquilt.scan.StoredColumn;

/**
 * Chooses how the probes of a batch find their partners. The cheapest way that is sure to be
 * complete goes first: a join index; then a test against what is held here; then other workers.
 */
final class ProbeDispatcher {
  private final SpatialJoinOperator link;
  private final Evaluator geometry;

  /** Null if the probes supply none. */
  private final Evaluator distance;

  private final boolean distanceVaries;

  ProbeDispatcher(SpatialJoinOperator link) {
    this.link = link;
    JoinOperand probe = link.plan.probe();
    geometry = Evaluator.compile(probe.geometry());
    distance = probe.distance() == null ? null : Evaluator.compile(probe.distance());
    distanceVaries = distance != null && !probe.distance().inputs().isEmpty();
  }

  /** Every pair of the batch's rows with the partner that satisfies the predicate, once. */
  Iterator<CandidatePairs> pairs(Batch batch) {
    Vector probes = geometry.evaluate(batch);
    StoredColumn stored = StoredColumn.tiledBehind(probes);
    if ((stored == null || !link.srids().accepts(stored.segment.srids()))
        && !link.srids().accepts(SridCheck.sridsOf(probes))) {
      int[] eligible = eligible(batch);
      if (eligible.length == 0) {
        return Collections.emptyIterator();
      } else if (eligible.length < batch.size()) {
        return renumber(pairs(batch.take(eligible)), eligible);
      }
      link.srids().verify(probes);
    }
    if (stored != null
        && stored.segment.onlyPoints()
        && link.isLocalForPoints(stored.segment)
        && (link.stored == null
            || stored.homes.equals(link.context.ranges())
            || PointSearch.areWithin(stored, link.held()))) {
      return ofPoints(stored);
    }
    Vector distances = distance == null ? null : distance.evaluate(batch);
    if (stored == null || distanceVaries) {
      return tested(link.index(probes, distances));
    }
    // Earlier links repeat a row for each of its partners; it need only probe once.
    DistinctRows distinct = DistinctRows.of(stored.rows);
    if (distinct.isIdentity()) {
      return ofShapes(stored, distances);
    }
    Vector sameDistance =
        distances == null ? null : distances.take(new int[distinct.values().length]);
    FactorizedRows repeats = new FactorizedRows(distinct.positions(), distinct.values().length);
    Iterator<CandidatePairs> once = ofShapes(stored.at(distinct.values()), sameDistance);
    return Iterators.concat(Iterators.transform(once, pairs -> repeat(pairs, repeats)));
  }

  /** An outer join keeps the other rows, but compares them with nothing, whatever their SRIDs. */
  private int[] eligible(Batch batch) {
    BitSet columns = new BitSet();
    columns.set(0, batch.columns().size());
    List<Expr> own =
        link.plan.residual().conjuncts().stream()
            .filter(condition -> Determinism.canPushTo(columns, condition))
            .toList();
    return Evaluator.compile(Expr.and(own)).select(batch);
  }

  private Iterator<CandidatePairs> ofPoints(StoredColumn points) {
    Function<StoredColumn, Iterator<CandidatePairs>> test =
        some -> expand(new PointSearch(link, some).find());
    List<JoinIndex.Lookup> indexes = link.pointIndexes(points);
    if (indexes == null) {
      return test.apply(points);
    }
    JoinIndexLookup search = new JoinIndexLookup(link, points, indexes);
    return Iterators.concat(expand(search.find()), ofSome(points, search.unindexed(), test));
  }

  private Iterator<CandidatePairs> ofShapes(StoredColumn shapes, Vector distances) {
    if (!link.test.isContact() || !link.canUseIndex(shapes) || shapes.segment.onlyPoints()) {
      return tested(link.index(shapes, distances));
    }
    KeyRanges region = link.plan.atReferencePoint() ? link.context.ranges() : link.held();
    int[] interior = JoinIndexLookup.interior(shapes, region);
    JoinIndexLookup search =
        new JoinIndexLookup(link, shapes.take(interior), link.joinIndexes(shapes, Where.ANYWHERE));
    BitSet rest = new BitSet();
    rest.set(0, shapes.size());
    for (int probe : interior) {
      rest.clear(probe);
    }
    Arrays.stream(search.unindexed()).forEach(position -> rest.set(interior[position]));
    // The border is asked first, so that its answers come while the rest is looked up.
    Iterator<CandidatePairs> others =
        ofSome(shapes, rest.stream().toArray(), some -> tested(link.index(some, null)));
    return Iterators.concat(renumber(expand(search.find()), interior), others);
  }

  private static Iterator<CandidatePairs> ofSome(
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

  private Iterator<CandidatePairs> tested(BatchIndex probes) {
    if (link.stored == null) {
      return expand(new ShapeSearch(link, probes, KeyRanges.ALL, Scope.ALL).find());
    }
    KeyRanges region =
        probes.stored == null
            ? link.held()
            : link.held().intersection(probes.stored.table.view.held());
    if (!link.plan.atReferencePoint()) {
      return new RemoteProber(link, new ShapeSearch(link, probes, region, Scope.ALL)).pairs();
    }
    KeyRanges ranges = link.context.ranges();
    Iterator<CandidatePairs> owned =
        expand(new ShapeSearch(link, probes, ranges, Scope.ORDINARY_PAIRS).find());
    // The other pairs have no reference point, and belong to the probe's home.
    boolean onlyOrdinary =
        link.stored.geometry().giants() == 0 && !link.stored.geometry().hasPoints();
    ShapeSearch others =
        new ShapeSearch(link, probes, region, Scope.OTHER_PAIRS)
            .without(
                probe ->
                    (onlyOrdinary && probes.storedForm(probe) == SpatialForm.ORDINARY)
                        || !ranges.contains(probes.homeKey(probe)));
    return others.hasProbes()
        ? Iterators.concat(owned, new RemoteProber(link, others).pairs())
        : owned;
  }

  private static Iterator<CandidatePairs> expand(Iterator<Matches> found) {
    return Iterators.concat(
        Iterators.transform(
            Iterators.filter(found, some -> some.rows().length > 0), Matches::expand));
  }

  private static Iterator<CandidatePairs> renumber(
      Iterator<CandidatePairs> found, int[] positions) {
    return Iterators.transform(
        found,
        pairs ->
            new CandidatePairs(
                RowNumbers.take(positions, pairs.left()), pairs.partners(), pairs.right()));
  }

  private static Iterator<CandidatePairs> repeat(CandidatePairs pairs, FactorizedRows repeats) {
    return Iterators.transform(
        repeats.expand(pairs.left()),
        some ->
            new CandidatePairs(
                some.members(),
                pairs.partners(),
                RowNumbers.take(pairs.right(), some.positions())));
  }
}
