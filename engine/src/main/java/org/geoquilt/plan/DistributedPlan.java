package org.geoquilt.plan;

/**
 * A step that exists only because a plan is split between the gateway and the workers. Logical
 * planning never meets one. Each has at most one input.
 */
public sealed interface DistributedPlan extends Plan
    permits BorderScan,
        Broadcast,
        CopyOutput,
        FewRows,
        Rank,
        RowBudget,
        TableWrite,
        FinalAggregate,
        Gather,
        PartialAggregate,
        Shuffle,
        WindowRange,
        WindowRange.Summary,
        Exchange,
        IntermediateAggregate,
        SharedPlan,
        SpatialShuffle,
        CurveShuffle,
        SpatialExchange.Step {
  /** One line for EXPLAIN. */
  String describe();
}
