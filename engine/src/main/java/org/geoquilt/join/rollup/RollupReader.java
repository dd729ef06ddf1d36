package org.geoquilt.join.rollup;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterators;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.join.JoinContext;
import org.geoquilt.join.LookupSourceFactory;
import org.geoquilt.join.probe.LookupSource;
import org.geoquilt.join.probe.SideIndex;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.aggregate.WeightedRows;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.JoinStrategy;
import org.geoquilt.plan.PartialAggregate;
import org.geoquilt.plan.Plan;
import org.geoquilt.scan.Amortized;
import org.geoquilt.scan.BlockRows;
import org.geoquilt.scan.RowRanges;
import org.geoquilt.scan.SegmentScan;
import org.geoquilt.scan.StoredColumn;
import org.geoquilt.storage.Segment;

/**
 * Reads what it can of an aggregation's input from {@link Rollup}s, builds those once the same
 * joins have been asked for often enough, and says what is left to join afresh. For one task.
 */
public final class RollupReader implements AutoCloseable {
  /**
   * Each chunk of so many points has its own rollup. So a task with other ranges finds most of the
   * rollups that it needs, and no task builds for long.
   */
  private static final int CHUNK_ROWS = 1 << 21;

  /** A smaller segment is likely to be merged before its rollup has paid. */
  private static final int LEAST_POINTS = 1 << 14;

  private static final int LEAST_SHAPES = 1 << 7;

  /** Building a rollup costs as much as aggregating all its rows so many times. */
  private static final int PASSES_A_BUILD = 3;

  /** Finding the wanted rows among so many costs as much as aggregating one. */
  private static final int FILTERED_ROWS_A_ROW = 8;

  /** The unit in which work is paid, in aggregated rows. */
  private static final int ROWS_A_UNIT = 64;

  /** A task builds no more rollups once it has read so many rows and pairs for them. */
  private static final int MOST_WORK_A_TASK = 6 * CHUNK_ROWS;

  private static final int PIECES_A_CHUNK = 8;

  /** Each task filters all the pivot's shapes, so those must be few beside the scanned rows. */
  private static final int SHAPES_A_ROW = 4;

  private static final int MOST_SHAPES = 1 << 22;

  /** Runs the joins below a grouping, without rollups. */
  public interface Joiner {
    WeightedRows.Source open(PartialAggregate grouping, JoinContext task);
  }

  /** Some rows that must be joined afresh, and the context that restricts their scans. */
  public record Rest(Plan rows, JoinContext task) {}

  private final JoinContext task;
  private final TaskContext context;
  private final RollupPlan plan;
  private final PlanHistory history;
  private final JoinedSegments joined;

  /** Null if there is no pivot. */
  private final LookupSource pivotSide;

  /** It is null if the pivot's filter has failed, which may be for a row that no query needs. */
  private PivotShapes pivot;

  private LastingRollups lasting;

  /** By some new shapes, the keys of the points that they may be joined to. */
  private final IdentityHashMap<BitSet, KeyRanges> reaches = new IdentityHashMap<>(2);

  private final Supplier<CellBuilder> builder;
  private final Evaluator liftedFilter;

  /** Only tests take a path that is not worthwhile, and so get several chunks from few rows. */
  private final int chunkRows;

  private final List<List<KeptTotals.Selection>> chunks = new ArrayList<>();

  /** By segment, the rows that rollups have, and the accounts of the other chunks by first row. */
  private final Map<Segment, RowRanges> keptRows = new HashMap<>();

  private final Map<Segment, NavigableMap<Integer, Amortized<Rollup>>> accounts = new HashMap<>();
  private boolean isScanning;
  private int builtRows;
  private KeptTotals totals;

