package org.geoquilt.join.remote;

import com.google.common.collect.Iterators;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.ComputedPoints;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.PointColumn;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.geometry.KeyRanges;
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
import org.geoquilt.plan.RemoteProbe;
import org.geoquilt.scan.SegmentIndex;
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
    return Iterators.transform(
        Iterators.concat(
            Iterators.transform(
                Iterators.filter(found, some -> some.rows().length > 0), Matches::expand)),
        pairs -> {
          long[] position = new long[pairs.size()];
          Arrays.setAll(position, pair -> points.positions()[pairs.left()[pair]]);
          Vector none = Vector.constant(Type.BIGINT, null, position.length);
          return new Batch(position.length, List.of(new LongVector(position), none, none))
              .beside(pairs.rightRows().take(pairs.right()));
        });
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
    return Iterators.concat(
        Iterators.transform(
            search.find(),
            found ->
                Iterators.transform(
                    found.side().expand(RowNumbers.range(0, found.rows().length), found.rows()),
                    pairs -> report(search, found, pairs, positions))));
  }

  private Batch report(ShapeSearch search, Matches found, CandidatePairs pairs, int[] positions) {
    int size = pairs.size();
    long[] position = new long[size];
    long[] witnessed = new long[size];
    boolean[] owned = new boolean[size];
    for (int i = 0; i < size; i++) {
      int probe = found.probes()[pairs.left()[i]];
      int row = found.rows()[pairs.left()[i]];
      position[i] = positions[probe];
      owned[i] = !search.isWitnessed(found.side(), probe, row);
      witnessed[i] = owned[i] ? 0 : found.side().scan().segment.rowId(row);
    }
    KeyRanges ranges = context.ranges();
    List<Vector> columns =
        List.of(
            new LongVector(position),
            new LongVector(witnessed, owned),
            Vector.constant(Type.BIGINT, ranges.firstKey(0), size));
    return new Batch(size, columns).beside(pairs.rightRows().take(pairs.right()));
  }

  @Override
  public void close() {
    if (source != null) {
      source.close();
    }
  }
}
