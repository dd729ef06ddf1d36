package org.geoquilt.client.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentMap;
import org.geoquilt.client.RowCounter;
import org.geoquilt.crs.AddedDefinitions;
import org.geoquilt.data.format.StoredValues;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.export.ExportedShapes;
import org.geoquilt.export.RowWriter;
import org.postgresql.jdbc.PgResultSet;

/**
 * The rows of one output. They are written as they come, unless Parquet needs the scale of a {@code
 * numeric} that declares none. Then they wait in a spool until every part has seen its values.
 */
final class ExportPart implements Closeable {
  private final ExportFormat format;
  private final OutputStream out;
  private final Path spoolDirectory;
  private final ConcurrentMap<Integer, DecimalRange> ranges;
  private final ExportedShapes shapes;
  private final List<Column> columns = new ArrayList<>();

  /** The numeric columns whose values decide their scale. */
  private final List<Integer> measured = new ArrayList<>();

  private AddedDefinitions added = AddedDefinitions.NONE;
  private ResultSpool spool;
  private RowWriter writer;
  private boolean hasBlankRow;

  /**
   * All parts of one export share the ranges, by column, and the shapes, so that their files have
   * one schema.
   */
  ExportPart(
      ExportFormat format,
      OutputStream out,
      Path spoolDirectory,
      ConcurrentMap<Integer, DecimalRange> ranges,
      ExportedShapes shapes) {
    this.shapes = shapes;
    this.format = format;
    this.out = out;
    this.spoolDirectory = spoolDirectory;
    this.ranges = ranges;
  }

  /** Takes the whole result, and says how many rows it has. */
  long fetch(ResultSet result, AddedDefinitions definitions, RowCounter progress)
      throws IOException, SQLException {
    added = definitions;
    describe(result);

    writer = measured.isEmpty() ? open() : null;
    spool = measured.isEmpty() ? null : new ResultSpool(spoolDirectory);
    long rows = 0;
    for (; result.next(); rows++) {
      List<String> texts = new ArrayList<>(columns.size());
      while (texts.size() < columns.size()) {
        texts.add(ExactResults.text(result, texts.size() + 1));
      }
      hasBlankRow |=
          texts.stream().allMatch(text -> text == null || (text.isBlank() && !text.isEmpty()));
      if (writer != null) {
        writer.row(values(texts));
      } else {
        measure(texts);
        spool.add(texts);
      }
      progress.row();
    }
    return rows;
  }

  /** Writes the rows that have waited. Every part must have fetched its rows. */
  void writeSpooled() throws IOException {
    if (spool != null) {
      writer = open();
      spool.replay(columns.size(), texts -> writer.row(values(texts)));
    }
  }

  /**
   * Completes the output, whose end describes the shapes. Every part must have written its rows.
   */
  void finish() throws IOException {
    writer.finish();
    out.flush();
  }

  /** Whether a load would take some row for an empty one, unless it has a {@link NullRowMark}. */
  boolean needsNullRowMark() {
    return format == ExportFormat.CSV && hasBlankRow && columns.size() > 1;
  }

  private RowWriter open() throws IOException {
    return format.open(columns, Map.copyOf(ranges), added, shapes, out);
  }

  private void measure(List<String> texts) {
    for (int at : measured) {
      if (texts.get(at) != null) {
        DecimalRange range = DecimalRange.of(new BigDecimal(texts.get(at)));
        if (!ranges.get(at).union(range).equals(ranges.get(at))) {
          ranges.merge(at, range, DecimalRange::union);
        }
      }
    }
  }

  /** A result may hold what the rules for input would refuse or change. */
  private List<Object> values(List<String> texts) {
    List<Object> values = new ArrayList<>(texts.size());
    for (String text : texts) {
      byte[] bytes = text == null ? null : text.getBytes(UTF_8);
      Type type = columns.get(values.size()).type();
      values.add(bytes == null ? null : StoredValues.parse(type, bytes, 0, bytes.length));
    }

    return values;
  }

  private void describe(ResultSet result) throws SQLException {
    ResultSetMetaData description = result.getMetaData();
    for (int at = 0; at < description.getColumnCount(); at++) {
      int oid = result.unwrap(PgResultSet.class).getColumnOID(at + 1);
      Type type =
          Arrays.stream(Type.values())
              .filter(each -> each.oid() == oid && each != Type.RECORD && each != Type.RECORD_ARRAY)
              // The text of a box is exact already, and would be rounded if it were printed again.
              .filter(each -> each != Type.BOX2D)
              .findFirst()
              .map(Type::lasting)
              .orElse(Type.TEXT);
      columns.add(new Column(description.getColumnLabel(at + 1), type));
      if (type == Type.NUMERIC && format == ExportFormat.GEOPARQUET) {
        int digits = description.getPrecision(at + 1);
        int scale = description.getScale(at + 1);
        boolean isDeclared =
            digits > 0 && digits <= DecimalRange.MAX_DIGITS && scale >= 0 && scale <= digits;
        ranges.putIfAbsent(
            at, isDeclared ? new DecimalRange(digits - scale, scale) : DecimalRange.NONE);
        if (!isDeclared) {
          measured.add(at);
        }
      }
    }
  }

  @Override
  public void close() throws IOException {
    if (spool != null) {
      spool.close();
    }
  }
}