  private RollupReader(PlanHistory.Choice choice, JoinContext whole, Joiner joiner) {
    plan = choice.plan();
    history = choice.history();
    context = whole.context;
    joined = new JoinedSegments(plan, whole);
    builder = Suppliers.memoize(() -> new CellBuilder(plan, joined, pivot, joiner, whole));
    liftedFilter = plan.dimensions.isEmpty() ? null : ExpressionCompiler.compile(plan.liftedFilter);
    chunkRows = context.takesFastPath(false) ? BlockRows.SIZE : CHUNK_ROWS;
    pivotSide =
        plan.pivot == RollupPlan.NONE ? null : LookupSourceFactory.open(plan.pivotEdge(), whole);
    // The rest is joined to the same shapes, whose filter and subjoin so run only once.
    task = pivotSide == null ? whole : whole.sharing(plan.pivotEdge(), pivotSide);
  }

  /** Returns null if no rollup can serve these rows, which are some of the grouping's input. */
  public static RollupReader open(
      PartialAggregate grouping, Plan rows, JoinContext task, Joiner joiner) {
    JoinChain chain = JoinChain.of(rows);
    if (chain == null) {
      return null;
    }
    List<SegmentScan> scans = new ArrayList<>(task.segmentScans(chain.scan()));
    Set<Integer> srids = new HashSet<>();
    chain.edges().stream()
        .flatMap(edge -> edge.side().withNested())
        .filter(JoinSide.IndexedSide.class::isInstance)
        .forEach(side -> srids.addAll(((JoinSide.IndexedSide) side).geometry().srids()));
    scans.removeIf(scan -> !suits(scan, chain, srids, task.context));
    if (scans.isEmpty()) {
      return null;
    }
    Segment largest =
        Collections.max(scans, Comparator.comparingInt(scan -> scan.segment.rows())).segment;
    PlanHistory.Choice choice = PlanHistory.choose(grouping, chain, largest, task.context);
    if (choice == null) {
      return null;
    }
    RollupReader reader = new RollupReader(choice, task, joiner);
    try {
      reader.read(scans, largest);
      return reader;
    } catch (RuntimeException failure) {
      reader.close();
      throw failure;
    }
  }

  private void read(List<SegmentScan> scans, Segment largest) {
    List<SideIndex> shapes = pivotSide == null ? List.of() : pivotSide.indexes();
    long shapeCount = shapes.stream().mapToLong(index -> index.scan().segment.rows()).sum();
    if (shapeCount <= MOST_SHAPES
        && context.takesFastPath(shapeCount <= (long) SHAPES_A_ROW * largest.rows())) {
      pivot = unlessItFails(() -> new PivotShapes(plan, shapes, largest, task));
    }
    if (pivot != null) {
      lasting = new LastingRollups(plan, joined, pivot, context);
      scans.forEach(this::read);
    }
    isScanning = !accounts.isEmpty();
    history.scanning.addAndGet(isScanning ? 1 : 0);
  }

  private static boolean suits(
      SegmentScan scan, JoinChain chain, Set<Integer> srids, TaskContext context) {
    Segment segment = scan.segment;
    boolean points = segment.onlyPoints();
    return chain.edges().stream()
            .allMatch(edge -> points ? edge.strategy() == JoinStrategy.COLOCATED : edge.readsRims())
        && Sets.union(srids, segment.srids()).size() <= 1
        && context.takesFastPath(segment.ownRows() >= (points ? LEAST_POINTS : LEAST_SHAPES));
  }

  private void read(SegmentScan scan) {
    Segment segment = scan.segment;
    if (!segment.onlyPoints()) {
      Rollup _ = read(scan, Chunk.ofShapes(segment), joined.keyFor(scan));
      return;
    }
    readChunks(scan, scan.atHomeUnfiltered(context.ranges()), chunkRows);
  }

  /** A chunk of points under very many shapes is read in smaller ones. */
  private void readChunks(SegmentScan scan, RowRanges all, int size) {
    for (Chunk chunk : Chunk.ofPoints(scan.segment, all, size, context.memory().cache())) {
      Rollup rollup = read(scan, chunk, joined.keyFor(chunk.keys()));
      if (Rollup.TOO_SLOW.equals(rollup) && size == chunkRows) {
        readChunks(scan, chunk.rows(), size / PIECES_A_CHUNK);
      }
    }
  }

