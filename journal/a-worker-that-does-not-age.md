# A worker that does not age

**Problem.** In half an hour of Peak on 96 machines, a wide query's CPU rose from 148 to 200 ms. Every profiled worker's [cache](derived-data-cache.md) was full and evicting, and one spent a fifth of its time filtering without postings.
The slowest 1% of queries did 3 to 14 times the usual work on all workers at once. Workers paused for 20 to 110 ms about once a second, and `viewport` was dearer than in release 0.4.

## The rig

It is that of [aged workers](aged-workers.md#how-it-was-reproduced): two workers with one replica, 30 million points and a border each, one core, and 2 GiB of heap. They got 67 queries, 80 thin loads and 4 to 8 corrections a second, and late loads every 6 or 15 s.
Patches that were never committed counted the cache's contents, and sampled the stacks of tasks that had used over 12 ms. A run took four to six minutes, and the machine's load was 10 to 80 on 32 cores. CPU times of separate runs differ by a tenth for no reason.

**The rig filled its cache in two minutes, but its tasks did not become dearer in six.** So the decay itself was not reproduced. What follows about its causes rests on the counts, on the code, and on a test.

## What filled the cache

MB of one worker's 768, in the third minute, at f9f836b4:

| | MB | |
|---|--:|---|
| join indexes | 146 | |
| postings and their copies; key indexes | 124; 64 | |
| rollups | 182 | 116 of them in two plans, which we take for the two commonest species of `unprotected` |
| burns prepared on the globe; other prepared shapes | 151; 91 | 8,700 were made, and 7,400 evicted, in 30 s |
| everything of closed segments | 5 | |

On 96 machines, paid values reached their limit of about 465 MB within minutes, and most workers evicted some.

| fault | change |
|---|---|
| Shapes and bookkeeping shared one W-TinyLFU. In 30 s it evicted up to 713 accounts and 153 histories of plans. A lost account forgets what scans have paid | Small values of whole segments are *notes*, under LRU in a 32nd of the room. One that must go joins the shapes, so the tier makes no cliff |
| An idle index gave way only to another index. So a saved join or somebody's odd queries left indexes that shrank the room of rollups in use, for good | Paid values in use take the room of idle indexes, and may fill seven eighths of what is left. Idle ones still get three quarters |
| Closed segments were swept every 15 s, by a pass over all keys | Each segment lists what the cache has of it, and closed ones are dropped as new ones come |
| Each cell of a distinct count was an array of its own, counted as 52 bytes and its contents | Short states share one array, at 4 bytes and their contents |
| The price of a rebuild doubled, and fell only if its account was evicted | It halves every ten minutes |

`CacheAgingTest` holds the rule: whatever else is asked, queries whose data fits build nothing again. Seven of its eight cases fail with the old cache, once that is given the test's clock.
**The first three changes gained no time on the rig:** its tasks took 21.6 and 20.7 s a minute with them, and 20.9 and 19.9 without. No paid value was evicted there in either run. The last two were not timed.

| not built | why |
|---|---|
| One order for all values, by cost and frequency for each byte (GreedyDual) | A byte of a shape, of postings and of a rollup all take 3 to 10 ns to build, by rough estimates. What differs is the cost of doing without, which the cache does not see |
| Admitting shapes only into free room, as indexes are | A giant of a newly merged segment would be prepared again for each use |
| A higher price for the rollups of one species | See the wrong guesses |

## Late loads

In the profiles of 96 workers, the ten seconds with a late load of sightings had 280 ms more of tasks on each: 120 for join indexes, 66 for rollups, and the rest for first scans. A late load of burns added 36 ms for indexes and 28 for rollups.
All workers do that in the same moment, inside the first queries, and the others queue behind those.

`LateLoadIndexer` now builds the indexes before the worker acknowledges the part, in the time that queries leave. An earlier class of that name [swamped workers](peak.md#a-regression-indexing-each-small-load). This one differs in four ways:
the feed's epochs never reach it, it pairs a load only with large segments, it lists only their indexes, and loads wait for it a tenth of the time at most.

| two workers, the last 130 s of one run each, with the same traffic | without | with |
|---|--:|--:|
| tasks of over 12 ms in the two plans that built most of those indexes; their CPU | 80; 2.6 s | under 0.3 s for each plan |
| `JoinIndex.build` in tasks of over 12 ms | 2.1 s | no path had 0.3 s |
| p99 of wide queries in the last two minutes, s | 0.21, 0.18 | 0.10, 0.10 |
| the slowest late load in them, s | 0.17, 0.23 | 0.51, 0.70 |

The second build also has the collector's settings on both workers, and the cheaper key ranges and distinct counts. An earlier run without the indexer had p99s of 0.12, so that row proves little.
A late load's rollups are still built by queries. A load that is small enough for an epoch, or large enough to be spooled, is not indexed ahead.

## The collector

What survives one young collection is nearly all cached, and lives for minutes. G1 copied it fifteen times: 40 MB in each pause. Each line is one worker in one run, from the 100th second on.

| tenuring threshold; young generation; pause goal | pauses a second | median, ms | p90 | longest | time paused |
|---|--:|--:|--:|--:|--:|
| 15; 546 MB; 200 ms, as before | 0.61 to 0.68 | 19.4, 22.4, 22.7 | 27 to 31 | 87, 100, 128 | 1.3 to 1.6% |
| 1; 546 MB; 200 ms | 0.56, 0.60 | 10.3, 10.4 | 14, 15 | 81, 114 | 0.7% |
| 0; 544 MB; 20 ms | 0.53 | 9.6 | 16 | 73 | 0.6% |
| **1; about 290 MB; 20 ms** | 0.92 to 1.03 | 6.6, 6.9, 7.9, 8.3 | 9 to 12 | 16, 24, 47, 68 | 0.7 to 0.9% |

With 0 there were twice as many marking cycles. The longest pauses that remain come once in a minute or two. Where we looked, they were the unloading of classes and code at the end of marking.
Switching that off was not tried, since only a full collection would then free compiled code.

On one core, G1's thread for refining cards spun on a lock that a preempted task held, for 2% of the samples of a loop of `viewport`. There is no such thread now. That last setting was not run on the rig.

## `viewport`

One worker with 10 million points ran it beside release 0.4, on a core each. These are ms of the worker's process, as 0.4 against the newer build.

| | | | | |
|---|---|---|---|---|
| 128b8ce3 | 1.77, 2.13 | 1.85, 2.10 | | |
| with 8d50d55e: slots numbered by a direct table, runs found without branches | 1.72, 1.91 | 1.48, 1.76 | 1.52, 1.70 | 1.71, 2.04 |
| with e5946d23: fewer copies, no key read for each block, no refining thread | 1.63, 1.73 | 1.68, 1.91 | 1.66, 1.72 | 1.84, 1.94 |

**It is still 4 to 13% dearer than in 0.4.** By the profile, numbering fell from 214 samples to 67, and finding runs from 171 to 95, but the first step did not show in the totals.
What is left is that each slot goes through the joins, where 0.4 joined each class once, and that each step writes a new array. Release 0.4 also runs the serial collector there.
Loops over whole blocks of lists, which C2 can vectorise, gained nothing. They are in 8d50d55e, and were taken out again.

## Smaller steps, which were not timed alone

- `KeyRanges.combine` was 2.8% of the samples of 96 workers. It now has no branch on the bounds, and returns its own set if nothing changes.
- Distinct counts were 6%, and over a quarter of that was sorting states. Dense sets now come out of their bitmap in order.

## What it costs elsewhere

128b8ce3 and e5946d23 ran at the same time on a core each, which they swapped between turns. The client and gateways shared two cores, so only the worker's CPU counts.

| one worker | 128b8ce3 | e5946d23 |
|---|---|---|
| Atlas's mix, ms a query | 1.43 | 1.48 |
| with a late load every 2 s | 2.69, 2.33, 2.33 | 2.51, 2.47, 2.37 |
| 200 joins of the variety mix, warm, geometric mean in ms | 10.9, 10.2, 11.0 | 10.9, 10.5, 11.2 |
| the worker's CPU for those runs, s | 10.8, 7.7, 8.3 | 11.4, 7.6, 8.7 |

These differences are within the noise, though more of them are against the newer build than for it. That build has other changes of the same day too.

**Queries that fill the heap pay for the shorter pauses.** Four of them, with millions of texts in a grouping, a hash join, a sort and `string_agg`, ran on a worker of 1.5 GiB, at a load of 65 on 32 cores. The build was the same, and only the collector's settings differed.

| the worker's CPU, s | old settings | new | new, with a whole pause's worth of cards left unrefined |
|---|--:|--:|--:|
| two passes, by turns | 48.5, 41.2 | 53.8, 50.1 | |
| one pass | 20.2 | 26.7 | **24.8** |
| marking cycles in that run | 3 | 15 | 17 |

Their tables are promoted sooner, and only marking frees those. The last column is what a worker has now; it was run once, and not under Peak. We kept the settings, since every wide query of the main job meets the pauses.

## Wrong guesses

- That closed segments filled the cache. They had under 1% of it.
- That the rollups of single species are built too early, since `unprotected` rose from 387 to 567 ms on 96 machines while they were built. On the rig a task for the third species took 23 ms without them, 35 while building, and 5 with them. They pay after about ten queries.
- That segments with the same types stand for a table. A merged segment has one more column, so the first indexer built nothing, although its tests passed.

## What stands in the way

1. **Rollups are built inside queries,** and by all three mirrors. A chunk of a common species takes 15 to 45 ms, and one query builds it on every worker at once.
2. **A rare species costs about 300 ns a row,** in cache misses. That is 7 to 13 ms a task.
3. **Tables' views** take about 5% of a worker, since any epoch or merge makes every table's view anew.
4. If the paid values in use do not fit, LRU still lets them evict each other, and only the doubled price limits the waste.
