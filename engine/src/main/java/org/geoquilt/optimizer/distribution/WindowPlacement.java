package org.geoquilt.optimizer.distribution;

import java.util.Optional;
import org.geoquilt.plan.GroupLimit;
import org.geoquilt.plan.Partitioning;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.RangeDivision;
import org.geoquilt.plan.Shuffle;
import org.geoquilt.plan.Window;

/**
 * Window functions. Each partition is brought together and computed in one place, unless it proves
 * too large for that and can be cut into ranges.
 */
final class WindowPlacement {
  private WindowPlacement() {}

  static Placed place(Window window) {
    Placed input = ExchangePlanner.place(window.input());
    Optional<RangeDivision> division = RangeDivision.of(window);
    if (division.isEmpty()
        || !input.canShuffle()
        || input.distribution().colocates(window.partition())
        || window.input() instanceof GroupLimit) {
      return input.colocated(window.partition()).then(rows -> window.mapInputs(_ -> rows));
    }
    Plan ranges = new Shuffle(input.plan(), new Partitioning.Range(division.get().keys()));
    return new Placed(window.mapInputs(_ -> ranges), new Distribution.Scattered());
  }
}
