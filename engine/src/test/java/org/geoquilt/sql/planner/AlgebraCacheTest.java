package org.geoquilt.sql.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.sql.parser.StatementParser;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.tiling.Layout;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Isolated
class AlgebraCacheTest {

  private static final NameEnvironment TABLE = table("a int, b int, s text, d date, g geometry");
  private static final List<String> NUMBERS =
      List.of("0", "1", "1", "2", "2", "3", "1.0", "1.00", "2147483648");
  private static final List<String> STRINGS = List.of("'1'", "'2'", "'day'", "'2020-01-02'");

  /** The first analysis loads Calcite, and allocates too much to be kept. */
  @BeforeAll
  static void loadCalcite() {
    PlannerWarmUp.run();
  }

  /** In each shape, # stands for a random number and ? for a random string. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT a + #, - #, ? FROM t WHERE b IN (#, #, -#) LIMIT # OFFSET #",
        "SELECT a, b, # FROM t ORDER BY #, (#) DESC",
        "SELECT a + #, count(*) FROM t WHERE b > # GROUP BY a + #",
        "SELECT a + #, b, sum(#), sum(#) FROM t GROUP BY #, #",
        "SELECT a + # FROM t GROUP BY ROLLUP (a, a + #)",
        "SELECT DISTINCT ON (a * #) a, b FROM t ORDER BY a * #, #",
        "SELECT substring(s FOR #) FROM t GROUP BY substring(s FROM # FOR #)",
        "SELECT sum(a + #) OVER w FROM t WINDOW w AS (ORDER BY b + # ROWS # PRECEDING)",
        "SELECT substring(s, #), # FROM t",
        "SELECT s::varchar(#), extract(? FROM d), ?, # FROM t",
        "SELECT d + INTERVAL ? day, ? FROM t WHERE d < DATE ? + #",
        "SELECT (SELECT max(a) + # FROM t u WHERE u.b = t.b + #) FROM t WHERE s <> ?",
        "SELECT * FROM t, LATERAL (SELECT # / (a - #)) u WHERE a <> #",
        "WITH w AS (SELECT a + # AS n FROM t) SELECT n FROM w UNION SELECT n * # FROM w",
        "VALUES (#, ?), (#, ?) ORDER BY #",
        "INSERT INTO t (a, b, s) VALUES (#, #, ?), (#, -#, ?), (DEFAULT, $1, ?)",
        "UPDATE t SET b = b + #, s = ? WHERE a = # OR a = $1",
        "DELETE FROM t USING t u WHERE t.a = # AND u.b = t.b + #"
      })
  @Tag("slow")
  void testKeptAlgebraGivesTheFreshPlanOrError(String shape) {
    Random random = new Random(shape.hashCode());
    List<String> texts = Stream.generate(() -> filled(shape, random)).limit(300).toList();
    List<String> fresh = texts.stream().map(text -> freshOutcome(text, TABLE)).toList();

    List<String> kept = texts.parallelStream().map(text -> outcome(text, TABLE)).toList();

    for (int at = 0; at < texts.size(); at++) {
      assertThat(kept.get(at)).as(texts.get(at)).isEqualTo(fresh.get(at));
    }
    // Which texts find a kept variant depends on their order, so hits are counted on one thread.
    AlgebraCache.SHARED.clear();
    long hits = AlgebraCache.SHARED.hits();
    assertThat(texts.stream().map(text -> outcome(text, TABLE))).isEqualTo(fresh);
    assertThat(AlgebraCache.SHARED.hits()).isGreaterThan(hits);
    assertThat(fresh).anyMatch(outcome -> !outcome.startsWith("error"));
  }

  @Test
  void testChangedTableIsAnalysedAgain() {
    for (String text : List.of("SELECT * FROM t WHERE a = 1", "SELECT b FROM t GROUP BY a")) {
      List<NameEnvironment> tables =
          Stream.of("a int PRIMARY KEY, b int", "a int, b int", "b text, a bigint", "b int")
              .map(AlgebraCacheTest::table)
              .toList();
      List<String> fresh = tables.stream().map(table -> freshOutcome(text, table)).toList();

      assertThat(tables.stream().map(table -> outcome(text, table))).isEqualTo(fresh);
    }
  }

  @Test
  void testInsertIsKeptWhicheverValuesAreEqual() {
    freshOutcome("INSERT INTO t (a, b) VALUES (1, 1), (2, abs(3))", TABLE);
    long hits = AlgebraCache.SHARED.hits();

    outcome("INSERT INTO t (a, b) VALUES (4, 5), (6, abs(6))", TABLE);

    assertThat(AlgebraCache.SHARED.hits()).isEqualTo(hits + 1);
  }

  private static String filled(String shape, Random random) {
    return Pattern.compile("[#?]")
        .matcher(shape)
        .replaceAll(
            mark -> {
              List<String> choices = mark.group().equals("#") ? NUMBERS : STRINGS;
              return choices.get(random.nextInt(choices.size()));
            });
  }

  private static String freshOutcome(String text, NameEnvironment tables) {
    AlgebraCache.SHARED.clear();
    return outcome(text, tables);
  }

  private static String outcome(String text, NameEnvironment tables) {
    try {
      var statement = (Statement.Plannable) StatementParser.parse(text).getFirst();
      var parameter = (Expr.Constant) PlanBuilder.bigint(text.hashCode());
      PlannedQuery query = Planner.plan(statement, tables, List.of(parameter));
      return query.columns()
          + HexFormat.of().formatHex(RecordCodec.of(Plan.class).encode(query.plan()));
    } catch (SqlException error) {
      return "error " + error.state() + error.getMessage();
    }
  }

  private static NameEnvironment table(String columns) {
    var create =
        (Statement.CreateTable)
            StatementParser.parse("CREATE TABLE t (" + columns + ")").getFirst();
    Table table = new Table(1, "t", create.columns(), List.of()).withRules(create.rules());
    return new PlannerWarmUp(new Snapshot(0, List.of(table), Layout.UNPLACED));
  }
}
