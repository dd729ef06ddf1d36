package org.geoquilt.cluster.controller;

import java.time.Duration;
import java.util.function.IntSupplier;

/**
 * What an operator may choose.
 *
 * @param minTiles the fewest tiles, if more are wanted than balance needs; it may change
 * @param patience how long a worker may be down before its tiles are rebuilt on others
 */
public record ControlSettings(IntSupplier minTiles, Duration patience) {
  /** Longer than a restart or a long pause, since rebuilding copies all that the worker held. */
  public static final Duration DEFAULT_PATIENCE = Duration.ofSeconds(90);
}
