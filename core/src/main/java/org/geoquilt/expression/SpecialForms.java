package org.geoquilt.expression;

import static org.geoquilt.data.type.Type.BOOLEAN;
import static org.geoquilt.data.type.Type.TEXT;
import static org.geoquilt.data.type.Type.UNKNOWN;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.function.Casts;
import org.geoquilt.expression.function.OverloadResolver;
import org.geoquilt.expression.ir.Expr;

/**
 * Special forms: the typing of constructs that are no ordinary functions: they are lazy, or take
 * any type.
 */
final class SpecialForms {
  private static final Expr FALSE = new Expr.Constant(0L, BOOLEAN);
  private static final Map<String, Function<List<Expr>, Expr>> FORMS =
      Map.ofEntries(
          Map.entry("and", terms -> connective("and", terms, Expr.TRUE, FALSE)),
          Map.entry("or", terms -> connective("or", terms, FALSE, Expr.TRUE)),
          Map.entry("is_null", operands -> form("is_null", operands, BOOLEAN)),
          Map.entry("is_not_null", operands -> form("is_not_null", operands, BOOLEAN)),
          Map.entry("is_true", operands -> is(operands.getFirst(), Expr.TRUE)),
          Map.entry("is_false", operands -> is(operands.getFirst(), FALSE)),
          Map.entry("is_not_true", operands -> not(build("is_true", operands))),
          Map.entry("is_not_false", operands -> not(build("is_false", operands))),
          Map.entry("is_distinct_from", operands -> not(build("is_not_distinct_from", operands))),
          Map.entry("is_not_distinct_from", SpecialForms::notDistinct),
          Map.entry("case", SpecialForms::conditional),
          Map.entry("nullif", operands -> withFirstOnce(operands, SpecialForms::nullIf)),
          Map.entry("coalesce", values -> ofCommonType("coalesce", values)),
          Map.entry("greatest", values -> ofCommonType("greatest", values)),
          Map.entry("least", values -> ofCommonType("least", values)),
          Map.entry("in", operands -> withFirstOnce(operands, SpecialForms::in)),
          Map.entry("array", SpecialForms::array),
          Map.entry(
              "pg_typeof",
              values -> new Expr.Constant(values.getFirst().type().shown().sqlName(), TEXT)));

  private SpecialForms() {}

  static boolean has(String name) {
    return FORMS.containsKey(name);
  }

  static Expr build(String name, List<Expr> arguments) {
    if (arguments.isEmpty() && !Set.of("and", "or", "array").contains(name)) {
      throw OverloadResolver.undefined(name, List.of());
    }
    return FORMS.get(name).apply(arguments);
  }

  private static Expr withFirstOnce(List<Expr> operands, Function<List<Expr>, Expr> form) {
    return Expressions.let(
        operands.getFirst(),
        first -> form.apply(Stream.concat(Stream.of(first), operands.stream().skip(1)).toList()));
  }

  private static Expr connective(String name, List<Expr> operands, Expr neutral, Expr decisive) {
    List<Expr> terms = new ArrayList<>();
    for (Expr operand : operands) {
      Expr term = Expressions.coerce(operand, BOOLEAN);
      if (term instanceof Expr.Call call && call.function().equals(name)) {
        terms.addAll(call.arguments());
      } else if (!term.equals(neutral)) {
        terms.add(term);
      }
    }
    if (terms.contains(decisive)) {
      return decisive;
    }
    return terms.size() > 1
        ? form(name, terms, BOOLEAN)
        : terms.isEmpty() ? neutral : terms.getFirst();
  }

  private static Expr not(Expr condition) {
    return Expressions.call("not", condition);
  }

  private static Expr is(Expr condition, Expr truth) {
    return notDistinct(List.of(Expressions.coerce(condition, BOOLEAN), truth));
  }

  private static Expr notDistinct(List<Expr> operands) {
    Type common = Expressions.comparedAs(operands.getFirst().type(), operands.getLast().type());
    return form("is_not_distinct_from", coerceAll(operands, common), BOOLEAN);
  }

