package org.geoquilt.cluster.control;

import org.geoquilt.catalog.Catalog;

/**
 * How fast copies are made.
 *
 * @param workers how many may be fetching at a time
 * @param bytesPerSecond what each of them may fetch
 */
record Pace(int workers, long bytesPerSecond) {
  /** For repairs, and whatever else a load or a flip is waiting for. */
  static final Pace UNLIMITED = new Pace(Integer.MAX_VALUE, Long.MAX_VALUE);

  private static final String NOTE = "throttle";

  /** A quarter of a gigabit link. */
  private static final long USUAL_BYTES_PER_SECOND = 32 << 20;

  /** For a move, at the rate that the administrator has set. */
  static Pace throttled(Catalog catalog, int workers) {
    return new Pace(workers, catalog.note(NOTE).orElse(USUAL_BYTES_PER_SECOND));
  }

  /** Sets the rate of the moves that start from now on. */
  static void throttle(Catalog catalog, long bytesPerSecond) {
    catalog.putNote(NOTE, bytesPerSecond);
  }
}
