package org.geoquilt.storage.store;

import java.io.IOException;
import java.util.Map;

/** A worker's files as raw bytes, for a salvage. Whoever reads them checks them. */
public interface SegmentShelf {
  /**
   * The sizes of a part's files, sound or corrupt, by their names. For a merged part, they are all
   * the files with the rows, or the tombstones, of its table.
   */
  Map<String, Long> files(long part) throws IOException;

  /** At most a block of one of those. */
  byte[] read(String file, long position, int length) throws IOException;
}
