package org.geoquilt.scan;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.MapMaker;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.EdgeChains;
import org.geoquilt.geometry.Fragment;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.PackedRTree;
import org.geoquilt.geometry.PreparedShape;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.storage.Segment;
import org.locationtech.jts.geom.Geometry;

/**
 * What joins derive from one segment. A segment never changes, so all of it stays true, is shared
 * by all queries, and goes when the segment does. It must not refer to the segment, or it never
 * would. What can be large is held softly.
 */
public final class SegmentIndex {
  private static final Map<Segment, SegmentIndex> ALL = new MapMaker().weakKeys().makeMap();

  /** Shapes smaller than this are as quick to read again as to look up. */
  private static final int LEAST_BYTES_TO_KEEP = 512;

  /** Its leaves are the segment's runs of rows. */
  public final PackedRTree runs;

  private final Cache<Integer, PreparedShape> shapes = soft();
  private final Cache<Integer, Geometry> wholes = soft();
  private final Cache<Integer, PreparedShape> wholeShapes = soft();
  private final Cache<KeyRanges, BitSet> absent = CacheBuilder.newBuilder().maximumSize(4).build();
  private final Map<Segment, BitSet> deletedBy = new MapMaker().weakKeys().makeMap();

  private SegmentIndex(Segment segment) {
    runs = new PackedRTree(segment.runBounds());
  }

  public static SegmentIndex of(Segment segment) {
    return ALL.computeIfAbsent(segment, SegmentIndex::new);
  }

  /** The row with this identity, or -1. */
  public static int find(Segment segment, long homeKey, long rowId) {
    int low = segment.firstRowFrom(homeKey);
    int high = low;
    for (int step = 1;
        high < segment.rows() && isBefore(segment, high, homeKey, rowId);
        step *= 2) {
      low = high + 1;
      high = (int) Math.min(segment.rows(), (long) high + step);
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (isBefore(segment, middle, homeKey, rowId)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low < segment.rows() && segment.rowId(low) == rowId ? low : -1;
  }

  private static boolean isBefore(Segment segment, int row, long homeKey, long rowId) {
    return segment.homeKey(row) == homeKey && segment.rowId(row) < rowId;
  }

  public static Box box(Segment segment, int row) {
    double[] box = new double[4];
    segment.readBoxes(row, row + 1, box);
    return new Box(box[0], box[1], box[2], box[3]);
  }

  /** Receives a row and its box. */
  public interface RowVisitor {
    void visit(int row, Box box);
  }

  /** Visits the rows whose box passes a test that also holds of any larger box. */
  public void search(Segment segment, Predicate<Box> test, RowVisitor visitor) {
    searchRuns(segment, test, run -> searchRun(segment, run, test, visitor));
  }

  public void searchRuns(Segment segment, Predicate<Box> test, IntConsumer visitor) {
    runs.search(
        0,
        Math.ceilDiv(segment.rows(), Segment.RUN_ROWS),
        1,
        test,
        (run, _) -> visitor.accept(run));
  }

  /** Visits the rows of one run whose box passes the test, and says whether there were any. */
  public static boolean searchRun(
      Segment segment, int run, Predicate<Box> test, RowVisitor visitor) {
    return searchRun(segment, run, -1, test, visitor);
  }

  /** The same, among the rows whose bits are set. */
  public static boolean searchRun(
      Segment segment, int run, int among, Predicate<Box> test, RowVisitor visitor) {
    int from = run * Segment.RUN_ROWS;
    int count = Math.min(segment.rows() - from, Segment.RUN_ROWS);
    double[] boxes = new double[4 * count];
    segment.readBoxes(from, from + count, boxes);
    boolean any = false;
    for (int left = among & -1 >>> (Integer.SIZE - count); left != 0; left &= left - 1) {
      int at = 4 * Integer.numberOfTrailingZeros(left);
      Box box = new Box(boxes[at], boxes[at + 1], boxes[at + 2], boxes[at + 3]);
      if (!box.isEmpty() && test.test(box)) {
        visitor.visit(from + at / 4, box);
        any = true;
      }
    }
    return any;
  }

  /** Of a giant, as much as the segment holds. Null for a collection. */
  public PreparedShape shape(Segment segment, int row, Box box) {
    SpatialForm form = segment.form(row);
    if (form == SpatialForm.GIANT) {
      return get(shapes, row, () -> PreparedShape.of(segment.fragments(row), box));
    } else if (form == SpatialForm.POINT) {
      return PreparedShape.of(
          (Geometry) segment.read(segment.tiledColumn(), new int[] {row}).get(0));
    }
    boolean worthKeeping = segment.shapeBytes(row) >= LEAST_BYTES_TO_KEEP;
    PreparedShape shape = worthKeeping ? shapes.getIfPresent(row) : null;
    Fragment whole = shape == null ? EdgeChains.of(segment.wkb(row)) : null;
    if (whole != null) {
      shape = PreparedShape.of(List.of(whole), box);
      if (worthKeeping) {
        shapes.put(row, shape);
      }
    }
    return shape;
  }

  public Geometry whole(int row, Supplier<Geometry> fetch) {
    return get(wholes, row, fetch);
  }

  public PreparedShape wholeShape(int row, Supplier<Geometry> fetch) {
    return get(wholeShapes, row, () -> PreparedShape.of(whole(row, fetch)));
  }

  /** The rows of the segment that a segment of tombstones names. */
  public BitSet deletedBy(Segment segment, Segment tombstones) {
    return deletedBy.computeIfAbsent(
        tombstones,
        _ -> {
          BitSet deleted = new BitSet();
          for (int tombstone = 0; tombstone < tombstones.rows(); tombstone++) {
            int row = find(segment, tombstones.homeKey(tombstone), tombstones.rowId(tombstone));
            if (row >= 0) {
              deleted.set(row);
            }
          }
          return deleted;
        });
  }

  /** The rows of the segment that are present at none of these keys. */
  public BitSet absentFrom(Segment segment, KeyRanges keys) {
    return absent
        .asMap()
        .computeIfAbsent(
            keys,
            _ -> {
              BitSet rows = new BitSet();
              for (int row = 0; row < segment.rows(); row++) {
                rows.set(row, !isPresent(segment, row, keys));
              }
              return rows;
            });
  }

  private static boolean isPresent(Segment segment, int row, KeyRanges keys) {
    return keys.contains(segment.homeKey(row))
        || switch (segment.form(row)) {
          case PLACELESS, POINT -> false;
          case ORDINARY -> keys.intersects(box(segment, row));
          case GIANT ->
              segment.fragments(row).stream().anyMatch(each -> keys.intersects(each.cell()));
        };
  }

  private static <V> Cache<Integer, V> soft() {
    return CacheBuilder.newBuilder().concurrencyLevel(1).softValues().build();
  }

  /** Takes no lock while it makes the value, which may wait for another worker. */
  private static <V> V get(Cache<Integer, V> cache, int row, Supplier<V> make) {
    V value = cache.getIfPresent(row);
    if (value == null) {
      value = make.get();
      cache.put(row, value);
    }
    return value;
  }
}
