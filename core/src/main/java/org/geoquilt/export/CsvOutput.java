package org.geoquilt.export;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import de.siegmar.fastcsv.writer.QuoteStrategy;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import org.geoquilt.crs.SystemColumn;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.locationtech.jts.geom.Geometry;

/** CSV under a header. As in COPY, NULL is nothing and an empty string is quoted. */
public final class CsvOutput implements RowWriter {
  private final List<Column> columns;
  private final CsvWriter csv;

  /** The columns by which a load of the file would place or question its shapes. */
  private final List<SystemColumn> systems;

  public CsvOutput(List<Column> columns, OutputStream out) {
    this.columns = columns;
    systems = SystemColumn.ofShapesAmong(columns.stream().map(Column::name).toList());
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
    for (int at = 0; at < fields.length && !systems.isEmpty(); at++) {
      if (values.get(at) instanceof Geometry shape
          && isDenied(shape.getSRID(), Arrays.asList(fields))) {
        fields[at] = overruling(shape);
      }
    }
    csv.writeRecord(fields);
  }

  private boolean isDenied(int srid, List<String> row) {
    return srid != 0
        && SystemColumn.governing(systems, row).stream()
            .anyMatch(column -> column.denies(srid, row.get(column.position())));
  }

  /** Returns a form that a load believes before any column. */
  private static String overruling(Geometry shape) {
    return shape.getSRID() == Geometries.WGS_84
        ? "SRID=" + shape.getSRID() + ";" + RowWriter.text(Type.GEOMETRY, shape)
        : TextFormat.print(Type.GEOMETRY, shape);
  }

  private static String field(Type type, Object value) {
    return switch (value) {
      case null -> null;

      case Long truth when type == Type.BOOLEAN -> String.valueOf(truth != 0);
      default -> RowWriter.textWithSystem(type, value);
    };
  }

  @Override
  public void finish() throws IOException {
    csv.flush();
  }
}
