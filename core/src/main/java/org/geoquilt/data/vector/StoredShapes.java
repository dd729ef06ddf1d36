package org.geoquilt.data.vector;

import java.util.OptionalInt;

/** Unread lines or polygons of an immutable segment, with which computed values can be kept. */
public interface StoredShapes {
  /** Returns each shape's row in the segment, or -1 for NULL. */
  int[] rows();

  /** Returns an object that is equal for columns of the same segment, and keeps nothing alive. */
  Object segmentIdentity();

  /** Returns the one SRID of all the segment's shapes, if it has one. */
  OptionalInt srid();

  /** Returns the table that is kept with the segment under a key, or a new one. */
  KeptValues kept(Object key);

  /** Tells the cache that a table has grown. */
  void keep(Object key, KeptValues values);

  /** Returns the vector, or what it points into at the same rows; null if that is not stored. */
  static StoredShapes behind(Vector vector) {
    if (vector instanceof DictionaryVector(Vector dictionary, int[] ids)) {
      return behind(dictionary) == null ? null : behind(dictionary.take(ids));
    }
    return vector instanceof LazyVector lazy ? lazy.asStoredShapes() : null;
  }
}
