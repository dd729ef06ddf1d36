package org.geoquilt.peers;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/**
 * Has PostGIS evaluate many expressions in one round trip. Each is planned on its own, so that an
 * error ends only that one, and no answer comes from a shape that an earlier call has prepared.
 */
final class PostgisOracle {
  private static final String ATTEMPT =
      """
      SET client_min_messages = error;
      CREATE OR REPLACE FUNCTION pg_temp.attempt(expression text, OUT state text, OUT answer text) AS $$
      DECLARE
        result record;
      BEGIN
        EXECUTE 'SELECT ' || expression || ' AS value' INTO result;
        answer := CASE WHEN num_nulls(result.value) = 1 THEN 'NULL' ELSE concat(result.value) END;
      EXCEPTION WHEN OTHERS THEN
        state := SQLSTATE;
        answer := SQLERRM;
      END $$ LANGUAGE plpgsql
      """;

  private PostgisOracle() {}

  /** The expressions have one type. The function is defined anew, since it keeps to the first. */
  static List<Answer> answers(Connection connection, List<String> expressions) throws SQLException {
    try (Statement setup = connection.createStatement()) {
      setup.execute(ATTEMPT);
    }
    try (PreparedStatement query =
        connection.prepareStatement(
            "SELECT state, answer FROM unnest(?) AS e, pg_temp.attempt(e)")) {
      query.setArray(1, connection.createArrayOf("text", expressions.toArray()));
      List<Answer> answers = new ArrayList<>();
      try (ResultSet rows = query.executeQuery()) {
        while (rows.next()) {
          answers.add(new Answer(rows.getString(1), "", rows.getString(2)));
        }
      }
      return answers;
    }
  }
}
