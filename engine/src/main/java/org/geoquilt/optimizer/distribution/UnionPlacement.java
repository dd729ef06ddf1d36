package org.geoquilt.optimizer.distribution;

import java.util.List;
import org.geoquilt.plan.Union;

/** UNION ALL: the branches share their tasks if all are sure to run where the stored rows are. */
final class UnionPlacement {
  private UnionPlacement() {}

  static Placed place(Union union) {
    List<Placed> branches = union.inputs().stream().map(ExchangePlanner::place).toList();
    return branches.stream().allMatch(branch -> branch.distribution() instanceof Distribution.Tiled)
        ? new Placed(
            new Union(branches.stream().map(Placed::plan).toList()), new Distribution.Tiled())
        : Placed.atGateway(new Union(branches.stream().map(Placed::gathered).toList()));
  }
}
