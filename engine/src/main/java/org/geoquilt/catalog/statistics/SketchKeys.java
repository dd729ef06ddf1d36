package org.geoquilt.catalog.statistics;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import org.geoquilt.data.type.Type;

/** The 64 bits that stand for a value in a sketch. They are stored, so they must never change. */
final class SketchKeys {
  private SketchKeys() {}

  static boolean exist(Type type) {
    return type.storage() != Type.Storage.OBJECT
        || type == Type.NUMERIC
        || type == Type.UUID
        || type.isString();
  }

  /** Equal numbers have one key, whatever their types. */
  static long of(double number) {
    long whole = (long) number;
    return whole == number ? whole : Double.doubleToLongBits(number);
  }

  /** Of a boxed value of a type for which keys exist. */
  static long of(Object value) {
    return switch (value) {
      case Long whole -> whole;
      case Number number -> of(number.doubleValue());
      default ->
          Hashing.farmHashFingerprint64()
              .hashBytes(((String) value).getBytes(StandardCharsets.UTF_8))
              .asLong();
    };
  }
}
