package org.geoquilt.optimizer.distribution;

import com.google.common.io.Closer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.Grid;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.join.RandomTable;
import org.geoquilt.join.pipeline.StoredTableOperators;
import org.geoquilt.operator.ExchangeLimits;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.factory.OperatorFactory;
import org.geoquilt.operator.memory.DerivedDataCache;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.operator.memory.ShuffleFiles;
import org.geoquilt.optimizer.adaptive.BroadcastSubjoin;
import org.geoquilt.optimizer.adaptive.LongEdgeBroadcast;
import org.geoquilt.plan.Gather;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.ReferencedTables;
import org.geoquilt.storage.TableSegments;
import org.geoquilt.storage.TableSegments.Split;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.format.SegmentFile;
import org.geoquilt.storage.write.TestSegments;

/**
 * Workers in one thread, with tiles scattered over them at random: the worst placement, so that
 * nearly every shape lies on several workers. Plans and rows pass between them as bytes.
 */
public final class ScatteredCluster {
  private static final RecordCodec<Plan> PLANS = RecordCodec.of(Plan.class);
  private static final RecordCodec<Batch> BATCHES = RecordCodec.of(Batch.class);

  private static final int LOSES_FILES_ONCE_IN = 20;

  private final Random random;
  private final Snapshot snapshot;
  private final List<Worker> workers = new ArrayList<>();
  private final List<Cell> tiles = new ArrayList<>();

  private record Worker(
      KeyRanges held,
      Map<Long, TableSegments> tables,
      Map<Long, TableSegments> rims,
      ShuffleFiles files) {}

  /** The budget of each task on a worker from now on. */
  public long taskBytes = 1L << 30;

  /** The workers share it, as they share segments. */
  public DerivedDataCache cache = new DerivedDataCache(1L << 30, 0, Duration.ofMinutes(1));

  /** How the tasks answer when they are asked whether to take a fast path. */
  public enum FastPaths {
    ALWAYS,
    NEVER,
    AT_RANDOM,
    IF_WORTHWHILE
  }

  /** The parts, of rows or of tombstones, that the tasks do not see from now on. */
  public final Set<Long> uncommitted = new HashSet<>();

  /** At first the seed decides. */
  public FastPaths fastPaths;

  /** Apart from the other choices, so that a new fast path changes no seed's tables or queries. */
  private final Random pathChoices;

  private final Map<String, Long> counted = new ConcurrentHashMap<>();
  private ExchangeLimits limits = ExchangeLimits.USUAL;
  private Runnable atCheckpoints = () -> {};

  public ScatteredCluster(Random random, Snapshot snapshot, List<RandomTable> tables) {
    this.random = random;
    this.snapshot = snapshot;
    long[] keys = tables.stream().flatMapToLong(RandomTable::homeKeys).toArray();
    pathChoices = new Random(Arrays.hashCode(keys) * 0x9E3779B97F4A7C15L);
    fastPaths = FastPaths.values()[pathChoices.nextInt(FastPaths.values().length)];
    split(Cell.ROOT, keys, random.nextInt(2, 40), tiles);
    List<List<Cell>> shares =
        IntStream.range(0, random.nextInt(1, 9))
            .<List<Cell>>mapToObj(_ -> new ArrayList<>())
            .toList();
    for (Cell tile : tiles) {
      for (int replica = random.nextInt(2); replica < 2; replica++) {
        shares.get(random.nextInt(shares.size())).add(tile);
      }
    }
    shares.forEach(share -> workers.add(worker(KeyRanges.of(share), tables)));
  }

  /** One worker writes its segments anew, as after a merge or a move, and gets other rims. */
  public void rearrangeOne(List<RandomTable> tables) {
    int number = random.nextInt(workers.size());
    workers.set(number, worker(workers.get(number).held, tables));
  }

  /** Returns the segments of rows that the workers have of their own. */
  public List<SegmentFile> segments() {
    return workers.stream()
        .flatMap(worker -> worker.tables.values().stream())
        .flatMap(table -> table.rows().stream())
        .map(split -> (SegmentFile) split.segment())
        .distinct()
        .toList();
  }

  /** The same as {@link #rearrangeOne}, but the segments of the first table stay. */
  public void rearrangeSides(List<RandomTable> tables) {
    workers.replaceAll(
        old -> {
          Worker next = worker(old.held, tables);
          next.tables.put(tables.getFirst().id, old.tables.get(tables.getFirst().id));
          return next;
        });
  }

  /** All workers get other rims, and keep their own segments. */
  public void renewRims(List<RandomTable> tables) {
    for (Worker worker : workers) {
      tables.forEach(table -> worker.rims.put(table.id, rimsOf(table, worker.held)));
    }
  }

