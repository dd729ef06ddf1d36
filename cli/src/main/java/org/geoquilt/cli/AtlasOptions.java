package org.geoquilt.cli;

import org.geoquilt.bench.atlas.Atlas;
import picocli.CommandLine.Option;

/** The options that choose an Atlas. */
final class AtlasOptions {
  /** A million sightings. */
  static final String SMALL_SCALE = "0.00025";

  @Option(
      names = "--scale",
      defaultValue = SMALL_SCALE,
      description = "1 is production, 0.0025 one server's share.")
  double scale;

  @Option(names = "--seed", description = "The same seed gives the same rows.")
  long seed = 1;

  @Option(
      names = "--feed-thinning",
      description =
          "Peak's feed has so many times fewer rows in each load. Keep it the same for all runs on one cluster.")
  int feedThinning = 1;

  Atlas atlas() {
    return new Atlas(scale, seed, feedThinning);
  }
}
