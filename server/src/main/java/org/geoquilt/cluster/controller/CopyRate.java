package org.geoquilt.cluster.controller;

import org.geoquilt.metadata.Catalog;

/**
 * How fast copies are made.
 *
 * @param workers how many may be fetching at a time
 * @param bytesPerSecond what each of them may fetch
 */
record CopyRate(int workers, long bytesPerSecond) {
  /** For a tile on its last replica, and whatever else a load or a cutover is waiting for. */
  static final CopyRate UNLIMITED = new CopyRate(Integer.MAX_VALUE, Long.MAX_VALUE);

  /** For the tiles of a worker that has been given up. It leaves half a gigabit link to queries. */
  static final CopyRate REBUILD = new CopyRate(Integer.MAX_VALUE, 64 << 20);

  private static final String NOTE = "throttle";

  /** A quarter of a gigabit link. */
  private static final long USUAL_BYTES_PER_SECOND = 32 << 20;

  /** For a move, at the rate that the administrator has set. */
  static CopyRate throttled(Catalog catalog, int workers) {
    return new CopyRate(workers, catalog.note(NOTE).orElse(USUAL_BYTES_PER_SECOND));
  }

  /** Sets the rate of the moves that start from now on. */
  static void throttle(Catalog catalog, long bytesPerSecond) {
    catalog.putNote(NOTE, bytesPerSecond);
  }
}
