package org.geoquilt.expression.function.text.regex;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.error.SqlException;
import org.geoquilt.peers.Postgis;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Every match and every group of random patterns. {@code -Dpatterns=N} tries more. */
@Tag("peers")
class RegexAgainstPostgisTest {
  private static final int PATTERNS = Integer.getInteger("patterns", 5000);
  private static final String TOO_COMPLEX = "too complex";
  private static Postgis postgis;

  private final Random random = new Random(13);

  @BeforeAll
  static void start() throws SQLException {
    postgis = new Postgis();
  }

  @AfterAll
  static void stop() {
    postgis.close();
  }

  @Test
  void matchesAreDividedAsInPostgreSql() throws SQLException {
    compare(() -> alternation(2), "a a a b b c é _ 𝔘 - \n");
  }

  @Test
  void syntaxIsReadAsInPostgreSql() throws SQLException {
    String tokens =
        "a B é 1 0 8 , - - ^ $ . * + ? { } {1 {1,2} ( ) (?: (?i) (?x) (?n) (?# | [ [ ] ] [^ \\ \\"
            + " [:alpha:] [:upper:] [:punct:] [.a.] [=a=] d W s x41 u00e9 b c m y Z # \t ***=";
    compare(() -> some(7, () -> any(tokens)), "a A b B é É 1 0 , - ] [ ^ { # \\ \t \n");
  }

  private void compare(Supplier<String> patterns, String alphabet) throws SQLException {
    List<String> differences = new ArrayList<>();
    try (Connection connection = postgis.connect();
        PreparedStatement query = connection.prepareStatement("SELECT regexp_matches(?, ?, ?)")) {
      for (int i = 0; i < PATTERNS; i++) {
        String pattern = patterns.get();
        String text = some(10, () -> any(alphabet));
        String flags = any("c c c c i n w x");
        String ours = ours(text, pattern, flags);
        String theirs = theirs(query, text, pattern, "g" + flags);
        if (!ours.equals(theirs) && !ours.equals("0A000") && !theirs.equals(TOO_COMPLEX)) {
          differences.add(
              "'%s' ~ '%s' (%s): %s, not %s".formatted(text, pattern, flags, ours, theirs));
        }
      }
    }
    assertThat(differences).isEmpty();
  }

  private static String ours(String text, String pattern, String flags) {
    try {
      return RegexTest.matches(text, pattern, flags);
    } catch (SqlException e) {
      return e.state().code();
    }
  }

  private static String theirs(PreparedStatement query, String... arguments) {
    try {
      for (int i = 0; i < arguments.length; i++) {
        query.setString(i + 1, arguments[i]);
      }
      StringBuilder matches = new StringBuilder();
      try (ResultSet rows = query.executeQuery()) {
        while (rows.next()) {
          matches.append(Arrays.toString((Object[]) rows.getArray(1).getArray()));
        }
      }
      return matches.toString();
    } catch (SQLException e) {
      return e.getMessage().contains(TOO_COMPLEX) ? TOO_COMPLEX : e.getSQLState();
    }
  }

  private String alternation(int depth) {
    String branch = some(4, () -> piece(depth));
    return random.nextInt(4) == 0 ? branch + "|" + alternation(depth) : branch;
  }

  private String piece(int depth) {
    if (random.nextInt(12) == 0) {
      return any("^ $ \\m \\M \\y \\Y");
    }
    String atom =
        depth > 0 && random.nextInt(5) < 2
            ? any("( ( (?:") + alternation(depth - 1) + ")"
            : any("a a b . . \\w \\W [ab] [^a]");
    return random.nextBoolean()
        ? atom
        : atom + any("* * + ? *? *? +? ?? {2} {0} {1}? {1,1}? {0,2} {0,3}? {1,3} {2,}?");
  }

  private String some(int most, Supplier<String> parts) {
    return Stream.generate(parts).limit(random.nextInt(most + 1)).collect(Collectors.joining());
  }

  private String any(String choices) {
    String[] all = choices.split(" ", -1);
    return all[random.nextInt(all.length)];
  }
}
