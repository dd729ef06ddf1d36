package org.geoquilt.data.format.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.geoquilt.data.format.columns.ColumnBlock;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/** Reads the data of one COPY FROM as batches of valid rows. */
public final class CopyReader {

  private static final int QUOTED_BYTES = 100;

  private final String table;
  private final CopyOptions options;
  private final List<Column> tableColumns;
  private final List<Integer> positions;
  private final List<Column> columns;
  private final boolean[] forceNull;
  private final boolean[] forceNotNull;
  private final CopyFormat format;

  /** Checks the statement against the table, before the client is asked for any data. */
  public CopyReader(
      String table, List<Column> tableColumns, List<String> named, CopyOptions options) {
    this.table = table;
    this.options = options;
    this.format = CopyFormat.of(options);
    this.tableColumns = List.copyOf(tableColumns);
    this.positions = Column.positions(tableColumns, named.isEmpty() ? List.of("*") : named);
    if (Set.copyOf(positions).size() < positions.size()) {
      throw new SqlException(SqlState.DUPLICATE_COLUMN, "a column is specified more than once");
    }
    this.columns = positions.stream().map(tableColumns::get).toList();

    this.forceNull = CopyFormat.mark(columns, options.forceNull());
    this.forceNotNull = CopyFormat.mark(columns, options.forceNotNull());
  }

  public boolean isBinary() {
    return options.isBinary();
  }

  /** How many fields each line has. */
  public int columnCount() {
    return columns.size();
  }

  /**
   * Returns batches with all the table's columns. Those that the statement leaves out are NULL.
   *
   * @param parsers parses full batches of text, on any threads
   */
  public BatchSource read(InputStream input, Executor parsers) {
    if (options.isColumns()) {
      return new CopyPipeline(new BlockCutter(this, input), parsers);
    } else if (isBinary()) {
      return readBinary(new BinaryRowReader(input));
    }
    return new CopyPipeline(new LineCutter(this, new CopyLines(input, options).reader()), parsers);
  }

  private BatchSource readBinary(BinaryRowReader input) {
    return () -> {
      try {
        return readBinaryBatch(input);
      } catch (IOException failure) {
        throw CopyLines.explain(failure);
      } catch (SqlException error) {
        throw located(error, input.rowNumber());
      }
    };
  }

  private Batch readBinaryBatch(BinaryRowReader input) throws IOException {
    int mostRows = Batch.targetRows(columnCount());
    ColumnParser[] parsers = newParsers(mostRows);
    int rows = 0;
    for (long bytes = 0; rows < mostRows && bytes < LineBatch.FULL_BYTES; rows++) {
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
    return rows == 0 ? null : assemble(parsers, rows);
  }

  /** Moves to the next line of data, and returns whether there is one. */
  boolean advance(LineReader lines) {
    try {
      return (lines.number() > 0 || !options.header() || skipHeader(lines)) && lines.advance();
    } catch (IOException failure) {
      throw CopyLines.explain(failure);
    } catch (SqlException error) {
      throw located(error, lines.number());
    }
  }

  /** Its fields are read, so that an end-of-data mark among them is not overlooked. */
  private boolean skipHeader(LineReader lines) throws IOException {
    if (!lines.advance()) {
      return false;
    }
    CopyFields fields = new CopyFields(format);
    fields.reset(lines.bytes(), lines.start(), lines.start() + lines.length());
    while (fields.hasNext()) {
      fields.advance();
    }
    return true;
  }

  /** Any number of threads may call this at once. */
  Batch parse(LineBatch lines) {
    ColumnParser[] parsers = newParsers(lines.size());
    CopyFields fields = new CopyFields(format);
    for (int row = 0; row < lines.size(); row++) {
      try {
        readRow(lines, row, fields, parsers);
      } catch (SqlException error) {
        throw located(error, lines.number(row));
      }
    }
    return assemble(parsers, lines.size());
  }

  /** The same for a block, whose rows count as the lines after so many. */
  Batch parse(ColumnBlock block, long linesBefore) {
    if (block.columns().size() != columns.size()) {
      throw BinaryRowReader.malformed(
          "row field count is " + block.columns().size() + ", expected " + columns.size());
    }
    List<Vector> fields = new ArrayList<>();
    for (Column column : columns) {
      BlockParser parser = new BlockParser(column, options.isBackup());
      int field = fields.size();
      try {
        fields.add(parser.parse(block.types().get(field), block.columns().get(field)));
      } catch (SqlException error) {
        throw error.within(where(linesBefore + parser.row() + 1) + ", column " + column.name());
      }
    }
    return assemble(fields, block.rows());
  }

  private ColumnParser[] newParsers(int rows) {
    boolean stored = options.isBackup();
    return columns.stream()
        .map(column -> new ColumnParser(column, stored, rows))
        .toArray(ColumnParser[]::new);
  }

  private void readRow(LineBatch lines, int row, CopyFields fields, ColumnParser[] parsers) {
    fields.reset(lines.bytes(), lines.start(row), lines.end(row));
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
          parser.parse(row, lines.bytes(), fields.start(), fields.end());
        }
      } catch (SqlException error) {
        String column = ", column " + parser.column().name();
        throw error.within(where(lines.number(row)) + column + quoteField(lines, fields));
      }
    }
    // A row without columns is an empty line.
    if (fields.hasNext() && (parsers.length > 0 || lines.end(row) > lines.start(row))) {
      throw new SqlException(SqlState.BAD_COPY_FORMAT, "extra data after last expected column");
    }
  }

  private Batch assemble(ColumnParser[] parsers, int rows) {
    return assemble(Arrays.stream(parsers).map(parser -> parser.finish(rows)).toList(), rows);
  }

  private Batch assemble(List<Vector> fields, int rows) {
    Vector[] vectors = new Vector[tableColumns.size()];
    for (int field = 0; field < fields.size(); field++) {
      vectors[positions.get(field)] = fields.get(field);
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

  SqlException located(SqlException error, long line) {
    return error.context() == null ? error.within(where(line)) : error;
  }

  private String where(long line) {
    return "COPY " + table + ", line " + line;
  }

  private static String quoteField(LineBatch lines, CopyFields fields) {
    int length = fields.end() - fields.start();
    String text = new String(lines.bytes(), fields.start(), Math.min(length, QUOTED_BYTES), UTF_8);
    return ": \"" + text + (length > QUOTED_BYTES ? "...\"" : "\"");
  }
}
