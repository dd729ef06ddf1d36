package org.geoquilt.data.format.columns;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.geoquilt.data.format.Ewkb;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.DictionaryVector;
import org.geoquilt.data.vector.LazyVector;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.data.vector.PointColumn;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.SharedValues;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.runtime.HeapGuard;
import org.locationtech.jts.geom.Geometry;

/**
 * Texts or shapes that are only passing through, as UTF-8 or EWKB in one array. An exchange and a
 * sort move them, and a printer sends them, without an object for any row.
 */
public final class PackedObjects extends LazyVector {
  /** A column is not joined into one array beyond this length. */
  private static final long MOST_BYTES = ColumnBlock.MAX_BYTES / 2;

  private final boolean areShapes;
  private final BlockColumn.Dictionary values;

  /** Whether every entry is some row's. */
  private final boolean isCompact;

  /** Every entry must be some row's. */
  public PackedObjects(boolean areShapes, BlockColumn.Dictionary values) {
    this(areShapes, values, true);
  }

  private PackedObjects(boolean areShapes, BlockColumn.Dictionary values, boolean isCompact) {
    this.areShapes = areShapes;
    this.values = values;
    this.isCompact = isCompact;
  }

  /** Whether values of the type can be packed. The packed form is then also their binary one. */
  public static boolean suits(Type type) {
    return switch (type) {
      case TEXT, VARCHAR, BPCHAR, JSON, GEOMETRY, GEOGRAPHY -> true;
      default -> false;
    };
  }

  /**
   * Returns the values of a type that {@link #suits}, or null if one is large. Rows may share a
   * large one, and should go on sharing its object.
   */
  public static PackedObjects of(Type type, Vector column) {
    if (column instanceof PackedObjects packed) {
      return packed;
    }
    PointColumn points = type.isSpatial() && column.size() > 0 ? PointColumn.of(column) : null;
    if (points != null) {
      BytesBuilder entries = new BytesBuilder(column.size());
      for (int row = 0; row < column.size(); row++) {
        entries.add(Ewkb.writePoint(points.x()[row], points.y()[row], points.srid()));
      }
      return new PackedObjects(
          true, new BlockColumn.Dictionary(RowNumbers.range(0, column.size()), entries.build()));
    }
    Vector loaded = column instanceof LazyVector lazy ? lazy.loaded() : column;
    return loaded instanceof DictionaryVector(ObjectVector entries, int[] ids)
            && entries.size() <= ids.length
        ? of(type, entries.values(), ids)
        : of(type, ((ObjectVector) loaded.flat()).values(), RowNumbers.range(0, column.size()));
  }

  @SuppressWarnings("ReferenceEquality")
  private static PackedObjects of(Type type, Object[] objects, int[] rows) {
    DistinctBytes entries = new DistinctBytes(objects.length);
    int[] known = new int[objects.length];
    int[] ids = new int[rows.length];
    Object previous = null;
    for (int row = 0; row < rows.length; row++) {
      Object value = rows[row] < 0 ? null : objects[rows[row]];
      if (value == null) {
        ids[row] = -1;
      } else if (value == previous) {
        ids[row] = ids[row - 1];
      } else if (known[rows[row]] > 0) {
        ids[row] = known[rows[row]] - 1;
      } else if (SharedValues.isLarge(value)) {
        return null;
      } else {
        ids[row] =
            entries.numberOf(
                value instanceof String text ? text.getBytes(UTF_8) : Ewkb.write((Geometry) value));
        known[rows[row]] = ids[row] + 1;
      }
      previous = value;
    }
    return new PackedObjects(type.isSpatial(), new BlockColumn.Dictionary(ids, entries.build()));
  }

  /** Returns the values of all the vectors, or null if some cannot be packed. */
  public static PackedObjects concat(Type type, List<Vector> parts) {
    List<BlockColumn.Dictionary> packed = new ArrayList<>();
    long bytes = 0;
    for (Vector part : parts) {
      PackedObjects own = of(type, part);
      if (own == null) {
        return null;
      }
      packed.add(own.compact().values);
      bytes += bytesOf(packed.getLast().entries());
    }
    if (bytes > MOST_BYTES) {
      return null;
    }
    int[] ids = new int[packed.stream().mapToInt(BlockColumn::size).sum()];
    int entries = packed.stream().mapToInt(part -> part.entries().size()).sum();
    BlockColumn.Bytes all =
        2 * entries <= ids.length
            ? merged(packed, entries, ids)
            : appended(packed, entries, (int) bytes, ids);
    return new PackedObjects(type.isSpatial(), new BlockColumn.Dictionary(ids, all));
  }

