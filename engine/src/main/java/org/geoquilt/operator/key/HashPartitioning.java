package org.geoquilt.operator.key;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;
import org.geoquilt.data.order.ValueOrder;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.operator.memory.SpillFile;

/**
 * Hash partitioning: divides rows by the hash of their keys, alike on every node. Equal keys share
 * a partition.
 *
 * @param level partitionings of different levels are independent, so one can divide another's part
 */
public record HashPartitioning(List<Type> keyTypes, int count, int level) {
  /** Appends each row to the stream of the file that has its partition's number. */
  public void write(Batch rows, Batch keys, SpillFile file) {
    RowsByCode sorted = RowsByCode.of(partitions(keys), count);
    for (int partition = 0; partition < count; partition++) {
      file.append(partition, rows.take(sorted.rowsOf(partition)));
    }
  }

  /** The number of each row's partition. */
  public int[] partitions(Batch keys) {
    long[] hashes = new long[keys.size()];
    for (int column = 0; column < keyTypes.size(); column++) {
      Vector values = keys.column(column).flat();
      for (int row = 0; row < hashes.length; row++) {
        long hash = values.isNull(row) ? 0 : hash(keyTypes.get(column), values, row);
        hashes[row] = HashCommon.murmurHash3(hashes[row] + hash + level + 1);
      }
    }
    int[] partitions = new int[hashes.length];
    Arrays.setAll(partitions, row -> Math.floorMod(hashes[row], count));
    return partitions;
  }

  private static long hash(Type type, Vector flat, int row) {
    return switch (type.storage()) {
      case LONG -> ((LongVector) flat).values()[row];
      case DOUBLE -> ValueOrder.canonicalBits(((DoubleVector) flat).values()[row]);
      case OBJECT -> ValueOrder.hash(type, flat.get(row));
    };
  }
}
