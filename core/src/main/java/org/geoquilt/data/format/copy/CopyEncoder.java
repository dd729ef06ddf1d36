package org.geoquilt.data.format.copy;

import com.google.common.collect.Lists;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.format.columns.ColumnBlock;
import org.geoquilt.data.format.columns.PackedObjects;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.SessionZone;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.ComputedPoints;
import org.geoquilt.data.vector.DecimalVector;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.data.vector.Vector;

/** Turns rows into batches of {@link CopyData}, a bounded number of bytes at a time. */
public final class CopyEncoder implements BatchSource {
  private static final int PIECE_BYTES = 1 << 18;

  /** A block's values take about this much at most, unless it has one row. */
  private static final long BLOCK_BYTES = 1 << 20;

  /** Nor has a block more values than this, since its reader makes room for every NULL. */
  private static final int BLOCK_VALUES = 1 << 18;

  private final BatchSource input;
  private final CopyWriter lines;
  private final List<Type> types;
  private final boolean inColumns;
  private final ZoneId zone;
  private final OutputBuffer output = new OutputBuffer();
  private Batch batch;
  private ColumnPrinter[] printers;
  private int next;

  /** The zone is the one in which instants are printed. */
  public CopyEncoder(BatchSource input, CopyOptions options, List<Column> columns, ZoneId zone) {
    this.input = input;
    this.zone = zone;
    lines = new CopyWriter(options, columns);
    types = columns.stream().map(Column::type).toList();
    inColumns = options.isColumns();
  }

  @Override
  public Batch next() {
    while (batch == null || next == batch.size()) {
      printers = null;
      batch = null;
      batch = input.next();
      next = 0;
      if (batch == null) {
        return null;
      }
    }
    int first = next;
    next = SessionZone.during(zone, () -> inColumns ? writeBlock(first) : writeLines(first));
    return new CopyData(next - first, output.size(), output.takeArray()).asRow();
  }

  /** Returns the row after the last that it wrote. */
  private int writeLines(int first) {
    printers = printers == null ? lines.printers(batch) : printers;
    int row = first;
    for (; row < batch.size() && output.size() < PIECE_BYTES; row++) {
      int start = output.beginMessage(CopyData.MESSAGE_TYPE);
      lines.writeRow(printers, row, output);
      output.endMessage(start);
    }
    return row;
  }

  private int writeBlock(int first) {
    Batch rows = batch.slice(first, endOfBlock(first));
    List<Type> exported = Lists.transform(types, ColumnBlock::exportedType);
    List<Vector> columns = new ArrayList<>(rows.columns());
    for (int column = 0; column < columns.size(); column++) {
      if (exported.get(column) != types.get(column)) {
        columns.set(column, asText(types.get(column), columns.get(column)));
      }
    }
    int start = output.beginMessage(CopyData.MESSAGE_TYPE);
    output.put(ColumnBlock.of(exported, new Batch(rows.size(), columns)).toBytes());
    output.endMessage(start);
    return first + rows.size();
  }

  private int endOfBlock(int first) {
    List<IntToLongFunction> sizes = new ArrayList<>();
    for (int column = 0; column < types.size(); column++) {
      Vector values = batch.column(column);
      if (values instanceof PackedObjects packed) {
        int[] ids = packed.values().ids();
        int[] offsets = packed.values().entries().offsets();
        sizes.add(row -> ids[row] < 0 ? 0 : offsets[ids[row] + 1] - offsets[ids[row]]);
      } else if (types.get(column).storage() == Type.Storage.OBJECT
          && !(values instanceof ComputedPoints || values instanceof DecimalVector)) {
        sizes.add(row -> HeapSize.ofValue(values.get(row)));
      }
    }
    int mostRows = Math.clamp(BLOCK_VALUES / Math.max(1, types.size()), 1, ColumnBlock.MAX_ROWS);
    int end = first;
    int last = Math.min(batch.size(), first + mostRows);
    for (long bytes = 0; end < last && bytes < BLOCK_BYTES; end++) {
      for (IntToLongFunction size : sizes) {
        bytes += size.applyAsLong(end);
      }
    }
    return end;
  }

  private static Vector asText(Type type, Vector values) {
    Object[] texts = new Object[values.size()];
    Arrays.setAll(
        texts, row -> values.isNull(row) ? null : TextFormat.print(type, values.get(row)));
    return new ObjectVector(texts);
  }

  @Override
  public void close() {
    input.close();
  }
}
