package org.geoquilt.data.type;

import java.math.BigInteger;

/** PostgreSQL's interval: three independent amounts, since months and days vary in length. */
public record Interval(int months, int days, long micros) {
  public static final Interval ZERO = new Interval(0, 0, 0);

  private static final double SECONDS_PER_DAY = 86_400;

  public Interval plus(Interval other) {
    try {
      return new Interval(
          Math.addExact(months, other.months),
          Math.addExact(days, other.days),
          Math.addExact(micros, other.micros));
    } catch (ArithmeticException e) {
      throw Times.outOfRange("interval");
    }
  }

  public Interval negated() {
    if (months == Integer.MIN_VALUE || days == Integer.MIN_VALUE || micros == Long.MIN_VALUE) {
      throw Times.outOfRange("interval");
    }
    return new Interval(-months, -days, -micros);
  }

  public Interval times(double factor) {
    return spread(months * factor, days * factor, micros * factor);
  }

  public Interval dividedBy(double divisor) {
    if (divisor == 0) {
      throw Numerics.divisionByZero();
    }
    return spread(months / divisor, days / divisor, micros / divisor);
  }

  /** The length by which intervals compare, in which a month has 30 days. */
  public BigInteger spanMicros() {
    return BigInteger.valueOf((long) months * Times.DAYS_PER_MONTH + days)
        .multiply(BigInteger.valueOf(Times.MICROS_PER_DAY))
        .add(BigInteger.valueOf(micros));
  }

  /** A fraction of a month becomes days, and a fraction of a day becomes time. */
  private static Interval spread(double months, double days, double micros) {
    double spareDays = toMillionths(months % 1 * Times.DAYS_PER_MONTH);
    double spareSeconds = toMillionths((days % 1 + spareDays % 1) * SECONDS_PER_DAY);
    double allDays =
        (double) ((long) days + (long) spareDays + (long) (spareSeconds / SECONDS_PER_DAY));
    double allMicros = Math.rint(micros + spareSeconds % SECONDS_PER_DAY * Times.MICROS_PER_SECOND);
    if (!(Math.abs(months) < 0x1p31 && allDays == (int) allDays && Math.abs(allMicros) < 0x1p63)) {
      throw Times.outOfRange("interval");
    }
    return new Interval((int) months, (int) allDays, (long) allMicros);
  }

  private static double toMillionths(double value) {
    return Math.rint(value * 1e6) / 1e6;
  }
}
