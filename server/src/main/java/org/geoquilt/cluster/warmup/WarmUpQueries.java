package org.geoquilt.cluster.warmup;

import static org.geoquilt.cluster.warmup.WarmUpTables.CELLS;
import static org.geoquilt.cluster.warmup.WarmUpTables.DAY;
import static org.geoquilt.cluster.warmup.WarmUpTables.GEOMETRY;
import static org.geoquilt.cluster.warmup.WarmUpTables.ID;
import static org.geoquilt.cluster.warmup.WarmUpTables.NAME;
import static org.geoquilt.cluster.warmup.WarmUpTables.NUMBER;
import static org.geoquilt.cluster.warmup.WarmUpTables.PATCHES;
import static org.geoquilt.cluster.warmup.WarmUpTables.POINTS;
import static org.geoquilt.cluster.warmup.WarmUpTables.TYPES;
import static org.geoquilt.cluster.warmup.WarmUpTables.VALUES;
import static org.geoquilt.expression.Expressions.call;
import static org.geoquilt.plan.JoinKind.ANTI;
import static org.geoquilt.plan.JoinKind.INNER;
import static org.geoquilt.plan.JoinKind.LEFT;
import static org.geoquilt.plan.JoinKind.SEMI;

import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.optimizer.Optimizer;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.Broadcast;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.PartialAggregate;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Scan;
import org.locationtech.jts.geom.Envelope;

/** One query of each common form over a {@link WarmUpTables}, with new filters every time. */
record WarmUpQueries(Snapshot map, RandomGenerator random) {
  private static final int WIDTH = TYPES.size();
  private static final AggregateCall COUNT = aggregate("count", false, List.of());
  private static final AggregateCall SUM = aggregate("sum", false, List.of(NUMBER));

  /** What a worker would be sent for each. */
  List<Plan> tasks() {
    Plan chain = meeting(INNER, meeting(INNER, all(POINTS), all(CELLS)), some(PATCHES), 1);
    Plan star = meeting(INNER, later(INNER, all(POINTS), some(PATCHES)), all(PATCHES));
    Plan reduced = meeting(SEMI, all(PATCHES), some(PATCHES));
    return Stream.of(
            grouped(meeting(INNER, some(POINTS), all(CELLS)), WIDTH + NAME, COUNT, SUM),
            grouped(meeting(INNER, all(POINTS), reduced), WIDTH + ID, COUNT, SUM),
            grouped(meeting(INNER, chain, all(PATCHES), 2), 3 * WIDTH + NAME, COUNT, SUM),
            grouped(star, NUMBER, COUNT, aggregate("min", false, List.of(ID))),
            grouped(meeting(ANTI, some(POINTS), some(PATCHES)), NAME, COUNT),
            grouped(later(INNER, all(PATCHES), some(PATCHES)), WIDTH + NAME, COUNT),
            grouped(near(some(PATCHES), all(POINTS)), ID, COUNT),
            grouped(
                meeting(INNER, meeting(INNER, inWindow(), all(CELLS)), all(PATCHES)),
                WIDTH + NAME,
                aggregate("count", true, List.of(NUMBER))))
        .map(query -> taskOf(Optimizer.plan(query, map)).orElseThrow())
        .toList();
  }

  /** Returns the part of a grouped query's plan that the workers run. */
  static Optional<Plan> taskOf(Plan distributed) {
    return distributed instanceof PartialAggregate
        ? Optional.of(withoutBroadcasts(distributed))
        : distributed.inputs().stream().findFirst().flatMap(WarmUpQueries::taskOf);
  }

  /** Only constants are broadcast here. */
  private static Plan withoutBroadcasts(Plan plan) {
    return plan instanceof Broadcast(Plan rows, _)
        ? rows
        : plan.mapInputs(WarmUpQueries::withoutBroadcasts);
  }

  private static Plan all(long table) {
    return new Scan(
        table, "t" + table, IntStream.range(0, WIDTH).boxed().toList(), TYPES, Expr.TRUE);
  }

  private Plan some(long table) {
    Expr days =
        call(">=", column(0, DAY), new Expr.Constant(VALUES - random.nextLong(400), Type.DATE));
    Expr number = call("=", column(0, NUMBER), new Expr.Constant(1L, Type.INTEGER));
    return new Filter(all(table), random.nextInt(4) == 0 ? Expr.and(List.of(number, days)) : days);
  }

  private Plan inWindow() {
    double x = random.nextDouble(0.6);
    double y = random.nextDouble(0.6);
    Object window =
        Geometries.factory(Geometries.WGS_84).toGeometry(new Envelope(x, x + 0.4, y, y + 0.4));
    return new Filter(
        all(POINTS),
        call("st_intersects", column(0, GEOMETRY), new Expr.Constant(window, Type.GEOMETRY)));
  }

  private static Plan meeting(JoinKind kind, Plan left, Plan right) {
    return meeting(kind, left, right, 0);
  }

  /** Joins the right side with one of the left side's tables. */
  private static Join meeting(JoinKind kind, Plan left, Plan right, int leftTable) {
    Expr far = column(left.types().size() / WIDTH, GEOMETRY);
    return new Join(kind, left, right, call("st_intersects", far, column(leftTable, GEOMETRY)));
  }

  private static Plan later(JoinKind kind, Plan left, Plan right) {
    Expr meet = meeting(kind, left, right, 0).condition();
    Expr later = call(">", column(0, DAY), column(1, DAY));
    return new Join(kind, left, right, Expr.and(List.of(meet, later)));
  }

  private static Plan near(Plan left, Plan right) {
    Expr distance = new Expr.Constant(0.002, Type.DOUBLE);
    return new Join(
        LEFT, left, right, call("st_dwithin", column(0, GEOMETRY), column(1, GEOMETRY), distance));
  }

  private static Plan grouped(Plan rows, int key, AggregateCall... calls) {
    return new Aggregate(rows, List.of(key), List.of(calls));
  }

  static AggregateCall aggregate(String name, boolean distinct, List<Integer> arguments) {
    return new AggregateCall(name, arguments, distinct, -1, List.of(), Type.BIGINT);
  }

  private static Expr column(int table, int column) {
    return new Expr.Input(table * WIDTH + column, TYPES.get(column));
  }
}