  /** Returns what the cache has for the rows, which may be null. */
  private Rollup read(SegmentScan scan, Chunk chunk, Object joinedKey) {
    Segment segment = scan.segment;
    RowRanges rows = chunk.rows();
    if (scan.trulyDeleted.countIn(rows.first(), rows.end()) > (rows.end() - rows.first()) / 2) {
      return null;
    }
    int[] deleted = scan.trulyDeleted.among(rows);
    RollupKey key =
        new RollupKey(
            plan.digest,
            chunk.bounds(),
            pivot.token(),
            joinedKey,
            deleted.length / Rollup.DELETIONS_A_ROLLUP);
    Amortized<Rollup> account = new Amortized<>(context, segment, key, Rollup.class);
    if (account.get() == null) {
      // A build outlasts a cancellation, so none may begin after one.
      context.checkpoint();
      lasting.recover(account, segment, chunk, key);
    }
    if (account.get() == null) {
      payTowards(account, segment, rows, deleted);
      account.awaitBuild();
    }
    Rollup rollup = account.get();
    if (rollup == null) {
      accounts.computeIfAbsent(segment, _ -> new TreeMap<>()).put(rows.first(), account);
    } else if (rollup.hasCells() && (mayBuild() || pivot.areAllAmong(rollup.known))) {
      List<Cells> cells = unlessItFails(() -> cellsOf(account, scan, chunk, deleted));
      List<KeptTotals.Selection> selected =
          cells == null ? null : unlessItFails(() -> select(cells));
      if (cells == null) {
        Optional.ofNullable(rollup.slot).ifPresent(RollupShelf.Slot::clear);
        account.discard();
      } else if (selected != null) {
        chunks.add(selected);
        history.noteRead();
        lasting.noteUse(account, segment, chunk, key);
        keptRows.computeIfAbsent(segment, _ -> new RowRanges()).addAll(rows);
      }
    }
    return rollup;
  }

  /** Pays for the scan that is to come, or builds the rollup if that is due. */
  private void payTowards(
      Amortized<Rollup> account, Segment segment, RowRanges rows, int[] deleted) {
    int pass = Math.ceilDiv(rows.rows(), ROWS_A_UNIT);
    int search = Math.ceilDiv(pass, FILTERED_ROWS_A_ROW);
    // Each value of a kept filter needs rollups of its own, so only one with many rows gets them.
    boolean paysByRows = plan.keepsFilter && segment.onlyPoints();
    int price = paysByRows ? search : PASSES_A_BUILD * pass;
    int work;
    if (!paysByRows && segment.rows() > CHUNK_ROWS && history.isInARush()) {
      work = price;
    } else if (history.isInAHurry(paysByRows)) {
      work = price / PASSES_A_BUILD;
    } else {
      work = paysByRows ? 0 : search;
    }
    if (mayBuild()) {
      account.pay(work, price, () -> build(segment, rows, deleted), Rollup::heapBytes);
    } else {
      account.charge(work);
    }
  }

  private boolean mayBuild() {
    // Each value of a kept filter needs builds of its own, so no query should wait long for those.
    int most = plan.keepsFilter ? CHUNK_ROWS : MOST_WORK_A_TASK;
    return builtRows == 0 || builtRows + builder.get().pairs() < most;
  }

  /** Returns cells that are true of the task's snapshot, or null if the rollup cannot give them. */
  private List<Cells> cellsOf(
      Amortized<Rollup> account, SegmentScan scan, Chunk chunk, int[] deleted) {
    Rollup rollup = account.get();
    if (!pivot.areAllAmong(rollup.known)) {
      RowRanges near = rowsNear(pivot.toAddTo(rollup.known), scan, chunk);
      builtRows += near.rows();
      rollup = rollup.extended(scan.segment, near, pivot, builder.get());
      if (rollup == null) {
        return null;
      }
      account.replace(rollup, rollup.heapBytes());
    }
    return rollup.with(deleted, scan.segment, pivot, builder);
  }

