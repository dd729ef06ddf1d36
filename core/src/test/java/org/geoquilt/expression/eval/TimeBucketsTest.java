package org.geoquilt.expression.eval;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.expression.Expressions.call;
import static org.geoquilt.expression.Expressions.cast;

import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.geoquilt.data.type.SessionZone;
import org.geoquilt.data.type.Times;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.ir.Expr;
import org.junit.jupiter.api.Test;

class TimeBucketsTest {
  private static final List<String> UNITS =
      List.of("second", "minute", "HOUR", "day", "week", "month", "quarter", "year", "century");
  private static final List<String> OTHER_FIELDS = List.of("dow", "doy", "isoyear", "epoch");

  @Test
  void testBucketsAgreeWithEachTimestampByItself() {
    for (Type type : List.of(Type.TIMESTAMP, Type.TIMESTAMPTZ)) {
      for (String zone : List.of("UTC", "Asia/Kathmandu")) {
        SessionZone.during(ZoneId.of(zone), () -> expressions(new Expr.Input(0, type)))
            .forEach(expr -> check(expr, type));
      }
    }
  }

  @Test
  void testOnlyCoarseFieldsHaveBuckets() {
    Expr time = new Expr.Input(0, Type.TIMESTAMP);
    Expr hour = call("extract", text("hour"), time);
    Expr month = call("extract", text("month"), time);
    assertThat(TimeBuckets.of(month)).isEqualTo(TimeBuckets.DAYS);
    assertThat(TimeBuckets.of(hour)).isEqualTo(TimeBuckets.MINUTES_OF_DAY);
    assertThat(TimeBuckets.of(call("+", hour, month))).isNull();
    assertThat(TimeBuckets.of(call("date_trunc", text("hour"), time))).isNull();
  }

  private static List<Expr> expressions(Expr time) {
    List<Expr> all = new ArrayList<>(List.of(cast(time, Type.DATE), call("date", time)));
    for (String unit : UNITS) {
      all.add(call("date_trunc", text(unit), time));
      all.add(call("date_part", text(unit), time));
      all.add(call("+", call("extract", text(unit), time), call("extract", text("day"), time)));
    }
    OTHER_FIELDS.forEach(field -> all.add(call("extract", text(field), time)));
    all.add(call("coalesce", call("date_trunc", text("day"), time), time));
    return all;
  }

  /** With a second column in it, the expression is evaluated for each row. */
  private static void check(Expr expr, Type type) {
    Random random = new Random(1);
    Evaluator bucketed = ExpressionCompiler.compile(expr);
    for (int round = 0; round < 3; round++) {
      Object[] times = new Object[900];
      for (int row = 0; row < times.length; row++) {
        long time = random.nextLong(-500, 500) * Times.MICROS_PER_DAY;
        time += random.nextBoolean() ? random.nextLong(Times.MICROS_PER_DAY) : -random.nextInt(2);
        times[row] = round > 1 && random.nextInt(9) == 0 ? null : time;
      }
      Vector column = Vector.of(type, times);
      Batch batch = new Batch(times.length, List.of(column, column));
      Expr either = new Expr.Call("coalesce", List.of(input(0, type), input(1, type)), type);
      Vector expected = ExpressionCompiler.compile(expr.substitute(_ -> either)).evaluate(batch);
      Vector found = bucketed.evaluate(batch);
      for (int row = 0; row < times.length; row++) {
        assertThat(found.get(row)).as("%s of %s", expr, times[row]).isEqualTo(expected.get(row));
      }
    }
  }

  private static Expr input(int index, Type type) {
    return new Expr.Input(index, type);
  }

  private static Expr text(String value) {
    return new Expr.Constant(value, Type.TEXT);
  }
}
