package org.geoquilt.operator.exchange;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.ObjIntConsumer;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.ConcatenatedSource;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.operator.Stage;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.memory.BufferedRows;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.plan.Broadcast;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Exchange;
import org.geoquilt.plan.Gather;
import org.geoquilt.plan.Partitioning;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.SpatialExchange;
import org.geoquilt.plan.SpatialShuffle;
import org.geoquilt.plan.Union;
import org.geoquilt.plan.Values;

/** Starts the tasks of a gateway's stages, and keeps what they send it for later stages. */
final class StageLauncher implements AutoCloseable {
  /** A report is one value, which a caller holds whole. */
  private static final long MOST_INLINE_BYTES = 4 << 20;

  private static final long PIECE_BYTES = 4 << 20;

  /** To so few workers, a gateway sends even large rows itself. */
  private static final int FEW_TASKS = 2;

  private static final AtomicLong WRITES = new AtomicLong();

  final TaskContext context;
  private final Function<Plan, BatchSource> opener;
  private final Function<Gather, BatchSource> tasks;
  private final MemoryReservation values;
  private final MemoryReservation inlineRows;
  private final IdentityHashMap<Plan, Plan> sharedValues = new IdentityHashMap<>();

  private int mostAhead = Integer.MAX_VALUE;

  /** A write, and the one by which its shuffle files are made again. */
  private record Writer(PlanFragment first, Exchange.Write lineage) {}

  StageLauncher(
      TaskContext context,
      Function<Plan, BatchSource> opener,
      Function<Gather, BatchSource> tasks) {
    this.context = context;
    this.opener = opener;
    this.tasks = tasks;
    this.values = context.memory().reserve("a broadcast");
    this.inlineRows = context.memory().reserve("a shuffle");
  }

  /** The rows of one fragment after another. Those on single workers start ahead of their turn. */
  BatchSource run(List<PlanFragment> relation) {
    Stage stage = new Stage("gather");
    return new Prefetcher<>(
            withSharedValues(relation), mostAhead, fragment -> start(fragment, stage))
        .map(
            batch -> {
              stage.addRows(batch.size());
              return batch;
            });
  }

  /**
   * From now on, only so many fragments run at a time, since their rows wait here for their turn.
   */
  void limitAhead(int fragments) {
    mostAhead = fragments;
  }

  private BatchSource start(PlanFragment fragment, Stage stage) {
    if (fragment instanceof PlanFragment.OnWorker(Plan plan, PlanFragment.Host host)) {
      context.enter(stage);
      return context.delegate(host.ranges(), plan, host.worker());
    }
    return ConcatenatedSource.each(
        List.of(fragment.plan()),
        plan -> {
          context.enter(stage);
          return fragment instanceof PlanFragment.OverKeys(_, Gather.Pruning pruning)
              ? tasks.apply(new Gather(plan, pruning))
              : opener.apply(plan);
        });
  }

  /** Each of these tasks has a plan of its own, but a broadcast must not be in each. */
  List<PlanFragment> withSharedValues(List<PlanFragment> relation) {
    return relation.size() <= FEW_TASKS
        ? relation
        : relation.stream()
            .map(
                each -> each instanceof PlanFragment.OnWorker ? each.then(this::shareValues) : each)
            .toList();
  }

  private Plan shareValues(Plan plan) {
    return plan instanceof Values || plan instanceof SpatialExchange.Pull
        ? sharedValues.computeIfAbsent(plan, context::broadcast)
        : plan.mapInputs(this::shareValues);
  }

  /**
   * Runs a relation for an exchange.
   *
   * @param hoped a task whose rows are within twice its share of this sends them along
   */
  MapOutputs write(
      String purpose,
      List<PlanFragment> relation,
      Partitioning partitioning,
      int partitions,
      Exchange.Size hoped) {
    int workers = context.workers();
    Exchange.Size inline =
        new Exchange.Size(
            2 * hoped.rows() / workers, Math.min(MOST_INLINE_BYTES, 2 * hoped.bytes() / workers));
    List<Writer> writers = new ArrayList<>();
    List<Plan> local = new ArrayList<>();
    for (PlanFragment fragment : withSharedValues(relation)) {
      if (fragment instanceof PlanFragment.AtGateway(Plan plan)) {
        local.add(plan);
      } else {
        Exchange.Write write =
            new Exchange.Write(newId(), fragment.plan(), partitioning, partitions, inline);
        writers.add(new Writer(fragment.then(_ -> write), write));
      }
    }
    List<MapOutput> all = await(purpose, writers);
    List<PlanFragment.Host> hosts = MapOutputs.distinct(all.stream().map(MapOutput::host));
    List<Type> types = relation.getFirst().plan().types();
    return new MapOutputs(types, partitioning, partitions, withRows(all), local, hosts);
  }

