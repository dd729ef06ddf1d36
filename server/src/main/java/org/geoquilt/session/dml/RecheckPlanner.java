package org.geoquilt.session.dml;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.optimizer.rule.ColumnPruning;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.Fence;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Generate;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.NearestJoin;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.Union;
import org.geoquilt.plan.Window;
import org.geoquilt.sql.translator.RecheckMarks;

/**
 * Rewrites one plan for a {@link RowRecheck}. The scan of the target gives the latest versions of
 * the candidates, and all other scans read the earlier snapshot. A candidate is joined only to
 * partners that it had before, so the terms of a join must hold for both of its versions. That
 * applies to FROM, USING and the subqueries that {@link RecheckMarks} names. Other subqueries and
 * policies are tested anew. Where a plan does not show the partners, it names the rows in doubt.
 */
final class RecheckPlanner {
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

  private final RowVersions versions;
  private final Optional<RecheckMarks> marks;

  /** Tells the terms that are tested only for the latest version, whatever they compare. */
  private final Predicate<Expr> isTestedAnew;

  /** Takes the plans for the rows that may have had other partners before. */
  private final Consumer<Plan> doubts;

  /** The scan whose rows the statement changes. It is null until it is found. */
  private Scan target;

  RecheckPlanner(
      RowVersions versions,
      Optional<RecheckMarks> marks,
      Predicate<Expr> isTestedAnew,
      Consumer<Plan> doubts) {
    this.doubts = doubts;
    this.versions = versions;
    this.marks = marks;
    this.isTestedAnew = isTestedAnew;
  }

  /** Where the target's scan cannot be told from the others, all of them read the latest rows. */
  Plan plan(Plan changes, int id) {
    return narrow(changes, id)
        .map(Narrowed::plan)
        .orElseGet(() -> versions.onlyTested(changes, id));
  }

  /**
   * Rewrites the INSERT of a MERGE, whose topmost anti-join drops the source's rows that have a
   * match. If that join does not show the target's ids, the earlier matches stand, unless a
   * candidate has changed in what the plan reads of it.
   *
   * @param joinsSubquery whether ON may have a subquery, whose partners this plan does not keep
   */
  Plan planUnmatched(Plan rows, boolean joinsSubquery) {
    int id = versions.table().columns().size();
    Optional<Plan> stored =
        Stream.iterate(rows, step -> !step.inputs().isEmpty(), step -> step.inputs().getFirst())
            .filter(step -> step instanceof Join join && join.kind() == JoinKind.ANTI)
            .map(join -> matches((Join) join))
            .findFirst()
            .filter(matches -> id < PlanBuilder.width(matches));
    Optional<Narrowed> latest = stored.flatMap(matches -> narrow(matches, id));
    if (latest.isEmpty()) {
      doubts.accept(versions.goneOrChangedIn(columnsRead(rows)));
      return versions.earlier(rows);
    }
    if (joinsSubquery && hasJoin(stored.get())) {
      doubts.accept(versions.changedIn(columnsRead(rows), latest.get().plan(), id));
    }
    return unmatched(rows, stored.get(), latest.get(), id);
  }

  private static boolean hasJoin(Plan plan) {
    return plan instanceof Join || plan.inputs().stream().anyMatch(RecheckPlanner::hasJoin);
  }

  /** If ON does not read the source, the join looks only for the first match. */
  private static Plan matches(Join join) {
    return join.right() instanceof Limit first ? first.input() : join.right();
  }

  /** Returns the columns of the target's table on which a plan's rows may depend. */
  private Stream<Integer> columnsRead(Plan rows) {
    return Scan.allIn(ColumnPruning.apply(rows))
        .filter(scan -> scan.table() == versions.table().id())
        .flatMap(scan -> scan.columns().stream());
  }

