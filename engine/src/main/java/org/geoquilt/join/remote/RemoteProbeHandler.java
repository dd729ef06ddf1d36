package org.geoquilt.join.remote;

import com.google.common.collect.Iterators;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.join.probe.BatchIndex;
import org.geoquilt.join.probe.LookupSource;
import org.geoquilt.join.probe.Matches;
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

/** Answers another worker's {@link RemoteProber}, for the ranges of this task alone. */
public final class RemoteProbeHandler implements BatchSource {
  private final RemoteProbe question;
  private final Supplier<LookupSource> opener;
  private final LongFunction<StoredTable> tables;
  private final TaskContext context;
  private LookupSource side;
  private Iterator<Batch> answers;

  /**
   * Prepares a response.
   *
   * @param opener opens the side of the request's edge, which this closes
   * @param tables by id
   */
  public RemoteProbeHandler(
      RemoteProbe question,
      Supplier<LookupSource> opener,
      LongFunction<StoredTable> tables,
      TaskContext context) {
    this.question = question;
    this.opener = opener;
    this.tables = tables;
    this.context = context;
  }

  @Override
  public Batch next() {
    if (answers == null) {
      Batch probes = question.probes();
      answers =
          question.table() == RemoteProbe.INLINE
              ? answer(probes.column(0), probes.column(1), RowNumbers.range(0, probes.size()))
              : answerNamed(tables.apply(question.table()));
    }
    return answers.hasNext() ? answers.next() : null;
  }

  /** A shape that is in no segment here does not touch these ranges. */
  private Iterator<Batch> answerNamed(StoredTable table) {
    long[] homes = ((LongVector) question.probes().column(0).flat()).values();
    long[] ids = ((LongVector) question.probes().column(1).flat()).values();
    BitSet located = new BitSet();
    List<Iterator<Batch>> bySegment = new ArrayList<>();
    for (Split piece : table.view.rows()) {
      Segment segment = piece.segment();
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
        bySegment.add(answer(geometry, null, positions.toIntArray()));
      }
    }
    return Iterators.concat(bySegment.iterator());
  }

  private Iterator<Batch> answer(Vector geometry, Vector distance, int[] positions) {
    Scope scope = question.skipOrdinaryPairs() ? Scope.OTHER_PAIRS : Scope.ALL;
    side = side == null ? opener.get() : side;
    BatchIndex probes = BatchIndex.ofProbes(question.edge(), geometry, distance);
    ShapeSearch search =
        new ShapeSearch(side, probes, context.ranges(), scope, context::checkpoint);
    return Iterators.concat(
        Iterators.transform(
            search.find(),
            found ->
                Iterators.transform(
                    found.partner().expand(RowNumbers.range(0, found.rows().length), found.rows()),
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
      owned[i] = !search.isWitnessed(found.partner(), probe, row);
      witnessed[i] = owned[i] ? 0 : found.partner().piece().segment.rowId(row);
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
    if (side != null) {
      side.close();
    }
  }
}
