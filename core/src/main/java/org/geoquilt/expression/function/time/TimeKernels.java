package org.geoquilt.expression.function.time;

import java.time.ZoneId;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import org.geoquilt.data.type.CalendarUnit;
import org.geoquilt.data.type.Interval;
import org.geoquilt.data.type.SessionZone;
import org.geoquilt.data.type.Times;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.type.WallClock;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.function.Kernel;
import org.geoquilt.expression.ir.Expr;

/** Kernels for the functions that tell all timestamps apart, so that no buckets serve them. */
final class TimeKernels {
  /** A double holds any smaller integer exactly. */
  private static final long EXACT = 1L << 53;

  private TimeKernels() {}

  /** For {@code AT TIME ZONE} of an instant. */
  static Kernel wallClock(Expr.Call call) {
    return call.arguments().getFirst() instanceof Expr.Constant(String name, _)
        ? ofTimes(
            1,
            _ -> {
              WallClock clock = new WallClock(Times.zone(name));
              return instant -> Times.timestamp(0, clock.at(instant));
            })
        : Kernel.NONE;
  }

  /** For {@code date_trunc} to an hour or less. */
  static Kernel truncate(Expr.Call call) {
    long step =
        call.arguments().getFirst() instanceof Expr.Constant(String field, _)
            ? CalendarUnit.named(field).map(unit -> unit.length().micros()).orElse(0L)
            : 0;
    if (step == 0) {
      return Kernel.NONE;
    } else if (call.type() == Type.TIMESTAMP) {
      return ofTimes(1, _ -> time -> time - Math.floorMod(time, step));
    }
    return ofTimes(
        1,
        zone -> {
          WallClock clock = new WallClock(zone);
          return instant -> instant - Math.floorMod(clock.at(instant), step);
        });
  }

  /** For the sum with a constant interval whose length no calendar or zone changes. */
  static Kernel shift(Expr.Call call) {
    if (!(call.arguments().getLast() instanceof Expr.Constant(Interval interval, _))
        || interval.months() != 0) {
      return Kernel.NONE;
    }
    int sign = call.function().equals("-") ? -1 : 1;
    Kernel elapsed =
        ofTimes(
            0,
            _ -> {
              long days = Math.multiplyExact(sign * Times.MICROS_PER_DAY, interval.days());
              long micros = Math.multiplyExact(interval.micros(), sign);
              return time -> Times.timestamp(0, Math.addExact(shifted(time, days), micros));
            });
    boolean hasOneLength = interval.days() == 0 || call.type() == Type.TIMESTAMP;
    return columns -> hasOneLength || SessionZone.isUtc() ? elapsed.apply(columns) : null;
  }

  private static long shifted(long time, long micros) {
    return Times.timestamp(0, Math.addExact(time, micros));
  }

  /** For {@code date_part('epoch', ...)}. A quotient of exact numbers is correctly rounded. */
  static Kernel epoch(Expr.Call call) {
    Type type = call.arguments().getLast().type();
    return call.arguments().getFirst() instanceof Expr.Constant(String field, _)
            && field.equalsIgnoreCase("epoch")
            && (type == Type.TIMESTAMP || type == Type.TIMESTAMPTZ)
        ? columns -> seconds((LongVector) columns[1].flat())
        : Kernel.NONE;
  }

  private static Vector seconds(LongVector times) {
    long[] micros = times.values();
    double[] seconds = new double[micros.length];
    boolean areExact = true;
    for (int row = 0; row < seconds.length; row++) {
      areExact &= micros[row] > -EXACT && micros[row] < EXACT;
      seconds[row] = micros[row] / (double) Times.MICROS_PER_SECOND;
    }
    return areExact ? new DoubleVector(seconds, times.nulls()) : null;
  }

  /**
   * Maps one argument, and leaves a batch with any error to the function's body.
   *
   * @param maker is given the zone of the call, which is the same for every batch
   */
  private static Kernel ofTimes(int argument, Function<ZoneId, LongUnaryOperator> maker) {
    return new Kernel() {
      private LongUnaryOperator function;

      @Override
      public Vector apply(Vector[] columns) {
        LongVector times = (LongVector) columns[argument].flat();
        try {
          function = function == null ? maker.apply(SessionZone.current()) : function;
          return times.map(function);
        } catch (ArithmeticException overflow) {
          return null;
        } catch (SqlException failure) {
          if (failure.state().code().startsWith("22")) {
            return null;
          }
          throw failure;
        }
      }
    };
  }
}
