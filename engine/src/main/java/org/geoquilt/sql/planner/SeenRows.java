package org.geoquilt.sql.planner;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.operator.key.RowCoder;
import org.geoquilt.operator.memory.MemoryReservation;

/** The rows that a recursive UNION has met, in the hash table of a grouping. For one thread. */
final class SeenRows {
  private final RowCoder coder;
  private final BitSet seen = new BitSet();
  private final MemoryReservation memory;
  private long counted;

  /** Whatever the table grows by is added to the reservation. */
  SeenRows(List<Type> types, MemoryReservation memory) {
    coder = new RowCoder(types);
    this.memory = memory;
  }

  /** Returns the rows that it meets for the first time. */
  Batch add(Batch rows) {
    int[] codes = coder.encode(rows);
    memory.add(coder.bytes() - counted);
    counted = coder.bytes();
    return rows.take(IntStream.range(0, codes.length).filter(row -> add(codes[row])).toArray());
  }

  private boolean add(int code) {
    boolean isNew = !seen.get(code);
    seen.set(code);
    return isNew;
  }
}
