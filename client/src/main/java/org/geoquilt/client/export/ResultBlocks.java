package org.geoquilt.client.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.geoquilt.data.format.StoredValues;
import org.geoquilt.data.format.columns.ColumnBlock;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;
import org.postgresql.core.BaseStatement;
import org.postgresql.core.QueryExecutor;
import org.postgresql.jdbc.PgResultSet;

/**
 * A query's result, as encoded blocks of columns. What may be loaded again comes by COPY, and so in
 * the order of loading. A table for a person, and the lines of EXPLAIN and SHOW, are fetched as
 * text.
 */
final class ResultBlocks implements AutoCloseable {
  private static final int FETCHED_ROWS = Batch.TARGET_ROWS;

  private final List<Column> columns = new ArrayList<>();
  private final Map<Integer, DecimalRange> declaredRanges = new HashMap<>();
  private final Statement statement;
  private ResultSet text;
  private CopyOut copy;

  ResultBlocks(Connection connection) throws SQLException {
    statement = connection.createStatement();
    statement.setEscapeProcessing(false);
  }

  void start(String sql, boolean forPerson) throws SQLException {
    if (forPerson || !SingleQuery.canBeCopied(sql)) {
      statement.setFetchSize(FETCHED_ROWS);
      text = statement.executeQuery(sql);
      describe(text);
      return;
    }
    statement
        .unwrap(BaseStatement.class)
        .executeWithFlags(sql, QueryExecutor.QUERY_DESCRIBE_ONLY | QueryExecutor.QUERY_ONESHOT);
    try (ResultSet none = statement.getResultSet()) {
      if (none == null) {
        throw SingleQuery.noQuery();
      }
      describe(none);
    }
    // The line break ends any comment.
    copy =
        statement
            .getConnection()
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyOut("COPY (" + sql + "\n) TO STDOUT (FORMAT columns)");
  }

  private void describe(ResultSet result) throws SQLException {
    ResultSetMetaData description = result.getMetaData();
    for (int at = 0; at < description.getColumnCount(); at++) {
      // A box comes as its text, which is exact in a block and would be rounded if it were printed
      // again.
      Type type =
          Type.withOid(result.unwrap(PgResultSet.class).getColumnOID(at + 1))
              .filter(each -> each != Type.BOX2D)
              .map(ColumnBlock::exportedType)
              .orElse(Type.TEXT);
      columns.add(new Column(description.getColumnLabel(at + 1), type));
      if (type == Type.NUMERIC) {
        int digits = description.getPrecision(at + 1);
        int scale = description.getScale(at + 1);
        if (digits > 0 && digits <= DecimalRange.MAX_DIGITS && scale >= 0 && scale <= digits) {
          declaredRanges.put(at, new DecimalRange(digits - scale, scale));
        }
      }
    }
  }

  List<Column> columns() {
    return columns;
  }

  /** Returns, by position, the ranges of the numeric columns that declare one. */
  Map<Integer, DecimalRange> declaredRanges() {
    return declaredRanges;
  }

  /** Returns the next block's bytes, or null after the last. */
  byte[] next() throws SQLException {
    if (copy != null) {
      return copy.readFromCopy();
    }
    List<Object[]> rows = new ArrayList<>();
    while (rows.size() < FETCHED_ROWS && text.next()) {
      Object[] row = new Object[columns.size()];
      for (int at = 0; at < row.length; at++) {
        String value = text.getString(at + 1);
        byte[] bytes = value == null ? null : value.getBytes(UTF_8);
        row[at] =
            bytes == null
                ? null
                : StoredValues.parse(columns.get(at).type(), bytes, 0, bytes.length);
      }
      rows.add(row);
    }
    List<Type> types = Lists.transform(columns, Column::type);
    return rows.isEmpty() ? null : ColumnBlock.of(types, Batch.ofRows(types, rows)).toBytes();
  }

  /** Parses a block. A table may have been altered between the description and the COPY. */
  ColumnBlock parse(byte[] frame) {
    ColumnBlock block = ColumnBlock.parse(frame);
    List<Type> sent = Lists.transform(block.types(), type -> type == Type.BOX2D ? Type.TEXT : type);
    if (!sent.equals(Lists.transform(columns, Column::type))) {
      throw new IllegalStateException("the query's columns changed as it began; run it again");
    }
    return block;
  }

  /** The protocol has no way to leave a COPY TO early, so the connection is given up. */
  @Override
  public void close() throws SQLException {
    if (copy != null && copy.isActive()) {
      statement.getConnection().abort(Runnable::run);
    } else {
      statement.close();
    }
  }
}
