package org.geoquilt.join;

import static org.geoquilt.join.ProbeSubsets.firstAlike;
import static org.geoquilt.join.ProbeSubsets.ofSome;
import static org.geoquilt.join.ProbeSubsets.onceForEachRow;
import static org.geoquilt.join.ProbeSubsets.renumber;
import static org.geoquilt.join.ProbeSubsets.repeated;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterators;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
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
import org.geoquilt.join.probe.BorderLookup;
import org.geoquilt.join.probe.EnvelopeExpansion;
import org.geoquilt.join.probe.JoinIndexLookup;
import org.geoquilt.join.probe.JoinIndexes;
import org.geoquilt.join.probe.LookupSource;
import org.geoquilt.join.probe.Matches;
import org.geoquilt.join.probe.PointProbes;
import org.geoquilt.join.probe.PointSearch;
import org.geoquilt.join.probe.ShapeSearch;
import org.geoquilt.join.probe.ShapeSearch.Scope;
import org.geoquilt.join.probe.SridCheck;
import org.geoquilt.join.probe.WindowRegion;
import org.geoquilt.join.remote.RemotePointProber;
import org.geoquilt.join.remote.RemoteProber;
import org.geoquilt.join.remote.RemoteTasks;
import org.geoquilt.operator.JoinMeter;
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

/**
 * Finds the matches of each batch of probes, by the {@link ProbeStrategy} that is chosen for it.
 */
final class ProbeDispatcher {

  private final JoinEdge edge;
  private final Supplier<LookupSource> side;
  private final Supplier<HaloJoin> halo;
  private final JoinIndexes joinIndexes;
  private final BorderLookup borders;
  private final RemoteTasks remoteTasks;
  private final JoinMeter meter;
  private final JoinContext task;
  private final TaskContext context;
  private final PairList scratch = new PairList();
  private final SecondaryRows secondaryRows;
  private final Evaluator geometry;

  /** Null if the probes supply none. */
  private final Evaluator distance;

  private final boolean distanceVaries;
  private final Supplier<Boolean> sideIsVoid = Suppliers.memoize(this::sideHasNoShape);

  ProbeDispatcher(
      JoinEdge edge,
      Supplier<LookupSource> side,
      Supplier<HaloJoin> halo,
      JoinIndexes joinIndexes,
      RemoteTasks remoteTasks,
      JoinMeter meter,
      JoinContext task) {
    this.edge = edge;
    this.side = side;
    this.halo = halo;
    this.joinIndexes = joinIndexes;
    borders = new BorderLookup(edge, joinIndexes);
    this.remoteTasks = remoteTasks;
    this.meter = meter;
    this.task = task;
    context = task.context;
    secondaryRows = new SecondaryRows(context);
    JoinOperand probe = edge.probe();
    geometry = ExpressionCompiler.compile(probe.geometry());
    distance = probe.distance() == null ? null : ExpressionCompiler.compile(probe.distance());
    distanceVaries = distance != null && !probe.distance().inputs().isEmpty();
  }

  /** Every pair of the batch's rows with the side that satisfies the predicate, once. */
  Iterator<CandidatePairs> pairs(Batch batch) {
    Vector probes = geometry.evaluate(batch);
    SecondaryRows.Found indexed =
        edge.findsIndexedMatchesAtPoints() ? secondaryRows.find(probes) : null;
    if (indexed == null) {
      return pairs(batch, probes);
    }
    // Remote probes go first, so that their responses come while the rest is looked up.
    int[] others = indexed.others();
    Iterator<CandidatePairs> rest =
        others.length == 0
            ? Collections.emptyIterator()
            : renumber(pairs(batch.take(others), probes.take(others)), others);
    return Iterators.concat(
        renumber(pairs(batch.take(indexed.positions()), indexed.points()), indexed.positions()),
        rest);
  }

