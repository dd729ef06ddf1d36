package org.geoquilt.sql.analyzer;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.sql.tree.NodeFactory;

/**
 * Expansion of ROLLUP and CUBE into GROUPING SETS. Calcite's own gives a set only once, where items
 * that share a key must give it several times.
 */
final class SetExpansion {
  private SetExpansion() {}

  /** Of a GROUP BY, or of null. */
  static SqlNodeList of(SqlNodeList group) {
    return group == null
        ? null
        : NodeFactory.list(group.stream().map(SetExpansion::expanded).toList());
  }

  private static SqlNode expanded(SqlNode item) {
    return switch (item.getKind()) {
      case ROLLUP, CUBE, GROUPING_SETS ->
          SqlStdOperatorTable.GROUPING_SETS.createCall(NodeFactory.NOWHERE, sets(item).toList());
      default -> item;
    };
  }

  private static Stream<SqlNode> sets(SqlNode item) {
    List<SqlNode> parts = item instanceof SqlCall call ? call.getOperandList() : List.of();
    return switch (item.getKind()) {
      case GROUPING_SETS -> parts.stream().flatMap(SetExpansion::sets);
      case ROLLUP ->
          IntStream.rangeClosed(0, parts.size()).mapToObj(count -> set(parts, (1 << count) - 1));
      case CUBE -> IntStream.range(0, 1 << parts.size()).mapToObj(chosen -> set(parts, chosen));
      default -> Stream.of(item);
    };
  }

  /** The keys of the parts whose bits are set. */
  private static SqlNode set(List<SqlNode> parts, int chosen) {
    List<SqlNode> keys =
        IntStream.range(0, parts.size())
            .filter(i -> (chosen & (1 << i)) != 0)
            .mapToObj(parts::get)
            .flatMap(SetExpansion::keys)
            .toList();
    return keys.isEmpty()
        ? NodeFactory.list(keys)
        : SqlStdOperatorTable.ROW.createCall(NodeFactory.NOWHERE, keys);
  }

  private static Stream<SqlNode> keys(SqlNode part) {
    if (part instanceof SqlNodeList || part.isA(SelectNames.SETS)) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "ROLLUP and CUBE take only expressions and lists of them");
    }
    return part.getKind() == SqlKind.ROW
        ? ((SqlCall) part).getOperandList().stream()
        : Stream.of(part);
  }
}
