package org.geoquilt.session.system;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.expression.ir.Expr.Constant;
import org.geoquilt.session.state.Setting;
import org.geoquilt.session.state.Settings;
import org.geoquilt.session.state.Transaction;
import org.geoquilt.sql.planner.NameResolver;
import org.geoquilt.sql.translator.Placeholders;

/**
 * Constant folding of functions such as {@code now()} and {@code current_setting}. They become
 * constants while planning, so every task sees one value.
 */
public record SessionFunctions(
    Settings settings,
    Transaction transaction,
    Instant statementStarted,
    NameResolver names,
    String currentUser) {
  private static final Pattern ENGLISH = Pattern.compile("(?i)(|c|posix|en_us|en_gb)(\\..*)?");

  public Optional<Expr> call(String function, List<Expr> arguments) {
    if (arguments.isEmpty()) {
      return Optional.ofNullable(withoutArguments(function));
    }
    if (function.equals("to_char")) {
      requireKnownSeparators(arguments);
    }
    return Optional.ofNullable(
        switch (function) {
          case "current_setting" ->
              Placeholders.occurIn(arguments)
                  ? Placeholders.ofCall(Type.TEXT, arguments, Type.TEXT, Type.BOOLEAN)
                  : currentSetting(arguments);
          case "quote_ident", "format" ->
              settings.quotesAllIdentifiers() ? quotingAll(function, arguments) : null;
          case "current_schemas" ->
              Placeholders.occurIn(arguments)
                  ? Placeholders.ofCall(Type.TEXT_ARRAY, arguments, Type.BOOLEAN)
                  : new Constant(
                      names.currentSchemas(isTrue(arguments.getFirst())), Type.TEXT_ARRAY);
          default -> null;
        });
  }

  /** The workers' functions quote a name only where it needs that. Null leaves the call to them. */
  private static Expr quotingAll(String function, List<Expr> arguments) {
    if (function.equals("quote_ident") && arguments.size() == 1) {
      Expr mark = new Constant("\"", Type.TEXT);
      Expr name =
          Expressions.call("replace", arguments.getFirst(), mark, new Constant("\"\"", Type.TEXT));
      return Expressions.call("||", Expressions.call("||", mark, name), mark);
    }
    if (function.equals("format")
        && !(arguments.getFirst() instanceof Constant(String template, Type _)
            && !template.contains("I"))) {
      throw SqlException.unsupported("%I under quote_all_identifiers", "Use quote_ident.");
    }
    return null;
  }

  /** The patterns G and D stand for the separators of {@code lc_numeric}. */
  private void requireKnownSeparators(List<Expr> arguments) {
    Type type = arguments.getFirst().type();
    boolean ofNumber =
        type.isInteger() || type == Type.NUMERIC || type.storage() == Type.Storage.DOUBLE;
    if (ofNumber
        && !ENGLISH.matcher(settings.get("lc_numeric")).matches()
        && !(arguments.getLast() instanceof Constant(String template, Type _)
            && CharMatcher.anyOf("GDgd").matchesNoneOf(template))) {
      throw SqlException.unsupported(
          "the template patterns G and D under this lc_numeric", "Write a comma or a period.");
    }
  }

  private Expr withoutArguments(String function) {
    Instant now = transaction.started();
    return switch (function) {
      case "now", "current_timestamp", "transaction_timestamp" -> time(now, Type.TIMESTAMPTZ);
      case "statement_timestamp" -> time(statementTime(), Type.TIMESTAMPTZ);
      case "clock_timestamp" -> clock();
      case "localtimestamp" -> atZone(now, Type.TIMESTAMP);
      case "current_date" -> atZone(now, Type.DATE);
      case "current_user", "current_role", "user" -> new Constant(currentUser, Type.NAME);
      case "session_user" -> new Constant(settings.get(Setting.USER), Type.NAME);
      case "current_database", "current_catalog" -> new Constant(settings.database(), Type.NAME);
      case "current_schema" ->
          new Constant(names.currentSchemas(false).stream().findFirst().orElse(null), Type.NAME);
      case "pg_export_snapshot" -> new Constant(transaction.sharing().exportSnapshot(), Type.TEXT);
      case "pg_client_encoding" -> new Constant("UTF8", Type.NAME);
      // No session can hold such a lock. Pools call it when they reset one; void prints as ''.
      case "pg_advisory_unlock_all" -> new Constant("", Type.TEXT);
      case "pg_is_in_recovery" -> new Constant(0L, Type.BOOLEAN);
      case "version" ->
          new Constant("PostgreSQL " + Setting.SERVER_VERSION + " (Geoquilt)", Type.TEXT);
      default -> null;
    };
  }

  /** The shards of one result are computed by sessions that share only their transaction's time. */
  private Instant statementTime() {
    return settings.get(Setting.RESULT_SHARD).isEmpty() ? statementStarted : transaction.started();
  }

  /** It is read where it is computed, by a clock that may be behind the gateway's. */
  private Expr clock() {
    Expr start = time(statementTime(), Type.TIMESTAMPTZ);
    return settings.get(Setting.RESULT_SHARD).isEmpty()
        ? Expressions.call("greatest", start, Expressions.call("clock_timestamp"))
        : start;
  }

  /** For a name that each row computes, as in the command dconfig of psql. */
  private Expr listedSetting(Expr name) {
    Expr key = Expressions.call("lower", name);
    List<Expr> branches = new ArrayList<>();
    settings
        .all()
        .forEach(
            (known, value) -> {
              branches.add(
                  Expressions.call("=", key, new Constant(Ascii.toLowerCase(known), Type.TEXT)));
              branches.add(new Constant(value, Type.TEXT));
            });
    branches.add(
        Expressions.call(
            "unsupported", new Constant("a computed name that is not in pg_settings", Type.TEXT)));
    return Expressions.call("case", branches);
  }

  private Expr currentSetting(List<Expr> arguments) {
    Expr name = Expressions.coerce(arguments.getFirst(), Type.TEXT);
    if (!(name instanceof Constant)) {
      return listedSetting(name);
    }
    try {
      return new Constant(settings.get(text(arguments.getFirst())), Type.TEXT);
    } catch (SqlException error) {
      if (error.state() == SqlState.UNDEFINED_OBJECT
          && arguments.size() > 1
          && isTrue(arguments.get(1))) {
        return new Constant(null, Type.TEXT);
      }
      throw error;
    }
  }

  private static Expr atZone(Instant instant, Type type) {
    return Expressions.cast(time(instant, Type.TIMESTAMPTZ), type);
  }

  private static Constant time(Instant instant, Type type) {
    return new Constant(ChronoUnit.MICROS.between(Instant.EPOCH, instant), type);
  }

  private static String text(Expr argument) {
    return (String) constant(argument, Type.TEXT);
  }

  private static boolean isTrue(Expr argument) {
    return constant(argument, Type.BOOLEAN).equals(1L);
  }

  private static Object constant(Expr argument, Type type) {
    if (Expressions.coerce(argument, type) instanceof Constant constant
        && constant.value() != null) {
      return constant.value();
    }
    throw SqlException.unsupported("a session function of anything but constants");
  }
}
