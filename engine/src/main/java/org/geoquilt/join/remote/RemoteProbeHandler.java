package org.geoquilt.join.remote;

import com.google.common.collect.Iterators;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.ComputedPoints;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.data.vector.PointColumn;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.join.probe.BatchIndex;
import org.geoquilt.join.probe.BorderLookup;
import org.geoquilt.join.probe.JoinIndexes;
import org.geoquilt.join.probe.LookupSource;
import org.geoquilt.join.probe.Matches;
import org.geoquilt.join.probe.PointProbes;
import org.geoquilt.join.probe.PointSearch;
import org.geoquilt.join.probe.ShapeSearch;
import org.geoquilt.join.probe.ShapeSearch.Scope;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.hashjoin.CandidatePairs;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.RemoteProbe;
import org.geoquilt.scan.GiantName;
import org.geoquilt.scan.SegmentIndex;
import org.geoquilt.scan.SegmentScan;
import org.geoquilt.scan.StoredColumn;
import org.geoquilt.scan.StoredTable;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.TableSegments.Split;

/**
 * The serving end of a remote probe: answers another worker's {@link RemoteProber}, for the ranges
 * of this task alone.
 */
public final class RemoteProbeHandler implements BatchSource {
  private final RemoteProbe request;
  private final Supplier<LookupSource> opener;
  private final LongFunction<StoredTable> tables;
  private final BorderLookup borders;
  private final TaskContext context;
  private LookupSource source;
  private Iterator<Batch> response;

  /**
   * Prepares a response.
   *
   * @param opener opens the side of the request's edge, which this closes
   * @param tables by id
   */
  public RemoteProbeHandler(
      RemoteProbe request,
      Supplier<LookupSource> opener,
      LongFunction<StoredTable> tables,
      TaskContext context) {
    borders = new BorderLookup(request.edge(), new JoinIndexes(context));
    this.request = request;
    this.opener = opener;
    this.tables = tables;
    this.context = context;
  }

  @Override
  public Batch next() {
    if (response == null) {
      Batch probes = request.probes();
      response =
          request.table() == RemoteProbe.INLINE
              ? probeWith(probes.column(0), probes.column(1), RowNumbers.range(0, probes.size()))
              : request.table() == RemoteProbe.POINTS
                  ? probeWithPoints(probes)
                  : probeWithNamed(tables.apply(request.table()));
    }
    return response.hasNext() ? response.next() : null;
  }

  /** A request may have been divided among replicas, so only the points in the ranges count. */
  private Iterator<Batch> probeWithPoints(Batch probes) {
    source = opener.get();
    double[] x = ((DoubleVector) probes.column(0).flat()).values();
    double[] y = ((DoubleVector) probes.column(1).flat()).values();
    PointProbes.Computed all =
        PointProbes.Computed.of(
            new ComputedPoints(new PointColumn(x, y, ((Long) probes.column(2).get(0)).intValue())));
    IntArrayList here = new IntArrayList();
    all.divide(context.ranges(), here, new IntArrayList());
    PointProbes.Computed points = all.take(here.toIntArray());
    if (points.size() == 0) {
      return Collections.emptyIterator();
    }
    Iterator<Matches> found = new PointSearch(source, points, context::checkpoint).find();
    return report(found, points.positions(), (_, _) -> false);
  }

