package org.geoquilt.sql.analyzer;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.validate.SqlValidator;
import org.apache.calcite.sql.validate.SqlValidatorUtil;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.sql.analyzer.VisibleColumns.Named;
import org.geoquilt.sql.tree.CallMeaning;
import org.geoquilt.sql.tree.ColumnNames;
import org.geoquilt.sql.tree.NodeFactory;

/**
 * Name resolution in FROM: works out which columns each validated relation offers, and turns USING
 * and NATURAL into ON.
 */
final class FromColumns {
  /** Positions among the operands of a {@link SqlJoin}. */
  static final int CONDITION = 5;

  private static final int CONDITION_TYPE = 4;
  private static final int NATURAL = 1;

  private final SqlValidator validator;
  private final NodeFactory nodes;
  private final IdentityHashMap<SqlNode, VisibleColumns> joins = new IdentityHashMap<>();
  private int merges;

  FromColumns(SqlValidator validator, NodeFactory nodes) {
    this.validator = validator;
    this.nodes = nodes;
  }

  /** Of null, a relation with its alias, or a join that has been merged. */
  VisibleColumns of(SqlNode from) {
    if (from == null || from instanceof SqlJoin) {
      return joins.getOrDefault(from, VisibleColumns.NOTHING);
    }
    String alias = SqlValidatorUtil.alias(from);
    List<Named> columns =
        validator.getNamespace(from).getRowType().getFieldNames().stream()
            .filter(name -> !ColumnNames.isHidden(name))
            .map(name -> new Named(ColumnNames.shown(name), NodeFactory.name(alias, name)))
            .toList();
    return new VisibleColumns(columns, columns, Set.of());
  }

  /** What a name that all these relations have means in the smallest join of them, if any. */
  Optional<SqlNode> merging(List<SqlNode> relations, String name) {
    return joins.keySet().stream()
        .filter(join -> relationsOf(join).toList().containsAll(relations))
        .min(Comparator.comparingLong(join -> relationsOf(join).count()))
        .flatMap(join -> joins.get(join).find(name))
        .map(Named::value);
  }

  static Stream<SqlNode> relationsOf(SqlNode from) {
    return from instanceof SqlJoin join
        ? Stream.concat(relationsOf(join.getLeft()), relationsOf(join.getRight()))
        : Stream.ofNullable(from);
  }

  /** For a join whose two sides have been validated. */
  void merge(SqlJoin join) {
    VisibleColumns left = of(join.getLeft());
    VisibleColumns right = of(join.getRight());
    List<Named> others = concat(left.unqualified(), right.unqualified());
    List<Named> common = new ArrayList<>();
    List<SqlNode> equalities = new ArrayList<>(List.of(nodes.truth(true)));
    for (String name : commonNames(join, left, right)) {
      Named first = usingColumn(left, name, "left");
      Named second = usingColumn(right, name, "right");
      others = others.stream().filter(other -> !other.name().equals(name)).toList();
      common.add(new Named(name, merged(join, first.value(), second.value())));
      equalities.add(
          nodes.call(new CallMeaning.Using(merges++), List.of(first.value(), second.value())));
    }
    VisibleColumns both =
        new VisibleColumns(
            concat(common, others),
            concat(left.qualified(), right.qualified()),
            optional(join.getJoinType(), left, right));
    joins.put(join, both);
    if (join.isNatural() || join.getConditionType() == JoinConditionType.USING) {
      join.setOperand(NATURAL, SqlLiteral.createBoolean(false, NodeFactory.NOWHERE));
      join.setOperand(CONDITION_TYPE, JoinConditionType.ON.symbol(NodeFactory.NOWHERE));
      join.setOperand(CONDITION, nodes.function("and", equalities));
    } else {
      join.setOperand(
          CONDITION,
          both.without(nodes.hiddenFrom(join))
              .spellOut(join.getCondition(), new OuterNames(validator.getJoinScope(join), nodes)));
    }
  }

  private static Set<String> optional(JoinType type, VisibleColumns left, VisibleColumns right) {
    return Stream.concat(
            type.generatesNullsOnLeft() ? left.aliases() : left.optional().stream(),
            type.generatesNullsOnRight() ? right.aliases() : right.optional().stream())
        .collect(Collectors.toSet());
  }

  private SqlNode merged(SqlJoin join, SqlNode left, SqlNode right) {
    return join.getJoinType() == JoinType.FULL
        ? nodes.function("coalesce", left, right)
        : nodes.call(
            new CallMeaning.Merged(merges),
            List.of(join.getJoinType() == JoinType.RIGHT ? right : left));
  }

  private static List<String> commonNames(SqlJoin join, VisibleColumns left, VisibleColumns right) {
    if (join.getConditionType() == JoinConditionType.USING) {
      return SqlIdentifier.simpleNames((SqlNodeList) join.getCondition());
    }
    return left.unqualified().stream()
        .map(Named::name)
        .filter(name -> join.isNatural() && right.find(name).isPresent())
        .toList();
  }

  private static Named usingColumn(VisibleColumns side, String name, String which) {
    String missing =
        "column \"%s\" specified in USING clause does not exist in %s table".formatted(name, which);
    return side.find(name).orElseThrow(() -> new SqlException(SqlState.UNDEFINED_COLUMN, missing));
  }

  private static List<Named> concat(List<Named> first, List<Named> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
