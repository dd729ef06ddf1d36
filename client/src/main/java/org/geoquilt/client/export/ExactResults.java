package org.geoquilt.client.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Set;
import org.geoquilt.data.type.Type;
import org.postgresql.PGStatement;
import org.postgresql.core.BaseConnection;
import org.postgresql.jdbc.PgResultSet;

/**
 * Fetches a result as text that keeps every digit. The usual text of a box is rounded, so boxes
 * come in their binary form, which is their exact text.
 */
final class ExactResults {
  /**
   * With this threshold the driver learns a result's types first, and so can choose their forms.
   */
  private static final int DESCRIBE_FIRST = -1;

  private ExactResults() {}

  /**
   * Starts a query. If it proves to have boxes, it starts again, unless a person is to read them.
   */
  static ResultSet run(Statement statement, String sql, ExportFormat format) throws SQLException {
    ResultSet result = statement.executeQuery(sql);
    for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
      if (isBox(result, column) && format != ExportFormat.TABLE) {
        statement
            .getConnection()
            .unwrap(BaseConnection.class)
            .getQueryExecutor()
            .setBinaryReceiveOids(Set.of(Type.BOX2D.oid()));
        statement.unwrap(PGStatement.class).setPrepareThreshold(DESCRIBE_FIRST);
        return statement.executeQuery(sql);
      }
    }
    return result;
  }

  /** Columns are counted from 1. */
  static String text(ResultSet result, int column) throws SQLException {
    byte[] box = isBox(result, column) ? result.getBytes(column) : null;
    return box == null ? result.getString(column) : new String(box, UTF_8);
  }

  private static boolean isBox(ResultSet result, int column) throws SQLException {
    return result.unwrap(PgResultSet.class).getColumnOID(column) == Type.BOX2D.oid();
  }
}