  /** A shape that is in no segment here does not touch these ranges. */
  private Iterator<Batch> probeWithNamed(StoredTable table) {
    long[] homes = ((LongVector) request.probes().column(0).flat()).values();
    long[] ids = ((LongVector) request.probes().column(1).flat()).values();
    BitSet located = new BitSet();
    List<Iterator<Batch>> bySegment = new ArrayList<>();
    for (Split scan : table.view.rows()) {
      if (!scan.ranges().intersects(context.ranges())) {
        continue;
      }
      Segment segment = scan.segment();
      IntArrayList positions = new IntArrayList();
      IntArrayList rows = new IntArrayList();
      for (int probe = 0; probe < ids.length; probe++) {
        int row = located.get(probe) ? -1 : SegmentIndex.find(segment, homes[probe], ids[probe]);
        if (row >= 0) {
          located.set(probe);
          positions.add(probe);
          rows.add(row);
        }
      }
      if (!rows.isEmpty()) {
        Vector geometry =
            new StoredColumn(table, segment, segment.tiledColumn(), rows.toIntArray());
        bySegment.add(probeWith(geometry, null, positions.toIntArray()));
      }
    }
    return Iterators.concat(bySegment.iterator());
  }

  private Iterator<Batch> probeWith(Vector geometry, Vector distance, int[] positions) {
    Scope scope = request.skipOrdinaryPairs() ? Scope.OTHER_PAIRS : Scope.ALL;
    source = source == null ? opener.get() : source;
    BatchIndex probes = BatchIndex.ofProbes(request.edge(), geometry, distance);
    ShapeSearch search =
        new ShapeSearch(source, probes, context.ranges(), scope, context::checkpoint);
    if (context.takesFastPath(true)) {
      borders.assist(search);
    }
    return report(
        search.find(),
        positions,
        (found, pair) ->
            search.isWitnessed(found.side(), found.probes()[pair], found.rows()[pair]));
  }

  private Iterator<Batch> report(
      Iterator<Matches> all, int[] positions, BiPredicate<Matches, Integer> isWitnessed) {
    return Iterators.concat(
        Iterators.transform(
            Iterators.filter(all, found -> found.rows().length > 0),
            found ->
                Iterators.transform(
                    found.side().expand(RowNumbers.range(0, found.rows().length), found.rows()),
                    pairs ->
                        report(found, pairs, positions, pair -> isWitnessed.test(found, pair)))));
  }

  private Batch report(
      Matches found, CandidatePairs pairs, int[] positions, IntPredicate isWitnessed) {
    int size = pairs.size();
    SegmentScan scan = found.side().scan();
    int[] rows = RowNumbers.take(found.rows(), pairs.left());
    long[] position = new long[size];
    long[] witnessed = new long[size];
    boolean[] owned = new boolean[size];
    for (int i = 0; i < size; i++) {
      position[i] = positions[found.probes()[pairs.left()[i]]];
      owned[i] = !isWitnessed.test(pairs.left()[i]);
      witnessed[i] = owned[i] ? 0 : scan.segment.rowId(rows[i]);
    }
    List<Vector> columns =
        List.of(
            new LongVector(position),
            new LongVector(witnessed, owned),
            Vector.constant(Type.BIGINT, context.ranges().firstKey(0), size));
    return new Batch(size, columns)
        .beside(withGiantsNamed(scan, rows, pairs.rightRows().take(pairs.right())));
  }

  /** Returns the column of names, and then the outputs of these rows without those giants. */
  private Batch withGiantsNamed(SegmentScan scan, int[] rows, Batch outputs) {
    JoinSide.IndexedSide side = (JoinSide.IndexedSide) request.edge().side();
    if (!side.outputsGeometry() || scan.segment.onlyPoints()) {
      Vector none = Vector.constant(Type.BYTEA, null, rows.length);
      return new Batch(rows.length, List.of(none)).beside(outputs);
    }
    Object[] names = new Object[rows.length];
    int[] others = rows.clone();
    for (int i = 0; i < rows.length; i++) {
      if (scan.segment.form(rows[i]) == SpatialForm.GIANT) {
        names[i] = GiantName.CODEC.encode(GiantName.of(scan.segment, rows[i]));
        others[i] = -1;
      }
    }
    return new Batch(rows.length, List.of(new ObjectVector(names)))
        .beside(side.withGeometry(outputs, scan.geometry(others)));
  }

  @Override
  public void close() {
    if (source != null) {
      source.close();
    }
  }
}
