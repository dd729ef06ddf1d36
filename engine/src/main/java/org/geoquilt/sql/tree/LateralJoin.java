package org.geoquilt.sql.tree;

import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;

/** A join whose right side may read the columns of its left. The class survives validation. */
public final class LateralJoin extends SqlJoin {
  public LateralJoin(
      SqlNode left,
      boolean natural,
      JoinType type,
      SqlNode right,
      JoinConditionType conditionType,
      SqlNode condition) {
    super(
        NodeFactory.NOWHERE,
        left,
        SqlLiteral.createBoolean(natural, NodeFactory.NOWHERE),
        type.symbol(NodeFactory.NOWHERE),
        right,
        conditionType.symbol(NodeFactory.NOWHERE),
        condition);
  }
}