  /**
   * The workers that should read a large shuffle. Usually they are its writers. But a busy cluster
   * gives each region whole to one mirror, and its other mirrors should then share the reading.
   */
  List<PlanFragment.Host> readersOf(List<MapOutputs> sides) {
    List<PlanFragment.Host> writers =
        MapOutputs.distinct(sides.stream().flatMap(side -> side.hosts().stream()));
    int enough = 2 * writers.size();
    if (enough > context.workers()) {
      return writers;
    }
    Map<String, KeyRanges> shares =
        context.shares(
            sides.stream()
                .flatMap(side -> side.outputs().stream())
                .map(output -> output.report().ranges())
                .reduce(KeyRanges.NONE, KeyRanges::union));
    return shares.size() < enough
        ? writers
        : MapOutputs.distinct(
            shares.keySet().stream()
                .map(worker -> new PlanFragment.Host(worker, shares.get(worker).firstKey(0))));
  }

  static String newId() {
    return Long.toHexString(WRITES.incrementAndGet());
  }

  private static List<MapOutput> withRows(List<MapOutput> outputs) {
    return outputs.stream()
        .filter(output -> output.report().size().rows() > 0)
        .sorted(Comparator.comparing(output -> output.report().worker()))
        .toList();
  }

  private List<MapOutput> await(String purpose, List<Writer> writers) {
    Stage stage = new Stage(purpose);
    List<Exchange.Read> reads = new ArrayList<>();
    for (Writer writer : writers) {
      Exchange.Write write = writer.lineage;
      reads.add(
          new Exchange.Read(
              write.id(),
              context.share(write),
              write.source().types(),
              0,
              write.partitions(),
              Optional.empty()));
    }
    List<MapOutput> outputs = new ArrayList<>();
    await(
        stage,
        writers.stream().map(Writer::first).toList(),
        (row, writer) -> outputs.add(new MapOutput(kept(WriteReport.of(row)), reads.get(writer))));
    outputs.forEach(output -> stage.addRows(output.report().size().rows()));
    return outputs;
  }

  /** Runs fragments all at once, and hands on each task's one row with its fragment's number. */
  void await(Stage stage, List<PlanFragment> writers, ObjIntConsumer<Batch> reports) {
    List<BatchSource> started = new ArrayList<>();
    try {
      writers.forEach(writer -> started.add(start(writer, stage)));
      for (int writer = 0; writer < writers.size(); writer++) {
        BatchSource rows = started.get(writer);
        for (Batch row = rows.next(); row != null; row = rows.next()) {
          reports.accept(row, writer);
        }
      }
    } finally {
      started.forEach(BatchSource::close);
    }
  }

  /** Rows for which there is no room are as if lost, and are made again. */
  private WriteReport kept(WriteReport report) {
    if (report.hasFile()) {
      return report;
    }
    context.unpacked(report.size().rows());
    return inlineRows.tryResize(inlineRows.bytes() + report.size().bytes())
        ? report
        : report.withoutInlineRows();
  }

  /**
   * The same rows, all in shuffle files. Those that came to the gateway go back to their workers,
   * and those of the gateway's own go to some of the hosts. It must hold those, in case a file is
   * lost, so if it has no room for them the result is empty, and nothing has moved.
   */
  Optional<MapOutputs> inFiles(MapOutputs written, List<PlanFragment.Host> hosts) {
    List<Plan> own = new ArrayList<>();
    for (Plan plan : written.local()) {
      Optional<Plan> rows =
          needsGateway(plan) || !Determinism.isDeterministic(plan)
              ? collectIfRoom(plan.types(), List.of(new PlanFragment.AtGateway(plan)))
              : Optional.of(plan);
      if (rows.isEmpty()) {
        return Optional.empty();
      }
      own.add(rows.get());
    }
    List<MapOutput> files = new ArrayList<>();
    List<Writer> writers = new ArrayList<>();
    for (MapOutput output : written.outputs()) {
      List<byte[]> inline = output.report().inline();
      if (output.report().hasFile()) {
        files.add(output);
      } else {
        Plan rows =
            inline.isEmpty() ? output.pull() : new Exchange.Encoded(written.types(), inline);
        writers.add(writer(written, rows, output.pull(), output.host()));
      }
    }
    for (Plan rows : own) {
      writers.add(writer(written, rows, rows, hosts.get(writers.size() % hosts.size())));
    }
    files.addAll(await("return of small outputs", writers));
    return Optional.of(written.with(withRows(files)));
  }

