package org.geoquilt.session.dml;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.Fence;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Generate;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.NearestJoin;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.Union;
import org.geoquilt.plan.Values;
import org.geoquilt.plan.Window;

/**
 * Rewrites one plan for a {@link RowRecheck}. The scan of the target gives the latest versions of
 * the candidates, and all other scans read the earlier snapshot. A candidate is joined only to
 * partners that it had before, so the terms of a join must hold for both of its versions. That
 * applies only to FROM and USING. Subqueries and policies are tested anew.
 */
final class RecheckPlanner {
  /** Marks the id of a table as it was before. No id of a storage has this bit. */
  static final long BEFORE = 1L << 60;

  /** The origin of a column of another table in FROM or USING. */
  private static final int PARTNER = -1;

  /** The origin of any other value, such as that of a subquery. */
  private static final int COMPUTED = -2;

  /**
   * A rewritten part of the plan, which has the target's scan below it.
   *
   * @param origins for each column its position in that scan, {@link #PARTNER} or {@link #COMPUTED}
   */
  private record Narrowed(Plan plan, List<Integer> origins) {
    /** Returns a plan over this one, which takes these of its columns, or computes them. */
    Narrowed under(Plan parent, Stream<Integer> columns) {
      return new Narrowed(
          parent, columns.map(at -> at == COMPUTED ? at : origins.get(at)).toList());
    }

    /** Returns a plan over this one, which adds only columns of one origin. */
    Narrowed extendedTo(Plan parent, int origin) {
      int added = PlanBuilder.width(parent) - origins.size();
      return new Narrowed(parent, PlanBuilder.concat(origins, Collections.nCopies(added, origin)));
    }
  }

  private final StatementLocks.Candidates candidates;
  private final Snapshot before;

  /** The scan whose rows the statement changes. It is null until it is found. */
  private Scan target;

  /** Whether the next semi-join on the way down stands for the USING of a DELETE. */
  private boolean expectsUsing;

  RecheckPlanner(StatementLocks.Candidates candidates, Snapshot before) {
    this.candidates = candidates;
    this.before = before;
  }

  /** Where the target's scan cannot be told from the others, all of them read the latest rows. */
  Plan plan(Plan changes, int id, boolean hasUsing) {
    expectsUsing = hasUsing;
    return narrow(changes, id).map(Narrowed::plan).orElseGet(() -> onlyCandidates(changes, id));
  }

  /** Keeps a plan over the latest rows to the candidates, and to the others that it had seen. */
  Plan withoutLaterRows(Plan changes, int id, Table table) {
    Plan seen =
        earlier(
            new Scan(
                table.id(), table.name(), List.of(Scan.ROW_ID), List.of(Type.BIGINT), Expr.TRUE));
    return equiJoin(
        JoinKind.SEMI, changes, id, new Union(List.of(seen, ids(List.of(candidates.latest())))), 0);
  }

  /**
   * Follows a column of row ids down to its scan. Windows and aggregates on the way come from
   * subqueries, and treat each row of the target by itself.
   */
  private Optional<Narrowed> narrow(Plan plan, int id) {
    return switch (plan) {
      case Scan scan when scan.columns().get(id) == Scan.ROW_ID -> {
        target = scan;
        yield Optional.of(
            new Narrowed(
                onlyCandidates(scan, id), PlanBuilder.positions(0, PlanBuilder.width(scan))));
      }
      case Project(Plan input, List<Expr> values) when values.get(id) instanceof Expr.Input below ->
          narrow(input, below.index())
              .map(
                  rows ->
                      rows.under(over(plan, rows), values.stream().map(RecheckPlanner::columnOf)));
      case Filter(Plan input, Expr condition) ->
          narrow(input, id)
              .map(
                  rows ->
                      keepingPartners(rows.extendedTo(over(plan, rows), COMPUTED), id, condition));
      case Fence _, Sort _, Window _, Generate _
          when id < PlanBuilder.width(plan.inputs().getFirst()) ->
          narrow(plan.inputs().getFirst(), id)
              .map(rows -> rows.extendedTo(over(plan, rows), COMPUTED));
      case NearestJoin join when id < PlanBuilder.width(join.left()) ->
          narrow(join.left(), id)
              .map(
                  rows ->
                      rows.extendedTo(
                          new NearestJoin(
                              join.kind(),
                              rows.plan(),
                              asBefore(join.right()),
                              join.condition(),
                              join.distance(),
                              join.tieBreaks(),
                              join.count()),
                          COMPUTED));
      case Join join when join.kind() == JoinKind.SEMI && expectsUsing -> {
        expectsUsing = false;
        yield narrow(join.left(), id).map(rows -> joinAsLeft(join, rows, id, true));
      }
      case Aggregate groups when columnsOf(groups).get(id) != COMPUTED ->
          narrow(groups.input(), columnsOf(groups).get(id))
              .map(rows -> rows.under(over(plan, rows), columnsOf(groups).stream()));
      case Join join when id < PlanBuilder.width(join.left()) ->
          narrow(join.left(), id).map(rows -> joinAsLeft(join, rows, id, false));
      case Join join ->
          narrow(join.right(), id - PlanBuilder.width(join.left()))
              .map(rows -> joinAsRight(join, rows, id));
      default -> Optional.empty();
    };
  }

  private static Plan over(Plan operator, Narrowed input) {
    return operator.mapInputs(_ -> input.plan());
  }

  private static int columnOf(Expr value) {
    return value instanceof Expr.Input column ? column.index() : COMPUTED;
  }

