package org.geoquilt.peers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;

/**
 * A file of SQL to compare with PostGIS, one case a line; an indented line continues the last.
 *
 * <pre>
 * $name := first ;; second    samples; each use of $name in a case is tried with every one
 * abs($name)                 must agree byte for byte, in its types too, or fail alike
 * ~0.01 sin($name)           numbers may differ by this much, or by one part in a billion
 * </pre>
 */
public final class Corpus {
  private static final Pattern DEFINITION = Pattern.compile("\\$(\\w+) := (.*)");
  private static final Pattern TOLERANCE = Pattern.compile("~([\\d.e-]+) (.*)");
  private static final Pattern USE = Pattern.compile("\\$([a-z]\\w*)");
  private static final int SHOWN_DIFFERENCES = 4;

  /** One line of the file, with all the queries that it stands for. */
  public record Case(String line, Double tolerance, List<String> queries) {
    void compare(Connection geoquilt, Connection postgis) {
      List<String> differences = new ArrayList<>();
      int answered = 0;
      for (String query : queries) {
        Answer expected = Answer.of(postgis, query);
        Answer actual = Answer.of(geoquilt, query);
        answered += expected.state() == null && !expected.text().isEmpty() ? 1 : 0;
        if (!actual.agreesWith(expected, tolerance)) {
          differences.add(query + "\n" + actual.contrast(expected, tolerance));
        }
      }
      if (!differences.isEmpty()) {
        List<String> shown =
            differences.subList(0, Math.min(SHOWN_DIFFERENCES, differences.size()));
        throw new AssertionError(
            "%d of %d differ:%n%s"
                .formatted(differences.size(), queries.size(), String.join("\n", shown)));
      }
      assertThat(answered).as("queries of %s that give any row", line).isPositive();
    }
  }

  private Corpus() {}

  /** A test for each case of a resource, between the servers at two JDBC addresses. */
  static Stream<DynamicTest> tests(String name, String geoquilt, String postgis)
      throws IOException {
    return DynamicTest.stream(
        read(name).stream(),
        Case::line,
        each -> {
          try (Connection ours = DriverManager.getConnection(geoquilt);
              Connection theirs = DriverManager.getConnection(postgis)) {
            each.compare(ours, theirs);
          }
        });
  }

  /** The cases of a resource. One that is no whole query is an expression to select. */
  public static List<Case> read(String name) throws IOException {
    String text = Resources.toString(Resources.getResource(Corpus.class, name), UTF_8);
    Map<String, List<String>> samples = new HashMap<>();
    List<Case> cases = new ArrayList<>();
    for (String line : text.replaceAll("\n +", " ").lines().toList()) {
      Matcher definition = DEFINITION.matcher(line);
      Matcher tolerance = TOLERANCE.matcher(line);
      if (definition.matches()) {
        samples.put(
            definition.group(1),
            Splitter.on(" ;; ")
                .splitToStream(definition.group(2))
                .flatMap(each -> expand(each, samples))
                .toList());
      } else if (!line.isBlank() && !line.startsWith("--")) {
        String sql = tolerance.matches() ? tolerance.group(2) : line;
        String query = sql.startsWith("SELECT ") || sql.startsWith("WITH ") ? sql : "SELECT " + sql;
        cases.add(
            new Case(
                line,
                tolerance.matches() ? Double.valueOf(tolerance.group(1)) : null,
                expand(query, samples).toList()));
      }
    }
    return cases;
  }

  private static Stream<String> expand(String text, Map<String, List<String>> samples) {
    Matcher use = USE.matcher(text);
    if (!use.find()) {
      return Stream.of(text);
    }
    return Objects.requireNonNull(samples.get(use.group(1)), use.group()).stream()
        .flatMap(
            sample ->
                expand(
                    text.substring(0, use.start()) + sample + text.substring(use.end()), samples));
  }
}
