package org.geoquilt.peers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.DateOrder;
import org.geoquilt.data.type.SessionZone;
import org.geoquilt.data.type.TimeSettings;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.session.SqlClient;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Reads thousands of spellings of dates in each order, and compares values and SQLSTATEs. */
@Tag("peers")
class DateStyleAgainstPostgisTest {
  private static final List<String> WORDS =
      List.of("0", "2", "03", "13", "31", "70", "004", "1999", "Feb", "SEPTEMBER", "foo");
  private static final List<String> LAYOUTS =
      List.of("%s-%s-%s", "%s/%s/%s", "%s.%s.%s", "%s %s %s", "%s %s, %s");
  private static final List<String> OTHERS =
      List.of(
          "990108",
          "19990108",
          "1999.008",
          "99-008",
          "1999-366",
          "1999-400",
          "08Jan99",
          "8Jan1999",
          "Friday, January 8, 1999",
          "Fri 01/02/03",
          "Sept 8 99",
          "1/2-2003",
          "2003-1/2",
          "1/2",
          "1/2/3/4",
          " 1/2/3 ");
  private static final List<String> TIMES = List.of("", " 4:05", ", 04:05:06.7 pm", " 04:05+02");

  @Test
  void testSpellingsMeanTheSame() throws SQLException {
    List<String> differences = new ArrayList<>();
    try (Postgis postgis = new Postgis();
        SqlClient reference = new SqlClient(postgis.connect())) {
      for (DateOrder order : DateOrder.values()) {
        reference.run("SET DateStyle = " + order);
        TimeSettings settings = new TimeSettings(TimeSettings.DEFAULT.zone(), order);
        List<String> spellings = spellings();
        for (int i = 0; i < spellings.size(); i++) {
          Type type = List.of(Type.DATE, Type.TIMESTAMP, Type.TIMESTAMPTZ).get(i % 3);
          String text = spellings.get(i);
          String expected = read(reference, type, text);
          String actual = SessionZone.during(settings, () -> read(type, text));
          if (!actual.equals(expected)) {
            differences.add(
                "%s %s '%s': %s, not %s".formatted(order, type, text, actual, expected));
          }
        }
      }
    }
    assertThat(differences).isEmpty();
  }

  private static List<String> spellings() {
    List<String> spellings = new ArrayList<>();
    for (List<String> words : Lists.cartesianProduct(WORDS, WORDS, WORDS)) {
      for (String layout : LAYOUTS) {
        spellings.add(layout.formatted(words.toArray()) + TIMES.get(spellings.size() % 7 % 4));
      }
    }
    OTHERS.forEach(date -> TIMES.forEach(time -> spellings.add(date + time)));
    spellings.addAll(List.of("1/2/3 BC", "1/2/3 4:05 BC", "Feb 2 99 BC", "990108 BC"));
    // PostgreSQL takes "1999 004 1999" for a day of the year at 19:99, and Geoquilt refuses it.
    spellings.removeIf(text -> text.matches("\\d+ 004,? 1999.*"));
    return spellings;
  }

  private static String read(SqlClient reference, Type type, String text) {
    try {
      return reference.run("SELECT '%s'::%s::text".formatted(text, type.sqlName())).getFirst();
    } catch (SQLException e) {
      return refusal(e.getSQLState());
    }
  }

  private static String read(Type type, String text) {
    try {
      return TextFormat.print(type, TextFormat.parse(type, text));
    } catch (SqlException e) {
      return refusal(e.state().code());
    }
  }

  /** PostgreSQL takes a word that it does not know for a time zone, and then says 22023. */
  private static String refusal(String state) {
    return state.equals("22023") ? "22007" : state;
  }
}
