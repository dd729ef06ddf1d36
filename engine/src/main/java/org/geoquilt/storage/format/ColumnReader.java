package org.geoquilt.storage.format;

import com.google.common.base.Suppliers;
import java.util.Arrays;
import java.util.Map;
import java.util.function.Supplier;
import org.geoquilt.data.format.StoredValues;
import org.geoquilt.data.raster.Raster;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.DictionaryVector;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.data.vector.UnreadValue;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.runtime.HeapGuard;
import org.geoquilt.storage.PackedColumn;

/** Turns the fields of a stored column, other than the tiled one, into vectors. */
final class ColumnReader {
  private final Type type;
  private final PackedNumbers nulls;
  private final PackedNumbers values;
  private final PackedBlobs objects;
  private final Supplier<Vector> dictionary = Suppliers.memoize(this::readDictionary);
  final PackedColumn packed;

  ColumnReader(Type type, PackedNumbers nulls, PackedNumbers values, PackedBlobs objects) {
    this.type = type;
    this.nulls = nulls;
    this.values = values;
    this.objects = objects;
    packed =
        type.storage() != Type.Storage.OBJECT
            ? new PackedColumn(nulls, values.orderedLanes(), null)
            : new PackedColumn(nulls, objects.ids(), objects.ids() == null ? null : dictionary);
  }

  /** See {@code Segment.read}. */
  Vector read(int[] rows) {
    RowSelection selection = RowSelection.of(rows);
    boolean[] isNull = readNulls(selection);
    return switch (type.storage()) {
      case LONG -> new LongVector(values.read(selection), isNull);
      case DOUBLE -> {
        double[] doubles = new double[rows.length];
        values.readDoubles(selection, doubles);
        yield new DoubleVector(doubles, isNull);
      }
      case OBJECT ->
          objects.ids() == null ? readObjects(selection, isNull) : readIds(selection, isNull);
    };
  }

  /** See {@code Segment.rasters}. */
  Raster[] rasters(int[] rows) {
    if (type != Type.RASTER) {
      return null;
    }
    Raster[] views = new Raster[rows.length];
    Arrays.setAll(
        views, i -> nulls.get(rows[i]) != 0 ? null : new Raster(objects.inPlace(rows[i])));
    return views;
  }

  /** See {@code Segment.longValues}. */
  Map<Integer, UnreadValue> longValues(int[] rows, long bytes) {
    return heldBytes() > bytes ? objects.longValues(type, rows, bytes) : Map.of();
  }

  /** Of all the rows' objects, unless a dictionary holds them. */
  long heldBytes() {
    return type.storage() == Type.Storage.OBJECT && objects.ids() == null ? objects.bytes() : 0;
  }

  long bytesBetween(int from, int to) {
    return heldBytes() == 0 ? 0 : objects.bytesBetween(from, to);
  }

  /** Null if no row can be NULL. */
  private boolean[] readNulls(RowSelection selection) {
    if (!selection.padded() && nulls.greatest() == 0) {
      return null;
    }
    int[] rows = selection.rows();
    long[] flags = nulls.readBriefly(selection);
    boolean[] isNull = new boolean[rows.length];
    for (int i = 0; i < rows.length; i++) {
      isNull[i] = ((rows[i] >> 31) | flags[i]) != 0;
    }
    return isNull;
  }

  private Vector readObjects(RowSelection selection, boolean[] isNull) {
    int[] rows = selection.rows();
    Object[] read = new Object[rows.length];
    if (selection.highest() < 0) {
      return new ObjectVector(read);
    }
    Vector decimals =
        type == Type.NUMERIC ? ShortDecimals.read(objects, selection.existing(), isNull) : null;
    if (decimals != null) {
      return decimals;
    }
    PackedBlobs.Extents extents = objects.extents(selection);
    HeapGuard guard = new HeapGuard();
    for (int i = 0; i < rows.length; i++) {
      if (isNull == null || !isNull[i]) {
        read[i] = i > 0 && rows[i] == rows[i - 1] ? read[i - 1] : decode(extents.copy(i), guard);
      }
    }
    return new ObjectVector(read);
  }

  private Vector readIds(RowSelection selection, boolean[] isNull) {
    long[] stored = objects.ids().readBriefly(selection);
    int[] ids = new int[selection.rows().length];
    for (int i = 0; i < ids.length; i++) {
      ids[i] = isNull != null && isNull[i] ? -1 : objects.requireEntry(stored[i]);
    }
    return new DictionaryVector(dictionary.get(), ids);
  }

  private Vector readDictionary() {
    Object[] entries = new Object[objects.entries()];
    HeapGuard guard = new HeapGuard();
    Arrays.setAll(entries, entry -> decode(objects.entry(entry), guard));
    return new ObjectVector(entries);
  }

  private Object decode(byte[] bytes, HeapGuard guard) {
    guard.took(bytes.length);
    return StoredValues.decode(type, bytes, 0, bytes.length);
  }
}
