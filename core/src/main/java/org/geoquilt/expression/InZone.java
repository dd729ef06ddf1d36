package org.geoquilt.expression;

import java.time.ZoneId;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.geoquilt.data.type.DateOrder;
import org.geoquilt.data.type.SessionZone;
import org.geoquilt.data.type.TimeSettings;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.expression.ir.Expr;

/**
 * A call whose result depends on the time zone or the order of a date's fields, with the settings
 * of the session that planned it. Its arguments are the zone, the order, the function's name, and
 * the function's own. Without this form around it, such a call has the default settings.
 */
public final class InZone extends Evaluator {
  static final String NAME = "in_zone";

  private static final Set<String> CALENDAR =
      Set.of("+", "-", "age", "date", "date_trunc", "date_part", "extract");
  private static final Set<Type> INSTANTS = EnumSet.of(Type.TIMESTAMPTZ, Type.TIMESTAMPTZ_ARRAY);
  private static final Set<Type> DATED =
      EnumSet.of(Type.DATE, Type.TIME, Type.TIMESTAMP, Type.TIMESTAMPTZ);

  private final TimeSettings settings;
  private final Evaluator call;

  InZone(TimeSettings settings, Evaluator call) {
    this.settings = settings;
    this.call = call;
  }

  /** A cast or a function's call, as the current session means it. */
  static Expr.Call of(Expr.Call call) {
    TimeSettings session = SessionZone.settings();
    if ((SessionZone.isUtc() || !dependsOnZone(call))
        && (session.dateOrder() == TimeSettings.DEFAULT.dateOrder() || !readsDate(call))) {
      return call;
    }
    List<Expr> arguments = new ArrayList<>(call.arguments());
    arguments.addFirst(new Expr.Constant(call.function(), Type.TEXT));
    arguments.addFirst(new Expr.Constant(session.dateOrder().name(), Type.TEXT));
    arguments.addFirst(new Expr.Constant(session.zone().getId(), Type.TEXT));
    return new Expr.Call(NAME, arguments, call.type());
  }

  public static boolean occursIn(Expr expr) {
    return expr instanceof Expr.Call call
        && (call.function().equals(NAME) || call.arguments().stream().anyMatch(InZone::occursIn));
  }

  static TimeSettings settingsOf(Expr.Call form) {
    return new TimeSettings(ZoneId.of(text(form, 0)), DateOrder.valueOf(text(form, 1)));
  }

  static Expr.Call callOf(Expr.Call form) {
    return new Expr.Call(
        text(form, 2), form.arguments().subList(3, form.arguments().size()), form.type());
  }

  private static String text(Expr.Call form, int argument) {
    return (String) ((Expr.Constant) form.arguments().get(argument)).value();
  }

  static boolean dependsOnSettings(Expr.Call call) {
    return dependsOnZone(call) || readsDate(call);
  }

  /** Whether it casts text, or an array of texts, to a type whose text may have a date. */
  private static boolean readsDate(Expr.Call call) {
    return call.function().equals("cast")
        && DATED.contains(elementOf(call.type()))
        && elementOf(call.arguments().getFirst().type()).isString();
  }

  private static Type elementOf(Type type) {
    return type.element() == null ? type : type.element();
  }

  /** Of a cast or a function's call. Whatever makes text of a record may print an instant. */
  private static boolean dependsOnZone(Expr.Call call) {
    List<Type> given = call.argumentTypes();
    Type made = elementOf(call.type());
    boolean takesInstant = given.stream().anyMatch(INSTANTS::contains);
    if (made.isString() || made == Type.JSON || made == Type.JSONB) {
      return takesInstant || given.contains(Type.RECORD) || given.contains(Type.RECORD_ARRAY);
    }
    return switch (call.function()) {
      // The cast of a parameter of unknown type is never run, and tells its type.
      case "cast" -> takesInstant || (made == Type.TIMESTAMPTZ && !given.contains(Type.UNKNOWN));
      case "make_timestamptz" -> true;
      case "to_timestamp" -> given.size() == 2;
      case "-" -> takesInstant && given.contains(Type.INTERVAL);
      default -> takesInstant && given.size() <= 2 && CALENDAR.contains(call.function());
    };
  }

  @Override
  public Vector evaluate(Batch batch, int[] rows) {
    return SessionZone.during(settings, () -> call.evaluate(batch, rows));
  }
}
