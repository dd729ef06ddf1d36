package org.geoquilt.sql.translator;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.geoquilt.sql.tree.CallMeaning;
import org.geoquilt.sql.tree.OpaqueOperator;

/** Reads Calcite's calls of opaque operators. */
final class OpaqueCalls {
  private OpaqueCalls() {}

  /** Null for anything but such a call. */
  static CallMeaning meaning(RexNode node) {
    return node instanceof RexCall call && call.getOperator() instanceof OpaqueOperator opaque
        ? opaque.meaning()
        : null;
  }

  static boolean isFunction(RexNode node, String name) {
    return meaning(node) instanceof CallMeaning.Function function && function.name().equals(name);
  }

  static List<RexNode> operands(RexNode node) {
    return node instanceof RexCall call ? call.getOperands() : List.of();
  }

  /** How many calls of this kind there are, outside subqueries. */
  static int count(RexNode node, Predicate<CallMeaning> kind) {
    int count = kind.test(meaning(node)) ? 1 : 0;
    for (RexNode operand : operands(node)) {
      count += count(operand, kind);
    }
    return count;
  }

  /** The different calls of this kind, outside subqueries. */
  static List<RexNode> find(List<RexNode> nodes, Predicate<CallMeaning> kind) {
    Set<RexNode> found = new LinkedHashSet<>();
    for (RexNode node : nodes) {
      found.addAll(find(operands(node), kind));
      if (kind.test(meaning(node))) {
        found.add(node);
      }
    }
    return List.copyOf(found);
  }

  static boolean hasSubquery(RexNode node) {
    return count(node, CallMeaning.Subquery.class::isInstance) > 0;
  }

  static List<RexNode> conjuncts(RexNode condition) {
    return isFunction(condition, "and")
        ? operands(condition).stream().flatMap(term -> conjuncts(term).stream()).toList()
        : List.of(condition);
  }
}
