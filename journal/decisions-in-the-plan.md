# The optimiser's decisions are in the plan

## Problem

Pruning was done by the gateway as it sent each stage, whether a join might be shuffled by the operator that ran it,
and whether a join was colocated by nobody: EXPLAIN worked it out again. It also counted the tiles again, on a plan whose
broadcasts were not yet values, and so showed no pruning for a query about one window.

## Options

| Option | For | Against |
|---|---|---|
| Prune only when a stage starts, and let EXPLAIN say nothing | One pass | The number of tiles is the first thing one asks of a slow query |
| Prune only while planning | One pass, and EXPLAIN is exact | Loses the windows that a subquery computes, so those queries would ask every worker |
| **Prune while planning, and again only if a broadcast may narrow the keys** | Constant windows are indexed once, as before; EXPLAIN is exact or says "before dynamic pruning" | With a computed window, the footprints are united twice |

## Decision

`JoinEdge.strategy`, `Gather.pruning` and `Broadcast.adaptive` hold the decisions. Two things wait for rows.
`optimizer.adaptive` rewrites the plan with what a small plan of its own found. `AdaptiveStageRunner` chooses between the
gateway and a shuffle by measured size, where the plan allows both.

Whether a join may be shuffled can be told beforehand: a shuffle is only planned over repeatable rows, so what becomes of
those below the join cannot change the verdict.

`COLOCATED` is a promise about a whole table. The join operator still chooses for each segment, and so also keeps a
segment of points at home when its table has other shapes too.

A new exchange is a `JoinStrategy` or a `DistributedPlan`, chosen in `SpatialJoinStrategySelector` or `ExchangePlanner`.
