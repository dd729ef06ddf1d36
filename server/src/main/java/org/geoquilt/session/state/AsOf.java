package org.geoquilt.session.state;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.geoquilt.catalog.PastSnapshot;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Type;
import org.geoquilt.metadata.Catalog;

/** A point in history, as {@code geoquilt.as_of} and the procedures take one. */
public sealed interface AsOf {
  /** A version of the catalog. */
  record Version(long number) implements AsOf {}

  /** The last version that was committed by then. */
  record Time(Instant instant) implements AsOf {}

  /** A named snapshot. */
  record Name(String snapshot) implements AsOf {}

  /**
   * Digits are a version, what begins with a date is a time in the session's zone, and all else is
   * a name.
   */
  static AsOf parse(String given) {
    String text = given.strip();
    if (isName(text)) {
      return new Name(text);
    }
    return text.matches("\\d+")
        ? new Version((Long) TextFormat.parse(Type.BIGINT, text))
        : new Time(
            Instant.EPOCH.plus((Long) TextFormat.parse(Type.TIMESTAMPTZ, text), ChronoUnit.MICROS));
  }

  static boolean isName(String text) {
    return !text.matches("(?s)\\d+|\\d{1,4}[-/.]\\d{1,2}[-/.]\\d.*");
  }

  /** Returns a text that means the same point in any time zone. */
  static String canonical(String text) {
    return parse(text) instanceof Time(Instant instant) ? print(instant) : text.strip();
  }

  private static String print(Instant time) {
    return TextFormat.print(Type.TIMESTAMPTZ, ChronoUnit.MICROS.between(Instant.EPOCH, time));
  }

  /**
   * Returns a version that can be read. Fails with 72000 if it has expired. Only a time can mean a
   * later version than the snapshot's, which is then read from {@link #presentFor}.
   */
  default long resolve(Snapshot latest, Catalog catalog) {
    long version =
        switch (this) {
          case Version(long number) -> number;
          case Name(String name) -> latest.history().snapshot(name).version();
          case Time(Instant time) ->
              catalog
                  .times()
                  .versionAt(time, latest)
                  .orElseThrow(() -> PastSnapshot.expired("the time " + print(time), latest));
        };
    Snapshot present = this instanceof Time ? presentFor(version, latest, catalog) : latest;
    if (!(this instanceof Name)) {
      catalog.leaps().requireOwn(version, present.version());
    }
    PastSnapshot.checkReadable(present, version);
    return version;
  }

  /** Returns the snapshot, or a later one if it lacks a version that has been resolved. */
  static Snapshot presentFor(long version, Snapshot latest, Catalog catalog) {
    return version <= latest.version() ? latest : catalog.latest();
  }
}
