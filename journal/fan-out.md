# What grows faster than the cluster

**Problem.** No large cluster could yet be had ([one was later](four-hundred.md)), and timings on 8 workers hide whatever grows with the square
of their number. Counts need no cluster, so `bench.placement.FanOut` (commit d2d9f19, since removed) ran
the real planner, operators and placement in one thread, and counted tasks.

It has every reserve, a tenth of the burns with periods ten times as long, a thousandth of the sightings,
and no parcels. All workers read the same segments, each within its own ranges. For 400 workers I enlarged
and sped up `SegmentIndex`'s cache of absent rows, which that sharing thrashes. Nothing was timed.

## Giants asked everybody

`burned_reserves` asks whether a reserve touches a burn. A worker that found none on its stretch of a river
asked all the river's other workers, and so did each of those. Tasks for one query under gain-loss, the
median of three; every variant gave the same answers:

| | 10 workers | 50 | 400 | most on one worker, of 400 |
|---|--:|--:|--:|--:|
| all at once | 54 | 672 | 10,114 | |
| waves of 4, 16, 64, in the workers' order (commit b9f95d6) | 49 | 454 | 2,621 | 134 |
| **those waves, each task in an order of its own** (182b6b4) | | | 2,362 | 37 |
| waves of 2, 4, 8, in an order of its own | | 370 | 1,930 | |

Waves alone sent every first question to the same few workers. The last row was a separate implementation,
never merged, so it cannot be replayed. It saves another fifth, for more round trips in a row, which a
count cannot weigh; the waves stay at four until a cluster can time both.

Six tasks a worker remain, and a giant that has no partner anywhere is as costly as before. Deciding a
giant once, at its home, would be linear, but needs state that outlives a task. It was not built.

## A fixed limit on merging

A grouping came to the gateway only below 262,144 partial rows and 32 MiB. `recolonisation` has up to 2,000
groups on each worker, so from about 130 workers it would have run its join, given up, run it again and
exchanged the rows, at a task for each partition and worker. The limits now grow by 4,096 rows and 1 MiB a
worker, within the query's memory (commit 2a08275). This was reasoned and **not measured**: the thinned
data has too few groups to show it, and the row limit does not change below 65 workers.
