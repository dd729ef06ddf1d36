package org.geoquilt.bench.peak;

import java.util.Locale;

/** The classes of request that have targets of their own. */
enum RequestClass {
  VIEWPORT(0.1),
  QUERY(1),
  FEED(0.25),
  CORRECTION(1),
  LATE(3);

  /** What the p99 of every minute must not exceed, in seconds. */
  final double target;

  RequestClass(double target) {
    this.target = target;
  }

  String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
