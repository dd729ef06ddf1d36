package org.geoquilt.scan;

import com.google.common.base.Suppliers;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.GeodesicShape;
import org.geoquilt.geometry.IndexedShape;
import org.geoquilt.geometry.Metric;
import org.geoquilt.geometry.PreparedFragment;
import org.geoquilt.geometry.PreparedShape;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Project;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.TableSegments;
import org.geoquilt.storage.TableSegments.Split;
import org.locationtech.jts.geom.Geometry;

/**
 * Merge on read: what one task sees of one table across its segments. Tombstones are applied as
 * delete vectors, and a giant's fragments are gathered from wherever they are.
 */
public final class StoredTable {
  public final long id;

  /** Its segments are strata. */
  public final TableSegments view;

  private final List<Split> files;

  private final List<Split> cutTombstones;
  private final TaskContext context;
  private final Supplier<DeleteVectors> deleteVectors;
  private final Long2ObjectMap<PreparedShape> giants = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectMap<StoredGiant> deferred = new Long2ObjectOpenHashMap<>();

  /** So that a giant for which the cache has no room is not fetched again for every pair. */
  private final Map<WholeGiant, SoftReference<?>> wholeGiants = new ConcurrentHashMap<>();

  private record WholeGiant(long rowId, Class<?> form) {}

  public StoredTable(long id, TaskContext context) {
    this(id, context.table(id), context);
  }

  public StoredTable(long id, TableSegments held, TaskContext context) {
    this.id = id;
    this.context = context;
    files = held.rows();
    view = held.stratified();
    cutTombstones = held.tombstones().stream().filter(split -> !split.hidden().isEmpty()).toList();
    deleteVectors =
        Suppliers.memoize(
            () ->
                new DeleteVectors(
                    held.tombstones().stream().filter(split -> split.hidden().isEmpty()).toList(),
                    context.memory().cache()));
  }

  /**
   * Returns the rows of which it cannot be known here whether they are deleted. After a move a
   * segment covers more than it speaks for, and a row that is present only in that surplus may have
   * no tombstone here. They can be a third of a large segment, so they are kept apart from the
   * deleted rows, which change with every correction. The set must not be changed.
   */
  BitSet surplus(Split split) {
    Segment segment = split.segment();
    // No task looks for points at keys that are not held.
    boolean matters =
        !split.ranges().contains(segment.coverage())
            && (!segment.onlyPoints()
                || segment.coverage().minus(split.ranges()).intersects(view.held()));
    return matters ? derived(segment).absentFrom(split.ranges()) : new BitSet(0);
  }

  /** Returns the rows that a split leaves out whatever the tombstones say. */
  public static DeletedRows ofOtherVersions(Split split) {
    return DeletedRows.of(split.segment().foreignRows()).union(DeletedRows.of(split.hidden()));
  }

  /** Returns the rows of other versions, and those that are deleted. */
  public DeletedRows deleted(Split split) {
    Segment segment = split.segment();
    DeletedRows deleted = ofOtherVersions(split);
    if (!cutTombstones.isEmpty()) {
      deleted =
          deleted.union(CutTombstones.deleted(segment, cutTombstones, context.memory().cache()));
    }
    return view.tombstones().size() == cutTombstones.size()
        ? deleted
        : deleted.union(deleteVectors.get().of(segment));
  }

  /** Of a giant, the fragments that are held here, in whichever segments. Null for a collection. */
  public PreparedShape shape(Segment segment, int row, Box box) {
    return segment.form(row) == SpatialForm.GIANT
        ? giants.computeIfAbsent(segment.rowId(row), _ -> gatherFragments(segment, row, box))
        : derived(segment).shape(row, box);
  }

  /**
   * Of the whole shape, which for a giant may have to be fetched. Null for a collection on the
   * plane.
   */
  public IndexedShape indexed(Segment segment, int row, Metric metric) {
    if (segment.form(row) != SpatialForm.GIANT) {
      return derived(segment).indexed(row, metric);
    }
    if (!metric.isGeodesic()) {
      return IndexedShape.onPlane(wholeShape(segment, row));
    }
    Supplier<IndexedShape> make = () -> IndexedShape.of(whole(segment, row), metric);
    return giant(segment, row, IndexedShape.class, make, IndexedShape::heapBytes);
  }

  /** The same for a giant that may be in no segment here. The column is the tiled one. */
  public IndexedShape indexed(int column, long home, long rowId, Metric metric) {
    for (Split split : view.rows()) {
      int row = SegmentIndex.find(split.segment(), home, rowId);
      if (row >= 0) {
        return indexed(split.segment(), row, metric);
      }
    }
    return IndexedShape.of(whole(column, home, rowId), metric);
  }

  /** The edges of all the fragments of a giant that are held here, as arcs. */
  public List<GeodesicShape> arcs(long home, long rowId, Box box) {
    List<GeodesicShape> arcs = new ArrayList<>();
    for (Split split : view.rows()) {
      int row = SegmentIndex.find(split.segment(), home, rowId);
      if (row >= 0 && !split.segment().onlyPoints()) {
        arcs.add(derived(split.segment()).arcs(row, box));
      }
    }
    return arcs;
  }