  /** Values that repeat within the parts probably repeat among them too. */
  private static BlockColumn.Bytes merged(
      List<BlockColumn.Dictionary> parts, int count, int[] ids) {
    DistinctBytes entries = new DistinctBytes(count);
    int at = 0;
    for (BlockColumn.Dictionary part : parts) {
      entries.number(part, ids, at);
      at += part.size();
    }
    return entries.build();
  }

  private static BlockColumn.Bytes appended(
      List<BlockColumn.Dictionary> parts, int count, int bytes, int[] ids) {
    HeapGuard.require(bytes);
    byte[] data = new byte[bytes];
    int[] offsets = new int[count + 1];
    int entry = 0;
    int row = 0;
    for (BlockColumn.Dictionary part : parts) {
      for (int id : part.ids()) {
        ids[row++] = id < 0 ? -1 : entry + id;
      }
      int start = offsets[entry];
      System.arraycopy(part.entries().data(), 0, data, start, bytesOf(part.entries()));
      for (int own = 1; own <= part.entries().size(); own++) {
        offsets[++entry] = start + part.entries().offsets()[own];
      }
    }
    return new BlockColumn.Bytes(offsets, data, null);
  }

  private static int bytesOf(BlockColumn.Bytes entries) {
    return entries.offsets()[entries.size()];
  }

  public boolean areShapes() {
    return areShapes;
  }

  /** Unless they are {@link #compact}, the entries include values of other rows. */
  public BlockColumn.Dictionary values() {
    return values;
  }

  /** Returns the same values, with only the entries that their rows have. */
  public PackedObjects compact() {
    if (isCompact) {
      return this;
    }
    BlockColumn.Bytes all = values.entries();
    int[] ids = values.ids().clone();
    int[] used = new int[Math.min(ids.length, all.size())];
    Int2IntOpenHashMap sparse =
        all.size() > 8 * ids.length ? new Int2IntOpenHashMap(ids.length) : null;
    int[] dense = sparse == null ? new int[all.size()] : null;
    int count = 0;
    int bytes = 0;
    for (int row = 0; row < ids.length; row++) {
      int id = ids[row];
      if (id >= 0) {
        int known = sparse == null ? dense[id] : sparse.putIfAbsent(id, count + 1);
        if (known == 0) {
          used[count++] = id;
          bytes += all.offsets()[id + 1] - all.offsets()[id];
          known = count;
        }
        if (sparse == null) {
          dense[id] = known;
        }
        ids[row] = known - 1;
      }
    }
    BytesBuilder entries = new BytesBuilder(count);
    entries.expect(bytes);
    for (int entry = 0; entry < count; entry++) {
      entries.add(all.data(), all.offsets()[used[entry]], all.offsets()[used[entry] + 1]);
    }
    return new PackedObjects(areShapes, new BlockColumn.Dictionary(ids, entries.build()));
  }

  /** Returns the heap that they hold, with the entries of other rows. */
  public long heapBytes() {
    return values.entries().data().length
        + (long) Integer.BYTES * (size() + values.entries().size());
  }

  @Override
  public int size() {
    return values.size();
  }

  @Override
  public PackedObjects take(int[] rows) {
    return new PackedObjects(
        areShapes,
        new BlockColumn.Dictionary(RowNumbers.take(values.ids(), rows), values.entries()),
        false);
  }

  @Override
  protected Vector load() {
    BlockColumn.Dictionary used = compact().values;
    BlockColumn.Bytes entries = used.entries();
    HeapGuard.require(3L * bytesOf(entries));
    Object[] objects = new Object[entries.size()];
    for (int entry = 0; entry < objects.length; entry++) {
      int from = entries.offsets()[entry];
      objects[entry] =
          areShapes
              ? Ewkb.readStored(entries.get(entry))
              : new String(entries.data(), from, entries.offsets()[entry + 1] - from, UTF_8);
    }
    return new DictionaryVector(new ObjectVector(objects), used.ids());
  }
}
