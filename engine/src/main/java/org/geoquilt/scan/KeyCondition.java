package org.geoquilt.scan;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Scan;

/**
 * A term of a scan's filter that a row can pass only if one column equals one of some constants,
 * such as {@code id = 7} or {@code code IN ('a', 'b')}.
 *
 * @param column its position in the table
 * @param type the type as which the values are hashed
 * @param hashes those of the constants, by {@link KeyIndex#hash}
 */
record KeyCondition(int column, Type type, LongList hashes) {
  /** Returns nothing for any other kind of term. */
  static Optional<KeyCondition> of(Scan scan, Expr term) {
    if (!(term instanceof Expr.Call(String function, List<Expr> arguments, _))) {
      return Optional.empty();
    }
    return switch (function) {
      case "=" -> ofList(scan, arguments).or(() -> ofList(scan, arguments.reversed()));
      case "in" -> ofList(scan, arguments);
      case "in_array" -> ofArray(scan, arguments.getFirst(), arguments.getLast());
      case "or" -> ofAlternatives(scan, arguments);
      default -> Optional.empty();
    };
  }

  /** The first argument is compared with each of the others. */
  private static Optional<KeyCondition> ofList(Scan scan, List<Expr> arguments) {
    int column = ConditionTranslator.storedColumn(scan, withPadding(arguments.getFirst()));
    Type type = hashedAs(arguments.getFirst().type());
    if (column == Scan.ROW_ID || !type.isUsedForIds()) {
      return Optional.empty();
    }
    LongList hashes = new LongArrayList(arguments.size());
    for (Expr choice : arguments.subList(1, arguments.size())) {
      if (!(choice instanceof Expr.Constant constant) || hashedAs(constant.type()) != type) {
        return Optional.empty();
      } else if (constant.value() != null) {
        hashes.add(KeyIndex.hash(type, constant.value()));
      }
    }
    return Optional.of(new KeyCondition(column, type, hashes));
  }

  private static Optional<KeyCondition> ofArray(Scan scan, Expr operand, Expr array) {
    if (!(array instanceof Expr.Constant(List<?> elements, Type type))) {
      return Optional.empty();
    }
    List<Expr> arguments = new ArrayList<>(List.of(operand));
    elements.forEach(element -> arguments.add(new Expr.Constant(element, type.element())));
    return ofList(scan, arguments);
  }

  private static Optional<KeyCondition> ofAlternatives(Scan scan, List<Expr> terms) {
    Optional<KeyCondition> all = of(scan, terms.getFirst());
    for (Expr term : terms.subList(1, terms.size())) {
      all = all.flatMap(earlier -> of(scan, term).flatMap(earlier::union));
    }
    return all;
  }

  private Optional<KeyCondition> union(KeyCondition other) {
    if (other.column != column || other.type != type) {
      return Optional.empty();
    }
    LongList both = new LongArrayList(hashes);
    both.addAll(other.hashes);
    return Optional.of(new KeyCondition(column, type, both));
  }

  /** A char(n) loses its padding before it is compared, which does not change its hash. */
  private static Expr withPadding(Expr operand) {
    return operand instanceof Expr.Call(String function, List<Expr> arguments, Type type)
            && function.equals("cast")
            && type == Type.TEXT
            && arguments.getFirst().type() == Type.BPCHAR
        ? arguments.getFirst()
        : operand;
  }

  /** All integers hash alike. So do all strings, whose trailing spaces are ignored. */
  private static Type hashedAs(Type type) {
    return type.isInteger() ? Type.BIGINT : type.isString() ? Type.BPCHAR : type;
  }
}