  /** Whether no other split here can have a row of this one. */
  boolean isAlone(Split split) {
    return files.stream().filter(other -> other.group() == split.group()).count() == 1;
  }

  /** The segments that may have the same shapes as this one, which is among them. */
  private List<Segment> siblings(Segment segment) {
    Set<Long> groups = new HashSet<>();
    files.stream()
        .filter(split -> split.segment().part() == segment.part())
        .forEach(split -> groups.add(split.group()));
    return view.rows().stream()
        .filter(split -> groups.contains(split.group()) && !split.segment().onlyPoints())
        .map(Split::segment)
        .toList();
  }

  private PreparedShape gatherFragments(Segment segment, int row, Box box) {
    List<Segment> siblings = siblings(segment);
    if (siblings.size() == 1) {
      return derived(segment).shape(row, box);
    }
    List<PreparedShape> shares = new ArrayList<>();
    for (Segment sibling : siblings) {
      int there = SegmentIndex.find(sibling, segment.homeKey(row), segment.rowId(row));
      if (there >= 0) {
        shares.add(derived(sibling).shape(there, box));
      }
    }
    if (shares.size() == 1) {
      return shares.getFirst();
    }
    Map<Long, PreparedFragment> fragments = new TreeMap<>();
    for (PreparedShape share : shares) {
      share.fragments().forEach(fragment -> fragments.put(fragment.cell().firstKey(), fragment));
    }
    return new PreparedShape(List.copyOf(fragments.values()));
  }

  /** The whole of a giant. Unless its home is here, it is fetched and cached. */
  Geometry whole(Segment segment, int row) {
    return giant(segment, row, Geometry.class, () -> fetch(segment, row), HeapSize::ofValue);
  }

  /** The same for a giant that may be in no segment here. The column is the tiled one. */
  public Geometry whole(int column, long home, long rowId) {
    for (Split split : view.rows()) {
      int row = SegmentIndex.find(split.segment(), home, rowId);
      if (row >= 0) {
        return whole(split.segment(), row);
      }
    }
    List<Expr> itself = List.of(new Expr.Input(0, Type.GEOMETRY));
    return whileUsed(
        rowId, Geometry.class, () -> (Geometry) atHome(column, home, rowId, itself).getFirst());
  }

  /** Null for a geography whose parts overlap. */
  public PreparedShape wholeShape(Segment segment, int row) {
    return giant(
        segment,
        row,
        PreparedShape.class,
        () -> PreparedShape.ofStored(whole(segment, row)),
        PreparedShape::heapBytes);
  }

  StoredGiant deferred(Segment segment, int row) {
    return deferred.computeIfAbsent(
        segment.rowId(row),
        _ ->
            new StoredGiant(
                this, segment.tiledColumn(), GiantName.of(segment, row), segment, row, context));
  }

  /** The same for a giant that may be in no segment here. The column is the tiled one. */
  StoredGiant deferred(int column, GiantName name) {
    StoredGiant known = deferred.get(name.rowId());
    if (known != null) {
      return known;
    }
    for (Split split : view.rows()) {
      int row = SegmentIndex.find(split.segment(), name.home(), name.rowId());
      if (row >= 0) {
        return deferred(split.segment(), row);
      }
    }
    return deferred.computeIfAbsent(
        name.rowId(), _ -> new StoredGiant(this, column, name, null, -1, context));
  }

  <V> V giant(Segment segment, int row, Class<V> form, Supplier<V> make, ToLongFunction<V> bytes) {
    WholeGiant key = new WholeGiant(segment.rowId(row), form);
    return whileUsed(
        key.rowId, form, () -> context.memory().cache().value(segment, key, make, bytes));
  }

  <V> V whileUsed(long rowId, Class<V> form, Supplier<V> make) {
    WholeGiant key = new WholeGiant(rowId, form);
    SoftReference<?> used = wholeGiants.get(key);
    V value = used == null ? null : form.cast(used.get());
    if (value == null) {
      value = make.get();
      wholeGiants.put(key, new SoftReference<>(value));
    }
    return value;
  }

  public DerivedData derived(Segment segment) {
    return new DerivedData(segment, context.memory().cache());
  }

  private Geometry fetch(Segment segment, int row) {
    return (Geometry)
        (segment.coverage().contains(segment.homeKey(row))
            ? segment.read(segment.tiledColumn(), new int[] {row}).get(0)
            : atHome(
                    segment.tiledColumn(),
                    segment.homeKey(row),
                    segment.rowId(row),
                    List.of(new Expr.Input(0, Type.GEOMETRY)))
                .getFirst());
  }

  /** Has a holder of a giant's home compute some values, of which the giant is the one input. */
  List<Object> atHome(int column, long home, long rowId, List<Expr> values) {
    RowsAtHome giant = new RowsAtHome(new long[] {home}, new long[] {rowId});
    Plan question = new Project(giant.shapes(id, column), values);
    try (BatchSource rows = context.delegate(giant.ranges(), question)) {
      for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
        if (batch.size() > 0) {
          return batch.columns().stream().map(value -> value.get(0)).toList();
        }
      }
    }
    throw new IllegalStateException("giant " + rowId + " is not at its home");
  }
}
