package org.geoquilt.operator.exchange;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.ConcatenatedSource;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.hashjoin.JoinKeys;
import org.geoquilt.operator.memory.BufferedRows;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.plan.Broadcast;
import org.geoquilt.plan.Exchange;
import org.geoquilt.plan.Gather;
import org.geoquilt.plan.Gather.Pruning;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.Partitioning;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.Shuffle;
import org.geoquilt.plan.SpatialShuffle;
import org.geoquilt.plan.Values;

/**
 * Adaptive query execution: the gateway's part in a plan that has a {@link Broadcast} or a {@link
 * Shuffle}. It computes those first, which turns the plan into one that tasks can run by
 * themselves, and then runs that.
 *
 * <p>Nobody knows beforehand how many rows a grouping or a join's right side has, so the cheap way
 * is tried first: bring them to the gateway, but give up after a fixed number. Only then are they
 * exchanged among the workers. That is all that is decided here; where it is allowed, the plan
 * says.
 */
public final class AdaptiveStageRunner extends ConcatenatedSource {
  /** Merging this many state rows takes the gateway about as long as an exchange takes to start. */
  private static final int MOST_ROWS_MERGED = 1 << 18;

  /** An exchange reads every partition from every worker, so its cost grows with the cluster. */
  private static final int ROWS_MERGED_PER_WORKER = 1 << 12;

  private static final long BYTES_MERGED_PER_WORKER = 1 << 20;

  /** These are sent with every task. */
  private static final int MOST_ROWS_BROADCAST = 1 << 17;

  private static final long MOST_BYTES_TRIED = 32 << 20;

  /** Where a plan's rows are, which its first leaf decides. */
  private enum Site {
    GATEWAY,
    STORED,
    PARTITIONS
  }

  private final TaskContext context;
  private final Function<Plan, BatchSource> opener;
  private final Function<Gather, BatchSource> tasks;
  private final MemoryReservation memory;
  private final Iterator<Plan> unstarted;

  /** Alike for all exchanges, so that the two sides of a join meet. */
  private PartitionAssignment homes = PartitionAssignment.among(List.of());

  /**
   * The rows of a plan, computed when they are first asked for.
   *
   * @param opener runs a plan at the gateway
   * @param tasks runs a gather that has no broadcast or shuffle left
   */
  public AdaptiveStageRunner(
      Plan plan,
      TaskContext context,
      Function<Plan, BatchSource> opener,
      Function<Gather, BatchSource> tasks) {
    this.unstarted = List.of(plan).iterator();
    this.context = context;
    this.opener = opener;
    this.tasks = tasks;
    this.memory = context.memory().reserve("a broadcast");
  }

  @Override
  protected BatchSource nextPhase() {
    if (!unstarted.hasNext()) {
      return null;
    }
    Gather stage = asStage(unstarted.next());
    return run(prepare(stage.task(), stage.pruning()), stage.pruning());
  }

  /** What is not under a gather runs at the gateway, and needs no keys. */
  private static Gather asStage(Plan plan) {
    return plan instanceof Gather stage ? stage : new Gather(plan, Pruning.NO_KEYS);
  }

  /** The same rows, as a plan without a broadcast or a shuffle outside of a nested gather. */
  private Plan prepare(Plan plan, Pruning pruning) {
    return switch (plan) {
      case Gather _ -> plan;
      case Broadcast broadcast -> collect(broadcast.input(), Pruning.NO_KEYS);
      case SpatialShuffle side -> exchange(side);
      case Shuffle shuffle ->
          shuffle(prepare(shuffle.input(), pruning), shuffle.partitioning(), pruning);
      case Join join when join.right() instanceof Broadcast build -> join(join, build, pruning);
      default -> plan.mapInputs(input -> prepare(input, pruning));
    };
  }

  private Plan shuffle(Plan input, Partitioning partitioning, Pruning pruning) {
    if (site(input) == Site.GATEWAY) {
      return input;
    }
    List<Expr> columns = ((Partitioning.Hash) partitioning).keys();
    int workers = context.workers();
    int mostRows = Math.max(MOST_ROWS_MERGED, ROWS_MERGED_PER_WORKER * workers);
    long mostBytes = Math.max(MOST_BYTES_TRIED, BYTES_MERGED_PER_WORKER * workers);
    return collectIfFew(input, pruning, mostRows, mostBytes)
        .orElseGet(() -> exchange(input, pruning, columns));
  }

