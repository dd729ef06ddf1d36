package org.geoquilt.session.state;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.operator.ExchangeLimits;
import org.geoquilt.runtime.InterruptibleText;
import org.geoquilt.security.Ceiling;
import org.geoquilt.sql.planner.SearchPath;

/**
 * A run-time parameter. One that would change answers in a way that Geoquilt cannot follow refuses
 * the value; one that only tunes PostgreSQL accepts anything and has no effect.
 *
 * @param reported whether the protocol tells clients of its value
 * @param follows which values are honoured, given in lower case
 * @param fixed whether all those values mean the same as the initial one, which is then kept
 */
public record Setting(
    String name, String initial, boolean reported, Predicate<String> follows, boolean fixed) {
  /** The release of PostgreSQL whose dialect and catalog Geoquilt follows. */
  public static final String SERVER_VERSION = "15.0";

  public static final String SEARCH_PATH = "search_path";
  public static final String APPLICATION_NAME = "application_name";
  public static final String STATEMENT_TIMEOUT = "statement_timeout";
  public static final String IDLE_TIMEOUT = "idle_session_timeout";
  public static final String BUSY_TIMEOUT = "idle_in_transaction_session_timeout";
  static final String LOCK_TIMEOUT = "lock_timeout";

  /**
   * Refuses a query that would wait longer for its turn, which keeps a pool's connections free for
   * windows under overload. It is off by default, since most clients would rather wait than fail.
   * Set it where people wait for a shared pool. See journal/refusing-in-time.md.
   */
  public static final String QUEUE_TIMEOUT = "geoquilt.queue_timeout";

  /**
   * Gives mirrors equal parts of their region, so that a query's counters are the same from run to
   * run. It is off by default, since a slow or cold mirror then holds the query up. Turn it on to
   * compare plans. See journal/routing-by-milliseconds.md.
   */
  public static final String EVEN_SHARES = "geoquilt.even_shares";

  /** While it is off, a query's counters are those of a first run. See journal/scaling-law.md. */
  public static final String USE_RIMS = "geoquilt.use_rims";

  /** Up to so many rows of an exchange go through the gateway. */
  public static final String GATHER_ROWS = "geoquilt.gather_rows";

  /**
   * Gains a load that is stored once however often it is sent; there is no figure for that. Off by
   * default because only the client knows which loads are the same. Set it for any load that may be
   * retried. See journal/load-labels.md.
   */
  public static final String LOAD_LABEL = "geoquilt.load_label";

  /** Any text, which is stored with the label and shown in {@code system.loads}. */
  static final String LOAD_DIGEST = "geoquilt.load_digest";

  /** A write of at most so many rows passes through the gateway; the workers write a larger one. */
  public static final String SMALL_WRITE = "geoquilt.small_write_rows";

  /**
   * Such as 3/8: queries give only that shard of their rows.
   *
   * <p>It lets several sessions read one result side by side; that gain was not measured. Off by
   * default because the other shards' rows are missing. Set it only in sessions that share a
   * snapshot, as {@code backup} does. See "Reading in parallel" in journal/parallel-writes.md.
   */
  public static final String RESULT_SHARD = "geoquilt.result_shard";

  /**
   * Queries give their rows in the order of loading, as COPY TO does, so that a file of them tells
   * no hidden place. Off by default because it sorts every result. Set it before rows are saved, as
   * {@code query} does. See journal/bugs/copied-out-rows-follow-hidden-places.md.
   */
  static final String KEEP_ROW_ORDER = "geoquilt.keep_row_order";

  /**
   * A version, a time or a snapshot's name: queries read the tables as they were then. It gains no
   * speed. Off by default because most writes are refused meanwhile. Set it to read the past. See
   * journal/history.md.
   */
  public static final String AS_OF = "geoquilt.as_of";

  static final String CONFORMING_STRINGS = "standard_conforming_strings";
  static final String READ_ONLY = "transaction_read_only";
  static final String ISOLATION = "transaction_isolation";
  public static final String USER = "session_authorization";
  static final String SUPERUSER = "is_superuser";
  public static final String ROLE = "role";
  static final String NO_ROLE = "none";
  static final String QUOTE_ALL = "quote_all_identifiers";

  /** Checked before any pattern, which nothing could stop. */
  private static final int MAX_NAME = 500;

  private static final String ON = "on|true|yes|1";
  private static final String ON_OR_OFF = ON + "|off|false|no|0";
  private static final Pattern DURATION =
      Pattern.compile("(\\d{1,9}(?:\\.\\d+)?)\\s*(|ms|s|min|h|d)");
  private static final Map<String, Integer> MILLIS =
      Map.of("", 1, "ms", 1, "s", 1000, "min", 60_000, "h", 3_600_000, "d", 86_400_000);

  public static final Map<String, Setting> KNOWN =
      List.of(
              new Setting(APPLICATION_NAME, "", true, _ -> true, false),
              reported(USER, "", "(?!)"),
              new Setting(ROLE, NO_ROLE, false, _ -> true, false),
              free("password_encryption", "scram-sha-256", "scram-sha-256"),
              // Off, as in PostgreSQL. Set it to end statements that overrun. Its gain was not
              // measured; how they are stopped is in journal/checkpoints.md.
              free(STATEMENT_TIMEOUT, "0", DURATION.pattern()),
              // Off, as in PostgreSQL. Set it to fail with 55P03 instead of waiting for a row.
              // There
              // is no gain to measure; see journal/row-locks.md.
              free(LOCK_TIMEOUT, "0", DURATION.pattern()),
              free(QUEUE_TIMEOUT, "0", DURATION.pattern()),
              free(IDLE_TIMEOUT, "12h", DURATION.pattern()),
              free(BUSY_TIMEOUT, "1h", DURATION.pattern()),
              free(GATHER_ROWS, Long.toString(ExchangeLimits.USUAL.gatherRows()), "\\d{1,9}"),
              free(EVEN_SHARES, "off", ON_OR_OFF),
              free(USE_RIMS, "on", ON_OR_OFF),
              free(AS_OF, "", "(?s).{0,200}"),
              free(LOAD_LABEL, "", "(?s).{0,200}"),
              free(LOAD_DIGEST, "", "(?s).{0,200}"),
              free(RESULT_SHARD, "", "|[1-9]\\d{0,3}/[1-9]\\d{0,3}"),
              free(KEEP_ROW_ORDER, "off", ON_OR_OFF),
              free(SMALL_WRITE, "32768", "\\d{1,6}"),
              // Off, as in PostgreSQL. Turn it on in a session that must not write. There is no
              // gain to measure; see journal/bugs/isolation-level-is-not-kept.md.
              free("default_" + READ_ONLY, "off", ON_OR_OFF),
              free("default_" + ISOLATION, "read committed", "read (un)?committed|repeatable read"),
              free("client_min_messages", "notice", "debug[1-5]?|log|info|notice|warning|error"),
              new Setting(
                  SEARCH_PATH,
                  "\"$user\", public",
                  false,
                  path -> SearchPath.namesIn(path).isPresent(),
                  false),
              free("extra_float_digits", "1", "[1-3]"),
              free("bytea_output", "hex", "hex"),
              // Off, as in PostgreSQL. pg_dump turns it on for --quote-all-identifiers. There is no
              // gain to measure; see journal/bugs/quote-all-identifiers-is-ignored.md.
              free(QUOTE_ALL, "off", ON_OR_OFF),
              reported("server_version", SERVER_VERSION, ""),
              reported("server_encoding", "UTF8", ""),
              reported("client_encoding", "UTF8", "'?(utf[-_]?8|unicode|sql_ascii)'?"),
              new Setting(DateStyleSetting.NAME, DateStyleSetting.INITIAL, true, _ -> true, false),
              reported("IntervalStyle", "postgres", "postgres"),
              new Setting(ZoneSetting.NAME, "UTC", true, _ -> true, false),
              reported("integer_datetimes", "on", ""),
              new Setting(CONFORMING_STRINGS, "on", true, value -> value.matches(ON_OR_OFF), false),
              reported(SUPERUSER, "off", "(?!)"),
              reported("in_hot_standby", "off", ""),
              free("server_version_num", "150000", "150000"),
              free("max_identifier_length", "63", "63"),
              free("max_index_keys", "32", "32"),
              free("check_function_bodies", "on", "on|off|true|false|yes|no|0|1"),
              free("lc_collate", "C", "c"))
          .stream()
          .collect(Collectors.toUnmodifiableMap(each -> key(each.name), each -> each));

  /** PostgreSQL's tuning, which scripts written for it may set. */
  private static final Pattern IGNORED =
      Pattern.compile(
          "(enable|jit|max_parallel|min_parallel|parallel|log|lc)_\\w+|\\w+_(mem|cost|timeout)|jit"
              + "|synchronous_commit|synchronize_seqscans|row_security|xmloption"
              + "|escape_string_warning|default_(tablespace|table_access_method)|.+\\..+");

  private static Setting free(String name, String initial, String values) {
    return new Setting(name, initial, false, Pattern.compile(values).asMatchPredicate(), false);
  }

  private static Setting reported(String name, String initial, String synonyms) {
    return new Setting(name, initial, true, Pattern.compile(synonyms).asMatchPredicate(), true);
  }

  static String key(String name) {
    return InterruptibleText.toLowerCase(name, Locale.ROOT);
  }

  /** Whether it lasts for one transaction, and starts from the default of the same name. */
  static boolean isMode(String name) {
    return key(name).equals(READ_ONLY) || key(name).equals(ISOLATION);
  }

  static Setting named(String name) {
    Setting known = KNOWN.get(isMode(name) ? "default_" + key(name) : key(name));
    if (known != null) {
      return known;
    }
    if (Ceiling.named(name).isPresent()) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied to set parameter \"" + key(name) + "\"",
          "An administrator sets it with ALTER ROLE.",
          null);
    }
    requireShort(name);
    if (key(name).startsWith("geoquilt.") || !IGNORED.matcher(key(name)).matches()) {
      throw unrecognized(name);
    }
    return new Setting(key(name), "", false, _ -> true, false);
  }

  /** Returns the value that a parameter or a ceiling has unless somebody sets it. */
  public static String initialOf(String name) {
    return Ceiling.named(name).map(Ceiling::none).orElseGet(() -> named(name).initial());
  }

  static void requireShort(String name) {
    if (name.length() > MAX_NAME) {
      throw unrecognized(name);
    }
  }

  /** Whether it is an application's own, which exists only once it has been set. */
  static boolean isCustom(String key) {
    return key.contains(".") && !key.startsWith("postgis.");
  }

  static SqlException unrecognized(String name) {
    return new SqlException(
        SqlState.UNDEFINED_OBJECT, "unrecognized configuration parameter \"" + name + "\"");
  }

  /** The value to keep when a session starts with this one. */
  String accept(String value) {
    return accept(value, this::initial, initial);
  }

  /**
   * The value to keep when this one is asked for in place of the current one.
   *
   * @param original the value that the session started with
   */
  String accept(String value, Supplier<String> current, String original) {
    if (name.equals(DateStyleSetting.NAME)) {
      return DateStyleSetting.accept(value, current.get(), original);
    }
    if (name.equals(ZoneSetting.NAME)) {
      return ZoneSetting.parse(value).shown();
    }
    if (!follows.test(key(value))) {
      throw fixed
          ? SqlException.unsupported("setting " + name + " to \"" + value + "\"")
          : new SqlException(
              SqlState.INVALID_PARAMETER_VALUE,
              "invalid value for parameter \"" + name + "\": \"" + value + "\"");
    }
    return fixed ? initial : canonical(value);
  }

  /** As PostgreSQL shows it. */
  private String canonical(String value) {
    return switch (name) {
      case AS_OF -> AsOf.canonical(value);
      case "default_" + READ_ONLY, CONFORMING_STRINGS, QUOTE_ALL -> isOn(value) ? "on" : "off";
      case "default_" + ISOLATION, "client_min_messages" -> key(value);
      default -> isDuration(name) ? inLargestUnit(value) : value;
    };
  }

  private static String inLargestUnit(String value) {
    long millis = duration(value).toMillis();
    return Stream.of("d", "h", "min", "s", "ms")
        .filter(unit -> millis % MILLIS.get(unit) == 0)
        .map(unit -> millis == 0 ? "0" : millis / MILLIS.get(unit) + unit)
        .filter(DURATION.asMatchPredicate())
        .findFirst()
        .orElse(value);
  }

  private static boolean isDuration(String name) {
    return name.equals(STATEMENT_TIMEOUT)
        || name.equals(IDLE_TIMEOUT)
        || name.equals(LOCK_TIMEOUT)
        || name.equals(QUEUE_TIMEOUT)
        || name.equals(BUSY_TIMEOUT);
  }

  /** An accepted value as {@code pg_settings} has it: a duration is in milliseconds. */
  public static String withoutUnit(String name, String value) {
    return isDuration(name) ? Long.toString(duration(value).toMillis()) : value;
  }

  static boolean isOn(String value) {
    return key(value).matches(ON);
  }

  /** An accepted duration; without a unit it is in milliseconds. */
  static Duration duration(String value) {
    Matcher parts = DURATION.matcher(key(value));
    if (!parts.matches()) {
      throw new IllegalArgumentException("not a duration: " + value);
    }
    return Duration.ofMillis(
        Math.round(Double.parseDouble(parts.group(1)) * MILLIS.get(parts.group(2))));
  }
}
