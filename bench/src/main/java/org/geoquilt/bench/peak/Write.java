package org.geoquilt.bench.peak;

/** A transaction that changes rows. What it changes follows from its value and the Atlas. */
sealed interface Write {
  /** A small load of the {@link org.geoquilt.bench.atlas.Feed}. */
  record FeedLoad(int number) implements Write {}

  /** The update or deletion of the sighting with this id. */
  record Correction(long id) implements Write {}

  /** The one of the {@link org.geoquilt.bench.mix.LateLoads} that follows so many others. */
  record LateLoad(int number) implements Write {}
}