  private TableSegments committed(TableSegments all) {
    Predicate<Split> counts = split -> !uncommitted.contains(split.segment().part());
    return new TableSegments(
        all.held(),
        all.rows().stream().filter(counts).toList(),
        all.tombstones().stream().filter(counts).toList());
  }

  /** Returns how many rows all tasks so far have handled in one way. */
  public long rowsCounted(String way) {
    return counted.getOrDefault(way, 0L);
  }

  private static void split(Cell cell, long[] keys, int mostRows, List<Cell> tiles) {
    long[] inside =
        Arrays.stream(keys).filter(key -> cell.firstKey() <= key && key < cell.endKey()).toArray();
    if (inside.length <= mostRows || cell.level() == Grid.LEVELS) {
      tiles.add(cell);
    } else {
      cell.children().forEach(child -> split(child, inside, mostRows, tiles));
    }
  }

  private Worker worker(KeyRanges held, List<RandomTable> tables) {
    Map<Long, TableSegments> views = new HashMap<>();
    for (RandomTable table : tables) {
      views.put(
          table.id,
          new TableSegments(held, splits(table.parts, held), splits(table.tombstones, held)));
    }
    Map<Long, TableSegments> rims = new HashMap<>();
    tables.forEach(table -> rims.put(table.id, rimsOf(table, held)));
    return new Worker(held, views, rims, new ShuffleFiles());
  }

  /** Returns copies of no tiles, some or all. A change may have outdated some of their keys. */
  private TableSegments rimsOf(RandomTable table, KeyRanges held) {
    int share = pathChoices.nextInt(4);
    KeyRanges copied =
        KeyRanges.of(tiles.stream().filter(_ -> pathChoices.nextInt(3) < share).toList())
            .minus(held);
    KeyRanges keys =
        copied.minus(
            KeyRanges.of(tiles.stream().filter(_ -> pathChoices.nextInt(20) == 0).toList()));
    Function<List<TestSegments>, List<Split>> copy =
        parts -> parts.stream().map(part -> new Split(part.covering(copied), keys)).toList();
    return keys.isEmpty()
        ? TableSegments.NOTHING
        : new TableSegments(keys, copy.apply(table.parts), copy.apply(table.tombstones));
  }

  /** As around moves: a part may be in several segments, which may cover more than is held. */
  private List<Split> splits(List<TestSegments> parts, KeyRanges held) {
    List<Split> splits = new ArrayList<>();
    for (TestSegments part : parts) {
      KeyRanges first =
          random.nextBoolean()
              ? held
              : KeyRanges.of(held.cells().stream().filter(_ -> random.nextBoolean()).toList());
      for (KeyRanges ranges : List.of(first, held.minus(first))) {
        if (!ranges.isEmpty()) {
          splits.add(new Split(part.covering(ranges.union(surplus())), ranges));
        }
      }
    }
    return splits;
  }

  private KeyRanges surplus() {
    return random.nextBoolean()
        ? KeyRanges.NONE
        : KeyRanges.of(tiles.stream().filter(_ -> random.nextBoolean()).toList());
  }

  /**
   * From now on the workers read each table through a {@link LayeredView}.
   *
   * @param stranger no table of the snapshot
   */
  public void storeInLayers(
      List<RandomTable> tables, RandomTable stranger, Path directory, Closer closer) {
    for (int number = 0; number < workers.size(); number++) {
      Worker worker = workers.get(number);
      for (RandomTable table : tables) {
        Path own = directory.resolve(number + "-" + table.id);
        worker.tables.put(
            table.id, LayeredView.of(table, stranger, worker.held, tiles, random, own, closer));
      }
    }
  }

  /** Runs a distributed plan from a gateway, which holds nothing. */
  public BatchSource run(Plan plan) {
    return gateway().open(plan).followedBy(this::dropFiles);
  }

  /** From now on, even a few rows go through a spatial exchange, and small shapes as fragments. */
  public void exchangeFewRows() {
    int rows = random.nextInt(12);
    limits = new ExchangeLimits(rows, rows / 2, rows << 7, 2, random.nextInt(3) * 500L, rows << 5);
  }

  private Batch dropFiles() {
    workers.forEach(worker -> worker.files.close());
    return null;
  }

  /** From now on, little fits in the cache, and every index may go at any checkpoint. */
  public void evictAtRandom() {
    cache =
        new DerivedDataCache(1L << random.nextInt(8, 18), random.nextInt(2) << 16, Duration.ZERO);
    atCheckpoints =
        () -> {
          if (random.nextInt(8) == 0) {
            cache.tierFor(Integer.MAX_VALUE, true);
          }
        };
  }

  public Task gateway() {
    return new Task(
        new Worker(KeyRanges.NONE, Map.of(), Map.of(), new ShuffleFiles()), KeyRanges.NONE);
  }

