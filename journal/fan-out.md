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

Six tasks a worker remained, and a giant that had no partner anywhere was as costly as before.

## A wide shape's list is made once

Waves were not enough. At 400 machines `burned_reserves` made nine tenths of all retries. On 32 cold workers
that shared a few busy cores, its first run made 22,715 tasks and 11,019 retries in 88 s, where the other queries
took one: new connections were slow, slow peers were hedged, and hedges needed new connections.

| design | against |
|---|---|
| each worker asks the giant's home, which remembers for the query | state that outlives a task; every worker on a river calls one worker; not built |
| the workers ask the gateway, which remembers | calls against the direction of all others; not built |
| a first round on all workers: which giants have a partner here? | only for `EXISTS`; every query waits twice for the slowest worker; not built |
| **the gateway first asks the homes, and sends their answers with the plan** (`SharedLists`) | a short round more; the lists may be long |

The catalog keeps the home keys of each table's 32 widest shapes, whether giants or not, so the first round goes to
those few workers. It is the ordinary join, of the rows at those keys. A table with at most 8 rows a worker is listed whole,
since most of its shapes are cut. The lists are only a memo. If they pass 32,768 rows or 1 MiB, or their round fails, the
query goes on as before; `RandomJoinsTest` lists none, some or all rows at random.

`burned_reserves` with changing parameters, Atlas at 0.0025, 4 clients. Each cluster ran both by turns, three
times, on a busy machine and still warming up:

| workers | tasks, without and with | KB exchanged | workers' CPU in ms, without | with |
|--:|--:|--:|--:|--:|
| 4 | 8, 6 | 17, 14 | 31, 28, 27 | 26, 24, 23 |
| 8 | 39, 17 | 85, 38 | 69, 67, 51 | 45, 36, 37 |
| 16 | 158, 31 | 327, 73 | 219, 175, 168 | 75, 59, 61 |

The first run on 32 cold workers took 500 tasks, 6 retries and 17 s, and later ones 81 to 90 tasks.

**Wrong guesses.** That this needed state on the workers, which is why it had been left. And that the extra round
would pay only from about 12 workers on: it pays at 4, since the others no longer test the river at all.

**Still asked by every worker:** a wide shape that is the probe of the trunk rather than of a branch, as when the
condition of the `EXISTS` also reads the sighting.

## A fixed limit on merging

A grouping came to the gateway only below 262,144 partial rows and 32 MiB. `recolonisation` has up to 2,000
groups on each worker, so from about 130 workers it would have run its join, given up, run it again and
exchanged the rows, at a task for each partition and worker. The limits now grow by 4,096 rows and 1 MiB a
worker, within the query's memory (commit 2a08275). This was reasoned and **not measured**: the thinned
data has too few groups to show it, and the row limit does not change below 65 workers.
