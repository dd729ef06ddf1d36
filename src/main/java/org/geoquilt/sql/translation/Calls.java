package org.geoquilt.sql.translation;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.geoquilt.sql.syntax.Meaning;
import org.geoquilt.sql.syntax.Opaque;

/** Reads Calcite's calls of opaque operators. */
final class Calls {
  private Calls() {}

  /** Null for anything but such a call. */
  static Meaning meaning(RexNode node) {
    return node instanceof RexCall call && call.getOperator() instanceof Opaque opaque
        ? opaque.meaning()
        : null;
  }

  static boolean isFunction(RexNode node, String name) {
    return meaning(node) instanceof Meaning.Function function && function.name().equals(name);
  }

  static List<RexNode> operands(RexNode node) {
    return node instanceof RexCall call ? call.getOperands() : List.of();
  }

  /** How many calls of this kind there are, outside subqueries. */
  static int count(RexNode node, Predicate<Meaning> kind) {
    int count = kind.test(meaning(node)) ? 1 : 0;
    for (RexNode operand : operands(node)) {
      count += count(operand, kind);
    }
    return count;
  }

  /** The different calls of this kind, outside subqueries. */
  static List<RexNode> find(List<RexNode> nodes, Predicate<Meaning> kind) {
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
    return count(node, Meaning.Subquery.class::isInstance) > 0;
  }

  static List<RexNode> conjuncts(RexNode condition) {
    return isFunction(condition, "and")
        ? operands(condition).stream().flatMap(term -> conjuncts(term).stream()).toList()
        : List.of(condition);
  }
}
