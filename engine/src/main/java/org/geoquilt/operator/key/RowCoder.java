package org.geoquilt.operator.key;

import java.util.ArrayList;
import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;

/** Codes keys of any number of columns. With no columns there is one key, whose code is 0. */
public final class RowCoder {
  private final List<ColumnCoder> columns;

  /** The one at {@code i} pairs the code of the columns up to {@code i} with that of the next. */
  private final List<PairCoder> pairs;

  public RowCoder(List<Type> types) {
    columns = types.stream().map(ColumnCoder::new).toList();
    pairs = types.stream().skip(1).map(_ -> new PairCoder()).toList();
  }

  public int[] encode(Batch keys) {
    if (columns.isEmpty()) {
      return new int[keys.size()];
    }
    int[] codes = columns.getFirst().encode(keys.column(0));
    int count = columns.getFirst().size();
    for (int i = 0; i < pairs.size(); i++) {
      ColumnCoder next = columns.get(i + 1);
      int[] nextCodes = next.encode(keys.column(i + 1));
      codes = pairs.get(i).encode(codes, count, nextCodes, next.size());
      count = pairs.get(i).size();
    }
    return codes;
  }

  /**
   * Keys that equal those with these consecutive codes. Rows to show need {@link Representatives}.
   */
  public Batch decode(int from, int to) {
    List<Vector> keys = new ArrayList<>();
    int[] codes = RowNumbers.range(from, to);
    for (int i = pairs.size() - 1; i >= 0; i--) {
      keys.add(columns.get(i + 1).decode(pairs.get(i).seconds(codes)));
      codes = pairs.get(i).firsts(codes);
    }
    if (!columns.isEmpty()) {
      keys.add(columns.getFirst().decode(codes));
    }
    return new Batch(to - from, keys.reversed());
  }

  /** The number of codes given out. */
  public int size() {
    if (!pairs.isEmpty()) {
      return pairs.getLast().size();
    }
    return columns.isEmpty() ? 1 : columns.getFirst().size();
  }

  public long bytes() {
    long bytes = 0;
    for (ColumnCoder column : columns) {
      bytes += column.bytes();
    }
    for (PairCoder pair : pairs) {
      bytes += pair.bytes();
    }
    return bytes;
  }

  /** From now on an unseen key has the code -1. */
  public void freeze() {
    columns.forEach(ColumnCoder::freeze);
    pairs.forEach(PairCoder::freeze);
  }
}
