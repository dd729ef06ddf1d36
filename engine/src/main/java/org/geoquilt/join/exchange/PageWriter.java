package org.geoquilt.join.exchange;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.ExpressionCompiler;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.BoxCover;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.Presence;
import org.geoquilt.join.probe.BatchIndex;
import org.geoquilt.join.probe.ComputedSideIndex;
import org.geoquilt.join.probe.SridCheck;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.memory.BufferedRows;
import org.geoquilt.operator.memory.SpillFile;
import org.geoquilt.operator.order.ExternalSort;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.SortKey;
import org.geoquilt.plan.SpatialExchange;
import org.geoquilt.plan.Values;
import org.locationtech.jts.geom.Geometry;

/**
 * Bulk loading by curve order, as for a packed Hilbert R-tree: sorts one task's rows of a spatial
 * exchange by their keys, and cuts them into the pages of a {@link PageFile}.
 */
final class PageWriter {
  /** A neighbour pulls whole pages, so even a small file has about this many. */
  private static final int LEAST_PAGES = 64;

  /** Of the heap. Pulling a page costs a call, which computing this much should outweigh. */
  private static final long MOST_PAGE_BYTES = 256 << 10;

  /** A large shape is covered by those squares of a grid this many across that it may reach. */
  private static final int COVER_STEPS = 8;

  private final SpatialExchange exchange;
  private final TaskContext context;
  private final List<Type> types;
  private final Evaluator geometry;
  private final int keyColumn;
  private final Set<Integer> srids = new TreeSet<>();
  private long sourceBytes;

  PageWriter(SpatialExchange exchange, TaskContext context) {
    this.exchange = exchange;
    this.context = context;
    types = new SpatialExchange.Read(exchange, KeyRanges.NONE).types();
    keyColumn = types.size() - 1;
    geometry = ExpressionCompiler.compile(exchange.operand().geometry());
  }

  /** Reads the source to its end, and closes it. */
  void write(BatchSource source, SpillFile file) {
    Sort byKey =
        new Sort(
            new Values(types, Batch.ofRows(types, List.of())),
            List.of(new SortKey(keyColumn, false, false)),
            Long.MAX_VALUE);
    List<PageDirectory.Entry> pages = new ArrayList<>();
    try (BatchSource sorted = new ExternalSort(byKey, source.map(this::withKeys), context)) {
      cut(
          sorted,
          rows -> {
            PageFile.appendPage(file, pages.size(), rows);
            pages.add(describe(rows));
          });
    }
    PageFile.finish(file, new PageDirectory(context.node(), context.ranges(), pages, srids));
  }

  /** The rows as they are kept: each with its key, and a giant once more for each run. */
  private Batch withKeys(Batch batch) {
    Batch rows = batch.flat();
    Vector shapes = geometry.evaluate(rows);
    srids.addAll(SridCheck.sridsOf(shapes));
    sourceBytes += HeapSize.of(rows);
    IntArrayList origins = IntArrayList.wrap(RowNumbers.range(0, rows.size()));
    LongArrayList keys = LongArrayList.wrap(new long[rows.size()]);
    List<Object> encodedRuns = new ArrayList<>(Collections.nCopies(rows.size(), null));
    for (int row = 0; row < rows.size(); row++) {
      Geometry shape = (Geometry) shapes.get(row);
      List<FragmentRun> runs = FragmentRun.cut(shape, exchange.giantVertices());
      keys.set(row, keyOf(shape, runs.isEmpty() ? Section.ORDINARY : Section.GIANTS));
      for (FragmentRun run : runs) {
        origins.add(row);
        keys.add(run.key());
        encodedRuns.add(FragmentRun.CODEC.encode(run));
      }
    }
    List<Vector> added =
        List.of(new ObjectVector(encodedRuns.toArray()), new LongVector(keys.toLongArray()));
    return repeat(rows, origins.toIntArray()).beside(new Batch(keys.size(), added));
  }

