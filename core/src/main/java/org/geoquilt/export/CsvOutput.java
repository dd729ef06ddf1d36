package org.geoquilt.export;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import de.siegmar.fastcsv.writer.QuoteStrategy;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;

/** CSV under a header. As in COPY, NULL is nothing and an empty string is quoted. */
public final class CsvOutput implements RowWriter {
  private final List<Column> columns;
  private final CsvWriter csv;

  public CsvOutput(List<Column> columns, OutputStream out) {
    this.columns = columns;
    csv =
        CsvWriter.builder()
            .lineDelimiter(LineDelimiter.LF)
            .quoteStrategy(new AsInCopy())
            .build(out)
            .writeRecord(columns.stream().map(Column::name).toList());
  }

  private static final class AsInCopy implements QuoteStrategy {
    @Override
    public boolean quoteEmpty(int line, int field) {
      return true;
    }

    /** Alone on its line, that value would end the data. */
    @Override
    public boolean quoteValue(int line, int field, String value) {
      return field == 0 && value.equals("\\.");
    }
  }

  @Override
  public void row(List<Object> values) {
    String[] fields = new String[values.size()];
    Arrays.setAll(fields, at -> field(columns.get(at).type(), values.get(at)));
    csv.writeRecord(fields);
  }

  private static String field(Type type, Object value) {
    return switch (value) {
      case null -> null;
      case String written when type.isSpatial() -> written;
      case Long truth when type == Type.BOOLEAN -> String.valueOf(truth != 0);
      default -> RowWriter.textWithSystem(type, value);
    };
  }

  @Override
  public void finish() throws IOException {
    csv.flush();
  }
}
