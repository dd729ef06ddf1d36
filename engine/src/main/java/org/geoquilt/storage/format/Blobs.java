package org.geoquilt.storage.format;

import java.lang.foreign.MemorySegment;

/** A string of bytes for each row. */
public interface Blobs {
  /** Whether every row's string is known to be empty. */
  boolean isBlank();

  MemorySegment get(int row);
}
