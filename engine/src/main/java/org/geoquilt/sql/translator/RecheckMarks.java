package org.geoquilt.sql.translator;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rel.logical.LogicalJoin;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rel.logical.LogicalSort;
import org.apache.calcite.rex.RexNode;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Scan;
import org.geoquilt.sql.analyzer.GroupingSets;
import org.geoquilt.sql.tree.CallMeaning;
import org.geoquilt.sql.tree.CallSite;

/**
 * Marks the parts of a change's plan that PostgreSQL treats specially when it tests a row again
 * after a wait. The plan's shape does not tell them, since every subquery and function has become a
 * join. Parts are known by their identity, because two mentions of a table have equal scans.
 */
public final class RecheckMarks {
  /**
   * Names a condition that is always true, and marks the inlined body of a volatile function. With
   * an operand, it marks that call's arguments instead, which are the caller's.
   */
  public static final String VOLATILE_BODY = CallSite.VOLATILE_BODY;

  private final Predicate<String> isVolatileFunction;
  private final boolean runsBeforeWait;
  private final Set<Plan> joinedSubqueries = Sets.newIdentityHashSet();
  private final Set<Plan> latestScans = Sets.newIdentityHashSet();

  /** The scans among the arguments of calls whose bodies have not been noted yet. */
  private final Set<Plan> argumentScans = Sets.newIdentityHashSet();

  /**
   * The predicate tells whether a name is that of a volatile function in SQL.
   *
   * @param runsBeforeWait whether PostgreSQL has evaluated the query once by the time it waits
   */
  public RecheckMarks(Predicate<String> isVolatileFunction, boolean runsBeforeWait) {
    this.runsBeforeWait = runsBeforeWait;
    this.isVolatileFunction = isVolatileFunction;
  }

  /** Whether this semi-join is a join in PostgreSQL too, so that a row keeps its partners. */
  public boolean keepsPartners(Join join) {
    return join.kind() == JoinKind.SEMI && joinedSubqueries.contains(join.right());
  }

  public boolean joinsSubquery() {
    return !joinedSubqueries.isEmpty();
  }

  /** Whether the scan belongs to a volatile function that is called again, on a new snapshot. */
  public boolean readsLatestRows(Scan scan) {
    return latestScans.contains(scan);
  }

  /** Notes the plan that applies one term of the outermost WHERE. */
  void noteTerm(RexNode term, Plan filtered) {
    if (filtered instanceof Join join && isPulledUp(term)) {
      joinedSubqueries.add(join.right());
    }
  }

  /** Notes the rows that a WHERE with these terms filters. */
  void noteWhere(List<RexNode> terms, Plan rows) {
    if (marksBody(terms)) {
      Scan.allIn(rows).filter(scan -> !argumentScans.contains(scan)).forEach(latestScans::add);
      Scan.allIn(rows).forEach(argumentScans::remove);
    } else if (terms.stream().anyMatch(RecheckMarks::isMark)) {
      Scan.allIn(rows).forEach(argumentScans::add);
    }
  }

  /** Notes a subquery that reads no outer row. It is evaluated once, with all that it calls. */
  void noteUncorrelated(RelNode query, Plan rows) {
    if (runsBeforeWait
        && !latestScans.isEmpty()
        && !(selection(query) instanceof LogicalFilter where
            && marksBody(OpaqueCalls.conjuncts(where.getCondition())))) {
      Scan.allIn(rows).forEach(latestScans::remove);
    }
  }

  /** A mark must stay in its own WHERE, though it reads no row. */
  static boolean isMark(RexNode term) {
    return OpaqueCalls.isFunction(term, VOLATILE_BODY);
  }

  private static boolean marksBody(List<RexNode> terms) {
    return terms.stream().anyMatch(term -> isMark(term) && OpaqueCalls.operands(term).isEmpty());
  }

  /**
   * PostgreSQL 15 makes a join of an IN whose subquery reads no outer row, and of an EXISTS that
   * reads one only in its WHERE and has no WITH. The comparison or that WHERE must not be volatile.
   */
  private boolean isPulledUp(RexNode term) {
    if (!(OpaqueCalls.meaning(term) instanceof CallMeaning.Subquery how)) {
      return false;
    }
    RexNode closure = OpaqueCalls.operands(term).getLast();
    RelNode query = ((CallMeaning.Closure) OpaqueCalls.meaning(closure)).query();
    return switch (how.use()) {
      case ANY ->
          OpaqueCalls.operands(closure).isEmpty()
              && OpaqueCalls.count(OpaqueCalls.operands(term).getFirst(), this::isVolatile) == 0;
      case EXISTS ->
          !how.hasWith()
              && selection(query) instanceof LogicalFilter where
              && !hasCall(where.getInput(), CallMeaning.Captured.class::isInstance)
              && OpaqueCalls.count(where.getCondition(), this::isVolatile) == 0;
      case ALL, ARRAY, SCALAR -> false;
    };
  }

  /** Returns a query without the steps that cannot change whether it has a row. */
  private static RelNode selection(RelNode query) {
    boolean isIdle =
        switch (query) {
          case LogicalProject _ ->
              !RelationTranslator.selectsSets(query) && !RelationTranslator.selectsWindows(query);
          case LogicalSort sort -> sort.offset == null;
          case GroupingSets groups -> groups.getAggCallList().isEmpty();
          default -> false;
        };
    return isIdle ? selection(query.getInput(0)) : query;
  }

  private boolean isVolatile(CallMeaning call) {
    return call instanceof CallMeaning.Closure(RelNode query)
        ? hasCall(query, this::isVolatile)
        : call instanceof CallMeaning.Function function
            && (function.isVolatile()
                || function.name().equals(VOLATILE_BODY)
                || isVolatileFunction.test(function.name()));
  }

  private static boolean hasCall(RelNode query, Predicate<CallMeaning> kind) {
    List<RexNode> own =
        switch (query) {
          case LogicalProject project -> project.getProjects();
          case LogicalFilter filter -> List.of(filter.getCondition());
          case LogicalJoin join -> List.of(join.getCondition());
          default -> List.of();
        };
    return !OpaqueCalls.find(own, kind).isEmpty()
        || query.getInputs().stream().anyMatch(input -> hasCall(input, kind));
  }
}
