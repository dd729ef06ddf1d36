package org.geoquilt.session.dml;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.List;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.session.state.SessionMemory;
import org.geoquilt.session.statement.StatementResult;
import org.geoquilt.sql.planner.ColumnOrigin;

/**
 * What an INSERT, UPDATE, DELETE or MERGE tells its client.
 *
 * @param command its tag without the number of rows
 * @param columns those of RETURNING, or none
 * @param rows those of RETURNING, in flat vectors
 * @param changesByCondition whether it may change other rows if it is run on a later snapshot
 */
public record ChangeResult(
    String command,
    long count,
    List<Column> columns,
    List<ColumnOrigin> origins,
    List<Batch> rows,
    boolean changesByCondition,
    Generation target) {
  /** A table gets a new generation whenever it is truncated, rewritten or replaced. */
  public record Generation(long storage, long truncatedAt) {
    static Generation of(Table table) {
      return new Generation(table.id(), table.committed().log().floor());
    }
  }

  public String tag() {
    return command + " " + count;
  }

  /** Returns it for the protocol. The rows count against the session until they are closed. */
  public StatementResult forClient(SessionMemory memory) {
    if (columns.isEmpty()) {
      return new StatementResult.Done(tag());
    }
    String prefix = command + " ";
    return new StatementResult.Rows(
        columns, origins, memory.holding(rows), false, sent -> prefix + sent);
  }

  /**
   * Returns a hash that two results share only if a client can tell them apart by order alone. It
   * covers the generation, so that a replay spares a table that was loaded anew.
   */
  public HashCode digest() {
    List<HashCode> parts = new ArrayList<>();
    parts.add(Hashing.sha256().hashUnencodedChars(tag() + columns + target));
    for (Batch batch : rows) {
      for (int row = 0; row < batch.size(); row++) {
        Hasher hasher = Hashing.sha256().newHasher();
        for (int column = 0; column < columns.size(); column++) {
          Object value = batch.column(column).get(row);
          String text = value == null ? "" : TextFormat.print(columns.get(column).type(), value);
          hasher.putInt(value == null ? -1 : text.length()).putUnencodedChars(text);
        }
        parts.add(hasher.hash());
      }
    }
    return Hashing.combineUnordered(parts);
  }
}
