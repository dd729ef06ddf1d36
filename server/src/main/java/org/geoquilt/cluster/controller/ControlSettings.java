package org.geoquilt.cluster.controller;

import java.time.Duration;
import java.util.function.IntSupplier;

/**
 * What an operator may choose.
 *
 * @param minTiles the fewest tiles, if more are wanted than balance needs; it may change
 * @param gracePeriod how long a worker may be down before its tiles are rebuilt on others
 * @param history how long replaced versions stay readable
 */
public record ControlSettings(IntSupplier minTiles, Duration gracePeriod, Duration history) {
  public static final Duration DEFAULT_HISTORY = Duration.ofDays(1);

  /** Longer than a restart or a long pause, since rebuilding copies all that the worker held. */
  public static final Duration DEFAULT_GRACE_PERIOD = Duration.ofSeconds(90);
}
