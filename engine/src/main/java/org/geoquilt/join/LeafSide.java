package org.geoquilt.join;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.join.probe.FilteredSegmentIndex;
import org.geoquilt.join.probe.SideIndex;
import org.geoquilt.operator.Projection;
import org.geoquilt.operator.hashjoin.CandidatePairs;
import org.geoquilt.scan.SegmentScan;

/** A segment of an indexed side that has no subjoin: each row stands for itself. */
record LeafSide(FilteredSegmentIndex geometries, Projection outputs, List<Type> types)
    implements SideIndex {
  /** Pairs often come shape by shape. Runs that are this long on average share one output row. */
  private static final int LEAST_MEAN_RUN = 8;

  /** The mean is not judged on fewer runs than this. */
  private static final int TRIAL_RUNS = 16;

  @Override
  public SegmentScan scan() {
    return geometries.scan;
  }

  @Override
  public int[] resolve(int[] rows) {
    return rows;
  }

  @Override
  public Iterator<CandidatePairs> expand(int[] left, int[] rows) {
    int[] runOfPair = new int[rows.length];
    if (types.isEmpty()) {
      return List.of(new CandidatePairs(left, new Batch(1, List.of()), runOfPair)).iterator();
    }
    IntArrayList runRows = new IntArrayList();
    for (int from = 0, to; from < rows.length; from = to) {
      if (runRows.size() > TRIAL_RUNS + from / LEAST_MEAN_RUN) {
        break;
      }
      to = RowNumbers.runEnd(rows, from, rows.length);
      Arrays.fill(runOfPair, from, to, runRows.size());
      runRows.add(rows[from]);
      if (to == rows.length && runRows.size() <= to / LEAST_MEAN_RUN) {
        return List.of(new CandidatePairs(left, read(runRows.toIntArray()), runOfPair)).iterator();
      }
    }
    for (int pair = 0; pair < runOfPair.length; pair++) {
      runOfPair[pair] = pair;
    }
    return List.of(new CandidatePairs(left, outputs.apply(scan().batch(rows)), runOfPair))
        .iterator();
  }

  /** Returns the outputs with their numbers read, so that no pair has to read them again. */
  private Batch read(int[] rows) {
    List<Vector> columns = new ArrayList<>(outputs.apply(scan().batch(rows)).columns());
    for (int column = 0; column < columns.size(); column++) {
      if (types.get(column).storage() != Type.Storage.OBJECT) {
        columns.set(column, columns.get(column).flat());
      }
    }
    return new Batch(rows.length, columns);
  }
}
