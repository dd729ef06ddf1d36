package org.geoquilt.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.geoquilt.TestSize;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A seeded test of noninterference. Two clusters differ only in what is hidden from a user: rows,
 * values, places and the past. Whatever that user does must give the same rows in the same order,
 * and the same errors, notices, plans and replies of the console. The property {@code seed} draws
 * other statements. See journal/one-barrier.md.
 */
@Tag("slow")
class TwinDatabasesTest {
  private static final long SEED = Long.getLong("seed", 75);
  private static final int VISIBLE_ROWS = 2000;

  private static final List<TwinDatabase.Secret> SECRETS =
      List.of(
          new TwinDatabase.Secret("eagle owl", 1, 31.2537, 37.5081),
          new TwinDatabase.Secret("eaglet", 3, 52.7637, 26.0181));

  private static TwinDatabase one;
  private static TwinDatabase other;

  @BeforeAll
  static void start() throws SQLException, IOException {
    one = new TwinDatabase(SECRETS.getFirst(), VISIBLE_ROWS);
    other = new TwinDatabase(SECRETS.getLast(), VISIBLE_ROWS);
    for (TwinDatabase twin : List.of(one, other)) {
      String tables =
          """
          CREATE TEMP TABLE own (id int, geom geometry(Polygon, 4326)); CREATE TEMP TABLE trapped (LIKE own); CREATE TEMP TABLE holed (LIKE own);
          ALTER TABLE trapped ENABLE ROW LEVEL SECURITY; ALTER TABLE trapped FORCE ROW LEVEL SECURITY;
          CREATE POLICY p ON trapped USING (1 / (id - id) = 0) WITH CHECK (true)""";
      assertThat(twin.observe("ann", tables)).isEqualTo("[]");
    }
  }

  @AfterAll
  static void stop() throws SQLException {
    one.close();
    other.close();
  }

  @Test
  void testTwinsDifferOnlyForAnAdministrator() throws IOException {
    for (String relation : TwinDatabase.relations()) {
      String sql = "SELECT id, name, geom FROM " + relation + " ORDER BY id";
      assertThat(one.observe("ann", sql))
          .startsWith(relation.startsWith("denied") ? "[]" : "[1|1|")
          .isEqualTo(other.observe("ann", sql));
    }
    String sql = "SELECT max(name) FROM flag_points";
    assertThat(one.observe("administrator", sql)).isNotEqualTo(other.observe("administrator", sql));
  }

  static Stream<String> families() {
    return ProbingStatements.FAMILIES.keySet().stream().sorted();
  }

  @ParameterizedTest
  @MethodSource("families")
  void testRandomStatementsTellNothing(String family) throws IOException {
    ProbingStatements statements =
        new ProbingStatements(new Random(SEED + family.hashCode()), SECRETS);
    List<String> leaks = new ArrayList<>();
    List<String> templates = ProbingStatements.FAMILIES.get(family).lines().toList();
    for (int round = 0; round < TestSize.briefOrFull(1, 5) * templates.size(); round++) {
      for (String sql : statements.draw(templates.get(round % templates.size()))) {
        String seen = one.observe("ann", sql);
        String seenInOther = other.observe("ann", sql);
        // A mistake in a template would otherwise pass as equal errors.
        assertThat(seen).as(sql).doesNotMatch("(?s)(42[^5]|XX|3F|0A).*");
        if (!seen.equals(seenInOther)) {
          leaks.add("%s%n  gave %.300s%n  and %.300s%n".formatted(sql, seen, seenInOther));
        }
      }
    }
    assertThat(leaks).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ann", "leo"})
  void testConsoleTellsNothing(String user) throws IOException, InterruptedException {
    assertThat(one.askConsole(user, "tables"))
        .contains("deleted_points")
        .isEqualTo(other.askConsole(user, "tables"));
    for (String table : List.of("deleted_areas", "moved_points", "pattern_points")) {
      String tile = "tile?z=2&x=2&y=1&table=" + table;
      assertThat(one.askConsole(user, tile))
          .contains("name")
          .isEqualTo(other.askConsole(user, tile));
    }
    String logged =
        "SELECT DISTINCT sql FROM system.queries WHERE application_name = 'console' ORDER BY 1";
    assertThat(one.observe("leo", logged)).isEqualTo(other.observe("leo", logged));
  }

  /** Each puts a text of the loader's under the administrator's view, which is then refreshed. */
  @ParameterizedTest
  @ValueSource(strings = {"RETURN #()", "LANGUAGE sql AS 'SELECT #()'"})
  void testRefreshTellsNothing(String body) throws IOException {
    List<String> reads =
        List.of("ST_EstimatedExtent('flag_points', 'geom')", "current_setting('app.key', true)");
    for (String read : reads) {
      String name = "f" + body.length() + "_" + read.length();
      List<String> stored = new ArrayList<>();
      for (TwinDatabase twin : List.of(one, other)) {
        String helper =
            "CREATE OR REPLACE FUNCTION %s() RETURNS text LANGUAGE sql AS $$SELECT %s::text$$";
        twin.observe("leo", helper.formatted(name, "'harmless'"));
        twin.observe(
            "administrator",
            "CREATE FUNCTION of_#() RETURNS text %s; CREATE MATERIALIZED VIEW by_# AS SELECT of_#()"
                .formatted(body)
                .replace("#", name));
        assertThat(twin.observe("leo", "TABLE by_" + name)).isEqualTo("[harmless]");
        assertThat(twin.observe("leo", helper.formatted(name, read))).isEqualTo("[]");
        twin.observe("administrator", "REFRESH MATERIALIZED VIEW by_" + name);
        stored.add(twin.observe("leo", "TABLE by_" + name));
      }
      assertThat(stored.getFirst()).as(read).isEqualTo(stored.getLast());
    }
  }
}
