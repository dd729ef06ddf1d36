package org.geoquilt.join.remote;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.join.probe.LookupSource;
import org.geoquilt.join.probe.PointProbes;
import org.geoquilt.operator.hashjoin.CandidatePairs;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.RemoteProbe;
import org.locationtech.jts.geom.Geometry;

/**
 * Remote probes for points whose keys are held elsewhere. All of a point's matches are at its key,
 * so it goes to one worker, as two coordinates, and no pair is reported twice.
 */
public record RemotePointProber(JoinEdge edge, RemoteTasks tasks) {
  /** The keys that are asked for go with each request. */
  private static final int MOST_RANGES = 32;

  /** Sends the points at once. The pairs have the points' positions in their column. */
  public Iterator<CandidatePairs> pairs(PointProbes.Computed all, LookupSource side) {
    PointProbes.Computed points =
        all.take(
            IntStream.range(0, all.size())
                .filter(point -> side.extent().contains(all.x()[point], all.y()[point]))
                .toArray());
    if (points.size() == 0) {
      return Collections.emptyIterator();
    }
    long[] keys = new long[points.size()];
    Arrays.setAll(keys, points::key);
    int srid = ((Geometry) points.geometry(new int[1]).get(0)).getSRID();
    List<Iterator<CandidatePairs>> responses = new ArrayList<>();
    for (KeyRanges ranges : tasks.divide(around(keys).minus(side.held()))) {
      PointProbes.Computed there =
          points.take(
              IntStream.range(0, keys.length)
                  .filter(point -> ranges.contains(keys[point]))
                  .toArray());
      if (there.size() > 0) {
        Batch sent =
            new Batch(
                there.size(),
                List.of(
                    new DoubleVector(there.x()),
                    new DoubleVector(there.y()),
                    Vector.constant(Type.INTEGER, (long) srid, there.size())));
        responses.add(
            read(
                tasks.send(ranges, new RemoteProbe(edge, RemoteProbe.POINTS, sent, false)),
                there.positions()));
      }
    }
    return Iterators.concat(responses.iterator());
  }

  private static KeyRanges around(long[] keys) {
    long[] sorted = keys.clone();
    Arrays.sort(sorted);
    LongArrayList bounds = new LongArrayList();
    for (long key : sorted) {
      if (bounds.isEmpty() || key > bounds.topLong()) {
        bounds.add(key);
        bounds.add(key + 1);
      } else {
        bounds.set(bounds.size() - 1, key + 1);
      }
    }
    return new KeyRanges(bounds.toLongArray()).coarsen(MOST_RANGES);
  }

  private Iterator<CandidatePairs> read(BatchSource response, int[] positions) {
    return new AbstractIterator<>() {
      @Override
      protected CandidatePairs computeNext() {
        Batch batch = response.next();
        if (batch == null) {
          tasks.finished(response);
          return endOfData();
        }
        long[] sent = ((LongVector) batch.column(RemoteProbe.POSITION).flat()).values();
        int[] left = new int[batch.size()];
        Arrays.setAll(left, row -> positions[(int) sent[row]]);
        return new CandidatePairs(
            left, tasks.sideColumns(edge, batch), RowNumbers.range(0, left.length));
      }
    };
  }
}
