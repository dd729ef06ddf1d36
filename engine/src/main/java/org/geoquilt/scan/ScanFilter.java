package org.geoquilt.scan;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Scan;

/**
 * Predicate pushdown into storage: a scan's filter, split into the bounds that a segment tests on
 * its packed columns, and the rest.
 *
 * @param bounds by the table's column
 */
record ScanFilter(Map<Integer, Bounds> bounds, Expr rest) {
  /** A closed interval. */
  record Bounds(long least, long greatest) {
    Bounds intersection(Bounds other) {
      return new Bounds(Math.max(least, other.least), Math.min(greatest, other.greatest));
    }
  }

  private static final Bounds NOTHING = new Bounds(1, 0);

  static ScanFilter of(Scan scan) {
    Map<Integer, Bounds> bounds = new LinkedHashMap<>();
    List<Expr> rest = new ArrayList<>();
    for (Expr condition : scan.filter().conjuncts()) {
      Bounds bound = condition instanceof Expr.Call call ? boundsOf(call) : null;
      int column =
          bound == null ? Scan.ROW_ID : scan.columns().get(condition.inputs().length() - 1);
      if (column == Scan.ROW_ID) {
        rest.add(condition);
      } else {
        bounds.merge(column, bound, Bounds::intersection);
      }
    }
    return new ScanFilter(bounds, Expr.and(rest));
  }

  /** Null unless this compares a column of longs with a constant. */
  private static Bounds boundsOf(Expr.Call call) {
    List<Expr> arguments = call.arguments();
    if (arguments.size() != 2) {
      return null;
    }
    boolean columnFirst = arguments.getFirst() instanceof Expr.Input;
    if (!(arguments.get(columnFirst ? 0 : 1) instanceof Expr.Input(int _, Type type)
        && arguments.get(columnFirst ? 1 : 0) instanceof Expr.Constant(Long value, Type valueType)
        && (type == valueType || (type.isInteger() && valueType.isInteger())))) {
      return null;
    }
    Bounds below = value == Long.MIN_VALUE ? NOTHING : new Bounds(Long.MIN_VALUE, value - 1);
    Bounds above = value == Long.MAX_VALUE ? NOTHING : new Bounds(value + 1, Long.MAX_VALUE);
    Bounds upTo = new Bounds(Long.MIN_VALUE, value);
    Bounds from = new Bounds(value, Long.MAX_VALUE);
    return switch (call.function()) {
      case "=" -> new Bounds(value, value);
      case "<" -> columnFirst ? below : above;
      case ">" -> columnFirst ? above : below;
      case "<=" -> columnFirst ? upTo : from;
      case ">=" -> columnFirst ? from : upTo;
      default -> null;
    };
  }
}
