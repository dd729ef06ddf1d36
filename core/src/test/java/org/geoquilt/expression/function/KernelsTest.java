package org.geoquilt.expression.function;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.data.type.Type.DOUBLE;
import static org.geoquilt.data.type.Type.GEOGRAPHY;
import static org.geoquilt.data.type.Type.GEOMETRY;
import static org.geoquilt.data.type.Type.INTEGER;
import static org.geoquilt.data.type.Type.NUMERIC;
import static org.geoquilt.data.type.Type.TEXT;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.ComputedPoints;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.PointColumn;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.junit.jupiter.api.Test;

/** A kernel gives the bits, and the errors, of its function's body. */
class KernelsTest {
  private static final Expr POINT = new Expr.Input(0, GEOMETRY);
  private static final Expr X = new Expr.Input(1, DOUBLE);
  private static final Expr Y = new Expr.Input(2, DOUBLE);
  private static final double[] ODD = {0, -0.0, 45, 90, -90, 180, -180, 22.5, 200, 1e308};

  private final Random random = new Random(1);

  @Test
  void columnsOfPointsGiveWhatEachPointDoesAlone() {
    for (int round = 0; round < 3000; round++) {
      Expr expression = ofPoint(point(2));
      Batch batch = points(1 + random.nextInt(8));
      List<String> alone = new ArrayList<>();
      for (int row = 0; row < batch.size(); row++) {
        // A row of NULLs makes every kernel for points decline.
        alone.add(outcomes(expression, batch.flat().take(new int[] {row, -1})).getFirst());
      }
      List<String> together = outcomes(expression, batch);
      if (together.getFirst().startsWith("error")) {
        assertThat(alone).as("%s", expression).contains(together.getFirst());
      } else {
        assertThat(together).as("%s", expression).isEqualTo(alone);
      }
    }
  }

  @Test
  void pointsThatAreObjectsHaveTheDistancesOfEachPairAlone() {
    for (int round = 0; round < 2000; round++) {
      String function = List.of("st_distance", "<->", "st_distancesphere").get(round % 3);
      Expr distance = Expressions.call(function, POINT, new Expr.Input(1, GEOMETRY));
      Batch pair = new Batch(1, List.of(points(1).column(0).flat(), points(1).column(0).flat()));
      assertThat(outcomes(distance, pair).getFirst())
          .isEqualTo(outcomes(distance, pair.take(new int[] {0, -1})).getFirst());
    }
  }

  @Test
  void computedPointsCanBePaddedWithNulls() {
    Vector padded = points(3).column(0).take(new int[] {2, -1});
    assertThat(List.of(padded.isNull(0), padded.isNull(1))).containsExactly(false, true);
  }

  @Test
  void aDoubleBecomesItsFirstFifteenDigits() {
    for (int round = 0; round < 100_000; round++) {
      double value =
          switch (round % 3) {
            case 0 ->
                Double.parseDouble(
                    random.nextLong(1L << 47, 1L << 49) + "5e" + random.nextInt(-30, 9));
            case 1 -> Double.MIN_VALUE * random.nextInt(1, 1000);
            default -> random.nextGaussian() * 100;
          };
      assertThat((BigDecimal) Casts.convert(value, DOUBLE, NUMERIC))
          .isEqualByComparingTo(new BigDecimal(value, Casts.DOUBLE_DIGITS));
    }
  }

  @Test
  void aConstantDividesAsAnyDivisorDoes() {
    Expr dividend = new Expr.Input(0, Type.BIGINT);
    for (int round = 0; round < 20_000; round++) {
      long by = Math.max(1, (1L << random.nextInt(34)) + random.nextInt(-2, 3));
      long top = (1L << 32) - 1 + (round % 8 == 0 ? 1 : 0);
      long[] values = {0, top, top / by * by, Math.abs(top / by * by - 1), random.nextLong(top)};
      values[0] = round % 8 == 1 ? -by - 1 : 0;
      for (String operator : List.of("/", "%")) {
        Expr call = Expressions.call(operator, dividend, new Expr.Constant(by, Type.BIGINT));
        assertThat(outcomes(call, new Batch(values.length, List.of(new LongVector(values)))))
            .isEqualTo(
                Arrays.stream(values)
                    .mapToObj(
                        value -> String.valueOf(operator.equals("/") ? value / by : value % by))
                    .toList());
      }
    }
  }

