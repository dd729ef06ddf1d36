package org.geoquilt.join.preaggregate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.plan.Scan;
import org.geoquilt.scan.BlockRows;
import org.geoquilt.storage.Segment;

/**
 * A block's selected rows as a batch, for keys and accumulators. The columns of longs that they are
 * sure to read come straight from the block, in arrays that are reused where they fit. So nobody
 * may keep a batch beyond its block.
 */
final class PointColumns {
  private final Scan scan;

  /** For each of the scan's columns, its last values; null if it is left unread. */
  private final long[][] values;

  /** One of the columns of longs, if no other kind is read; or else -1. */
  private final int filler;

  PointColumns(Scan scan, BitSet read, Segment segment) {
    this.scan = scan;
    values = new long[scan.columns().size()][];
    read.stream()
        .filter(column -> scan.types().get(column).storage() == Type.Storage.LONG)
        .filter(column -> scan.columns().get(column) != Scan.ROW_ID)
        .filter(column -> !segment.mayHaveNulls(scan.columns().get(column)))
        .forEach(column -> values[column] = new long[0]);
    filler = read.stream().allMatch(column -> values[column] != null) ? read.nextSetBit(0) : -1;
  }

  /** A column that nobody was said to read may have any values. */
  Batch of(BlockRows rows, int count) {
    List<Vector> columns =
        filler < 0
            ? new ArrayList<>(rows.batch().columns())
            : Arrays.asList(new Vector[values.length]);
    for (int column = 0; column < values.length; column++) {
      if (values[column] != null) {
        if (values[column].length != count) {
          values[column] = new long[count];
        }
        rows.readLongs(scan.columns().get(column), values[column]);
        columns.set(column, new LongVector(values[column]));
      }
    }
    columns.replaceAll(column -> column == null ? columns.get(filler) : column);
    return new Batch(count, columns);
  }
}
