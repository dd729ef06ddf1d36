# A worker that could not fetch its rows was never repaired around

**Shown by** `worker-whose-reads-fail`: after 130 s, 453 tiles had two replicas, and 180 copies to the worker had failed.

**Found by** the review of 2ac506ec.

**Cause.** The controller knew only workers that are down, sick or silent. It ordered the same copies for ever.

**Fix.** `CopyFailures` judges by outcome, so the reason does not matter. A worker counts as absent once two orders have left it without rows that a peer has, until it is
whole or restarts. After the grace period its tiles are rebuilt elsewhere. It counts towards the same limit as sick workers, so an error that hits many at once moves nothing; and a tile only ever
moves to replicas that have its rows. A worker without tiles is judged by the moves to it, and tried again after four grace periods.

**Test.** `HealingTest`: `aWorkerThatCannotFetchIsRepairedAroundAndTriedAgainLater` and `aNewWorkerThatCannotFetchBlocksOnlyOneRebalance`; and against too much zeal, the two tests whose names begin with `nobodyIs`.

**Cost.** Each new trial is a move that partly fails. A worker may be blamed for a sole source that lists rows but cannot send them. The verdict is in the controller's log, not in `system.workers`, and a new controller starts afresh.