  /** The copies, which follow the rows themselves, have no shapes. */
  private Batch repeat(Batch rows, int[] origins) {
    if (origins.length == rows.size()) {
      return rows;
    }
    List<Vector> columns = new ArrayList<>(rows.take(origins).flat().columns());
    for (int column : exchange.operand().geometry().inputs().stream().toArray()) {
      Object[] shapes = ((ObjectVector) rows.column(column)).values();
      columns.set(column, new ObjectVector(Arrays.copyOf(shapes, origins.length)));
    }
    return new Batch(origins.length, columns);
  }

  private static long keyOf(Geometry shape, Section section) {
    if (shape == null || shape.isEmpty()) {
      return Section.PLACELESS.key(0);
    }
    return section.key(Box.of(shape));
  }

  /** Rows with equal keys stay in one page, and rows of different sections never share one. */
  private void cut(BatchSource sorted, Consumer<Batch> page) {
    BufferedRows held = new BufferedRows(types);
    long bytes = 0;
    long lastKey = 0;
    for (Batch batch = sorted.next(); batch != null; batch = sorted.next()) {
      context.checkpoint();
      Batch rows = batch.flat();
      long[] keys = ((LongVector) rows.column(keyColumn)).values();
      long mostBytes = Math.min(MOST_PAGE_BYTES, sourceBytes / LEAST_PAGES);
      int from = 0;
      for (int row = 0; row < rows.size(); row++) {
        long more = bytesOf(rows, row);
        if (bytes > 0
            && keys[row] != lastKey
            && (bytes + more > mostBytes || Section.of(keys[row]) != Section.of(lastKey))) {
          held.add(rows.slice(from, row));
          page.accept(held.drain());
          from = row;
          bytes = 0;
        }
        bytes += more;
        lastKey = keys[row];
      }
      held.add(rows.slice(from, rows.size()));
    }
    if (bytes > 0) {
      page.accept(held.drain());
    }
  }

  private static long bytesOf(Batch rows, int row) {
    long bytes = 0;
    for (Vector column : rows.columns()) {
      bytes +=
          Long.BYTES + (column instanceof ObjectVector ? HeapSize.ofValue(column.get(row)) : 0);
    }
    return bytes;
  }

  private PageDirectory.Entry describe(Batch rows) {
    long[] keys = ((LongVector) rows.column(keyColumn)).values();
    List<Box> boxes = new ArrayList<>();
    if (Section.of(keys[0]) == Section.FRAGMENTS) {
      FragmentRunIndex runs = new FragmentRunIndex(exchange, rows, _ -> null);
      IntStream.range(0, rows.size()).forEach(row -> runs.boxes(row).forEach(boxes::add));
    } else {
      BatchIndex index = ComputedSideIndex.index(exchange.operand(), exchange.reach(), rows);
      Vector shapes = geometry.evaluate(rows);
      for (int row = 0; row < rows.size(); row++) {
        boolean large =
            shapes.get(row) instanceof Geometry shape
                && shape.getNumPoints()
                    > Math.min(exchange.giantVertices(), Presence.ORDINARY_VERTICES);
        boxes.addAll(large ? squaresReached(index, row) : List.of(index.reach(row)));
      }
    }
    return new PageDirectory.Entry(
        keys[0], keys[rows.size() - 1] + 1, HeapSize.of(rows), BoxCover.of(boxes));
  }

  private static List<Box> squaresReached(BatchIndex index, int row) {
    Box reach = index.reach(row);
    if (reach.isEmpty() || !Double.isFinite(reach.margin())) {
      return List.of(reach);
    }
    List<Box> squares = new ArrayList<>();
    for (int column = 0; column < COVER_STEPS; column++) {
      for (int line = 0; line < COVER_STEPS; line++) {
        squares.add(
            new Box(
                step(reach.minX(), reach.maxX(), column),
                step(reach.minY(), reach.maxY(), line),
                step(reach.minX(), reach.maxX(), column + 1),
                step(reach.minY(), reach.maxY(), line + 1)));
      }
    }
    squares.removeIf(square -> !index.mayReach(row, square));
    return squares;
  }

  /** Monotonic, and exact at both ends, so that the squares leave no gap. */
  private static double step(double least, double greatest, int step) {
    return step == COVER_STEPS
        ? greatest
        : Math.min(greatest, least + (greatest - least) / COVER_STEPS * step);
  }
}
