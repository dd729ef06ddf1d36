package org.geoquilt.data.vector;

import java.math.BigDecimal;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.locationtech.jts.geom.Geometry;

/** Estimates of the heap that values occupy. */
public final class HeapSize {
  private static final int OBJECT_BYTES = 48;
  private static final int LARGE_BYTES = 512;
  private static final int LONG_DIGITS = 18;

  /** A JTS coordinate with its header and the reference to it. */
  public static final int VERTEX_BYTES = 36;

  private HeapSize() {}

  /** A batch as if it were flat. Stored values are read. */
  public static long of(Batch batch) {
    return of(batch, HeapSize::ofValue);
  }

  /** The same, but a large value that many rows share counts once. */
  public static long retainedBy(Batch batch) {
    return retainedBy(batch, Collections.newSetFromMap(new IdentityHashMap<>()));
  }

  /** The same, beside the large values in a set by identity, to which it adds its own. */
  public static long retainedBy(Batch batch, Set<Object> seen) {
    return of(
        batch,
        value -> {
          long bytes = ofValue(value);
          return bytes < LARGE_BYTES || seen.add(value) ? bytes : 0;
        });
  }

  private static long of(Batch batch, ToLongFunction<Object> size) {
    long bytes = OBJECT_BYTES;
    for (Vector column : batch.columns()) {
      bytes += OBJECT_BYTES;
      if (column instanceof ComputedPoints) {
        bytes += (Integer.BYTES + ofShape(1, 1)) * batch.size();
      } else if (column.flat() instanceof ObjectVector objects) {
        for (Object value : objects.values()) {
          bytes += Integer.BYTES + size.applyAsLong(value);
        }
      } else {
        bytes += (Long.BYTES + 1L) * batch.size();
      }
    }
    return bytes;
  }

  /** A boxed SQL value. */
  public static long ofValue(Object value) {
    // A switch on types costs a call for each value, and results are mostly shapes.
    if (value instanceof Geometry shape) {
      return ofShape(shape.getNumGeometries(), shape.getNumPoints());
    }
    return switch (value) {
      case null -> 0;
      case String text -> OBJECT_BYTES + text.length();
      case byte[] bytes -> OBJECT_BYTES + bytes.length;
      case UnreadValue unread -> OBJECT_BYTES + unread.length();
      case BigDecimal number -> OBJECT_BYTES + extraBytes(number);

      case List<?> list -> OBJECT_BYTES + list.stream().mapToLong(HeapSize::ofValue).sum();
      default -> OBJECT_BYTES;
    };
  }

  private static long ofShape(int parts, int vertices) {
    return 3L * OBJECT_BYTES * parts + (long) VERTEX_BYTES * vertices;
  }

  /** Of the digits that do not fit in a long. */
  private static long extraBytes(BigDecimal number) {
    // The unscaled value of a small number would be a new object.
    int bits = number.precision() <= LONG_DIGITS ? 0 : number.unscaledValue().bitLength();
    return bits < Long.SIZE ? 0 : bits / Byte.SIZE;
  }
}
