package org.geoquilt.client.load;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.geoquilt.data.format.columns.BlockColumn;
import org.geoquilt.data.format.columns.ColumnBlock;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.postgresql.copy.CopyIn;

/** Rows on their way into a table, in one COPY for as long as they fill the same columns. */
final class BlockCopy {
  /** Messages are limited in size, and a block need not end with one. */
  private static final int MESSAGE_BYTES = 1 << 18;

  private final TargetTable target;
  private final List<String[]> loose = new ArrayList<>();
  private long looseCharacters;
  private List<Column> columns;
  private CopyIn copy;
  private long taken;

  BlockCopy(TargetTable target, List<Column> columns) throws SQLException {
    this.target = target;
    begin(columns);
  }

  /** Says which columns the next rows fill. */
  void fill(List<Column> others) {
    try {
      if (!others.equals(columns)) {
        end();
        begin(others);
      }
    } catch (SQLException e) {
      throw brokenOff(e);
    }
  }

  /** Returns a block of rows, which must be some, with the text of each value. */
  static ColumnBlock ofTexts(List<String[]> rows) {
    List<BlockColumn> values = new ArrayList<>();
    for (int column = 0; column < rows.getFirst().length; column++) {
      int at = column;
      values.add(ColumnFitter.texts(rows.size(), row -> rows.get(row)[at]).values());
    }
    return new ColumnBlock(rows.size(), Collections.nCopies(values.size(), Type.UNKNOWN), values);
  }

  /** Sends a row that has the text of each value, together with later ones. */
  void add(String[] row) {
    loose.add(row);
    for (String value : row) {
      looseCharacters += value == null ? 1 : 1 + value.length();
    }
    if (loose.size() == Batch.TARGET_ROWS || looseCharacters >= MESSAGE_BYTES) {
      flush();
    }
  }

  /** Sends the bytes of a block. */
  void write(byte[] block) {
    flush();
    send(block);
  }

  private void flush() {
    if (!loose.isEmpty()) {
      send(ofTexts(loose).toBytes());
      loose.clear();
      looseCharacters = 0;
    }
  }

  private void send(byte[] block) {
    try {
      for (int from = 0; from < block.length; from += MESSAGE_BYTES) {
        copy.writeToCopy(block, from, Math.min(MESSAGE_BYTES, block.length - from));
      }
    } catch (SQLException e) {
      throw brokenOff(e);
    }
  }

  /** How many rows the gateway took. */
  long end() throws SQLException {
    flush();
    taken += copy.endCopy();
    return taken;
  }

  /** Ends the COPY without its rows, so that the transaction can be rolled back. */
  void cancel() throws SQLException {
    if (copy.isActive()) {
      copy.cancelCopy();
    }
  }

  private void begin(List<Column> filled) throws SQLException {
    columns = filled;
    copy = target.copy(filled);
  }

  private static IllegalStateException brokenOff(Exception cause) {
    return new IllegalStateException("the load broke off, and nothing was loaded", cause);
  }
}
