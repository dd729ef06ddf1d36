package org.geoquilt.data.vector;

import java.util.List;
import org.locationtech.jts.geom.Geometry;

/** Estimates of the heap that values occupy. */
public final class HeapSize {
  private static final int OBJECT_BYTES = 48;

  /** A JTS coordinate with its header and the reference to it. */
  public static final int VERTEX_BYTES = 36;

  private HeapSize() {}

  /** A batch as if it were flat. Lazy vectors are read. */
  public static long of(Batch batch) {
    long bytes = OBJECT_BYTES;
    for (Vector column : batch.columns()) {
      bytes += OBJECT_BYTES;
      if (column.flat() instanceof ObjectVector objects) {
        for (Object value : objects.values()) {
          bytes += Integer.BYTES + ofValue(value);
        }
      } else {
        bytes += (Long.BYTES + 1L) * batch.size();
      }
    }
    return bytes;
  }

  /** A boxed SQL value. */
  public static long ofValue(Object value) {
    return switch (value) {
      case null -> 0;
      case String text -> OBJECT_BYTES + text.length();
      case byte[] bytes -> OBJECT_BYTES + bytes.length;
      case Geometry shape ->
          3L * OBJECT_BYTES * shape.getNumGeometries() + (long) VERTEX_BYTES * shape.getNumPoints();
      case List<?> list -> OBJECT_BYTES + list.stream().mapToLong(HeapSize::ofValue).sum();
      default -> OBJECT_BYTES;
    };
  }
}
