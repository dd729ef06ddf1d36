package org.geoquilt.plan;

import java.util.List;
import java.util.function.UnaryOperator;
import org.geoquilt.data.type.Type;

/** A relation, as the operator that computes it from other relations. */
public sealed interface Plan
    permits RemoteProbe,
        FragmentScan,
        HaloScan,
        SpatialJoin,
        Aggregate,
        DistributedPlan,
        Fence,
        Filter,
        Generate,
        GroupLimit,
        IterativeDeepening,
        Join,
        Limit,
        NearestJoin,
        NearestSearch,
        Project,
        Scan,
        Sort,
        Union,
        Values,
        Window {
  List<Type> types();

  /** The plans whose rows this one consumes. */
  List<Plan> inputs();

  /** This operator over rewritten inputs, which must keep their types. */
  Plan mapInputs(UnaryOperator<Plan> rewrite);
}
