package org.geoquilt.optimizer.distribution;

import org.geoquilt.plan.Window;

/** Window functions: each partition is brought together, and computed in one place. */
final class WindowPlacement {
  private WindowPlacement() {}

  static Placed place(Window window) {
    return ExchangePlanner.place(window.input())
        .colocated(window.partition())
        .then(rows -> window.mapInputs(_ -> rows));
  }
}
