package org.geoquilt.data.vector;

import org.geoquilt.data.type.Type;

/** One column of a {@link Batch}. */
public sealed interface Vector
    permits LongVector, DoubleVector, ObjectVector, DictionaryVector, LazyVector {
  int size();

  boolean isNull(int row);

  /** The boxed value that {@link Type} describes, or null. Not for hot loops. */
  Object get(int row);

  /** These rows, in this order. Rows may repeat, and -1 gives NULL. The array is not copied. */
  Vector take(int[] rows);

  /** The same values as a {@link LongVector}, {@link DoubleVector} or {@link ObjectVector}. */
  default Vector flat() {
    return this;
  }

  /** A flat vector of boxed values. */
  static Vector of(Type type, Object... values) {
    return switch (type.storage()) {
      case LONG -> LongVector.unbox(values);
      case DOUBLE -> DoubleVector.unbox(values);
      case OBJECT -> new ObjectVector(values);
    };
  }

  /** One value, repeated. */
  static Vector constant(Type type, Object value, int size) {
    return new DictionaryVector(of(type, new Object[] {value}), new int[size]);
  }
}
