# A window asked every worker

**Seen.** While counting the tasks that [rims](../rims.md) save, `viewport` made 15 tasks on 15 workers, wherever its window lay. `EXPLAIN` gave 1,290 of 1,342 tiles.

**Cause.** `PartitionPruning` follows a chain of joins down to its scan. A `PreAggregate` between them ended the search, and the window was ignored. That gap was old, but `viewport`
met it only when `count(DISTINCT)` could be pre-aggregated. From then on three queries in ten went to the whole cluster, and queued with the wide ones.

**Why nobody saw it.** That change was timed on one worker, where pruning saves nothing, and the only test of pruning had no aggregate. No answer was wrong.
It is probably one of the reasons why Peak got worse after the worker got faster; its share of that was not measured.

**Fix.** Pruning looks through a pre-aggregation. `QueriesOnClusterTest.testPreAggregatedWindowIsPruned` checks it.
