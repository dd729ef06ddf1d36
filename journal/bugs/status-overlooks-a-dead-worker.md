# status overlooked a dead worker without tiles

**Found by** an independent test of operations, by reading.

**How it showed.** By the PG variables, `status` exited with 0 once a dead worker's tiles had been rebuilt, though the alarm for it went on.

**Cause.** It took the reasons of `settle`, which rightly does not wait for such a worker. No system table told it from one that was drained for good.

**Fix.** `system.workers` has the column `draining`, and `status` counts each worker that is down and not drained.

**Test.** `TileHealthTest.testDeadWorkerWithoutTilesFailsStatusUnlessItIsDrained` failed without the fix.

**Cost.** None.
