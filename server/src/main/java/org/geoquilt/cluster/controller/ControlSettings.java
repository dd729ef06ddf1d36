package org.geoquilt.cluster.controller;

import java.time.Duration;
import java.util.function.IntSupplier;

/**
 * What an operator may choose.
 *
 * @param minTiles the fewest tiles, if more are wanted than balance needs; it may change
 * @param gracePeriod how long a worker may be down before its tiles are rebuilt on others
 */
public record ControlSettings(IntSupplier minTiles, Duration gracePeriod) {

  /** Longer than a restart or a long pause, since rebuilding copies all that the worker held. */
  public static final Duration DEFAULT_GRACE_PERIOD = Duration.ofSeconds(90);
}
