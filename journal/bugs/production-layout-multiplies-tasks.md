# Four regions a worker, and reweighing, multiplied remote probes

**Shown by** `production-layout-multiplies-tasks`: with a production share, a fresh `reburns` needed 189 tasks where release 0.1 needs 55. Reweighing has no case: it took that query from 280 tasks to 1,250, and never settled.

**Found by** the review of 2ac506ec.

**Cause.** Four regions have twice the border, so halos were half as deep; small shares got one region, so no small test saw it. Reweighing gave tiles to readers at the rim of what they held, and only ever split tiles.

**Fix.** Both are taken out, with the profiler that fed the weights and the change of readers without copying. Their code is in 2ac506ec, and their figures in [equal work](../equal-work.md). Their own tests went with them, and `PlacementBenchmarkTest` is release 0.1's again, which is stricter. A reader with under five partners now gives further workers a run of its third replicas, which several regions had made likely. This was not run on 400 machines again.

**Test.** `PlacementTest.aLargeShareIsAsCompactAsASmallOne`.

**Cost.** The layout no longer follows the traffic, and a worker's share is of one kind of place. Together with late binding, which stays, the two had bought about 1.1 times the throughput on 50 machines.
