package org.geoquilt.session.system;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.geoquilt.data.type.TimeSettings;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.function.Arguments;
import org.geoquilt.expression.function.BoxedCall;
import org.geoquilt.expression.function.Casts;
import org.geoquilt.expression.function.SessionCallback;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.session.activity.Callbacks;
import org.geoquilt.session.state.Settings;
import org.geoquilt.sql.lexer.Token;

/**
 * One statement's {@code set_config}, which acts each time that it is computed. A {@code
 * current_setting} that may see its effect cannot be folded, and is computed likewise. The last
 * argument of each call numbers it, for {@code ConfigHoisting}.
 */
public final class ConfigFunctions {
  private static final int NAME = 2;
  private static final int VALUE = 3;
  private static final int OPTION = 4;

  private final Settings settings;
  private final Callbacks callbacks;
  private final List<Token> query;
  private final Set<Expr> setToConstants = new HashSet<>();
  private boolean sets;
  private boolean hasInstants;
  private boolean hasDates;
  private boolean formats;
  private long calls;

  public ConfigFunctions(Settings settings, Callbacks callbacks, List<Token> query) {
    this.settings = settings;
    this.callbacks = callbacks;
    this.query = query;
  }

  public void noteType(Type type) {
    Type element = type.element() == null ? type : type.element();
    hasInstants |= element == Type.TIMESTAMPTZ;
    hasDates |= Casts.TIMES.contains(element);
  }

  /** Whether the statement has any such call. */
  public boolean wereCalled() {
    return calls > 0;
  }

  public Optional<Expr> call(String function, List<Expr> given) {
    // These pass through an instant that no expression shows.
    hasInstants |=
        Set.of("current_date", "localtimestamp").contains(function)
            || (function.equals("to_char")
                && given.stream().anyMatch(each -> each.type() == Type.DATE));
    formats |= function.equals("to_char");
    if (function.equals("set_config") && given.size() == 3) {
      sets = true;
      if (given.stream().allMatch(Expr.Constant.class::isInstance)) {
        setToConstants.add(Expressions.coerce(given.getFirst(), Type.TEXT));
      }
      return Optional.of(callback(function, this::set, given.get(0), given.get(1), given.get(2)));
    } else if (function.equals("current_setting")
        && List.of(1, 2).contains(given.size())
        && (sets || setters(given.getFirst()) > 0)) {
      // What is set for one row is read for the next, even by a call that is written earlier.
      Expr mayLack = given.size() == 2 ? given.get(1) : new Expr.Constant(0L, Type.BOOLEAN);
      Expr noValue = new Expr.Constant(null, Type.TEXT);
      return Optional.of(callback(function, this::get, given.get(0), noValue, mayLack));
    }
    return Optional.empty();
  }

  /** How many calls in the text may set a parameter of this name. */
  private long setters(Expr name) {
    return IntStream.range(2, query.size())
        .filter(i -> query.get(i - 2).names("set_config") && query.get(i - 1).is("("))
        .mapToObj(query::get)
        .filter(
            set ->
                set.kind() != Token.Kind.STRING
                    || !(name instanceof Expr.Constant(String read, Type _))
                    || set.text().equalsIgnoreCase(read))
        .count();
  }

  /** So is the only call that sets a parameter, to a constant, and a reading that follows it. */
  public boolean isIdempotent(Expr.Call call) {
    if (!SessionCallback.isCallOf("set_config", call)
        && !SessionCallback.isCallOf("current_setting", call)) {
      return false;
    }
    Expr name = call.arguments().get(NAME);
    long setters = setters(name);
    return call.arguments().stream().allMatch(Expr.Constant.class::isInstance)
        && (setters == 0 || (setters == 1 && setToConstants.contains(name)));
  }

  /** The settings belong to the session's thread, which is the one that plans. */
  private Expr callback(String function, BoxedCall.Body body, Expr name, Expr value, Expr option) {
    Thread session = Thread.currentThread();
    return callbacks.call(
        function,
        row -> {
          if (!Thread.currentThread().equals(session)) {
            throw SessionCallback.awayFromSession(row);
          }
          return body.apply(row);
        },
        Expressions.coerce(name, Type.TEXT),
        Expressions.coerce(value, Type.TEXT),
        Expressions.coerce(option, Type.BOOLEAN),
        new Expr.Constant(calls++, Type.BIGINT));
  }

  private String set(Arguments arguments) {
    if (!(arguments.get(NAME) instanceof String name)) {
      throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "SET requires parameter name");
    }
    if (formats && name.equalsIgnoreCase("lc_numeric")) {
      throw SqlException.unsupported(
          "changing lc_numeric in a statement that has to_char",
          "Change it in a statement of its own.");
    }
    TimeSettings planned = settings.timeSettings();
    settings.set(name, (String) arguments.get(VALUE), isTrue(arguments.get(OPTION)));
    if (hasInstants && !settings.timeSettings().zone().equals(planned.zone())) {
      throw SqlException.unsupported(
          "changing the time zone in a statement that has a timestamp with time zone",
          "Change it in a statement of its own.");
    }
    if (hasDates && settings.timeSettings().dateOrder() != planned.dateOrder()) {
      throw SqlException.unsupported(
          "changing DateStyle in a statement that has a date or a timestamp",
          "Change it in a statement of its own.");
    }
    return settings.get(name);
  }

  private String get(Arguments arguments) {
    try {
      return arguments.get(NAME) instanceof String name && arguments.get(OPTION) != null
          ? settings.get(name)
          : null;
    } catch (SqlException error) {
      if (error.state() == SqlState.UNDEFINED_OBJECT && isTrue(arguments.get(OPTION))) {
        return null;
      }
      throw error;
    }
  }

  private static boolean isTrue(Object value) {
    return Long.valueOf(1).equals(value);
  }
}
