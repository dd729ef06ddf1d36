package org.geoquilt.operator.key;

import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Vector;

/** Codes the values of flat vectors. */
abstract sealed class ValueCoder permits LongCoder, ObjectCoder {
  static final int ABSENT = -1;

  boolean frozen;

  static ValueCoder of(Type type) {
    return type.storage() == Type.Storage.OBJECT
        ? new ObjectCoder(type)
        : new LongCoder(type.storage());
  }

  abstract int[] encode(Vector flat);

  abstract Vector decode(int[] codes);

  /** The number of codes given out. */
  abstract int size();

  abstract long bytes();
}
