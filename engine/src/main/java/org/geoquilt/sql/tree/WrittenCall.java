package org.geoquilt.sql.tree;

import java.util.List;
import org.apache.calcite.sql.SqlBasicCall;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.util.Litmus;
import org.geoquilt.sql.lexer.Token;

/**
 * A call that equals any other with the same tokens. Parsing and validation number the aliases and
 * the joins inside a subquery, so the trees of a key of GROUP BY and of its repetition differ.
 */
final class WrittenCall extends SqlBasicCall {
  private final List<Token> written;

  WrittenCall(SqlOperator operator, List<SqlNode> operands, List<Token> written) {
    super(operator, operands, NodeFactory.NOWHERE);
    this.written = written;
  }

  @Override
  public boolean equalsDeep(SqlNode node, Litmus litmus) {
    return (node instanceof WrittenCall other && written.equals(other.written))
        || super.equalsDeep(node, litmus);
  }
}