  private Iterator<CandidatePairs> pairs(Batch batch, Vector probes) {
    StoredColumn stored = StoredColumn.tiledBehind(probes);
    SridCheck srids = side.get().srids();
    if ((stored == null || !srids.accepts(stored.segment.srids()))
        && !srids.accepts(SridCheck.sridsOf(probes))) {
      int[] eligible = eligible(batch);
      if (eligible.length == 0 || sideIsVoid.get()) {
        return Collections.emptyIterator();
      } else if (eligible.length < batch.size()) {
        return renumber(pairs(batch.take(eligible)), eligible);
      }
      srids.verify(probes);
    }
    return switch (ProbeStrategy.choose(edge, side.get(), stored, context.ranges())) {
      case JOIN_INDEX ->
          stored.segment.onlyPoints()
              ? lookUpPoints(stored)
              : onceForEachRow(stored, this::lookUpShapes);
      case POINT_SEARCH ->
          stored == null ? searchComputed(probes) : searchHere(new PointProbes.Stored(stored));
      case HALO_SEARCH -> searchHalo(batch, probes);
      case TREE_SEARCH -> {
        Vector distances = distance == null ? null : distance.evaluate(batch);
        yield stored == null || distanceVaries
            ? search(probes, distances)
            : onceForEachRow(stored, some -> searchStored(some, firstOf(distances, some.size())));
      }
    };
  }

