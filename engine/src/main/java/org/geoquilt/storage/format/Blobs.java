package org.geoquilt.storage.format;

import java.lang.foreign.MemorySegment;

/** A string of bytes for each row. */
public interface Blobs {
  /** Whether every row's string is known to be empty. */
  boolean isBlank();

  MemorySegment get(int row);

  /**
   * Small numbers, from 0, such that rows with the same number have the same string. Null if there
   * are none without reading the strings.
   */
  default Numbers codes() {
    return null;
  }
}
