package org.geoquilt.join.halo;

import com.google.common.collect.Iterators;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.DictionaryVector;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Fragment;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.PartialGiant.LongEdges;
import org.geoquilt.geometry.PreparedFragment;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.join.probe.FilteredSegmentIndex;
import org.geoquilt.join.probe.LookupSource;
import org.geoquilt.join.probe.SideIndex;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.hashjoin.CandidatePairs;
import org.geoquilt.plan.HaloScan;
import org.geoquilt.scan.DerivedData;
import org.geoquilt.scan.SegmentScan;
import org.geoquilt.storage.Segment;

/** The serving end of a halo exchange: runs a {@link HaloScan} for the ranges of this task. */
public final class HaloScanOperator implements BatchSource {
  /** An ordinary shape has up to 16 KiB of coordinates. */
  private static final int SHAPES_A_BATCH = 512;

  /** A smaller shape takes little more than its box and its name. */
  private static final long LEAST_BOXED_BYTES = 256;

  /** So many bytes of larger shapes cost less than the call that would fetch some of them. */
  private static final long FEW_BYTES = 16 << 10;

  static final RecordCodec<Box> BOXES = RecordCodec.of(Box.class);

  private final HaloScan plan;
  private final Supplier<LookupSource> opener;
  private final TaskContext context;
  private final LongSet sent = new LongOpenHashSet();
  private long bytesOfLargeShapes;
  private LookupSource source;
  private Iterator<Batch> batches;

  /** The opener opens the side of the plan's edge, which this closes. */
  public HaloScanOperator(HaloScan plan, Supplier<LookupSource> opener, TaskContext context) {
    this.plan = plan;
    this.opener = opener;
    this.context = context;
  }

  @Override
  public Batch next() {
    if (batches == null) {
      source = opener.get();
      batches = Iterators.concat(Iterators.transform(source.indexes().iterator(), this::scan));
    }
    context.checkpoint();
    return batches.hasNext() ? batches.next() : null;
  }

  private boolean wantsLongEdged() {
    return !Double.isNaN(plan.bulge());
  }

  private Iterator<Batch> scan(SideIndex side) {
    SegmentScan scan = side.scan();
    KeyRanges mine = context.ranges().intersection(scan.ranges);
    Iterator<int[]> rows;
    if (scan.segment.onlyPoints()) {
      rows = scan.passing(scan.atHome(wantsLongEdged() ? KeyRanges.NONE : mine, List.of()));
      rows = Iterators.transform(rows, side::resolve);
    } else {
      int[] all = side.resolve(shapes(side, mine));
      rows =
          IntStream.iterate(0, from -> from < all.length, from -> from + SHAPES_A_BATCH)
              .mapToObj(
                  at -> Arrays.copyOfRange(all, at, Math.min(all.length, at + SHAPES_A_BATCH)))
              .iterator();
    }
    return Iterators.concat(Iterators.transform(rows, some -> withOutputs(side, some)));
  }

  /** Those that no earlier segment gave. */
  private int[] shapes(SideIndex side, KeyRanges mine) {
    FilteredSegmentIndex index = (FilteredSegmentIndex) side.geometries();
    Segment segment = side.scan().segment;
    if (wantsLongEdged()) {
      return longEdged(side).keySet().stream()
          .mapToInt(row -> row)
          .filter(row -> mine.contains(segment.homeKey(row)) && index.live.contains(row))
          .sorted()
          .toArray();
    }
    return Arrays.stream(index.near(mine))
        .filter(
            row ->
                switch (segment.form(row)) {
                  case PLACELESS, POINT -> false;
                  case ORDINARY -> sent.add(segment.rowId(row));
                  case GIANT -> !fragments(side, row).isEmpty() && sent.add(segment.rowId(row));
                })
        .toArray();
  }

  private Map<Integer, DerivedData.Straying> longEdged(SideIndex side) {
    return new DerivedData(side.scan().segment, context.memory().cache()).straying(plan.bulge());
  }

  /** Those in this task's ranges, from whichever segments. */
  private List<Fragment> fragments(SideIndex side, int row) {
    return side.geometries().shape(row).fragments().stream()
        .filter(fragment -> context.ranges().intersects(fragment.cell()))
        .map(PreparedFragment::fragment)
        .toList();
  }

  private Iterator<Batch> withOutputs(SideIndex side, int[] rows) {
    Batch own = describe(side, rows);
    return Iterators.transform(
        side.expand(RowNumbers.range(0, rows.length), rows), pairs -> beside(own, pairs));
  }

  /** A shape with many outputs is sent once. */
  private static Batch beside(Batch own, CandidatePairs pairs) {
    List<Vector> repeated =
        own.columns().stream()
            .map(
                column ->
                    column instanceof ObjectVector
                        ? new DictionaryVector(column, pairs.left())
                        : column.take(pairs.left()))
            .toList();
    return new Batch(pairs.size(), repeated).beside(pairs.rightRows().take(pairs.right()));
  }

  private Batch describe(SideIndex side, int[] rows) {
    Segment segment = side.scan().segment;
    long[] ids = new long[rows.length];
    long[] homes = new long[rows.length];
    double[] x = new double[rows.length];
    double[] y = new double[rows.length];
    boolean[] isShape = new boolean[rows.length];
    int[] decoded = new int[rows.length];
    Object[] giants = new Object[rows.length];
    Object[] boxes = new Object[rows.length];
    if (segment.onlyPoints()) {
      segment.readPoints(rows, x, y);
    }
    for (int i = 0; i < rows.length; i++) {
      SpatialForm form = segment.onlyPoints() ? SpatialForm.POINT : segment.form(rows[i]);
      isShape[i] = form != SpatialForm.POINT;
      decoded[i] = (isShape[i] ? form == SpatialForm.ORDINARY : plan.withGeometry()) ? rows[i] : -1;
      if (isShape[i]) {
        ids[i] = segment.rowId(rows[i]);
        homes[i] = segment.homeKey(rows[i]);
        giants[i] = form == SpatialForm.GIANT ? GiantPart.CODEC.encode(part(side, rows[i])) : null;
      }
      if (form == SpatialForm.ORDINARY && goesAsBox(segment.shapeBytes(rows[i]))) {
        boxes[i] = BOXES.encode(side.geometries().reach(rows[i]));
        decoded[i] = -1;
      }
    }
    return new Batch(
        rows.length,
        List.of(
            new LongVector(ids),
            new LongVector(homes),
            Vector.constant(Type.BIGINT, context.ranges().firstKey(0), rows.length),
            new DoubleVector(x, isShape),
            new DoubleVector(y, isShape),
            segment.read(segment.tiledColumn(), decoded).flat(),
            new ObjectVector(giants),
            new ObjectVector(boxes)));
  }

  private boolean goesAsBox(long bytes) {
    boolean isLarge = bytes >= LEAST_BOXED_BYTES;
    bytesOfLargeShapes += isLarge ? bytes : 0;
    return plan.boxesSuffice() && context.takesFastPath(isLarge && bytesOfLargeShapes > FEW_BYTES);
  }

  private GiantPart part(SideIndex side, int row) {
    Box box = side.geometries().reach(row);
    if (!wantsLongEdged()) {
      return new GiantPart(box, fragments(side, row), LongEdges.NONE, 0);
    }
    DerivedData.Straying straying = longEdged(side).get(row);
    return new GiantPart(box, List.of(), straying.edges(), straying.bulge());
  }

  @Override
  public void close() {
    if (source != null) {
      source.close();
    }
  }
}
