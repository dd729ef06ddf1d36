package org.geoquilt.sql.translator;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.TableScan;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rel.logical.LogicalJoin;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rel.logical.LogicalSort;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.sql.analyzer.GroupingSets;
import org.geoquilt.sql.tree.CallMeaning;

/**
 * Finds the columns of each table that a query names, which are those that it needs the privilege
 * to read. As in PostgreSQL, a column counts even if its value does not reach the result.
 */
public final class ColumnUses {
  /** One column of one place where the query names a table. */
  private record Origin(TableScan scan, int column) {}

  private final IdentityHashMap<TableScan, BitSet> used = new IdentityHashMap<>();

  /**
   * Analyses a query.
   *
   * @param carried how many of the first outputs only carry the old rows of an UPDATE or DELETE,
   *     and so do not count
   */
  public ColumnUses(RelNode root, int carried) {
    if (carried > 0 && root instanceof LogicalProject project) {
      List<Origin> input = visit(project.getInput());
      project.getProjects().stream().skip(carried).forEach(value -> note(value, input));
    } else {
      visit(root).stream().skip(carried).forEach(this::note);
    }
  }

  /** Returns the positions of the columns. They are all if the scan is not one of this query's. */
  public BitSet of(TableScan scan) {
    return used.getOrDefault(scan, PlanBuilder.range(0, scan.getRowType().getFieldCount()));
  }

  /** Returns the origin of each output, or null for one whose columns have been counted already. */
  private List<Origin> visit(RelNode node) {
    int width = node.getRowType().getFieldCount();
    if (node instanceof TableScan scan) {
      used.putIfAbsent(scan, new BitSet());
      return IntStream.range(0, width).mapToObj(column -> new Origin(scan, column)).toList();
    }
    List<Origin> input = new ArrayList<>();
    node.getInputs().forEach(each -> input.addAll(visit(each)));
    switch (node) {
      case LogicalFilter filter -> note(filter.getCondition(), input);
      case LogicalJoin join -> note(join.getCondition(), input);
      case LogicalSort sort -> sort.getSortExps().forEach(key -> note(key, input));
      case LogicalProject project -> project.getProjects().forEach(value -> note(value, input));
      case GroupingSets groups ->
          RelOptUtil.getAllFields(groups).forEach(column -> note(input.get(column)));
      default -> input.forEach(this::note);
    }
    boolean passesRows =
        node instanceof LogicalFilter || node instanceof LogicalJoin || node instanceof LogicalSort;
    return passesRows ? input : Collections.nCopies(width, null);
  }

  private void note(RexNode value, List<Origin> input) {
    if (value instanceof RexInputRef column) {
      note(input.get(column.getIndex()));
    } else if (value instanceof RexCall call) {
      call.getOperands().forEach(operand -> note(operand, input));
      if (OpaqueCalls.meaning(call) instanceof CallMeaning.Closure(RelNode query)) {
        visit(query).forEach(this::note);
      }
    }
  }

  private void note(Origin origin) {
    if (origin != null) {
      used.get(origin.scan()).set(origin.column());
    }
  }
}
