package org.geoquilt.scan;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.storage.Segment;

/**
 * Finds a batch's stored points in their {@link SecondaryIndex}, for a join by another column than
 * the one that orders the scan. It serves one task, and remembers the last chunk.
 */
public final class SecondaryRows {
  /** Fewer points are not worth indexing their chunk for. */
  private static final int LEAST_ROWS = Batch.TARGET_ROWS / 4;

  /**
   * The points that are in the index, and in the task's ranges.
   *
   * @param points in the index's order, as its tiled column
   * @param positions of those in the batch
   * @param others the positions of the rest
   */
  public record Found(StoredColumn points, int[] positions, int[] others) {}

  private record Chunk(Segment segment, int column, int number) {}

  private final TaskContext context;
  private Chunk chunk;
  private SecondaryIndex index;

  /** For each row of the chunk its row in the index, or -1 if its point is not in the ranges. */
  private int[] near;

  public SecondaryRows(TaskContext context) {
    this.context = context;
  }

  /** Null unless the vector has many stored points of a column that is not the tiled one. */
  public Found find(Vector shapes) {
    StoredColumn stored =
        shapes.size() < LEAST_ROWS ? null : StoredColumn.otherPointsBehind(shapes);
    if (stored == null || stored.rows[0] < 0) {
      return null;
    }
    open(new Chunk(stored.segment, stored.column, stored.rows[0] / SecondaryIndex.CHUNK_ROWS));
    LongArrayList found = new LongArrayList(stored.size());
    IntArrayList others = new IntArrayList();
    for (int position = 0; position < stored.size(); position++) {
      int row = stored.rows[position] - chunk.number * SecondaryIndex.CHUNK_ROWS;
      if (row >= 0 && row < near.length && near[row] >= 0) {
        found.add((long) near[row] << Integer.SIZE | position);
      } else {
        others.add(position);
      }
    }
    if (found.isEmpty()) {
      return null;
    }
    long[] sorted = found.toLongArray();
    Arrays.sort(sorted);
    int[] rows = new int[sorted.length];
    int[] positions = new int[sorted.length];
    for (int i = 0; i < sorted.length; i++) {
      rows[i] = (int) (sorted[i] >>> Integer.SIZE);
      positions[i] = (int) sorted[i];
    }
    StoredColumn points = new StoredColumn(stored.table, index, stored.column, rows);
    return new Found(points.withHomesIn(context.ranges()), positions, others.toIntArray());
  }

  private void open(Chunk wanted) {
    if (wanted.equals(chunk)) {
      return;
    }
    index = SecondaryIndex.of(wanted.segment, wanted.column, wanted.number, context);
    near = new int[index.rows()];
    Arrays.fill(near, -1);
    KeyRanges ranges = context.ranges();
    for (int range = 0; range < ranges.size(); range++) {
      int end = index.firstRowFrom(ranges.endKey(range));
      for (int row = index.firstRowFrom(ranges.firstKey(range)); row < end; row++) {
        near[index.origins[row] % SecondaryIndex.CHUNK_ROWS] = row;
      }
    }
    chunk = wanted;
  }
}
