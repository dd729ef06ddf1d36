package org.geoquilt.data.type;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/**
 * The time zone in which a {@code timestamptz} is read, printed and taken apart: a dynamically
 * scoped {@code TimeZone} setting, which is UTC wherever none is bound.
 *
 * <p>A session binds its zone while it plans, reads a client's values and prints rows. Plans do not
 * rely on the thread that runs them: a call that depends on the zone names it.
 */
public final class SessionZone {
  /** The listener is told of each quoted literal, and of the type that it is read as. */
  private record Scope(ZoneId zone, ZoneId ofLiterals, BiConsumer<String, Type> listener) {}

  private static final Scope UTC = new Scope(ZoneOffset.UTC, ZoneOffset.UTC, (_, _) -> {});
  private static final ScopedValue<Scope> CURRENT = ScopedValue.newInstance();

  private SessionZone() {}

  public static ZoneId current() {
    return CURRENT.orElse(UTC).zone();
  }

  public static boolean isUtc() {
    return current().equals(ZoneOffset.UTC);
  }

  public static <T> T during(ZoneId zone, Supplier<T> work) {
    return zone.equals(ZoneOffset.UTC) && !CURRENT.isBound()
        ? work.get()
        : within(new Scope(zone, zone, UTC.listener()), work);
  }

  public static <T> T inUtc(Supplier<T> work) {
    return during(ZoneOffset.UTC, work);
  }

  /**
   * For planning the stored text of a view or a rule. As in PostgreSQL, its casts and functions
   * follow the session that uses it, but its literals mean the same to all.
   */
  public static <T> T withUtcLiterals(Supplier<T> work) {
    return isUtc()
        ? work.get()
        : within(new Scope(current(), ZoneOffset.UTC, UTC.listener()), work);
  }

  /** Plans with literals that are read in some zone, and shown to a listener. */
  public static <T> T withLiterals(
      ZoneId zone, BiConsumer<String, Type> listener, Supplier<T> work) {
    return within(new Scope(current(), zone, listener), work);
  }

  /** Does the reading of a quoted literal. */
  public static <T> T readLiteral(String text, Type type, Supplier<T> reading) {
    Scope scope = CURRENT.orElse(UTC);
    scope.listener().accept(text, type);
    return during(scope.ofLiterals(), reading);
  }

  private static <T> T within(Scope scope, Supplier<T> work) {
    return ScopedValue.where(CURRENT, scope).call(work::get);
  }

  /** The instant at which the zone's clocks show this. */
  public static long instant(long wallClock) {
    return isUtc() ? wallClock : Times.instant(wallClock, current());
  }

  /** What the zone's clocks show at an instant. */
  public static long wallClock(long instant) {
    return Math.addExact(instant, offsetSeconds(instant) * Times.MICROS_PER_SECOND);
  }

  /** East of Greenwich. */
  public static int offsetSeconds(long instant) {
    return Times.offsetSeconds(instant, current());
  }
}
