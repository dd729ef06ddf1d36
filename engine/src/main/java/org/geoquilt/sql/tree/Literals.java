package org.geoquilt.sql.tree;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.sql.lexer.Token;

/**
 * Automatic parameterisation: the literals of one query, and the tokens that they were read from.
 *
 * <p>Parsing and analysis learn only two things about literals: which of them are equal, as GROUP
 * BY needs to know, and the values that they ask for, as in {@code ORDER BY 1}. Both are recorded
 * here. Another text that agrees in both has the same algebra, apart from its literals' values.
 */
public final class Literals {

  /** A token that became a literal, with the minus sign before it if {@code negated}. */
  private record Use(int position, boolean negated, CallMeaning.Literal literal) {}

  private final Map<Expr.Constant, CallMeaning.Literal> byValue = new HashMap<>();
  private final List<Use> uses = new ArrayList<>();
  private final BitSet positions = new BitSet();
  private boolean comparesValues = true;

  /** Treats all literals as different. This suits a list of VALUES, which compares none. */
  public void keepApart() {
    comparesValues = false;
  }

  /** A literal that has this value in every text of the shape. */
  CallMeaning.Literal fixed(Expr.Constant value) {
    CallMeaning.Literal literal = byValue.computeIfAbsent(value, CallMeaning.Literal::new);
    literal.fix();
    return literal;
  }

  /** A literal that another text may replace. */
  CallMeaning.Literal written(Token token, int position, boolean negated) {
    Expr.Constant value = valueOf(token, negated);
    CallMeaning.Literal literal =
        comparesValues
            ? byValue.computeIfAbsent(value, CallMeaning.Literal::new)
            : new CallMeaning.Literal(value);
    uses.add(new Use(position, negated, literal));
    positions.set(position);
    return literal;
  }

  /**
   * The values that the literals have in another text, which differs from the parsed one only in
   * the spelling of numbers and strings. It is empty if that text might have another algebra. Any
   * thread may ask once the query has been analysed.
   */
  public Optional<Map<CallMeaning.Literal, Expr.Constant>> valuesIn(
      List<Token> other, List<Token> parsed) {
    for (int at = 0; at < parsed.size(); at++) {
      if (!positions.get(at) && !parsed.get(at).equals(other.get(at))) {
        return Optional.empty();
      }
    }
    Map<CallMeaning.Literal, Expr.Constant> values = new HashMap<>();
    for (Use use : uses) {
      Expr.Constant value = valueOf(other.get(use.position), use.negated);
      Expr.Constant earlier = values.put(use.literal, value);
      if ((earlier != null && !earlier.equals(value)) || !use.literal.mayBecome(value)) {
        return Optional.empty();
      }
    }
    Set<Expr.Constant> distinct = new HashSet<>();
    for (CallMeaning.Literal literal : byValue.values()) {
      if (!distinct.add(literal.valueAmong(values))) {
        return Optional.empty();
      }
    }
    return Optional.of(values);
  }

  private static Expr.Constant valueOf(Token token, boolean negated) {
    return token.kind() == Token.Kind.STRING
        ? new Expr.Constant(token.text(), Type.UNKNOWN)
        : (Expr.Constant) Expressions.number(negated ? "-" + token.text() : token.text());
  }
}
