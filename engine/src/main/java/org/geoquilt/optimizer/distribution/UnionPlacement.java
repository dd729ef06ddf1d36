package org.geoquilt.optimizer.distribution;

import java.util.List;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Union;

/** UNION ALL: no row moves, unless a branch is at the gateway and may be large. */
final class UnionPlacement {
  private UnionPlacement() {}

  static Placed place(Union union) {
    List<Placed> branches = union.inputs().stream().map(ExchangePlanner::place).toList();
    List<Plan> inTasks =
        branches.stream().flatMap(branch -> branch.forTasks().stream()).map(Placed::plan).toList();
    if (inTasks.size() < branches.size() || branches.stream().noneMatch(Placed::inTasks)) {
      return Placed.atGateway(new Union(branches.stream().map(Placed::gathered).toList()));
    }
    boolean tiled =
        branches.stream().allMatch(branch -> branch.distribution() instanceof Distribution.Tiled);
    return new Placed(
        new Union(inTasks), tiled ? new Distribution.Tiled() : new Distribution.Scattered());
  }
}
