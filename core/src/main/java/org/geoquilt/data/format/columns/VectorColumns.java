package org.geoquilt.data.format.columns;

import java.util.IdentityHashMap;
import java.util.function.ToIntFunction;
import org.geoquilt.data.format.BinaryFormat;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.DecimalVector;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.data.vector.PointColumn;
import org.geoquilt.data.vector.SharedValues;
import org.geoquilt.data.vector.Vector;

/**
 * Turns vectors into the columns of a block. A vector may hold what its reader must not see, under
 * a NULL or in a dictionary's unused entries, and none of that is taken along.
 */
final class VectorColumns {
  private VectorColumns() {}

  static BlockColumn of(Type type, Vector values) {
    PointColumn points = type.isSpatial() && values.size() > 0 ? PointColumn.of(values) : null;
    if (points != null) {
      return new BlockColumn.Points(points.x(), points.y(), points.srid());
    }
    DecimalVector decimals = type == Type.NUMERIC ? DecimalVector.of(values) : null;
    if (decimals != null) {
      return new BlockColumn.Decimals(longs(decimals.unscaled()), decimals.scale());
    }
    if (values instanceof PackedObjects packed) {
      DistinctBytes entries = new DistinctBytes(values.size());
      int[] ids = new int[values.size()];
      entries.number(packed.values(), ids, 0);
      return distinct(ids, entries);
    }
    Vector flat = values.flat();
    return switch (flat) {
      case LongVector longs -> longs(longs);
      case DoubleVector doubles -> doubles(doubles);
      default -> objects(type, ((ObjectVector) flat).values());
    };
  }

  private static BlockColumn.Longs longs(LongVector vector) {
    long[] values = vector.nulls() == null ? vector.values() : vector.values().clone();
    for (int row = 0; vector.nulls() != null && row < values.length; row++) {
      values[row] = vector.nulls()[row] ? 0 : values[row];
    }
    return new BlockColumn.Longs(values, vector.nulls());
  }

  private static BlockColumn.Doubles doubles(DoubleVector vector) {
    double[] values = vector.nulls() == null ? vector.values() : vector.values().clone();
    for (int row = 0; vector.nulls() != null && row < values.length; row++) {
      values[row] = vector.nulls()[row] ? 0 : values[row];
    }
    return new BlockColumn.Doubles(values, vector.nulls());
  }

  /**
   * Equal values are written once. Which rows share an object must not show, since those were read
   * together and so lie near each other.
   */
  @SuppressWarnings("ReferenceEquality")
  private static BlockColumn objects(Type type, Object[] values) {
    IdentityHashMap<Object, Integer> large = new IdentityHashMap<>(2);
    DistinctBytes entries = new DistinctBytes(values.length);
    ToIntFunction<Object> number = value -> entries.numberOf(BinaryFormat.write(type, value));
    int[] ids = new int[values.length];
    for (int row = 0; row < ids.length; row++) {
      if (values[row] == null) {
        ids[row] = -1;
      } else if (row > 0 && values[row] == values[row - 1]) {
        ids[row] = ids[row - 1];
      } else {
        ids[row] =
            SharedValues.isLarge(values[row])
                ? large.computeIfAbsent(values[row], number::applyAsInt)
                : number.applyAsInt(values[row]);
      }
    }
    return distinct(ids, entries);
  }

  private static BlockColumn distinct(int[] ids, DistinctBytes entries) {
    return entries.size() == ids.length
        ? entries.build()
        : new BlockColumn.Dictionary(ids, entries.build());
  }
}