  private static Writer writer(MapOutputs kind, Plan rows, Plan again, PlanFragment.Host host) {
    Exchange.Write write =
        new Exchange.Write(
            newId(), again, kind.partitioning(), kind.partitions(), Exchange.Size.NONE);
    return new Writer(new PlanFragment.OnWorker(write.mapInputs(_ -> rows), host), write);
  }

  /** A broadcast counts as computed once, so it must not run again for a lost file. */
  private static boolean needsGateway(Plan plan) {
    return plan instanceof Gather
        || plan instanceof Broadcast
        || plan instanceof SpatialShuffle
        || plan.inputs().stream().anyMatch(StageLauncher::needsGateway);
  }

  /** All the rows that were written, as a relation at the gateway. */
  List<PlanFragment> atGateway(MapOutputs written) {
    List<Plan> plans = new ArrayList<>(written.local());
    plans.addAll(leaves(written));
    return List.of(new PlanFragment.AtGateway(PlanFragment.union(plans)));
  }

  private static List<Plan> leaves(MapOutputs written) {
    List<byte[]> inline = new ArrayList<>();
    List<Exchange.Fetch> fetches = new ArrayList<>();
    for (MapOutput output : written.outputs()) {
      inline.addAll(output.report().inline());
      if (output.report().inline().isEmpty()) {
        fetches.add(output.fetch(new MapOutput.Span(0, written.partitions())));
      }
    }
    Plan held = new Exchange.Encoded(written.types(), inline);
    return fetches.isEmpty()
        ? List.of(held)
        : List.of(held, new Exchange.Pull(written.types(), fetches));
  }

  /** The whole relation in memory, or 53200. */
  Values collect(List<Type> types, List<PlanFragment> relation) {
    LongPredicate room =
        bytes -> {
          values.resize(bytes);
          return true;
        };
    return collect(types, relation, Long.MAX_VALUE, Long.MAX_VALUE, room).getFirst();
  }

  /** The rows in memory, unless that would leave too little of it to send them. */
  Optional<Plan> collectIfRoom(List<Type> types, List<PlanFragment> relation) {
    return inPieces(types, relation, context.memory().limit() / 3 - values.bytes());
  }

  /** The rows in memory, unless they are more than the limit, or than there is room for. */
  Optional<Plan> collectIfFew(MapOutputs written, Exchange.Size most) {
    return written.size().fitsIn(most)
        ? inPieces(
            written.types(),
            atGateway(written),
            Math.min(2 * most.bytes(), context.memory().limit() / 4))
        : Optional.empty();
  }

  /** A worker may have less memory than the gateway. It fetches one piece at a time, and spills. */
  private Optional<Plan> inPieces(List<Type> types, List<PlanFragment> relation, long mostBytes) {
    long pieceBytes = Math.min(PIECE_BYTES, context.memory().limit() / 16);
    List<Values> pieces = collect(types, relation, pieceBytes, mostBytes, values::tryResize);
    return pieces.size() > 1
        ? Optional.of(new Union(pieces.stream().map(context::broadcast).toList()))
        : pieces.stream().map(Plan.class::cast).findAny();
  }

  /** At least one piece, or none if the rows are too many. */
  private List<Values> collect(
      List<Type> types,
      List<PlanFragment> relation,
      long pieceBytes,
      long mostBytes,
      LongPredicate room) {
    if (relation.size() == 1
        && relation.getFirst() instanceof PlanFragment.AtGateway(Values rows)) {
      return List.of(rows);
    }
    List<Values> pieces = new ArrayList<>();
    BufferedRows held = new BufferedRows(types);
    long before = values.bytes();
    long inPieces = 0;
    try (BatchSource rows = run(relation)) {
      for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
        if (held.bytes() > pieceBytes) {
          inPieces += held.bytes();
          pieces.add(new Values(types, held.drain()));
        }
        held.add(batch);
        if (inPieces + held.bytes() > mostBytes
            || !room.test(before + inPieces + 2 * held.bytes())) {
          values.resize(before);
          return List.of();
        }
      }
    }
    pieces.add(new Values(types, held.drain()));
    return pieces;
  }

  @Override
  public void close() {
    values.close();
    inlineRows.close();
  }
}