  /** The catalog may list an SRID for rows that are all deleted or filtered out. */
  private boolean sideHasNoShape() {
    if (!(edge.side() instanceof JoinSide.IndexedSide indexed)
        || !Determinism.canMove(indexed.scan().filter())) {
      return false;
    }
    Expr shape = new Expr.Input(0, indexed.scan().types().getFirst());
    Plan srids = PlanBuilder.srids(indexed.scan(), shape, List.of());
    try (BatchSource rows = context.delegate(KeyRanges.ALL, srids)) {
      for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
        if (batch.size() > 0) {
          return false;
        }
      }
    }
    return true;
  }

  private void count(ProbeStrategy strategy, int probes) {
    meter.count(strategy.title, probes);
  }

  private Iterator<CandidatePairs> searchHalo(Batch batch, Vector probes) {
    Vector distances = distance == null ? null : distance.evaluate(batch);
    HaloJoin.Found found = halo.get().search(batch, probes, distances);
    int[] left = found.left();
    count(ProbeStrategy.HALO_SEARCH, batch.size() - left.length);
    if (left.length == 0) {
      return found.pairs();
    }
    Vector theirs = distances == null ? null : distances.take(left);
    return Iterators.concat(found.pairs(), renumber(search(probes.take(left), theirs), left));
  }

  /** Of distances that are all the same, or null. */
  private static Vector firstOf(Vector distances, int count) {
    return distances == null || distances.size() == count
        ? distances
        : distances.take(new int[count]);
  }

  /** An outer join keeps the other rows, but compares them with nothing, whatever their SRIDs. */
  private int[] eligible(Batch batch) {
    BitSet columns = new BitSet();
    columns.set(0, batch.columns().size());
    List<Expr> own =
        edge.residual().conjuncts().stream()
            .filter(condition -> Determinism.canPushTo(columns, condition))
            .toList();
    return ExpressionCompiler.compile(Expr.and(own)).select(batch);
  }

  private Iterator<CandidatePairs> lookUpPoints(StoredColumn points) {
    JoinIndexLookup search = lookup(points);
    return Iterators.concat(
        expand(search.find()),
        ofSome(points, search.unindexed(), some -> searchHere(new PointProbes.Stored(some))));
  }

  private Iterator<CandidatePairs> searchHere(PointProbes points) {
    count(ProbeStrategy.POINT_SEARCH, points.size());
    return expand(new PointSearch(side.get(), points, context::checkpoint).find());
  }

  /** Points whose keys are held here have all their matches here, as stored ones do. */
  private Iterator<CandidatePairs> searchComputed(Vector probes) {
    PointProbes.Computed points = PointProbes.Computed.of(probes);
    if (points == null
        || !EnvelopeExpansion.isFaithful(edge.predicate().reach(), points.bounds())) {
      return search(probes, null);
    }
    KeyRanges local = side.get().atPoints();
    if (local.contains(points.bounds())) {
      return searchComputedHere(points);
    }
    IntArrayList here = new IntArrayList();
    IntArrayList elsewhere = new IntArrayList();
    points.divide(local, here, elsewhere);
    // Remote probes go first, so that their responses come while the rest is searched.
    Iterator<CandidatePairs> others = searchElsewhere(points.take(elsewhere.toIntArray()));
    return Iterators.concat(searchComputedHere(points.take(here.toIntArray())), others);
  }

  private Iterator<CandidatePairs> searchComputedHere(PointProbes.Computed points) {
    return points.size() == 0
        ? Collections.emptyIterator()
        : renumber(searchHere(points), points.positions());
  }

  /** One worker has all that a point can touch, unless the side may have points at its place. */
  private Iterator<CandidatePairs> searchElsewhere(PointProbes.Computed points) {
    IntArrayList sliced = new IntArrayList();
    IntArrayList whole = new IntArrayList();
    points.divide(indexedRows().pointKeys().inAllSlices(), sliced, whole);
    count(ProbeStrategy.POINT_SEARCH, whole.size());
    Iterator<CandidatePairs> found =
        new RemotePointProber(edge, remoteTasks).pairs(points.take(whole.toIntArray()), side.get());
    int[] rest = RowNumbers.take(points.positions(), sliced.toIntArray());
    return rest.length == 0
        ? found
        : Iterators.concat(found, renumber(search(points.column().take(rest), null), rest));
  }

  private GeometrySummary indexedRows() {
    return ((JoinSide.IndexedSide) edge.side()).geometry();
  }

  private JoinIndexLookup lookup(StoredColumn probes) {
    JoinIndexLookup lookup =
        new JoinIndexLookup(probes, joinIndexes.of(probes, side.get()), scratch);
    count(ProbeStrategy.JOIN_INDEX, probes.size() - lookup.unindexed().length);
    return lookup;
  }

  private Iterator<CandidatePairs> lookUpShapes(StoredColumn shapes) {
    long[] within = joinIndexes.shapesWithin(shapes, side.get());
    IntArrayList inside = new IntArrayList(shapes.size());
    IntArrayList crossing = new IntArrayList();
    IntArrayList rest = new IntArrayList();
    for (int probe = 0; probe < shapes.size(); probe++) {
      int row = shapes.rows[probe];
      if ((within[row / Long.SIZE] >>> row & 1) != 0) {
        inside.add(probe);
      } else if (edge.atReferencePoint()
          && shapes.segment.form(row) == SpatialForm.ORDINARY
          && context.takesFastPath(true)) {
        crossing.add(probe);
      } else {
        rest.add(probe);
      }
    }
    int[] interior = inside.toIntArray();
    StoredColumn held = interior.length == shapes.size() ? shapes : shapes.take(interior);
    JoinIndexLookup search = lookup(held);
    rest.addElements(rest.size(), RowNumbers.take(interior, search.unindexed()));
    rest.unstableSort(null);
    // Remote probes go first, so that their responses come while the rest is looked up.
    Iterator<CandidatePairs> others =
        Iterators.concat(
            ofSome(shapes, rest.toIntArray(), this::searchByForm),
            ofSome(shapes, crossing.toIntArray(), this::lookUpCrossing));
    Iterator<Matches> found =
        refined(
            held, edge.atReferencePoint() ? search.findOwnedBy(context.ranges()) : search.find());
    return Iterators.concat(
        interior.length == shapes.size() ? expand(found) : renumber(expand(found), interior),
        others);
  }

  /**
   * For ordinary shapes that reach beyond what is held here. The pairs whose reference points the
   * task owns are all in the index, so only those with giants and points need a search.
   */
  private Iterator<CandidatePairs> lookUpCrossing(StoredColumn shapes) {
    JoinIndexLookup lookup =
        new JoinIndexLookup(shapes, joinIndexes.of(shapes, side.get()), scratch);
    if (lookup.unindexed().length > 0) {
      return search(shapes, null);
    }
    count(ProbeStrategy.JOIN_INDEX, shapes.size());
    BatchIndex probes = probesOf(shapes, null);
    Iterator<CandidatePairs> others = searchOtherPairs(probes, regionOf(probes));
    return Iterators.concat(
        expand(refined(shapes, lookup.findOrdinaryOwnedBy(context.ranges()))), others);
  }

  private Iterator<Matches> refined(StoredColumn shapes, Iterator<Matches> intersecting) {
    return Iterators.transform(
        intersecting, pairs -> side.get().refinement().amongIntersecting(shapes, pairs));
  }

  /** A window decides most stored shapes by their boxes. */
  private Iterator<CandidatePairs> searchStored(StoredColumn shapes, Vector distances) {
    WindowRegion window =
        context.takesFastPath(true)
            ? WindowRegion.of(
                edge, side.get(), shapes.table.derived(shapes.segment), context::checkpoint)
            : null;
    if (window == null) {
      return search(shapes, distances);
    }
    IntArrayList inside = new IntArrayList();
    IntArrayList doubtful = new IntArrayList();
    window.sort(shapes, inside, doubtful);
    count(ProbeStrategy.TREE_SEARCH, shapes.size() - doubtful.size());
    Matches matches =
        new Matches(side.get().indexes().getFirst(), inside.toIntArray(), new int[inside.size()]);
    return Iterators.concat(
        expand(Iterators.singletonIterator(matches)),
        ofSome(shapes, doubtful.toIntArray(), some -> search(some, null)));
  }

  /** Serves any probes. The distances may be null. */
  private Iterator<CandidatePairs> search(Vector shapes, Vector distances) {
    if (StoredColumn.tiledBehind(shapes) != null) {
      return searchEach(shapes, distances);
    }
    Vector computed = shapes.flat();
    DistinctRows distinct = DistinctRows.of(firstAlike(computed, distances));
    if (distinct.isIdentity()) {
      return searchEach(computed, distances);
    }
    int[] first = distinct.values();
    return repeated(
        distinct,
        searchEach(computed.take(first), distances == null ? null : distances.take(first)));
  }

  private Iterator<CandidatePairs> searchEach(Vector shapes, Vector distances) {
    BatchIndex probes = probesOf(shapes, distances);
    count(ProbeStrategy.TREE_SEARCH, shapes.size());
    if (edge.side() instanceof JoinSide.BroadcastSide) {
      return expand(searchIn(KeyRanges.ALL, Scope.ALL, probes).find());
    }
    KeyRanges region = regionOf(probes);
    return edge.atReferencePoint()
        ? Iterators.concat(
            expand(searchIn(context.ranges(), Scope.ORDINARY_PAIRS, probes).find()),
            searchOtherPairs(probes, region))
        : withRemoteProbes(searchIn(region, Scope.ALL, probes));
  }

  /** A giant's fragments beyond the border are in the rim of its own table. */
  private BatchIndex probesOf(Vector shapes, Vector distances) {
    StoredColumn stored = edge.readsRims() ? StoredColumn.tiledBehind(shapes) : null;
    return BatchIndex.ofProbes(
        edge,
        stored == null || positionsOf(stored, true).length == 0
            ? shapes
            : new StoredColumn(
                task.tableWithRims(stored.table.id),
                stored.segment,
                stored.segment.tiledColumn(),
                stored.rows),
        distances);
  }

  /** Returns the positions of the giants, or else those of all other rows. */
  private static int[] positionsOf(StoredColumn shapes, boolean giants) {
    return IntStream.range(0, shapes.size())
        .filter(
            probe ->
                giants
                    == (shapes.rows[probe] >= 0
                        && shapes.segment.form(shapes.rows[probe]) == SpatialForm.GIANT))
        .toArray();
  }

  /** Returns the keys at which probes find their matches without asking. A giant must be there. */
  private KeyRanges regionOf(BatchIndex probes) {
    KeyRanges held = side.get().held();
    return probes.stored == null
            || (edge.readsRims() && positionsOf(probes.stored, true).length == 0)
        ? held
        : held.intersection(probes.stored.table.view.held());
  }

  /** Ordinary shapes search apart from giants, since they need no rim of their own table. */
  private Iterator<CandidatePairs> searchByForm(StoredColumn shapes) {
    return Iterators.concat(
        ofSome(shapes, positionsOf(shapes, true), some -> search(some, null)),
        ofSome(shapes, positionsOf(shapes, false), some -> search(some, null)));
  }

  /** Finds the pairs that have no reference point. They belong to the probe's home. */
  private Iterator<CandidatePairs> searchOtherPairs(BatchIndex probes, KeyRanges region) {
    KeyRanges ranges = context.ranges();
    GeometrySummary table = indexedRows();
    ShapeSearch others =
        searchIn(region, Scope.OTHER_PAIRS, probes)
            .without(
                probe ->
                    (table.giants() == 0
                            && probes.storedForm(probe) == SpatialForm.ORDINARY
                            && (table.points() == 0
                                || !table.pointKeys().intersects(probes.reach(probe))))
                        || !ranges.contains(probes.homeKey(probe)));
    return others.hasProbes() ? withRemoteProbes(others) : Collections.emptyIterator();
  }

  private ShapeSearch searchIn(KeyRanges region, Scope scope, BatchIndex probes) {
    return new ShapeSearch(side.get(), probes, region, scope, context::checkpoint);
  }

  private Iterator<CandidatePairs> withRemoteProbes(ShapeSearch local) {
    if (context.takesFastPath(true)) {
      borders.assist(local);
    }
    return new RemoteProber(edge, local, remoteTasks).pairs();
  }

  private static Iterator<CandidatePairs> expand(Iterator<Matches> found) {
    return Iterators.concat(
        Iterators.transform(
            Iterators.filter(found, some -> some.rows().length > 0), Matches::expand));
  }
}
