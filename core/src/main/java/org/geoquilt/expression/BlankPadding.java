package org.geoquilt.expression;

import static org.geoquilt.data.type.Type.BPCHAR;
import static org.geoquilt.data.type.Type.TEXT;
import static org.geoquilt.data.type.Type.UNKNOWN;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.function.text.regex.Alphabet;
import org.geoquilt.expression.ir.Expr;

/**
 * Blank-padded strings: the places where a {@code char(n)} is more than text without its padding:
 * the other side of a comparison loses its trailing spaces too, and a pattern sees the padding.
 */
final class BlankPadding {
  private static final Set<String> COMPARING =
      Set.of("=", "<>", "!=", "<", "<=", ">", ">=", "is_distinct_from", "is_not_distinct_from");
  private static final Set<String> SEEING =
      Stream.of("~~", "~~*", "!~~", "!~~*", "~", "~*", "!~", "!~*", "octet_length")
          .flatMap(name -> Stream.of(name, Alphabet.ASCII.variantOf(name)))
          .collect(Collectors.toUnmodifiableSet());

  private BlankPadding() {}

  static List<Expr> arguments(String function, List<Expr> given) {
    if (function.equals("||") && given.stream().allMatch(each -> each.type().element() == null)) {
      // Or the literal beside a char(n) or a varchar would be taken for an array of them.
      return given.stream()
          .map(each -> each.type().isString() ? Expressions.coerce(each, TEXT) : each)
          .toList();
    }
    if (given.stream().noneMatch(argument -> argument.type() == BPCHAR)) {
      return given;
    }
    List<Expr> arguments = new ArrayList<>(given);
    if (COMPARING.contains(function)) {
      arguments.replaceAll(BlankPadding::unpadded);
    } else if (Set.of("concat_ws", "format").contains(function)
        && given.getFirst().type() == BPCHAR) {
      // The separator or the format is text, though the values are printed as they are.
      arguments.set(0, Expressions.coerce(given.getFirst(), TEXT));
    } else if (SEEING.contains(function) && given.getFirst().type() == BPCHAR) {
      arguments.set(
          0, Expressions.call("concat_ws", new Expr.Constant("", TEXT), given.getFirst()));
      arguments.set(
          0,
          Expressions.call(
              "case", Expressions.call("is_not_null", given.getFirst()), arguments.getFirst()));
    }
    return arguments;
  }

  private static Expr unpadded(Expr value) {
    return List.of(BPCHAR, Type.VARCHAR, UNKNOWN).contains(value.type())
        ? Expressions.coerce(Expressions.coerce(value, BPCHAR), TEXT)
        : value;
  }
}
