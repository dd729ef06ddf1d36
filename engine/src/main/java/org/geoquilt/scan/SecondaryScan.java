package org.geoquilt.scan;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.operator.TaskContext;

/**
 * A scan of some of a task's rows in the order of a {@link SecondaryIndex}. Each row of a chunk
 * that is at home in the task belongs to exactly one of two such scans.
 */
public final class SecondaryScan extends SegmentScan {
  /** Which rows a scan has. */
  public enum Rows {
    /** Their indexed point is in the task's ranges too, so they join as if it had placed them. */
    NEAR,
    /** All others. Their column comes as it is stored, and joins like a computed one. */
    STRAYS
  }

  public final Rows rows;
  private final SegmentScan split;
  private final SecondaryIndex index;

  /** Of the split's rows, those at home in the task that are not deleted. */
  private final BitSet wanted;

  private SecondaryScan(SegmentScan split, SecondaryIndex index, BitSet wanted, Rows rows) {
    super(split, index);
    this.split = split;
    this.index = index;
    this.wanted = wanted;
    this.rows = rows;
  }

  /** Both scans of each chunk that has rows at home. A chunk is indexed when it is asked for. */
  public static List<Function<Rows, SecondaryScan>> ofChunks(
      SegmentScan split, int column, TaskContext context) {
    BitSet wanted = split.liveAtHome(context.ranges());
    List<Function<Rows, SecondaryScan>> chunks = new ArrayList<>();
    for (int row = wanted.nextSetBit(0); row >= 0; ) {
      int chunk = row / SecondaryIndex.CHUNK_ROWS;
      chunks.add(
          rows ->
              new SecondaryScan(
                  split, SecondaryIndex.of(split.segment, column, chunk, context), wanted, rows));
      row =
          wanted.nextSetBit(
              (int) Math.min(split.segment.rows(), (chunk + 1L) * SecondaryIndex.CHUNK_ROWS));
    }
    return chunks;
  }

  /** Whether some row may have a place, and be no plain point. */
  public boolean hasShapes() {
    return rows == Rows.STRAYS && index.hasShapes();
  }

  @Override
  RowRanges atHome(KeyRanges homes) {
    KeyRanges keys = rows == Rows.NEAR ? homes : KeyRanges.ALL.minus(homes);
    RowRanges found = new RowRanges();
    for (int range = 0; range < keys.size(); range++) {
      found.add(index.firstRowFrom(keys.firstKey(range)), index.firstRowFrom(keys.endKey(range)));
    }
    found.add(index.points, rows == Rows.NEAR ? index.points : index.rows());
    return found;
  }

  @Override
  public boolean passesAll(int from, int to) {
    return false;
  }

  @Override
  boolean passesUnlessDeleted() {
    return false;
  }

  @Override
  void keepLive(int firstRow, long[] bitmap, int words) {
    for (int word = 0; word < words; word++) {
      for (long left = bitmap[word]; left != 0; left &= left - 1) {
        int row = firstRow + word * Long.SIZE + Long.numberOfTrailingZeros(left);
        bitmap[word] ^= wanted.get(index.origins[row]) ? 0 : 1L << row;
      }
    }
  }

  @Override
  public Batch batch(int[] some, KeyRanges homes) {
    Batch stored = split.batch(RowNumbers.take(index.origins, some), homes);
    if (rows == Rows.STRAYS) {
      return stored;
    }
    List<Vector> columns = new ArrayList<>(stored.columns());
    for (int column = 0; column < columns.size(); column++) {
      if (tableColumn(column) == index.tiledColumn()) {
        columns.set(column, geometry(some).withHomesIn(homes));
      }
    }
    return new Batch(some.length, columns);
  }
}
