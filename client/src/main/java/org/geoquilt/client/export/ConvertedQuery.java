package org.geoquilt.client.export;

import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.data.type.Type;
import org.postgresql.jdbc.PgResultSet;

/**
 * Has the server convert the columns that a client cannot: those of boxes, whose text is rounded.
 */
final class ConvertedQuery {
  private static final String UNCHANGED = "%1$s";
  private static final String EXACT_BOX =
      "'BOX(' || ST_XMin(%1$s) || ' ' || ST_YMin(%1$s) || ',' || ST_XMax(%1$s) || ' ' || ST_YMax(%1$s) || ')'";

  private ConvertedQuery() {}

  /** Starts a query. If its columns prove to need a conversion, it starts again with that. */
  static ResultSet run(Statement statement, String sql, ExportFormat format) throws SQLException {
    ResultSet result = statement.executeQuery(sql);
    ResultSetMetaData columns = result.getMetaData();
    List<String> names = new ArrayList<>();
    List<String> items = new ArrayList<>();
    boolean converts = false;
    for (int at = 1; at <= columns.getColumnCount(); at++) {
      int type = result.unwrap(PgResultSet.class).getColumnOID(at);
      String conversion = UNCHANGED;
      if (type == Type.BOX2D.oid() && format != ExportFormat.TABLE) {
        conversion = EXACT_BOX;
      }
      converts |= !conversion.equals(UNCHANGED);
      names.add("c" + at);
      items.add(
          conversion.formatted(names.getLast())
              + " AS "
              + Quoting.name(columns.getColumnLabel(at)));
    }
    // The line ends, since the query may end in a comment.
    return converts
        ? statement.executeQuery(
            "SELECT %s FROM (%s%n) q (%s)"
                .formatted(String.join(", ", items), sql, String.join(", ", names)))
        : result;
  }
}
