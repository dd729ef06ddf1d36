package org.geoquilt.operator.aggregate;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.DictionaryVector;
import org.geoquilt.data.vector.LazyVector;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;

/**
 * Run-length encoding of groups: a batch as runs of rows that share a group. Points lie in curve
 * order, so neighbours mostly have the same matches: then a key is looked up once for each run, and
 * a count is one addition.
 */
final class GroupRuns {
  /** Finding a run costs about as much as grouping this many rows one by one. */
  private static final int LEAST_MEAN_LENGTH = 8;

  /** The mean is not judged on fewer runs than this. */
  private static final int TRIAL_RUNS = 16;

  /**
   * The end of each run is a mispredicted branch. So after a short run, a stretch of rows is
   * compared without branches.
   */
  private static final int SHORT_RUN = 24;

  private static final int STRETCH = 64;

  private final int[] bounds;
  private final int[] groups;
  private final int count;
  private int[] groupOfRow;

  /**
   * So many runs. The arrays may be longer, and are not copied.
   *
   * @param bounds each run's first row, and then the number of rows
   */
  GroupRuns(int[] bounds, int[] groups, int count) {
    this.bounds = bounds;
    this.groups = groups;
    this.count = count;
  }

  /** Finds the runs in each row's group, unless they are too short to pay. */
  static GroupRuns of(int[] groupOfRow) {
    int rows = groupOfRow.length;
    int[] bounds = new int[Math.min(rows, TRIAL_RUNS + rows / LEAST_MEAN_LENGTH + STRETCH) + 2];
    int count = Math.min(rows, 1);
    int row = 1;
    while (row < rows && count <= TRIAL_RUNS + row / LEAST_MEAN_LENGTH) {
      int change = RowNumbers.runEnd(groupOfRow, row - 1, rows);
      int end = Math.min(rows, change + (change - row < SHORT_RUN ? STRETCH : 1));
      for (row = change; row < end; row++) {
        int difference = groupOfRow[row] ^ groupOfRow[row - 1];
        bounds[count] = row;
        count += (difference | -difference) >>> (Integer.SIZE - 1);
      }
    }
    bounds[count] = rows;
    GroupRuns runs =
        count > TRIAL_RUNS + Math.min(row, rows) / LEAST_MEAN_LENGTH
            ? new GroupRuns(null, null, 0)
            : new GroupRuns(
                bounds, RowNumbers.take(groupOfRow, Arrays.copyOf(bounds, count)), count);
    runs.groupOfRow = groupOfRow;
    return runs;
  }

  /** Adds the rows to an accumulator, by their runs if those were found. */
  void addTo(Accumulator accumulator, List<Vector> arguments) {
    if (bounds == null) {
      accumulator.add(groupOfRow, arguments);
    } else {
      accumulator.addRuns(this, arguments);
    }
  }

  /** The rows at which some key's dictionary id changes; null if runs would not pay. */
  static int[] startsIn(Batch keys) {
    int[][] ids = new int[keys.columns().size()][];
    for (int key = 0; key < ids.length; key++) {
      Vector column =
          keys.column(key) instanceof LazyVector lazy ? lazy.loaded() : keys.column(key);
      if (!(column instanceof DictionaryVector dictionary)) {
        return null;
      }
      ids[key] = dictionary.ids();
    }
    IntArrayList starts = new IntArrayList();
    int[] nextChange = new int[ids.length];
    int row = 0;
    while (row < keys.size()) {
      if (starts.size() > TRIAL_RUNS + row / LEAST_MEAN_LENGTH) {
        return null;
      }
      starts.add(row);
      int end = keys.size();
      for (int key = 0; key < ids.length; key++) {
        if (nextChange[key] == row) {
          nextChange[key] = RowNumbers.runEnd(ids[key], row, ids[key].length);
        }
        end = Math.min(end, nextChange[key]);
      }
      row = end;
    }
    return starts.toIntArray();
  }

  int count() {
    return count;
  }

  int rows() {
    return bounds[count];
  }

  int start(int run) {
    return bounds[run];
  }

  int end(int run) {
    return bounds[run + 1];
  }

  int group(int run) {
    return groups[run];
  }

  int[] groupOfRow() {
    if (groupOfRow == null) {
      groupOfRow = new int[rows()];
      for (int run = 0; run < count; run++) {
        Arrays.fill(groupOfRow, start(run), end(run), groups[run]);
      }
    }
    return groupOfRow;
  }
}
