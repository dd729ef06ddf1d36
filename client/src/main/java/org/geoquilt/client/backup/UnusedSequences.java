package org.geoquilt.client.backup;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.geoquilt.client.TextResults;
import org.geoquilt.data.format.ListedName;
import org.geoquilt.data.format.Quoting;

/**
 * Mends the sequences of a restored snapshot. Release 0.3 saved those of tables that had since been
 * dropped as if they were unused, so they would give their rows' numbers again.
 */
final class UnusedSequences {
  private static final String OWNED =
      """
      SELECT quote_ident(attname), pg_get_serial_sequence(%1$s, attname) FROM pg_attribute
      WHERE attrelid = %1$s::regclass AND atttypid IN ('int2'::regtype, 'int4'::regtype, 'int8'::regtype)
        AND attnum > 0 AND pg_get_serial_sequence(%1$s, attname) IS NOT NULL""";

  private static final String UNUSED =
      "SELECT 1 FROM %s, pg_sequence WHERE seqrelid = %s::regclass AND last_value = seqstart AND NOT is_called";

  private static final String FURTHEST =
      """
      SELECT CASE WHEN min(seqincrement) > 0 THEN max(n) ELSE min(n) END FROM (SELECT %1$s AS n FROM %2$s) t, pg_sequence
      WHERE seqrelid = %3$s::regclass AND n BETWEEN seqmin AND seqmax
        AND CASE WHEN seqincrement > 0 THEN n >= seqstart ELSE n <= seqstart END
      HAVING count(*) > 0""";

  private UnusedSequences() {}

  /**
   * Moves each sequence of these tables that still stands at its start past its column's values.
   */
  static void movePastRows(Connection connection, List<String> tables) throws SQLException {
    for (String listed : tables) {
      String table = ListedName.parse(listed).sql();
      for (List<String> owned :
          TextResults.rows(connection, OWNED.formatted(Quoting.literal(table)))) {
        String sequence = Quoting.literal(owned.getLast());
        if (!TextResults.values(connection, UNUSED.formatted(owned.getLast(), sequence))
            .isEmpty()) {
          for (String last :
              TextResults.values(
                  connection, FURTHEST.formatted(owned.getFirst(), table, sequence))) {
            TextResults.values(connection, "SELECT setval(%s, %s)".formatted(sequence, last));
          }
        }
      }
    }
  }
}