  private List<Task> tasks(KeyRanges ranges) {
    List<Worker> shuffled = new ArrayList<>(workers);
    Collections.shuffle(shuffled, random);
    if (random.nextInt(8) > 0) {
      // As a dispatcher does, unless it must retry: one task, if one worker has all the keys.
      shuffled.sort(Comparator.comparing(worker -> !worker.held.contains(ranges)));
    }
    List<Task> tasks = new ArrayList<>();
    KeyRanges left = ranges;
    for (Worker worker : shuffled) {
      if (left.intersects(worker.held)) {
        tasks.add(new Task(worker, left.intersection(worker.held)));
        left = left.minus(worker.held);
      }
    }
    return tasks;
  }

  final class Task implements TaskContext {
    private final Worker worker;
    private final KeyRanges ranges;
    private final MemoryBudget memory;

    /** Those that the task's plan names; null at a gateway, which knows all. */
    private Set<Long> tables;

    private Task(Worker worker, KeyRanges ranges) {
      boolean isGateway = ranges.isEmpty();
      memory =
          MemoryBudget.ofNode(
              isGateway ? Integer.MAX_VALUE : taskBytes,
              Volume.of(Path.of(System.getProperty("java.io.tmpdir"))),
              cache);
      this.worker = worker;
      this.ranges = ranges;
    }

    BatchSource open(Plan plan) {
      return OperatorFactory.open(plan, this, this::openOther);
    }

    private BatchSource openOther(
        Plan plan, TaskContext context, Function<Plan, BatchSource> opener) {
      return plan instanceof Gather stage
          ? gather(stage)
          : StoredTableOperators.open(plan, context, opener);
    }

    /** As if for clusters of different sizes, so that no rows are materialised, or some, or all. */
    private BatchSource gather(Gather stage) {
      int size = List.of(1, 4, 1000).get(random.nextInt(3));
      KeyRanges wanted = PartitionPruning.atRunTime(stage, snapshot);
      Plan task = new BroadcastSubjoin(snapshot, this, wanted, size).addTo(stage.task());
      List<Double> bulges = LongEdgeBroadcast.BULGES.subList(random.nextInt(5), 4);
      return delegate(wanted, new LongEdgeBroadcast(snapshot, this, bulges).addTo(task));
    }

    @Override
    public KeyRanges ranges() {
      return ranges;
    }

    @Override
    public TableSegments table(long id) {
      return committed(worker.tables.getOrDefault(id, TableSegments.NOTHING));
    }

    @Override
    public TableSegments tableWithRims(long id) {
      return table(id).with(committed(worker.rims.getOrDefault(id, TableSegments.NOTHING)));
    }

    @Override
    public BatchSource delegate(KeyRanges wanted, Plan plan) {
      List<Batch> rows = new ArrayList<>();
      Set<Long> named = ReferencedTables.of(plan);
      if (tables != null && !tables.containsAll(named)) {
        throw new IllegalStateException("the task did not come with all of the tables " + named);
      }
      for (Task task : tasks(wanted)) {
        task.tables = named;
        try (BatchSource source = task.open(PLANS.decode(PLANS.encode(plan)))) {
          for (Batch batch = source.next(); batch != null; batch = source.next()) {
            rows.add(BATCHES.decode(BATCHES.encode(batch)));
          }
        }
      }
      return BatchSource.of(rows);
    }

    @Override
    public BatchSource delegate(KeyRanges wanted, Plan plan, String preferred) {
      return delegate(wanted, plan);
    }

    @Override
    public List<KeyRanges> divide(KeyRanges wanted) {
      return tasks(wanted).stream().map(Task::ranges).toList();
    }

    @Override
    public Map<String, KeyRanges> shares(KeyRanges wanted) {
      return tasks(wanted).stream().collect(Collectors.toMap(Task::node, Task::ranges));
    }

    @Override
    public ExchangeLimits exchangeLimits() {
      return limits;
    }

    @Override
    public void count(String way, long rows) {
      counted.merge(way, rows, Long::sum);
    }

    @Override
    public boolean takesFastPath(boolean worthwhile) {
      return switch (fastPaths) {
        case ALWAYS -> true;
        case NEVER -> false;
        case AT_RANDOM -> pathChoices.nextInt(4) > 0;
        case IF_WORTHWHILE -> worthwhile;
      };
    }

    @Override
    public int workers() {
      return workers.size();
    }

    @Override
    public String node() {
      return "worker-" + workers.indexOf(worker);
    }

    @Override
    public MemoryBudget memory() {
      return memory;
    }

    @Override
    public ShuffleFiles shuffleFiles() {
      if (random.nextInt(LOSES_FILES_ONCE_IN) == 0) {
        worker.files.close();
      }
      return worker.files;
    }

    @Override
    public void checkpoint() {
      atCheckpoints.run();
    }
  }
}
