package org.geoquilt.client.export;

import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.geoquilt.client.TextResults;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.data.type.Type;
import org.postgresql.jdbc.PgResultSet;

/**
 * Has the server convert the columns that a client cannot: a box, whose text is rounded, and shapes
 * in a reference system that a user has added.
 */
final class ConvertedQuery {
  private static final String UNCHANGED = "%1$s";
  private static final String EXACT_BOX =
      "'BOX(' || ST_XMin(%1$s) || ' ' || ST_YMin(%1$s) || ',' || ST_XMax(%1$s) || ' ' || ST_YMax(%1$s) || ')'";
  private static final String IN_DEGREES =
      "CASE WHEN ST_SRID(%1$s) = 0 THEN %1$s ELSE ST_Transform(%1$s, 4326) END";

  /** Until a system is added, {@code spatial_ref_sys} is a view. */
  private static final String ADDED_SYSTEMS =
      "SELECT 1 FROM pg_tables WHERE schemaname = 'public' AND tablename = 'spatial_ref_sys'";

  /** Such a query cannot be a subquery, so only the client can transform its shapes. */
  private static final Pattern RECURSIVE = Pattern.compile("(?i)\\bwith\\s+recursive\\b");

  private ConvertedQuery() {}

  /** Starts a query. If its columns prove to need a conversion, it starts again with that. */
  static ResultSet run(Statement statement, String sql, ExportFormat format) throws SQLException {
    boolean transforms =
        (format == ExportFormat.GEOJSON || format == ExportFormat.GEOPARQUET)
            && !RECURSIVE.matcher(sql).find()
            && !TextResults.rows(statement.getConnection(), ADDED_SYSTEMS).isEmpty();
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
      } else if (type == Type.GEOMETRY.oid() && transforms) {
        conversion = IN_DEGREES;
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
