package org.geoquilt.storage.format;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/** A string of bytes for each row. */
public interface Blobs {
  /** Whether every row's string is known to be empty. */
  boolean isBlank();

  MemorySegment get(int row);

  /** Writes the lengths of the rows [from, to) to an array, from this place on. */
  default void copyLengths(int from, int to, long[] lengths, int at) {
    for (int row = from; row < to; row++) {
      lengths[at + row - from] = get(row).byteSize();
    }
  }

  /** Returns the strings of the rows [from, to) end to end, given the sum of their lengths. */
  default byte[] concatenate(int from, int to, int length) {
    byte[] bytes = new byte[length];
    for (int row = from, at = 0; row < to; row++) {
      MemorySegment value = get(row);
      MemorySegment.copy(value, ValueLayout.JAVA_BYTE, 0, bytes, at, (int) value.byteSize());
      at += (int) value.byteSize();
    }
    return bytes;
  }

  /** As much of a row's string as is sound. XX001 if not even its place is. */
  default SoundBytes soundBytes(int row) {
    return SoundBytes.of(get(row));
  }

  /**
   * Small numbers, from 0, such that rows with the same number have the same string. Null if there
   * are none without reading the strings.
   */
  default Numbers codes() {
    return null;
  }
}
