package org.geoquilt.client.export;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.geoquilt.data.format.columns.ColumnBlock;
import org.geoquilt.data.type.Column;
import org.geoquilt.export.CsvOutput;
import org.geoquilt.export.RowWriter;

/** Writes blocks in a format that has one row after another. */
final class RowByRow implements BlockWriter {
  private final List<Column> columns;
  private final RowWriter writer;
  private boolean hasBlankRow;

  RowByRow(List<Column> columns, RowWriter writer) {
    this.columns = columns;
    this.writer = writer;
  }

  @Override
  public void write(ColumnBlock block) throws IOException {
    for (int row = 0; row < block.rows(); row++) {
      List<Object> values = new ArrayList<>(columns.size());
      boolean isBlank = true;
      for (int at = 0; at < columns.size(); at++) {
        Object value = BlockValues.get(columns.get(at).type(), block.columns().get(at), row);
        isBlank &=
            value == null || (value instanceof String text && text.isBlank() && !text.isEmpty());
        values.add(value);
      }
      hasBlankRow |= isBlank;
      writer.row(values);
    }
  }

  @Override
  public void finish() throws IOException {
    writer.finish();
  }

  @Override
  public boolean needsNullRowMark() {
    return writer instanceof CsvOutput && hasBlankRow && columns.size() > 1;
  }
}
