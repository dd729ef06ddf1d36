package org.geoquilt.session.dml;

import java.util.List;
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
 * @param isOutdated whether others have changed its rows since it read them, so that it must
 *     restart
 */
public record ChangeResult(
    String command,
    long count,
    List<Column> columns,
    List<ColumnOrigin> origins,
    List<Batch> rows,
    boolean isOutdated) {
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
}
