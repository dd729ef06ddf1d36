package org.geoquilt.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.geoquilt.operator.TestPlans.call;
import static org.geoquilt.operator.TestPlans.rising;

import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Values;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.locationtech.jts.geom.Geometry;

/** Results as text. They are PostgreSQL 15's, except where it rounds as it goes. */
class AggregateResultsTest {
  @TempDir Path directory;

  /** The result for some values, which must be the same in one step as from merged states. */
  private String result(Type type, String values, Function<Plan, AggregateCall> callOn) {
    String[] texts =
        Stream.of(values.split(";")).map(t -> t.equals("-") ? null : t).toArray(String[]::new);
    Values given = TestPlans.values(type, texts);
    try (var cluster = new SimulatedCluster(directory, 1 << 30)) {
      List<Object[]> rows = cluster.run(given).stream().map(List::toArray).toList();
      Set<String> results = new HashSet<>();
      for (Plan source : List.of(given, cluster.store(given.types(), rows))) {
        Plan input =
            new Project(
                source,
                List.of(
                    TestPlans.column(source, 0),
                    new Expr.Constant(0.4, Type.DOUBLE),
                    new Expr.Constant("/", Type.TEXT)));
        AggregateCall call = callOn.apply(input);
        Object value =
            cluster.run(new Aggregate(input, List.of(), List.of(call))).getFirst().getFirst();
        results.add(
            value instanceof Geometry shape
                ? shape.toText()
                : value == null ? "-" : TextFormat.print(call.type(), value));
      }
      assertThat(results).hasSize(1);
      return results.iterator().next();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          avg | INTEGER | 1;2;4;-;1000 | 251.7500000000000000
          var_samp | INTEGER | 1;2;4;-;1000 | 248836.250000000000
          var_pop | INTEGER | 1;2;4;-;1000 | 186627.187500000000
          stddev | INTEGER | 1;2;4;-;1000 | 498.834892524571
          stddev_pop | INTEGER | 1;2;4;-;1000 | 432.003689220358
          stddev | INTEGER | 3;3 | 0
          stddev | INTEGER | 3 | -
          avg | NUMERIC | 1.5;2.25;-0.125 | 1.20833333333333333333
          stddev | NUMERIC | 1.5;2.25;-0.125 | 1.2140668570277888
          sum | BIGINT | 9223372036854775807;9223372036854775807 | 18446744073709551614
          sum | INTEGER | -;- | -
          avg | DOUBLE | 1;2;4 | 2.3333333333333335
          var_samp | DOUBLE | 1;2;4 | 2.3333333333333335
          stddev_pop | DOUBLE | 1;2;4 | 1.247219128924647
          sum | DOUBLE | 1e100;1;1e-100;-1e100;-1 | 1e-100
          sum | DOUBLE | 1e308;1e308;-1e308 | 1e+308
          sum | DOUBLE | 1;Infinity | Infinity
          sum | DOUBLE | -Infinity;1;Infinity | NaN
          max | DOUBLE | 1;NaN;Infinity | NaN
          min | DOUBLE | -2;NaN;-1 | -2
          min | BIGINT | 9223372036854775807 | 9223372036854775807
          avg | INTERVAL | 1 mon;1 day 02:00 | 15 days 13:00:00
          bool_or | BOOLEAN | f;-;t | t
          st_extent | GEOMETRY | POINT(1 2);POINT EMPTY;POINT(3 0.5) | BOX(1 0.5,3 2)
          st_collect | GEOMETRY | POINT(1 2);- | MULTIPOINT ((1 2))
          st_makeline | GEOMETRY | POINT(0 0);-;POINT(0 2) | LINESTRING (0 0, 0 2)
          st_union | GEOMETRY | POINT(1 2);POINT(3 0.5);POINT(1 2) | MULTIPOINT ((1 2), (3 0.5))
          """)
  void ofOneArgument(String function, Type type, String values, String expected) {
    assertThat(result(type, values, input -> call(input, function, 0))).isEqualTo(expected);
  }

  @Test
  void ofOrderedRows() {
    assertThat(ordered("percentile_cont", Type.DOUBLE, "10;-;0;20", 1, false)).isEqualTo("8");
    assertThat(ordered("percentile_disc", Type.TEXT, "c;a;b", 1, false)).isEqualTo("b");
    assertThat(
            result(
                Type.INTEGER,
                "5;3;5;1;3",
                input -> TestPlans.with(call(input, "mode", 0), false, -1, rising(0))))
        .isEqualTo("3");
    assertThat(ordered("string_agg", Type.TEXT, "c;a;-;c", 2, false)).isEqualTo("a/c/c");
    assertThat(ordered("string_agg", Type.TEXT, "c;a;-;c", 2, true)).isEqualTo("a/c");
  }

  private String ordered(String function, Type type, String values, int second, boolean distinct) {
    return result(
        type,
        values,
        input -> TestPlans.with(call(input, function, 0, second), distinct, -1, rising(0)));
  }

  @Test
  void ofTwoVariables() {
    String values = "1;-;2;6";
    assertThat(result(Type.DOUBLE, values, input -> call(input, "covar_samp", 0, 0)))
        .isEqualTo("7");
    assertThat(result(Type.DOUBLE, values, input -> call(input, "corr", 0, 0))).isEqualTo("1");
    assertThat(result(Type.DOUBLE, values, input -> call(input, "corr", 1, 0))).isEqualTo("-");
    assertThat(result(Type.DOUBLE, values, input -> call(input, "regr_intercept", 1, 0)))
        .isEqualTo("0.4");
  }

  @Test
  void failures() {
    assertThatThrownBy(() -> result(Type.DOUBLE, "1e308;1e308", input -> call(input, "sum", 0)))
        .hasMessageContaining("overflow");
    assertThatThrownBy(() -> result(Type.TEXT, "a", input -> call(input, "sum", 0)))
        .hasMessage("function sum(text) does not exist");
  }
}
