package org.geoquilt.data.format.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/** Reads the data of one COPY FROM as batches of valid rows. */
public final class CopyReader {
  /** A batch ends early once its text is this long, so that large shapes cannot fill the heap. */
  private static final int BATCH_BYTES = 1 << 22;

  private static final int QUOTED_BYTES = 100;

  private final String table;
  private final CopyOptions options;
  private final List<Column> tableColumns;
  private final List<Integer> positions;
  private final ColumnParser[] parsers;
  private final boolean[] forceNull;
  private final boolean[] forceNotNull;
  private final CopyFields fields;

  /** Checks the statement against the table, before the client is asked for any data. */
  public CopyReader(
      String table, List<Column> tableColumns, List<String> named, CopyOptions options) {
    this.table = table;
    this.options = options;
    CopyFormat format = CopyFormat.of(options);
    this.tableColumns = List.copyOf(tableColumns);
    this.positions = Column.positions(tableColumns, named.isEmpty() ? List.of("*") : named);
    if (Set.copyOf(positions).size() < positions.size()) {
      throw new SqlException(SqlState.DUPLICATE_COLUMN, "a column is specified more than once");
    }
    List<Column> columns = positions.stream().map(tableColumns::get).toList();
    boolean stored = options.format() == CopyOptions.Format.BACKUP;
    this.parsers =
        columns.stream()
            .map(column -> new ColumnParser(column, stored))
            .toArray(ColumnParser[]::new);
    this.forceNull = CopyFormat.mark(columns, options.forceNull());
    this.forceNotNull = CopyFormat.mark(columns, options.forceNotNull());
    this.fields = new CopyFields(format);
  }

  public boolean isBinary() {
    return options.isBinary();
  }

  /** How many fields each line has. */
  public int columnCount() {
    return parsers.length;
  }

  /** Batches with all the table's columns. Those that the statement leaves out are NULL. */
  public BatchSource read(InputStream input) {
    if (isBinary()) {
      return readBinary(new BinaryRowReader(input));
    }
    LineReader lines = new CopyLines(input, options).reader();
    return () -> {
      try {
        return readBatch(lines);
      } catch (IOException failure) {
        throw CopyLines.explain(failure);
      } catch (SqlException error) {
        throw error.context() == null ? error.within(where(lines.number())) : error;
      }
    };
  }

  private BatchSource readBinary(BinaryRowReader input) {
    return () -> {
      try {
        return readBinaryBatch(input);
      } catch (IOException failure) {
        throw CopyLines.explain(failure);
      } catch (SqlException error) {
        throw error.context() == null ? error.within(where(input.rowNumber())) : error;
      }
    };
  }

  private Batch readBinaryBatch(BinaryRowReader input) throws IOException {
    int rows = 0;
    for (long bytes = 0; rows < Batch.TARGET_ROWS && bytes < BATCH_BYTES; rows++) {
      int count = input.nextRow();
      if (count == BinaryRowReader.NONE) {
        break;
      } else if (count != parsers.length) {
        throw BinaryRowReader.malformed(
            "row field count is " + count + ", expected " + parsers.length);
      }
      for (ColumnParser parser : parsers) {
        try {
          if (input.nextField()) {
            parser.decode(rows, input.bytes(), input.start(), input.end());
            bytes += input.end() - input.start();
          } else {
            parser.setNull(rows);
          }
        } catch (SqlException error) {
          throw error.within(where(input.rowNumber()) + ", column " + parser.column().name());
        }
      }
    }
    return rows == 0 ? null : assemble(rows);
  }

  private Batch readBatch(LineReader lines) throws IOException {
    if (lines.number() == 0 && options.header() && !skipHeader(lines)) {
      return null;
    }
    int rows = 0;
    for (long bytes = 0; rows < Batch.TARGET_ROWS && bytes < BATCH_BYTES && lines.advance(); ) {
      bytes += lines.end() - lines.start();
      readRow(lines, rows++);
    }
    return rows == 0 ? null : assemble(rows);
  }

  /** Its fields are read, so that an end-of-data mark among them is not overlooked. */
  private boolean skipHeader(LineReader lines) throws IOException {
    if (!lines.advance()) {
      return false;
    }
    fields.reset(lines);
    while (fields.hasNext()) {
      fields.advance();
    }
    return true;
  }

  private void readRow(LineReader line, int row) {
    fields.reset(line);
    for (int field = 0; field < parsers.length; field++) {
      ColumnParser parser = parsers[field];
      if (!fields.hasNext()) {
        throw new SqlException(
            SqlState.BAD_COPY_FORMAT, "missing data for column \"" + parser.column().name() + "\"");
      }
      fields.advance();
      try {
        if (fields.isNullMarker() && (fields.quoted() ? forceNull[field] : !forceNotNull[field])) {
          parser.setNull(row);
        } else {
          parser.parse(row, line.bytes(), fields.start(), fields.end());
        }
      } catch (SqlException error) {
        throw error.within(
            where(line.number()) + ", column " + parser.column().name() + quoteField(line));
      }
    }
    // A row without columns is an empty line.
    if (fields.hasNext() && (parsers.length > 0 || line.end() > line.start())) {
      throw new SqlException(SqlState.BAD_COPY_FORMAT, "extra data after last expected column");
    }
  }

  private Batch assemble(int rows) {
    Vector[] vectors = new Vector[tableColumns.size()];
    for (int field = 0; field < parsers.length; field++) {
      vectors[positions.get(field)] = parsers[field].take(rows);
    }
    for (int column = 0; column < vectors.length; column++) {
      if (vectors[column] == null) {
        vectors[column] = Vector.of(tableColumns.get(column).type(), new Object[rows]);
      }
    }
    return new Batch(rows, Arrays.asList(vectors));
  }

  /** The table's columns that the statement leaves out. */
  public List<Integer> omitted() {
    return IntStream.range(0, tableColumns.size())
        .filter(column -> !positions.contains(column))
        .boxed()
        .toList();
  }

  private String where(long line) {
    return "COPY " + table + ", line " + line;
  }

  private String quoteField(LineReader line) {
    int length = fields.end() - fields.start();
    String text = new String(line.bytes(), fields.start(), Math.min(length, QUOTED_BYTES), UTF_8);
    return ": \"" + text + (length > QUOTED_BYTES ? "...\"" : "\"");
  }
}
