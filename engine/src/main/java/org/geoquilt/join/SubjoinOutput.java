package org.geoquilt.join;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.DictionaryVector;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.operator.key.ColumnCoder;

/**
 * Collects the output of one round of a subjoin in memory. Texts are dictionary-encoded, so a
 * grouping above hashes each distinct one once, and not once for each row.
 */
final class SubjoinOutput {
  /** For each column its coder, or null if it is not text. */
  private final ColumnCoder[] coders;

  /** A column that has a coder is held as its codes. */
  private final List<Type> heldTypes = new ArrayList<>();

  private final List<Batch> batches = new ArrayList<>();
  private long batchBytes;

  SubjoinOutput(List<Type> types) {
    coders = new ColumnCoder[types.size()];
    for (int column = 0; column < coders.length; column++) {
      Type type = types.get(column);
      coders[column] = type == Type.TEXT || type == Type.VARCHAR ? new ColumnCoder(type) : null;
      heldTypes.add(coders[column] == null ? type : Type.INTEGER);
    }
  }

  void add(Batch rows) {
    List<Vector> columns = new ArrayList<>();
    for (int column = 0; column < coders.length; column++) {
      Vector values = rows.column(column);
      columns.add(coders[column] == null ? values.flat() : widen(coders[column].encode(values)));
    }
    batches.add(new Batch(rows.size(), columns));
    batchBytes += HeapSize.of(batches.getLast());
  }

  long heapBytes() {
    return batchBytes
        + Stream.of(coders).filter(Objects::nonNull).mapToLong(ColumnCoder::bytes).sum();
  }

  /** Returns all the rows, of which there is at least one. */
  Batch finish() {
    Batch all = batches.size() == 1 ? batches.getFirst() : Batch.concat(heldTypes, batches);
    List<Vector> columns = new ArrayList<>(all.columns());
    for (int column = 0; column < coders.length; column++) {
      ColumnCoder coder = coders[column];
      if (coder != null) {
        Vector texts = coder.decode(RowNumbers.range(0, coder.size()));
        columns.set(column, new DictionaryVector(texts, narrow((LongVector) all.column(column))));
      }
    }
    return new Batch(all.size(), columns);
  }

  private static LongVector widen(int[] codes) {
    long[] wide = new long[codes.length];
    for (int row = 0; row < wide.length; row++) {
      wide[row] = codes[row];
    }
    return new LongVector(wide);
  }

  private static int[] narrow(LongVector codes) {
    int[] ids = new int[codes.size()];
    for (int row = 0; row < ids.length; row++) {
      ids[row] = (int) codes.values()[row];
    }
    return ids;
  }
}