  private Plan join(Join join, Broadcast build, Pruning pruning) {
    Plan left = prepare(join.left(), pruning);
    BiFunction<Plan, Plan, Plan> joined = (a, b) -> new Join(join.kind(), a, b, join.condition());
    if (site(left) == Site.GATEWAY) {
      return joined.apply(left, build.input());
    }
    Pruning ofRight = asStage(build.input()).pruning();
    Plan right =
        build.input() instanceof Gather(Plan task, _) ? prepare(task, ofRight) : build.input();
    if (!build.adaptive() || site(right) == Site.GATEWAY) {
      return joined.apply(left, collect(right, ofRight));
    }
    JoinKeys keys = JoinKeys.of(join);
    return collectIfFew(right, ofRight, MOST_ROWS_BROADCAST, MOST_BYTES_TRIED)
        .map(rows -> joined.apply(left, rows))
        .orElseGet(
            () ->
                joined.apply(
                    exchange(left, pruning, keys.left()), exchange(right, ofRight, keys.right())));
  }

  private Plan exchange(SpatialShuffle side) {
    Gather stage = asStage(side.input());
    Plan source = prepare(stage.task(), stage.pruning());
    return site(source) == Site.GATEWAY
        ? collect(source, stage.pruning())
        : SpatialExchanges.write(
            side,
            asTask(source),
            context.workers(),
            task -> runTasks(task, site(source), stage.pruning()));
  }

  private Values collect(Plan plan, Pruning pruning) {
    BufferedRows held = new BufferedRows(plan.types());
    long before = memory.bytes();
    try (BatchSource rows = run(plan, pruning)) {
      for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
        held.add(batch);
        memory.resize(before + 2 * held.bytes());
      }
    }
    return new Values(plan.types(), held.drain());
  }

  /** No task sends more than the limit, and if all together send fewer then none was cut short. */
  private Optional<Plan> collectIfFew(Plan plan, Pruning pruning, int mostRows, long bytesTried) {
    BufferedRows held = new BufferedRows(plan.types());
    long before = memory.bytes();
    long mostBytes = Math.min(bytesTried, context.memory().limit() / 4);
    try (BatchSource rows = run(new Limit(plan, 0, mostRows), pruning)) {
      for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
        held.add(batch);
        if (held.rows() >= mostRows
            || held.bytes() >= mostBytes
            || !memory.tryResize(before + 2 * held.bytes())) {
          memory.resize(before);
          return Optional.empty();
        }
      }
    }
    return Optional.of(new Values(plan.types(), held.drain()));
  }

  /** Has the workers keep a plan's rows, and returns the leaf that pulls a partition of them. */
  private Plan exchange(Plan source, Pruning pruning, List<Expr> keys) {
    Exchange exchange = new Exchange(UUID.randomUUID().toString(), asTask(source), keys);
    List<Exchange.OutputLocation> locations = new ArrayList<>();
    try (BatchSource rows = runTasks(new Exchange.Write(exchange), site(source), pruning)) {
      for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
        for (int row = 0; row < batch.size(); row++) {
          locations.add(ExchangeOperators.LOCATIONS.decode((byte[]) batch.column(0).get(row)));
        }
      }
    }
    if (homes.isEmpty()) {
      homes = PartitionAssignment.among(locations);
    }
    return new Exchange.Pull(exchange, locations, 0);
  }

  private BatchSource run(Plan plan, Pruning pruning) {
    Site site = site(plan);
    return site == Site.GATEWAY ? opener.apply(plan) : runTasks(asTask(plan), site, pruning);
  }

  private Plan asTask(Plan plan) {
    return site(plan) == Site.PARTITIONS
        ? new Exchange.EachPartition(plan, homes.keyOfEachPartition())
        : plan;
  }

  private BatchSource runTasks(Plan task, Site site, Pruning pruning) {
    return site == Site.STORED ? tasks.apply(new Gather(task, pruning)) : homes.run(task, context);
  }

  private static Site site(Plan plan) {
    return switch (plan) {
      case Scan _ -> Site.STORED;
      case Exchange.Pull _ -> Site.PARTITIONS;
      case Gather _, Values _ -> Site.GATEWAY;
      default -> site(plan.inputs().getFirst());
    };
  }

  @Override
  protected void release() {
    memory.close();
  }
}
