package org.geoquilt.security;

import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * A resource limit of a role: a parameter that only an administrator sets, by {@code ALTER ROLE}.
 *
 * <p>Each keeps one user from taking what the others need; that gain was not measured. All are off
 * by default because they also stop sound, large queries, and no one value suits every cluster. Set
 * them for roles whose queries nobody watches. See "Ceilings are for a user, not a session" in
 * journal/administration.md.
 */
public enum Ceiling {
  /** In milliseconds, of a statement, and of a query or cursor from its start. */
  TIME("geoquilt.time_limit", "0"),
  /** In bytes, of all a user's queries on one node. */
  MEMORY("geoquilt.memory_limit", "-1"),
  /** Likewise. */
  TEMPORARY_FILES("temp_file_limit", "-1");

  private static final Pattern AMOUNT = Pattern.compile("(\\d{1,10}(?:\\.\\d{1,9})?) ?([a-zA-Z]*)");
  private static final Map<String, Long> MILLIS =
      Map.of("", 1L, "ms", 1L, "s", 1000L, "min", 60_000L, "h", 3_600_000L, "d", 86_400_000L);
  private static final Map<String, Long> BYTES =
      Map.of("", 1L << 10, "B", 1L, "kB", 1L << 10, "MB", 1L << 20, "GB", 1L << 30, "TB", 1L << 40);

  private final String setting;
  private final String none;

  Ceiling(String setting, String none) {
    this.setting = setting;
    this.none = none;
  }

  public static Optional<Ceiling> named(String name) {
    for (Ceiling ceiling : values()) {
      if (ceiling.setting.equalsIgnoreCase(name)) {
        return Optional.of(ceiling);
      }
    }
    return Optional.empty();
  }

  public String setting() {
    return setting;
  }

  /** The value that stands for no limit. */
  public String none() {
    return none;
  }

  /** With PostgreSQL's units. No limit is {@link Long#MAX_VALUE}. */
  public long parse(String value) {
    if (value.equals(none)) {
      return Long.MAX_VALUE;
    }
    Matcher parts = AMOUNT.matcher(value);
    Long unit = parts.matches() ? (this == TIME ? MILLIS : BYTES).get(parts.group(2)) : null;
    if (unit == null) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid value for parameter \"" + setting + "\": \"" + value + "\"");
    }
    long amount = (long) Math.ceil(Double.parseDouble(parts.group(1)) * unit);
    return this == TIME && amount == 0 ? Long.MAX_VALUE : amount;
  }
}
