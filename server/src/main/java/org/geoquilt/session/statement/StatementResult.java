package org.geoquilt.session.statement;

import java.io.InputStream;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import org.geoquilt.data.format.copy.CopyWriter;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.sql.planner.ColumnOrigin;

/** What a command gives, or still needs. The caller closes any source in it. */
public sealed interface StatementResult {
  /** The tag is PostgreSQL's, such as {@code INSERT 0 3}; empty for the empty query. */
  record Done(String tag) implements StatementResult {}

  /**
   * Rows that are not computed until they are read.
   *
   * @param binary whether the command asks for binary values, as a BINARY cursor does
   * @param tag the command tag, for a number of rows
   */
  record Rows(
      List<Column> columns,
      List<ColumnOrigin> origins,
      BatchSource source,
      boolean binary,
      LongFunction<String> tag)
      implements StatementResult {
    public Rows(
        List<Column> columns, BatchSource source, boolean binary, LongFunction<String> tag) {
      this(columns, ColumnOrigin.none(columns.size()), source, binary, tag);
    }
  }

  /** The receiver reads the client's data to its end, and returns the number of rows. */
  record CopyIn(int columnCount, boolean binary, ToLongFunction<InputStream> receiver)
      implements StatementResult {
    /** The same COPY, with a step that follows its last row. */
    public CopyIn andThen(Runnable step) {
      return new CopyIn(
          columnCount,
          binary,
          data -> {
            long rows = receiver.applyAsLong(data);
            step.run();
            return rows;
          });
    }
  }

  record CopyOut(CopyWriter writer, BatchSource source) implements StatementResult {}
}
