package org.geoquilt.sql.parser;

import java.util.List;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.tree.CallMeaning.Direction;
import org.geoquilt.sql.tree.NodeFactory;

/** One item of an ORDER BY. */
record OrderItem(SqlNode key, Direction direction) {
  /** Reads what follows the key. NULL is larger than any value, unless the text says otherwise. */
  static OrderItem parse(SqlNode key, Tokens tokens) {
    tokens.refuse("using");
    boolean descending = !tokens.accept("asc") && tokens.accept("desc");
    boolean nullsFirst =
        tokens.accept("nulls", "first") || (!tokens.accept("nulls", "last") && descending);
    return new OrderItem(key, new Direction(descending, nullsFirst));
  }

  static List<SqlNode> keys(List<OrderItem> items) {
    return items.stream().map(OrderItem::key).toList();
  }

  static List<Direction> directions(List<OrderItem> items) {
    return items.stream().map(OrderItem::direction).toList();
  }

  /** In Calcite's form. Its default place for NULL is the same as PostgreSQL's. */
  SqlNode toNode() {
    SqlNode node =
        direction.descending()
            ? SqlStdOperatorTable.DESC.createCall(NodeFactory.NOWHERE, key)
            : key;
    if (direction.nullsFirst() == direction.descending()) {
      return node;
    }
    SqlOperator nulls =
        direction.nullsFirst() ? SqlStdOperatorTable.NULLS_FIRST : SqlStdOperatorTable.NULLS_LAST;
    return nulls.createCall(NodeFactory.NOWHERE, node);
  }
}
