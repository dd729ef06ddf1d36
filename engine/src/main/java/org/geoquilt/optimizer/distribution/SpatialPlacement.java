package org.geoquilt.optimizer.distribution;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.geoquilt.plan.Broadcast;
import org.geoquilt.plan.Plan;

/** Spatial joins: the first input streams, and a side that is not stored is broadcast. */
final class SpatialPlacement {
  private SpatialPlacement() {}

  static Placed place(Plan join) {
    Placed streamed = ExchangePlanner.place(join.inputs().getFirst());
    Deque<Plan> inputs = new ArrayDeque<>(List.of(streamed.plan()));
    join.inputs().stream()
        .skip(1)
        .forEach(input -> inputs.add(new Broadcast(ExchangePlanner.plan(input))));
    return streamed.then(_ -> join.mapInputs(_ -> inputs.remove()));
  }
}
