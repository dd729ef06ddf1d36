package org.geoquilt.sql;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.optimizer.Optimizer;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.NearestCount;
import org.geoquilt.plan.NearestJoin;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Values;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.parser.StatementParser;
import org.geoquilt.sql.planner.NameEnvironment;
import org.geoquilt.sql.planner.Planner;
import org.geoquilt.sql.planner.PlannerWarmUp;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.tiling.Layout;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class PlannerTest {
  private static final NameEnvironment TABLES = new PlannerWarmUp(tablesOfTranscripts());

  @Test
  void makesSpatialExistsAJoinOnItsPredicate() {
    String sql =
        "SELECT 1 FROM spots s WHERE %s (SELECT FROM zones z WHERE ST_Covers(z.geom, s.geom))";
    assertThat(joins(sql.formatted("EXISTS"))).containsExactly("SEMI st_covers");
    assertThat(joins(sql.formatted("NOT EXISTS"))).containsExactly("ANTI st_covers");
  }

  @Test
  void groupsACorrelatedSpatialCountByRowId() {
    String sql = "SELECT (SELECT count(*) FROM spots s WHERE s.geom && z.geom) FROM zones z";
    assertThat(joins(sql)).containsExactly("LEFT &&");
    Aggregate groups = nodes(plan(sql), Aggregate.class).getFirst();
    assertThat(groups.types().subList(0, groups.keys().size())).containsExactly(Type.BIGINT);
  }

  @Test
  void keepsAnEqualityToHashInNotIn() {
    assertThat(joins("SELECT 1 FROM a WHERE k NOT IN (SELECT k FROM b)")).contains("ANTI =");
  }

  @Test
  void recognisesANearestNeighbourJoin() {
    Plan plan =
        plan(
            """
            SELECT * FROM zones z LEFT JOIN LATERAL (
              SELECT id FROM spots s WHERE n > z.id ORDER BY s.geom <-> z.geom, id LIMIT 3) t ON true""");
    NearestJoin join = nodes(plan, NearestJoin.class).getFirst();
    assertThat(join.kind()).isEqualTo(JoinKind.LEFT);
    assertThat(join.count()).isEqualTo(new NearestCount(3, false));
    assertThat(join.tieBreaks()).as("the second key, and then the row's id").hasSize(2);
  }

  @Test
  void infersTheTypesOfParameters() {
    assertThat(parameters("SELECT $1, $2::date FROM a WHERE v > $3 AND s IN ($4) LIMIT $5"))
        .containsExactly(Type.TEXT, Type.DATE, Type.BIGINT, Type.TEXT, Type.BIGINT);
    assertThat(parameters("INSERT INTO spots (geom, id) VALUES ($1, $2), ($3, 1)"))
        .containsExactly(Type.GEOMETRY, Type.INTEGER, Type.GEOMETRY);
    assertThat(parameters("DELETE FROM a WHERE k = ANY ($1) OR $2 IN (SELECT w FROM b)"))
        .containsExactly(Type.INTEGER_ARRAY, Type.NUMERIC);
    assertThat(parameters("SELECT $2 + 1", Type.BOOLEAN, Type.DOUBLE))
        .containsExactly(Type.BOOLEAN, Type.DOUBLE);
  }

  @Test
  void plansAParameterLikeTheLiteral() {
    List<Expr.Constant> values =
        List.of(new Expr.Constant("2020-01-01", Type.UNKNOWN), new Expr.Constant(2L, Type.INTEGER));
    assertThat(
            Planner.plan(parse("SELECT k FROM c WHERE day > $1 LIMIT $2"), TABLES, values).plan())
        .isEqualTo(plan("SELECT k FROM c WHERE day > '2020-01-01' LIMIT 2"));
    assertThat(failure("SELECT $1")).isEqualTo("42P02");
  }

  @Test
  void keepsModifiersOfColumnsAndCasts() {
    String sql = "SELECT geom, w, w + 1, s::varchar(9) FROM zones JOIN b USING (id) ORDER BY id";
    assertThat(
            Planner.plan(parse(sql), TABLES, List.of()).columns().stream().map(Column::modifiers))
        .containsExactly(List.of("polygon", "4326"), List.of("5", "1"), List.of(), List.of("9"));
  }

  @Test
  void plansALongInsertAsOneBatch() {
    String rows = IntStream.range(0, 10_000).mapToObj(i -> "(" + i + ")").collect(joining(","));
    assertThat(((Values) plan("INSERT INTO nothing VALUES " + rows)).rows().size())
        .isEqualTo(10_000);
  }

  @Test
  @Tag("slow")
  void refusesStatementsThatAreTooDeepOrWouldExplode() {
    String doubling =
        IntStream.range(0, 40)
            .mapToObj(i -> ", t%d AS (SELECT 1 FROM t%d x, t%<d y)".formatted(i + 1, i))
            .collect(joining());
    String twoWays = "(SELECT k FROM b WHERE b.k = a.k UNION SELECT k FROM c)";
    assertThat(
            Stream.of(
                    "SELECT " + "(".repeat(100_000) + "1" + ")".repeat(100_000),
                    "SELECT 1" + " + 1".repeat(100_000),
                    "SELECT " + "NOT ".repeat(100_000) + "true",
                    "SELECT 1" + " UNION SELECT 1".repeat(10_000),
                    "SELECT 1 FROM a" + " JOIN a".repeat(10_000),
                    "SELECT rank() OVER w WINDOW w AS (w)",
                    "WITH t0 AS (SELECT 1)" + doubling + " SELECT 1 FROM t40",
                    "SELECT " + "nullif(".repeat(60) + "k" + ", 1)".repeat(60) + " FROM a",
                    "SELECT 1 FROM a WHERE true" + (" AND EXISTS " + twoWays).repeat(40))
                .map(PlannerTest::failure))
        .containsOnly("54001");
  }

  @Test
  void boundsWhatMergingProjectionsMakesOfAShortQuery() {
    String steps =
        IntStream.range(0, 40)
            .mapToObj(i -> ", t%d AS (SELECT k + k AS k FROM t%d)".formatted(i + 1, i))
            .collect(joining());
    Plan plan = plan("WITH t0 AS (TABLE a)" + steps + " SELECT 1 FROM t40 WHERE k > 0");
    assertThatThrownBy(() -> Optimizer.plan(plan, TABLES.snapshot()))
        .hasMessageContaining("too large");
  }

  @Test
  void refusesToEvaluateARandomQueryTwice() {
    String with = "WITH r AS (SELECT random() AS x) SELECT * FROM r";
    assertThat(plan(with).types()).containsExactly(Type.DOUBLE);
    assertThat(failure(with + " JOIN r s USING (x)")).isEqualTo("0A000");
  }

  @Test
  void plansAlikeOnManyThreads() {
    String sql =
        "SELECT k, count(*) FROM a JOIN b USING (k) WHERE v IN (SELECT k FROM c) GROUP BY 1";
    PlannerWarmUp.run();
    assertThat(IntStream.range(0, 200).parallel().mapToObj(_ -> plan(sql))).containsOnly(plan(sql));
  }

  /** Any exception but a SqlException fails this. */
  @Test
  @Tag("slow")
  void answersMangledStatementsWithSqlErrors() {
    List<List<Token>> corpus =
        Transcript.NAMES.stream()
            .flatMap(name -> Transcript.read(name).exchanges().stream())
            .filter(exchange -> !"error 42601".equals(exchange.answer()))
            .map(exchange -> Lexer.tokens(exchange.statement()))
            .toList();
    Random random = new Random(1);
    for (int round = 0; round < Integer.getInteger("rounds", 10_000); round++) {
      List<Token> tokens = new ArrayList<>(corpus.get(random.nextInt(corpus.size())));
      List<Token> donor = corpus.get(random.nextInt(corpus.size()));
      int at = random.nextInt(tokens.size());
      int from = random.nextInt(donor.size());
      tokens.subList(at, Math.min(tokens.size(), at + random.nextInt(3))).clear();
      tokens.addAll(at, donor.subList(from, Math.min(donor.size(), from + random.nextInt(5))));
      planOrRefuse(Token.written(tokens));
    }
  }

  private static void planOrRefuse(String sql) {
    try {
      for (Statement statement : StatementParser.parse(sql)) {
        if (statement instanceof Statement.Plannable query) {
          Planner.plan(query, TABLES, List.of());
        }
      }
    } catch (SqlException refused) {
      assertThat(refused.state().code()).as(sql).doesNotStartWith("XX");
    } catch (RuntimeException | AssertionError bug) {
      throw new AssertionError(sql, bug);
    }
  }

  private static Snapshot tablesOfTranscripts() {
    List<Table> tables = new ArrayList<>();
    for (Statement statement : StatementParser.parse(Transcript.tables())) {
      if (statement instanceof Statement.CreateTable create) {
        tables.add(new Table(tables.size(), create.table().name(), create.columns(), List.of()));
      }
    }
    return new Snapshot(1, tables, Layout.UNPLACED);
  }

  private static Statement.Plannable parse(String sql) {
    return (Statement.Plannable) StatementParser.parse(sql).getFirst();
  }

  private static Plan plan(String sql) {
    return Planner.plan(parse(sql), TABLES, List.of()).plan();
  }

  private static List<Type> parameters(String sql, Type... declared) {
    return Planner.describe(parse(sql), TABLES, List.of(declared)).parameters();
  }

  private static String failure(String sql) {
    return catchThrowableOfType(SqlException.class, () -> plan(sql)).state().code();
  }

  private static List<String> joins(String sql) {
    return nodes(plan(sql), Join.class).stream()
        .map(
            join ->
                join.kind() + " " + (join.condition() instanceof Expr.Call c ? c.function() : ""))
        .toList();
  }

  private static <T> List<T> nodes(Plan plan, Class<T> kind) {
    List<T> found = new ArrayList<>();
    if (kind.isInstance(plan)) {
      found.add(kind.cast(plan));
    }
    plan.inputs().forEach(input -> found.addAll(nodes(input, kind)));
    return found;
  }
}