  /** Conditions and results in turn, then always one result for when no condition holds. */
  private static Expr conditional(List<Expr> written) {
    List<Expr> parts = new ArrayList<>(written);
    if (parts.size() % 2 == 0) {
      parts.add(new Expr.Constant(null, UNKNOWN));
    }
    List<Type> results = new ArrayList<>(List.of(parts.getLast().type()));
    for (int i = 1; i < parts.size(); i += 2) {
      results.add(parts.get(i).type());
    }
    Type type = Expressions.commonType("CASE", results);
    for (int i = 0; i < parts.size(); i++) {
      boolean isCondition = i % 2 == 0 && i < parts.size() - 1;
      parts.set(i, Expressions.coerce(parts.get(i), isCondition ? BOOLEAN : type));
    }
    return form("case", parts, type);
  }

  /**
   * A time, and a char(n) beside anything but text or a name, is compared as it is and keeps its
   * type.
   */
  private static Expr nullIf(List<Expr> operands) {
    Type compared =
        BuiltinFunctions.REGISTRY
            .resolve("=", Expressions.typesOf(operands))
            .parameters()
            .getFirst();
    Type given = operands.getFirst().type();
    Type type = Casts.TIMES.contains(given) || given == Type.BPCHAR ? given : compared;
    if (type == Type.BPCHAR && Set.of(TEXT, Type.NAME).contains(operands.getLast().type())) {
      type = TEXT;
    }
    Expr nothing = new Expr.Constant(null, type);
    return conditional(
        List.of(
            Expressions.call("=", operands),
            nothing,
            Expressions.coerce(operands.getFirst(), type)));
  }

  private static Expr ofCommonType(String name, List<Expr> values) {
    Type type = Expressions.commonType(name.toUpperCase(Locale.ROOT), Expressions.typesOf(values));
    return form(name, coerceAll(values, type), type);
  }

  /**
   * As in PostgreSQL, two or more choices that read no column first take the type that they have in
   * common with the value. Every other choice is compared with the value by itself.
   */
  private static Expr in(List<Expr> operands) {
    Expr value = operands.getFirst();
    List<Expr> choices = operands.subList(1, operands.size());
    List<Expr> fixed = choices.stream().filter(choice -> !readsColumn(choice)).toList();
    List<Type> types = Expressions.typesOf(Lists.asList(value, fixed.toArray(Expr[]::new)));
    if (fixed.size() < 2 || !OverloadResolver.haveCommonType(types)) {
      return equalsAny(value, choices);
    }
    List<Expr> varying = choices.stream().filter(SpecialForms::readsColumn).toList();
    Expr listed = inList(value, coerceAll(fixed, Expressions.commonType("IN", types)));
    return build("or", List.of(listed, equalsAny(value, varying)));
  }

  /** Also one of an enclosing query, which {@link Expr#inputs} cannot hold. */
  private static boolean readsColumn(Expr value) {
    return value instanceof Expr.Input
        || (value instanceof Expr.Call call
            && call.arguments().stream().anyMatch(SpecialForms::readsColumn));
  }

  /** Of choices of one type. It stays {@code in} for constants, which one look-up can test. */
  private static Expr inList(Expr value, List<Expr> choices) {
    List<Expr> operands =
        BlankPadding.arguments("=", Lists.asList(value, choices.toArray(Expr[]::new)));
    Type left = operands.getFirst().type();
    Type compared = Expressions.comparedAs(left, operands.getLast().type());
    List<Expr> coerced = coerceAll(operands, left == operands.getLast().type() ? left : compared);
    return coerced.stream().skip(1).allMatch(Expr.Constant.class::isInstance)
        ? form("in", coerced, BOOLEAN)
        : equalsAny(value, choices);
  }

  private static Expr equalsAny(Expr value, List<Expr> choices) {
    return build(
        "or", choices.stream().map(choice -> Expressions.call("=", value, choice)).toList());
  }

  private static Expr array(List<Expr> elements) {
    Type common = Expressions.commonType("ARRAY", Expressions.typesOf(elements));
    List<Expr> alike = coerceAll(elements, common);
    return form("array", coerceAll(alike, common.array().element()), common.array());
  }

  private static List<Expr> coerceAll(List<Expr> values, Type type) {
    return values.stream().map(value -> Expressions.coerce(value, type)).toList();
  }

  private static Expr form(String name, List<Expr> arguments, Type type) {
    return Expressions.fold(new Expr.Call(name, arguments, type));
  }
}