  private static List<String> outcomes(Expr expression, Batch batch) {
    try {
      Vector results = ExpressionCompiler.compile(expression).evaluate(batch);
      return Arrays.stream(RowNumbers.range(0, batch.size()))
          .mapToObj(
              row ->
                  results.isNull(row)
                      ? "NULL"
                      : TextFormat.print(expression.type(), results.get(row)))
          .toList();
    } catch (SqlException e) {
      return List.of("error " + e.getMessage());
    }
  }

  private Batch points(int count) {
    double[] x = IntStream.range(0, count).mapToDouble(_ -> coordinate()).toArray();
    double[] y = IntStream.range(0, count).mapToDouble(_ -> coordinate()).toArray();
    Vector points = new ComputedPoints(new PointColumn(x, y, random.nextInt(5) == 0 ? 0 : 4326));
    return new Batch(count, List.of(points, new DoubleVector(x), new DoubleVector(y)));
  }

  private double coordinate() {
    return random.nextInt(8) == 0 ? ODD[random.nextInt(ODD.length)] : random.nextDouble(44, 46);
  }

  private Expr ofPoint(Expr point) {
    return switch (random.nextInt(10)) {
      case 0 -> Expressions.call("st_x", point);
      case 1 -> Expressions.call("st_y", point);
      case 2 -> Expressions.call("st_geohash", point, integer(0, 1, 2, 7, 30));
      case 3 -> new Expr.Call("cast", List.of(point), GEOGRAPHY);
      case 4 -> Expressions.call("is_null", point);
      case 5 -> Expressions.call("st_makeline", point, point(1));
      case 6 -> Expressions.call("st_length", Expressions.call("st_makeline", point, point(1)));
      case 7 -> repeating(Expressions.call("st_x", point));
      default -> point;
    };
  }

  /** It needs the measure for all rows or only for some, and then again for some. */
  private Expr repeating(Expr measure) {
    Expr condition = Expressions.call("<", random.nextBoolean() ? measure : X, Y);
    return new Expr.Call(
        "case", List.of(condition, measure, Expressions.call("-", measure, Y)), DOUBLE);
  }

  private Expr point(int depth) {
    if (depth == 0) {
      return switch (random.nextInt(4)) {
        case 0 -> Expressions.call("st_point", X, Y, integer(4326, -1, 1_000_000));
        case 1 -> Expressions.call("st_makepoint", X, Y);
        default -> POINT;
      };
    }
    Expr point = point(depth - 1);
    return switch (random.nextInt(9)) {
      case 0 -> Expressions.call("st_transform", point, integer(4326, 3857, 5070, 32638, 4978));
      case 1 -> Expressions.call("st_transform", point, new Expr.Constant("EPSG:3035", TEXT));
      case 2 -> Expressions.call("st_snaptogrid", point, real());
      case 3 -> Expressions.call("st_snaptogrid", point, real(), real(), real(), real());
      case 4 -> Expressions.call("st_translate", point, real(), real());
      case 5 -> Expressions.call("st_scale", point, real(), Y);
      case 6 -> Expressions.call("st_setsrid", point, integer(4326, 4269, 0, -1));
      default -> point;
    };
  }

  private Expr integer(long... choices) {
    return constant(choices[random.nextInt(choices.length)], INTEGER);
  }

  private Expr real() {
    double[] choices = {0, 0.1, 1, 30, -2, 1e308, Double.NaN};
    return constant(choices[random.nextInt(choices.length)], DOUBLE);
  }

  private Expr constant(Object value, Type type) {
    return new Expr.Constant(random.nextInt(20) == 0 ? null : value, type);
  }
}