  /** A decorrelated aggregate passes the columns of the outer row on by {@code any_value}. */
  private static List<Integer> columnsOf(Aggregate groups) {
    return Stream.concat(
            groups.keys().stream(),
            groups.calls().stream()
                .map(
                    call ->
                        call.function().equals("any_value")
                            ? call.arguments().getFirst()
                            : COMPUTED))
        .toList();
  }

  private Narrowed joinAsLeft(Join join, Narrowed left, int id, boolean isUsing) {
    Join joined = new Join(join.kind(), left.plan(), asBefore(join.right()), join.condition());
    // A dependent join computes its right side anew, from the values of the target's rows.
    if (readsTarget(join.right()) || !(isUsing || join.kind() == JoinKind.INNER)) {
      return left.extendedTo(joined, COMPUTED);
    }
    return isUsing
        ? new Narrowed(semiJoinKeepingPartners(joined, left, id), left.origins())
        : keepingPartners(left.extendedTo(joined, PARTNER), id, join.condition());
  }

  private Narrowed joinAsRight(Join join, Narrowed right, int id) {
    Plan joined = new Join(join.kind(), asBefore(join.left()), right.plan(), join.condition());
    List<Integer> ofLeft =
        Collections.nCopies(
            PlanBuilder.width(join.left()), join.kind() == JoinKind.INNER ? PARTNER : COMPUTED);
    return keepingPartners(
        new Narrowed(joined, PlanBuilder.concat(ofLeft, right.origins())), id, join.condition());
  }

  /** Keeps the pairs for which the joining terms of a condition held before too. */
  private Narrowed keepingPartners(Narrowed pairs, int id, Expr condition) {
    int width = pairs.origins().size();
    List<Expr> terms = formerTerms(condition, pairs.origins(), width, at -> at);
    return terms.isEmpty()
        ? pairs
        : new Narrowed(
            new Project(
                PlanBuilder.filter(withFormerVersions(pairs.plan(), id), terms),
                PlanBuilder.columns(pairs.plan())),
            pairs.origins());
  }

  private Plan semiJoinKeepingPartners(Join join, Narrowed left, int id) {
    int width = left.origins().size();
    Plan versions = withFormerVersions(left.plan(), id);
    IntUnaryOperator moved = at -> at < width ? at : at - width + PlanBuilder.width(versions);
    List<Integer> origins =
        PlanBuilder.concat(
            left.origins(), Collections.nCopies(PlanBuilder.width(join.right()), PARTNER));
    List<Expr> terms = formerTerms(join.condition(), origins, width, moved);
    if (terms.isEmpty()) {
      return join;
    }
    Expr both = Expr.and(PlanBuilder.concat(join.condition().renumber(moved).conjuncts(), terms));
    return new Project(
        new Join(JoinKind.SEMI, versions, join.right(), both), PlanBuilder.columns(join));
  }

  /**
   * Returns the terms that compare the target with its partners, over the target's former version.
   *
   * @param first the position of that version's first column
   * @param moved gives the new position of a partner's column
   */
  private static List<Expr> formerTerms(
      Expr condition, List<Integer> origins, int first, IntUnaryOperator moved) {
    return condition.conjuncts().stream()
        .filter(term -> isJoining(term.inputs().stream().mapToObj(origins::get).toList()))
        .map(
            term ->
                term.renumber(
                    at -> origins.get(at) >= 0 ? first + origins.get(at) : moved.applyAsInt(at)))
        .toList();
  }

  private static boolean isJoining(List<Integer> origins) {
    return origins.contains(PARTNER)
        && !origins.contains(COMPUTED)
        && Collections.max(origins) >= 0;
  }

  /** Appends to each row the target's columns as the statement found them, and then two ids. */
  private Plan withFormerVersions(Plan rows, int id) {
    Plan former =
        equiJoin(
            JoinKind.INNER,
            earlier(target),
            target.columns().indexOf(Scan.ROW_ID),
            ids(List.of(candidates.found(), candidates.latest())),
            0);
    return equiJoin(JoinKind.INNER, rows, id, former, PlanBuilder.width(former) - 1);
  }

  /** Keeps a plan to the candidates, and leaves its scans as they are. */
  Plan onlyCandidates(Plan rows, int id) {
    return equiJoin(JoinKind.SEMI, rows, id, ids(List.of(candidates.latest())), 0);
  }

  private static Plan ids(List<long[]> columns) {
    return new Values(
        Collections.nCopies(columns.size(), Type.BIGINT),
        new Batch(
            columns.getFirst().length, columns.stream().<Vector>map(LongVector::new).toList()));
  }

  private static Plan equiJoin(JoinKind kind, Plan left, int leftKey, Plan right, int rightKey) {
    Expr other = PlanBuilder.columns(right.types(), PlanBuilder.width(left)).get(rightKey);
    return new Join(
        kind, left, right, Expressions.call("=", PlanBuilder.columns(left).get(leftKey), other));
  }

  /** Another mention of the same table has an equal scan, but not the same object. */
  @SuppressWarnings("ReferenceEquality")
  private boolean readsTarget(Plan plan) {
    return plan == target || plan.inputs().stream().anyMatch(this::readsTarget);
  }

  private Plan asBefore(Plan plan) {
    if (!(plan instanceof Scan scan)) {
      return plan.mapInputs(this::asBefore);
    }
    return readsTarget(scan)
        ? onlyCandidates(scan, scan.columns().indexOf(Scan.ROW_ID))
        : earlier(scan);
  }

  private Scan earlier(Scan scan) {
    return before.table(scan.table()).isEmpty()
        ? scan
        : new Scan(scan.table() | BEFORE, scan.name(), scan.columns(), scan.types(), scan.filter());
  }
}
