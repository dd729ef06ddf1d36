package org.geoquilt.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.ConcatenatedSource;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.operator.factory.OperatorFactory;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.operator.memory.ShuffleFiles;
import org.geoquilt.optimizer.distribution.ExchangePlanner;
import org.geoquilt.plan.Gather;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.ReferencedTables;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.SharedPlan;
import org.geoquilt.storage.TableSegments;

/**
 * Workers in one thread, between which plans and rows travel encoded. A row's home key is its
 * number. Ranges are divided anew for every delegation; with faults, tasks also miss the worker
 * that they asked for, and workers lose their shuffle files.
 */
final class SimulatedCluster implements AutoCloseable {
  private static final RecordCodec<Plan> PLANS = RecordCodec.of(Plan.class);
  private static final RecordCodec<Batch> BATCHES = RecordCodec.of(Batch.class);

  private final List<Batch> tables = new ArrayList<>();
  private final Map<String, ShuffleFiles> outputs = new HashMap<>();
  private final List<MemoryBudget> budgets = new ArrayList<>();
  private final Random random = new Random(1);
  private final Path directory;
  private final long budgetBytes;
  private final List<Plan> shared = new ArrayList<>();
  private int workers = 3;
  private ExchangeLimits limits = ExchangeLimits.USUAL;
  private boolean faulty;
  private boolean contended;

  /** The descriptions of the gateway's stages, in order. */
  final Set<String> stages = new LinkedHashSet<>();

  /** By the node that was sent them. */
  final Multiset<String> rowsReceived = HashMultiset.create();

  /** Delegations to a named worker, by the node that made them. */
  final Multiset<String> streamsOpened = HashMultiset.create();

  int delegations;
  int rowsScanned;
  int rowsToGateway;

  SimulatedCluster(Path directory, long budgetBytes) {
    this.directory = directory;
    this.budgetBytes = budgetBytes;
  }

  /** One stream in five fails, and among these workers an exchange has about 200. */
  SimulatedCluster withFaults() {
    faulty = true;
    workers = 14;
    return this;
  }

  /** The keys of a scan then go whole to one worker. */
  SimulatedCluster contended() {
    contended = true;
    return this;
  }

  SimulatedCluster with(int workers, ExchangeLimits limits) {
    this.workers = workers;
    this.limits = limits;
    return this;
  }

  Scan store(List<Type> types, List<Object[]> rows) {
    tables.add(Batch.ofRows(types, rows));
    List<Integer> columns = IntStream.range(0, types.size()).boxed().toList();
    return new Scan(tables.size() - 1, "t", columns, types, Expr.TRUE);
  }

  BatchSource open(Plan plan) {
    return new Task("gateway", KeyRanges.NONE).open(ExchangePlanner.plan(plan));
  }

  List<List<Object>> run(Plan plan) {
    return TestPlans.rows(open(plan));
  }

  List<List<Object>> runPlainly(Plan plan) {
    return new PlainTwin(
            scan -> TestPlans.rows(BatchSource.inSlices(tables.get((int) scan.table()))))
        .run(plan);
  }

  @Override
  public void close() {
    outputs.values().forEach(ShuffleFiles::close);
    assertThat(budgets).allMatch(budget -> budget.reserved() == 0, "has given all memory back");
  }

  private final class Task implements TaskContext {
    private final String node;
    private final KeyRanges ranges;
    private final MemoryBudget memory = MemoryBudget.ofNode(budgetBytes, directory);

    Task(String node, KeyRanges ranges) {
      this.node = node;
      this.ranges = ranges;
      budgets.add(memory);
    }

    BatchSource open(Plan plan) {
      return OperatorFactory.open(
          plan,
          this,
          (leaf, _, _) ->
              leaf instanceof Gather(Plan task, _)
                  ? delegate(KeyRanges.ALL, task)
                  : scan((Scan) leaf));
    }

    private BatchSource scan(Scan scan) {
      Batch table = tables.get((int) scan.table());
      int[] rows = IntStream.range(0, table.size()).filter(ranges::contains).toArray();
      rowsScanned += rows.length;
      List<VectorDisguises> columns =
          table.columns().stream().map(column -> new VectorDisguises(column, random)).toList();
      return BatchSource.inSlices(
          rows.length,
          20 + random.nextInt(500),
          (from, to) -> {
            int[] slice = Arrays.copyOfRange(rows, from, to);
            return new Batch(
                slice.length, columns.stream().map(column -> column.take(slice)).toList());
          });
    }

    @Override
    public BatchSource delegate(KeyRanges wanted, Plan plan) {
      delegations++;
      List<KeyRanges> shares = contended ? List.of(wanted) : divide(wanted);
      return ConcatenatedSource.each(
          shares, share -> run(share, plan, "worker-" + shares.indexOf(share)));
    }

    @Override
    public BatchSource delegate(KeyRanges wanted, Plan plan, String worker) {
      streamsOpened.add(node);
      if (faulty && random.nextInt(10) == 0) {
        Optional.ofNullable(outputs.remove(worker)).ifPresent(ShuffleFiles::close);
      }
      return faulty && random.nextInt(10) == 0 ? delegate(wanted, plan) : run(wanted, plan, worker);
    }

    private BatchSource run(KeyRanges share, Plan plan, String worker) {
      return new Task(worker, share)
          .open(PLANS.decode(PLANS.encode(plan)))
          .map(
              batch -> {
                rowsToGateway += node.equals("gateway") ? batch.size() : 0;
                rowsReceived.add(node, batch.size());
                return BATCHES.decode(BATCHES.encode(batch));
              });
    }

    @Override
    public List<KeyRanges> divide(KeyRanges wanted) {
      int most = tables.stream().mapToInt(Batch::size).max().orElse(0) / workers + 1;
      List<KeyRanges> shares = new ArrayList<>();
      KeyRanges rest = wanted;
      for (int worker = 1; worker < workers; worker++) {
        shares.add(rest.intersection(KeyRanges.of(0, (long) most * worker + random.nextInt(9))));
        rest = rest.minus(shares.getLast());
      }
      shares.add(rest);
      return shares.stream().filter(share -> !share.isEmpty()).toList();
    }

    @Override
    public Map<String, KeyRanges> shares(KeyRanges wanted) {
      Map<String, KeyRanges> shares = new HashMap<>();
      if (contended) {
        divide(wanted).forEach(share -> shares.put("worker-" + shares.size(), share));
      }
      return shares;
    }

    @Override
    public int workers() {
      return workers;
    }

    @Override
    public ExchangeLimits exchangeLimits() {
      return limits;
    }

    @Override
    public Plan share(Plan plan) {
      shared.add(plan);
      return new SharedPlan(node, shared.size() - 1, 0, plan.types(), ReferencedTables.of(plan));
    }

    @Override
    public Plan resolve(SharedPlan plan) {
      return PLANS.decode(PLANS.encode(shared.get(plan.number())));
    }

    @Override
    public void enter(Stage stage) {
      stages.add(stage.description());
    }

    @Override
    public void unpacked(long rows) {
      rowsToGateway += (int) rows;
      rowsReceived.add(node, (int) rows);
    }

    @Override
    public KeyRanges ranges() {
      return ranges;
    }

    @Override
    public TableSegments table(long id) {
      throw new UnsupportedOperationException("scans are simulated");
    }

    @Override
    public String node() {
      return node;
    }

    @Override
    public ShuffleFiles shuffleFiles() {
      return outputs.computeIfAbsent(node, _ -> new ShuffleFiles());
    }

    @Override
    public MemoryBudget memory() {
      return memory;
    }

    @Override
    public void checkpoint() {}
  }
}
