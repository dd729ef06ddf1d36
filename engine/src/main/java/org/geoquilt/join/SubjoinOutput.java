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
import org.geoquilt.scan.StoredColumn;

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
      if (coders[column] != null) {
        columns.add(read(widen(coders[column].encode(values))));
      } else if (staysUnread(column, values)) {
        columns.add(StoredColumn.tiledBehind(values));
        batchBytes += (long) Integer.BYTES * rows.size();
      } else {
        columns.add(read(values));
      }
    }
    batches.add(new Batch(rows.size(), columns));
  }

  /** Shapes stay unread for as long as they are all of one segment. */
  private boolean staysUnread(int column, Vector values) {
    StoredColumn stored = StoredColumn.tiledBehind(values);
    if (batches.isEmpty()) {
      return stored != null && !stored.isPoints();
    } else if (!(batches.getLast().column(column) instanceof StoredColumn last)) {
      return false;
    } else if (stored != null && stored.segment.equals(last.segment)) {
      return true;
    }
    batches.forEach(batch -> read(batch.column(column)));
    return false;
  }

  private Vector read(Vector values) {
    Vector flat = values.flat();
    batchBytes += HeapSize.of(new Batch(flat.size(), List.of(flat)));
    return flat;
  }

  long heapBytes() {
    return batchBytes
        + Stream.of(coders).filter(Objects::nonNull).mapToLong(ColumnCoder::bytes).sum();
  }

  /** Returns all the rows, of which there is at least one. */
  Batch finish() {
    List<Vector> columns = new ArrayList<>();
    for (int column = 0; column < coders.length; column++) {
      ColumnCoder coder = coders[column];
      columns.add(
          coder == null
              ? concat(column)
              : new DictionaryVector(
                  coder.decode(RowNumbers.range(0, coder.size())),
                  narrow((LongVector) concat(column))));
    }
    return new Batch(batches.stream().mapToInt(Batch::size).sum(), columns);
  }

  private Vector concat(int column) {
    List<Vector> parts = batches.stream().map(batch -> batch.column(column)).toList();
    Vector whole = parts.size() == 1 ? parts.getFirst() : StoredColumn.concat(parts);
    return whole != null
        ? whole
        : Batch.concat(
                List.of(heldTypes.get(column)),
                parts.stream().map(part -> new Batch(part.size(), List.of(part))).toList())
            .column(0);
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