  /**
   * A row of the source is unmatched if it was so before, and once for each match that it loses.
   */
  @SuppressWarnings("ReferenceEquality")
  private Plan unmatched(Plan plan, Plan stored, Narrowed latest, int id) {
    if (!(plan instanceof Join join && matches(join) == stored)) {
      return plan instanceof Scan
          ? versions.earlier(plan)
          : plan.mapInputs(input -> unmatched(input, stored, latest, id));
    }
    Plan source = versions.earlier(join.left());
    Plan before = versions.earlier(stored);
    Plan pairs =
        new Join(JoinKind.INNER, source, versions.onlyCandidates(before, id), join.condition());
    Plan versionsNow = versions.withFormerVersions(latest.plan(), id, target);
    int width = PlanBuilder.width(source);
    Expr sameRow =
        Expressions.call(
            "=",
            PlanBuilder.columns(pairs).get(width + id),
            PlanBuilder.columns(versionsNow.types(), PlanBuilder.width(pairs))
                .get(PlanBuilder.width(versionsNow) - 2));
    Expr stillMatches =
        join.condition().renumber(at -> at < width ? at : at + PlanBuilder.width(before));
    Plan lost =
        new Join(
            JoinKind.ANTI,
            pairs,
            versionsNow,
            Expr.and(PlanBuilder.concat(stillMatches.conjuncts(), List.of(sameRow))));
    return new Union(
        List.of(
            new Join(JoinKind.ANTI, source, before, join.condition()),
            new Project(lost, PlanBuilder.columns(source))));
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
                versions.onlyTested(scan, id), PlanBuilder.positions(0, PlanBuilder.width(scan))));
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
      case Aggregate groups when columnsOf(groups).get(id) != COMPUTED ->
          narrow(groups.input(), columnsOf(groups).get(id))
              .map(rows -> rows.under(over(plan, rows), columnsOf(groups).stream()));
      case Join join when id < PlanBuilder.width(join.left()) ->
          narrow(join.left(), id).map(rows -> joinAsLeft(join, rows, id));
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

  private Narrowed joinAsLeft(Join join, Narrowed left, int id) {
    // A dependent join computes its right side anew, from the values of the target's rows.
    boolean isPulledUp = marks.filter(known -> known.keepsPartners(join)).isPresent();
    boolean hasPartners =
        !readsTarget(join.right()) && (join.kind() == JoinKind.INNER || isPulledUp);
    Plan right = hasPartners ? versions.earlier(join.right()) : asBefore(join.right());
    Join joined = new Join(join.kind(), left.plan(), right, join.condition());
    if (!hasPartners) {
      if (isPulledUp) {
        doubts.accept(versions.changedIn(columnsCompared(join.condition(), left), joined, id));
      }
      return left.extendedTo(joined, COMPUTED);
    }
    return join.kind() == JoinKind.SEMI
        ? new Narrowed(semiJoinKeepingPartners(joined, left, id), left.origins())
        : keepingPartners(left.extendedTo(joined, PARTNER), id, join.condition());
  }

  /** Returns the columns of the target on which a join's condition may depend. */
  private Stream<Integer> columnsCompared(Expr condition, Narrowed left) {
    List<Integer> origins =
        condition.inputs().get(0, left.origins().size()).stream()
            .mapToObj(left.origins()::get)
            .toList();
    return origins.contains(COMPUTED)
        ? target.columns().stream()
        : origins.stream().filter(origin -> origin != PARTNER).map(target.columns()::get);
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
                PlanBuilder.filter(versions.withFormerVersions(pairs.plan(), id, target), terms),
                PlanBuilder.columns(pairs.plan())),
            pairs.origins());
  }

  private Plan semiJoinKeepingPartners(Join join, Narrowed left, int id) {
    int width = left.origins().size();
    Plan paired = versions.withFormerVersions(left.plan(), id, target);
    IntUnaryOperator moved = at -> at < width ? at : at - width + PlanBuilder.width(paired);
    List<Integer> origins =
        PlanBuilder.concat(
            left.origins(), Collections.nCopies(PlanBuilder.width(join.right()), PARTNER));
    List<Expr> terms = formerTerms(join.condition(), origins, width, moved);
    if (terms.isEmpty()) {
      return join;
    }
    Expr both = Expr.and(PlanBuilder.concat(join.condition().renumber(moved).conjuncts(), terms));
    return new Project(
        new Join(JoinKind.SEMI, paired, join.right(), both), PlanBuilder.columns(join));
  }

  /**
   * Returns the terms that compare the target with its partners, over the target's former version.
   *
   * @param first the position of that version's first column
   * @param moved gives the new position of a partner's column
   */
  private List<Expr> formerTerms(
      Expr condition, List<Integer> origins, int first, IntUnaryOperator moved) {
    return condition.conjuncts().stream()
        .filter(isTestedAnew.negate())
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

  /** Another mention of the same table has an equal scan, but not the same object. */
  @SuppressWarnings("ReferenceEquality")
  private boolean readsTarget(Plan plan) {
    return plan == target || plan.inputs().stream().anyMatch(this::readsTarget);
  }

  private Plan asBefore(Plan plan) {
    if (!(plan instanceof Scan scan)) {
      return plan.mapInputs(this::asBefore);
    }
    if (readsTarget(scan)) {
      return versions.onlyTested(scan, scan.columns().indexOf(Scan.ROW_ID));
    }
    return versions.before().read(scan, marks);
  }
}
