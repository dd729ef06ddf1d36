package org.geoquilt.data.type;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/**
 * The time zone in which a {@code timestamptz} is read, printed and taken apart, and the order in
 * which a date's fields are read: dynamically scoped {@link TimeSettings}, which are the default
 * ones wherever none are bound.
 *
 * <p>A session binds its own while it plans, reads a client's values and prints rows. Plans do not
 * rely on the thread that runs them: a call that depends on the settings names them.
 */
public final class SessionZone {
  /** The listener is told of each quoted literal, and of the type that it is read as. */
  private record Scope(
      TimeSettings settings,
      TimeSettings ofLiterals,
      TimeSettings ofBodies,
      BiConsumer<String, Type> listener) {}

  private static final Scope DEFAULT =
      new Scope(TimeSettings.DEFAULT, TimeSettings.DEFAULT, TimeSettings.DEFAULT, (_, _) -> {});
  private static final ScopedValue<Scope> CURRENT = ScopedValue.newInstance();

  private SessionZone() {}

  public static TimeSettings settings() {
    return CURRENT.orElse(DEFAULT).settings();
  }

  public static ZoneId current() {
    return settings().zone();
  }

  public static boolean isUtc() {
    return current().equals(ZoneOffset.UTC);
  }

  public static <T> T during(TimeSettings settings, Supplier<T> work) {
    return settings.isDefault() && !CURRENT.isBound()
        ? work.get()
        : within(new Scope(settings, settings, settings, DEFAULT.listener()), work);
  }

  public static <T> T during(ZoneId zone, Supplier<T> work) {
    return during(new TimeSettings(zone, settings().dateOrder()), work);
  }

  /** Does work with the default settings: in UTC, and with the month first. */
  public static <T> T inUtc(Supplier<T> work) {
    return during(TimeSettings.DEFAULT, work);
  }

  /**
   * For planning the stored text of a view or a rule. As in PostgreSQL, its casts and functions
   * follow the session that uses it, but its literals mean the same to all.
   */
  public static <T> T withUtcLiterals(Supplier<T> work) {
    return ofLiterals().isDefault() && ofBodies().isDefault()
        ? work.get()
        : withLiterals(TimeSettings.DEFAULT, DEFAULT.listener(), work);
  }

  /** Returns the settings for the literals in the bodies of functions, which no PREPARE fixes. */
  public static TimeSettings ofBodies() {
    return CURRENT.orElse(DEFAULT).ofBodies();
  }

  /** Returns the settings with which quoted literals are read. */
  public static TimeSettings ofLiterals() {
    return CURRENT.orElse(DEFAULT).ofLiterals();
  }

  /** Plans a text whose own literals are read with some settings. */
  public static <T> T withLiterals(TimeSettings ofLiterals, Supplier<T> work) {
    return ofLiterals().equals(ofLiterals)
        ? work.get()
        : within(new Scope(settings(), ofLiterals, ofBodies(), DEFAULT.listener()), work);
  }

  /** Plans with literals that are read with some settings, and shown to a listener. */
  public static <T> T withLiterals(
      TimeSettings ofLiterals, BiConsumer<String, Type> listener, Supplier<T> work) {
    return within(new Scope(settings(), ofLiterals, ofLiterals, listener), work);
  }

  /** Does the reading of a quoted literal. */
  public static <T> T readLiteral(String text, Type type, Supplier<T> reading) {
    Scope scope = CURRENT.orElse(DEFAULT);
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
