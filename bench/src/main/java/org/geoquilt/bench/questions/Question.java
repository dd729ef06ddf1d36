package org.geoquilt.bench.questions;

import com.google.common.base.Splitter;
import com.google.common.primitives.Doubles;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.geoquilt.bench.mix.BenchClient;

/**
 * Something that an analyst asks of Atlas's tables, at any scale.
 *
 * @param script statements that each end with a semicolon and a line break; one is a SELECT
 */
public record Question(String name, String script) {
  /** A buffer's vertices may differ from PostGIS's, so points near its rim may change sides. */
  private static final double BUFFER_TOLERANCE = 1e-3;

  private static final double FRACTION_TOLERANCE = 1e-5;

  /** Returns the rows as {@code psql -At} prints them. */
  public String ask(BenchClient client) throws SQLException {
    String withoutComments = script.replaceAll("(?m)^--.*\n", "");
    String answer = "";
    for (String statement :
        Splitter.on(";\n").trimResults().omitEmptyStrings().split(withoutComments)) {
      if (statement.startsWith("SELECT")) {
        answer = client.answer(statement);
      } else {
        client.execute(statement);
      }
    }
    return answer;
  }

  /** Whether an answer is PostGIS's, but for rounding. */
  public boolean agrees(String answer, String postgis) {
    List<String> ours = fields(answer);
    List<String> theirs = fields(postgis);
    return ours.size() == theirs.size()
        && IntStream.range(0, ours.size())
            .allMatch(field -> fieldAgrees(ours.get(field), theirs.get(field)));
  }

  private static List<String> fields(String rows) {
    return Splitter.on('|').splitToList(rows.strip().replace("\n", "|\n|"));
  }

  private boolean fieldAgrees(String ours, String theirs) {
    boolean buffers = script.contains("ST_Buffer");
    Double a = Doubles.tryParse(ours);
    Double b = Doubles.tryParse(theirs);
    if (a == null || b == null || !(buffers || ours.contains(".") || theirs.contains("."))) {
      return ours.equals(theirs);
    }
    return Math.abs(a - b) <= Math.abs(b) * (buffers ? BUFFER_TOLERANCE : FRACTION_TOLERANCE);
  }
}
