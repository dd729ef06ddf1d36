package org.geoquilt.cluster.warmup;

import static org.geoquilt.expression.Expressions.call;
import static org.geoquilt.plan.JoinKind.ANTI;
import static org.geoquilt.plan.JoinKind.INNER;
import static org.geoquilt.plan.JoinKind.SEMI;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.Box;
import org.geoquilt.optimizer.Optimizer;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Scan;
import org.geoquilt.scan.SegmentIndex;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.store.SegmentRefs;
import org.locationtech.jts.geom.Envelope;

/**
 * Makes up queries of a worker's own tables, for when no real ones are known. Each joins a table of
 * points with some of shapes, or those with each other. Columns are chosen by their types, and
 * constants are drawn from the rows.
 */
record LikelyQueries(Snapshot snapshot, List<Source> sources, RandomGenerator random) {
  private static final int ROWS_IN_WINDOW = 1 << 15;
  private static final int SAMPLED_ROWS = 16;

  /** A table, and its largest segment on this worker. */
  record Source(Table table, Segment segment) {
    List<Type> types() {
      return table.columns().stream().map(Column::type).toList();
    }

    /** Returns the position of the first column that has one of these types. */
    Optional<Integer> first(Type... wanted) {
      List<Type> types = types();
      return Stream.of(wanted).map(types::indexOf).filter(column -> column >= 0).findFirst();
    }

    Optional<Integer> number() {
      return first(Type.INTEGER, Type.SMALLINT);
    }

    Optional<Integer> time() {
      return first(Type.DATE, Type.TIMESTAMPTZ, Type.TIMESTAMP);
    }

    /** Returns a column to group by, if it has one, in rows whose columns begin at the shift. */
    List<Integer> name(int shift) {
      return PlanBuilder.shift(first(Type.TEXT, Type.INTEGER).stream().toList(), shift);
    }

    Expr column(int column, int shift) {
      return new Expr.Input(shift + column, types().get(column));
    }

    Expr geometry(int shift) {
      return column(segment.tiledColumn(), shift);
    }

    Plan where(List<Expr> conditions) {
      List<Integer> all = PlanBuilder.positions(0, table.columns().size());
      return PlanBuilder.filter(
          new Scan(table.id(), table.name(), all, types(), Expr.TRUE), conditions);
    }
  }

  /** The references must stay open for as long as it is used. */
  static LikelyQueries of(Snapshot snapshot, SegmentRefs refs, RandomGenerator random) {
    List<Source> sources = new ArrayList<>();
    for (Table table : LikelyJoins.largest(snapshot.tables()).toList()) {
      IndexPrebuilder.segments(refs, table).stream()
          .max(Comparator.comparingInt(Segment::rows))
          .ifPresent(largest -> sources.add(new Source(table, largest.strata().getFirst())));
    }
    return new LikelyQueries(snapshot, sources, random);
  }

  /** Whether there are points, and shapes to join them with. */
  boolean canJoin() {
    return points().map(points -> !shapesFor(points).isEmpty()).orElse(false);
  }

  private Optional<Source> points() {
    return sources.stream().filter(each -> each.segment.onlyPoints()).findFirst();
  }

  private List<Source> shapesFor(Source points) {
    return sources.stream()
        .filter(each -> !each.segment.onlyPoints())
        .filter(each -> each.segment.srids().equals(points.segment.srids()))
        .filter(each -> each.geometry(0).type().equals(points.geometry(0).type()))
        .toList();
  }

  /**
   * Returns one task of each form, with new constants. The tables of each form are the same every
   * time, since each combination gets rollups of its own.
   */
  List<Plan> tasks() {
    Source points = points().orElseThrow();
    List<Source> shapes = shapesFor(points);
    return IntStream.range(0, shapes.size())
        .boxed()
        .flatMap(
            one ->
                Stream.concat(
                    queries(points, shapes.get(one), shapes.get((one + 1) % shapes.size())),
                    chains(points, shapes.get(one), shapes)))
        .flatMap(query -> WarmUpQueries.taskOf(Optimizer.plan(query, snapshot)).stream())
        .filter(TaskReplay::onlyReads)
        .toList();
  }

  private Stream<Plan> queries(Source points, Source one, Source other) {
    List<Expr> alike = equalToSome(points, points.number());
    List<Expr> few = random.nextBoolean() ? alike : PlanBuilder.concat(alike, inPeriod(points));
    Plan ofWindow = join(INNER, points.where(inWindow(points)), points, one, List.of());
    Plan ofFew = join(INNER, points.where(few), points, one, inPeriod(one));
    Plan ofPeriod = join(INNER, points.where(inPeriod(points)), points, one, inPeriod(one));
    JoinKind kind = random.nextBoolean() ? ANTI : INNER;
    List<Integer> name = one.name(points.types().size());
    Optional<AggregateCall> distinct =
        points.number().map(column -> WarmUpQueries.aggregate("count", true, List.of(column)));
    return Stream.of(
        counted(join(INNER, ofWindow, points, other, List.of()), name, distinct),
        counted(join(kind, ofFew, points, other, List.of()), name, Optional.empty()),
        counted(ofPeriod, name, sum(points)),
        counted(
            points.where(equalToSome(points, points.first(Type.BIGINT))),
            List.of(),
            Optional.empty()));
  }

  /** Returns queries in which shapes meet others, as in a chain or a semi-join. */
  private Stream<Plan> chains(Source points, Source one, List<Source> shapes) {
    return likelySide(one, shapes).stream()
        .flatMap(
            next -> {
              Optional<Source> last =
                  likelySide(next, shapes).filter(end -> end.table.rows() < next.table.rows());
              return chains(points, one, next, last);
            });
  }