  private RowRanges rowsNear(BitSet shapes, SegmentScan scan, Chunk chunk) {
    if (!scan.segment.onlyPoints()) {
      return chunk.rows();
    }
    KeyRanges reach = reaches.computeIfAbsent(shapes, _ -> joined.reachOf(shapes, pivot));
    return chunk
        .rows()
        .intersection(RowRanges.atHome(scan.segment, reach.intersection(chunk.keys())));
  }

  /** Returns null after a failure, which may be for a row that no query needs. */
  private Rollup build(Segment segment, RowRanges rows, int[] deleted) {
    builtRows += rows.rows();
    Rollup built = unlessItFails(() -> builder.get().rollup(segment, rows, deleted));
    history.noteBuild(built);
    return built;
  }

  private <T> T unlessItFails(Supplier<T> work) {
    try {
      return work.get();
    } catch (SqlException _) {
      // If the query has been cancelled, this says so again.
      context.checkpoint();
      return null;
    }
  }

  /** The filter may fail for values that only deleted rows have. */
  private List<KeptTotals.Selection> select(List<Cells> all) {
    return all.stream()
        .map(
            cells ->
                new KeptTotals.Selection(
                    cells,
                    liftedFilter == null || cells.slices == 0
                        ? null
                        : liftedFilter.select(cells.tuples)))
        .toList();
  }

  /** Returns the grouping's rows that come from rollups. */
  public Iterator<WeightedRows> totals() {
    if (chunks.isEmpty()) {
      return Collections.emptyIterator();
    }
    totals = new KeptTotals(plan, pivot, chunks, task);
    return Iterators.concat(totals);
  }

  /** Returns all the others. */
  public List<Rest> rest() {
    JoinChain chain = plan.original;
    List<JoinedSegments.Term> terms = new ArrayList<>();
    JoinContext unkept = task.restricting(chain.scan(), scan -> restrict(scan, false));
    if (!unkept.segmentScans(chain.scan()).isEmpty()) {
      terms.add(new JoinedSegments.Term(chain, unkept));
    }
    if (!chunks.isEmpty()) {
      terms.addAll(joined.laterTerms(scan -> restrict(scan, true)));
    }
    return terms.stream().map(term -> new Rest(term.chain().plan(), term.task())).toList();
  }

  /** Returns a scan of the rows that rollups have, or of the others; null if there are none. */
  private SegmentScan restrict(SegmentScan scan, boolean toKept) {
    RowRanges kept = keptRows.get(scan.segment);
    if (kept == null) {
      return toKept ? null : scan;
    } else if (!scan.segment.onlyPoints()) {
      return joined.scannedShapes(scan, toKept);
    }
    RowRanges rows = toKept ? kept : scan.atHomeUnfiltered(context.ranges()).minus(kept);
    return rows.isEmpty() ? null : scan.only(rows);
  }

  /** Notes that some stored rows have been aggregated afresh. */
  public void charge(Vector rows) {
    if (rows instanceof StoredColumn stored && stored.size() > 0) {
      Map.Entry<Integer, Amortized<Rollup>> account =
          accounts
              .getOrDefault(stored.segment, Collections.emptyNavigableMap())
              .floorEntry(stored.rows[0]);
      if (account != null && account.getKey() / chunkRows == stored.rows[0] / chunkRows) {
        account.getValue().charge(stored.size() / ROWS_A_UNIT);
      }
    }
  }

  @Override
  public void close() {
    history.scanning.addAndGet(isScanning ? -1 : 0);
    isScanning = false;
    if (pivotSide != null) {
      pivotSide.close();
    }
    if (totals != null) {
      totals.close();
    }
  }
}
