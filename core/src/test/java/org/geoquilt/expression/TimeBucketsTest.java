package org.geoquilt.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.expression.Expressions.call;
import static org.geoquilt.expression.Expressions.cast;

import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.geoquilt.data.type.Interval;
import org.geoquilt.data.type.SessionZone;
import org.geoquilt.data.type.Times;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.expression.ir.Expr;
import org.junit.jupiter.api.Test;

class TimeBucketsTest {
  private static final List<String> UNITS =
      List.of("second", "minute", "HOUR", "day", "week", "month", "quarter", "year", "century");
  private static final List<String> OTHER_FIELDS = List.of("dow", "doy", "isoyear", "epoch");

  /** On these days, the clocks skipped half an hour, midnight or a day, or repeated an hour. */
  private static final Map<String, String> ZONES =
      Map.of(
          "UTC", "1970-01-01",
          "Asia/Kathmandu", "1986-01-01",
          "Australia/Lord_Howe", "2021-10-03",
          "America/Sao_Paulo", "2017-10-15",
          "Pacific/Apia", "2011-12-30",
          "Europe/Oslo", "1965-09-19");

  @Test
  void testBucketsAgreeWithEachTimestampByItself() {
    for (Type type : List.of(Type.TIMESTAMP, Type.TIMESTAMPTZ)) {
      ZONES.forEach(
          (zone, day) ->
              SessionZone.during(ZoneId.of(zone), () -> expressions(new Expr.Input(0, type), zone))
                  .forEach(expr -> check(expr, type, LocalDate.parse(day).toEpochDay())));
    }
  }

  @Test
  void testOnlyCoarseFieldsHaveBuckets() {
    Expr time = new Expr.Input(0, Type.TIMESTAMP);
    Expr hour = call("extract", text("hour"), time);
    Expr month = call("extract", text("month"), time);
    assertThat(TimeBuckets.of(month).grain()).isEqualTo(TimeBuckets.Grain.DAYS);
    assertThat(TimeBuckets.of(hour).grain()).isEqualTo(TimeBuckets.Grain.MINUTES_OF_DAY);
    Expr inOslo = call("timezone", text("Europe/Oslo"), new Expr.Input(0, Type.TIMESTAMPTZ));
    assertThat(TimeBuckets.of(call("to_char", inOslo, text("Dy DD"))))
        .isEqualTo(new TimeBuckets(TimeBuckets.Grain.DAYS, ZoneId.of("Europe/Oslo")));
    assertThat(TimeBuckets.of(call("to_char", inOslo, text("DD HH24")))).isNull();
    assertThat(TimeBuckets.of(call("+", hour, month))).isNull();
    assertThat(TimeBuckets.of(call("date_trunc", text("hour"), time))).isNull();
  }

  private static List<Expr> expressions(Expr time, String zone) {
    List<Expr> all = expressions(time);
    if (time.type() == Type.TIMESTAMPTZ) {
      Expr local = call("timezone", text(zone), time);
      all.addAll(expressions(local));
      all.add(
          call("=", cast(local, Type.DATE), cast(call("timezone", text("EST"), time), Type.DATE)));
    }
    return all;
  }

  private static List<Expr> expressions(Expr time) {
    List<Expr> all = new ArrayList<>(List.of(cast(time, Type.DATE), call("date", time)));
    for (String unit : UNITS) {
      all.add(call("date_trunc", text(unit), time));
      all.add(call("date_part", text(unit), time));
      all.add(call("+", call("extract", text(unit), time), call("extract", text("day"), time)));
    }
    OTHER_FIELDS.forEach(field -> all.add(call("extract", text(field), time)));
    all.add(call("date_part", text("epoch"), time));
    List.of("Dy DD Mon YYYY", "HH12:MI am", "DD HH24", "DD OF")
        .forEach(template -> all.add(call("to_char", time, text(template))));
    for (Interval by :
        List.of(new Interval(0, 0, 7), new Interval(0, 2, -9), new Interval(1, 0, 0))) {
      all.add(call("+", time, new Expr.Constant(by, Type.INTERVAL)));
      all.add(call("-", time, new Expr.Constant(by, Type.INTERVAL)));
    }
    all.add(call("coalesce", call("date_trunc", text("day"), time), time));
    return all;
  }

  /** With a second column in it and no plain constant, the body is called for each row. */
  private static void check(Expr expr, Type type, long day) {
    Random random = new Random(1);
    Evaluator bucketed = ExpressionCompiler.compile(expr);
    for (int round = 0; round < 3; round++) {
      Object[] times = new Object[900];
      for (int row = 0; row < times.length; row++) {
        long days = row % 2 == 0 ? random.nextLong(-500, 500) : random.nextLong(-2, 2);
        long time = (day + days) * Times.MICROS_PER_DAY;
        time += random.nextBoolean() ? random.nextLong(Times.MICROS_PER_DAY) : -random.nextInt(2);
        times[row] = round > 1 && random.nextInt(9) == 0 ? null : time;
      }
      Vector column = Vector.of(type, times);
      Batch batch = new Batch(times.length, List.of(column, column));
      Expr either = new Expr.Call("coalesce", List.of(input(0, type), input(1, type)), type);
      Vector expected = ExpressionCompiler.compile(opaque(expr, either)).evaluate(batch);
      Vector found = bucketed.evaluate(batch);
      for (int row = 0; row < times.length; row++) {
        assertThat(found.get(row)).as("%s of %s", expr, times[row]).isEqualTo(expected.get(row));
      }
    }
  }

  private static Expr opaque(Expr expr, Expr either) {
    if (!(expr instanceof Expr.Call call)) {
      return expr instanceof Expr.Input
          ? either
          : new Expr.Call("coalesce", List.of(expr), expr.type());
    }
    List<Expr> arguments = new ArrayList<>(call.arguments());
    for (int i = call.function().equals(InZone.NAME) ? 3 : 0; i < arguments.size(); i++) {
      arguments.set(i, opaque(arguments.get(i), either));
    }
    return new Expr.Call(call.function(), arguments, call.type());
  }

  private static Expr input(int index, Type type) {
    return new Expr.Input(index, type);
  }

  private static Expr text(String value) {
    return new Expr.Constant(value, Type.TEXT);
  }
}