  private Stream<Plan> chains(Source points, Source one, Source next, Optional<Source> last) {
    int width = points.types().size();
    Plan inOne = join(INNER, points.where(List.of()), points, one, List.of());
    Plan chain = meet(INNER, inOne, one, width, next.where(inPeriod(next)), next);
    Plan longer =
        last.map(end -> meet(INNER, chain, next, inOne.types().size(), end.where(List.of()), end))
            .orElse(chain);
    Plan reduced = meet(SEMI, inOne, one, width, next.where(inPeriod(next)), next);
    Plan star = join(INNER, inOne, points, next, inPeriod(next));
    Plan pairs = meet(INNER, one.where(inPeriod(one)), one, 0, next.where(List.of()), next);
    Optional<AggregateCall> least =
        points.number().map(column -> WarmUpQueries.aggregate("min", false, List.of(column)));
    return Stream.of(
        counted(longer, one.name(width), sum(points)),
        counted(reduced, one.name(width), sum(points)),
        counted(later(star, points, next), points.name(0), least),
        counted(later(pairs, one, next), next.name(one.types().size()), Optional.empty()));
  }

  /** Prefers the next smaller table, whose rim serves the probes from larger tables' rims too. */
  private static Optional<Source> likelySide(Source probes, List<Source> shapes) {
    return Stream.concat(shapes.stream().skip(shapes.indexOf(probes) + 1L), shapes.stream())
        .filter(side -> LikelyJoins.isLikely(probes.table, side.table))
        .filter(side -> LikelyJoins.isLikely(probes.segment, side.segment))
        .findFirst();
  }

  /** Keeps the rows whose first table has a later time than their last, if both have one. */
  private static Plan later(Plan rows, Source first, Source last) {
    Optional<Expr> one = first.time().map(column -> first.column(column, 0));
    int shift = rows.types().size() - last.types().size();
    Optional<Expr> other = last.time().map(column -> last.column(column, shift));
    return one.isPresent() && one.map(Expr::type).equals(other.map(Expr::type))
        ? PlanBuilder.filter(rows, List.of(call(">", one.get(), other.orElseThrow())))
        : rows;
  }

  private static Optional<AggregateCall> sum(Source points) {
    return Optional.of(points.types().lastIndexOf(Type.INTEGER))
        .filter(column -> column >= 0)
        .map(column -> WarmUpQueries.aggregate("sum", false, List.of(column)));
  }

  private static Plan join(
      JoinKind kind, Plan left, Source points, Source shapes, List<Expr> filter) {
    return meet(kind, left, points, 0, shapes.where(filter), shapes);
  }

  /** Joins by the geometry of one of the left rows' tables, whose columns begin at the shift. */
  private static Plan meet(
      JoinKind kind, Plan left, Source probes, int shift, Plan right, Source side) {
    Expr meet = call("st_intersects", side.geometry(left.types().size()), probes.geometry(shift));
    return new Join(kind, left, right, meet);
  }

  private static Plan counted(Plan rows, List<Integer> keys, Optional<AggregateCall> more) {
    List<AggregateCall> count = List.of(PlanBuilder.call("count", Type.BIGINT));
    return new Aggregate(rows, keys, PlanBuilder.concat(count, more.stream().toList()));
  }

  private List<Expr> inWindow(Source points) {
    int runs = Math.ceilDiv(points.segment.rows(), Segment.RUN_ROWS);
    int from = random.nextInt(runs);
    Box box =
        SegmentIndex.of(points.segment)
            .runs
            .boundsOfLeaves(from, Math.min(runs, from + ROWS_IN_WINDOW / Segment.RUN_ROWS));
    if (box.isEmpty()) {
      return List.of(new Expr.Constant(false, Type.BOOLEAN));
    }
    Object window =
        Geometries.factory(points.segment.srids().iterator().next())
            .toGeometry(new Envelope(box.minX(), box.maxX(), box.minY(), box.maxY()));
    Expr geometry = points.geometry(0);
    return List.of(call("st_intersects", geometry, new Expr.Constant(window, geometry.type())));
  }

  private List<Expr> equalToSome(Source source, Optional<Integer> position) {
    return position.stream()
        .flatMap(
            column ->
                sample(source, column).limit(1).map(value -> compare("=", source, column, value)))
        .toList();
  }

  /** Lets about an eighth of the rows pass, if the table has dates or times. */
  private List<Expr> inPeriod(Source source) {
    int column = source.time().orElse(-1);
    List<Long> times = column < 0 ? List.of() : sample(source, column).sorted().toList();
    if (times.size() < 3) {
      return List.of();
    }
    int first = random.nextInt(times.size() - 2);
    return List.of(
        compare(">=", source, column, times.get(first)),
        compare("<=", source, column, times.get(first + 2)));
  }

  /** Returns the values of a column of integers or times in some random rows, without NULLs. */
  private Stream<Long> sample(Source source, int column) {
    Vector values =
        source.segment.read(column, random.ints(SAMPLED_ROWS, 0, source.segment.rows()).toArray());
    return IntStream.range(0, SAMPLED_ROWS)
        .filter(row -> !values.isNull(row))
        .mapToObj(row -> (Long) values.get(row));
  }

  private static Expr compare(String operator, Source source, int column, long value) {
    Expr input = source.column(column, 0);
    return call(operator, input, new Expr.Constant(value, input.type()));
  }
}
