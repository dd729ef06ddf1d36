package org.geoquilt.sql.tree;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import org.apache.calcite.sql.SqlNode;

/** Where each expression of a query stands among its tokens. It notes none until it is enabled. */
public final class ExpressionSpans {
  /** The tokens from the start up to, and without, the end. They include any brackets around it. */
  public record Span(int start, int end) {}

  private final IdentityHashMap<SqlNode, Span> spans = new IdentityHashMap<>();
  private final List<SqlNode> expressions = new ArrayList<>();
  private boolean isEnabled;

  public void enable() {
    isEnabled = true;
  }

  public void note(SqlNode expression, int start, int end) {
    if (isEnabled && spans.put(expression, new Span(start, end)) == null) {
      expressions.add(expression);
    }
  }

  /** Returns them all, each after its operands. */
  public List<SqlNode> expressions() {
    return expressions;
  }

  /** Returns nothing for a node that the parser has added, such as the test under a NOT IN. */
  public Optional<Span> of(SqlNode expression) {
    return Optional.ofNullable(spans.get(expression));
  }
}
