# Peak: an open-loop benchmark that checks what it times

**Problem.** The closed-loop mix cannot judge the busiest day. Its analysts wait for each answer, so a slow server is simply asked less. It has no feed and no
corrections. And its check asked the same server again, which cannot find an answer that is always wrong. [The manual](../docs/benchmarks.md#peak) says how to run what replaced it.

## The table

One machine of 32 cores (AMD EPYC, 128 GiB) that ran nothing else, though its host did. `bench/peak --seconds 30`, with the client of 7bf014e2 for both servers, by turns,
on seeds 5201, 5202 and 5203, in that order in each cell. Twelve one-core workers in three zones held scale 0.03. Due each second: 200 queries, 200 loads and 20 corrections.

| answered a second | cab2c210 | 7bf014e2 |
|---|---|---|
| fresh: queries | 20.2, 20.5, 23.5 | 21.4, 17.0, 19.6 |
| loads | 25.0, 31.0, 35.6 | 31.8, 16.4, 23.1 |
| corrections | 0.0, 0.1, 0.1 | 0.4, 0.3, 0.5 |
| kill and repair: queries | 23.2, 20.9, 23.8 | 26.4, 22.7, 24.4 |
| loads | 30.3, 15.3, 39.5 | 32.6, 30.2, 30.1 |
| corrections | 0.1, 0.1, 0.1 | 0.6, 0.5, 0.5 |
| grown to 15: queries | 9.3, cut, 8.9 | 9.2, cut, 8.0 |
| loads | 21.0, cut, 30.6 | 24.6, cut, 16.0 |
| corrections | 0.0, cut, 0.0 | 0.5, cut, 0.1 |
| **other figures** | | |
| requests that met their target, in any phase | 0.1% at most | 0.1% at most |
| p99 of queries, loads and corrections | unanswered | unanswered |
| slower of two late loads, s: fresh | 1.7, 1.9, 1.1 | 2.2, 14.2, 3.0 |
| kill and repair | 3.2, 3.8, 2.1 | 1.4, 3.6, 1.3 |
| grown | 2.0, cut, 4.2 | 11.4, cut, 9.6 |
| errors in a phase | 15 to 30; those in the logs were corrections, with 40001 | 0, once 1 |
| bulk load, s | 83, 65, 58 | 54, 82, 59 |
| repair, s | 35, 35, 38 | 37, 33, 37 |
| growth, s | 34, 67, 33 | 66, 78, 73 |
| seconds that the cores waited for their host | 92, 124, 11 | 5, 377, 58 |

**Both miss Peak by far**: they answer a tenth of the queries, a seventh of the loads and 3% of the corrections at most. 7bf014e2 has only fixes of bugs beyond cab2c210.
Its corrections no longer fail. Its growth, and its late loads after the growth, were slower in each pair; the cause was not sought. The other differences are within the spread of the runs.
Both runs of seed 5202 were cut at 480 s, before their last phase was judged.

No write was lost, unseen, doubled or torn. Of 319 sampled answers, one was reported as wrong, and that was [the reference's fault](#a-wrong-guess-about-distances).

**Then the worker got faster, and Peak got worse.** At d9f37060 a fresh cluster answered 14.4 queries a second against 21.6 and 18.2 for cab2c210, and on another machine 3.0 against 11.3 (seed 8311).
Over 60 s it answered 2.5 (seed 9101). Two causes were found later: small loads were indexed before their commit, and [a window asked every worker](bugs/window-asks-every-worker.md).
Since workers read all three of their shares, the script gives each a heap of 2 GiB, where the runs above had 1.

### The first minute, as the redesign went on

`bench/peak --phases fresh --seconds 60`, with heaps of 2 GiB. Each build ran by turns with cab2c210: 7f3cb800 on seeds 9401 to 9403, and 74679f20 on 9601 to 9603.
7f3cb800 added group commit, mirrors, frames and rollups. 74679f20 added stored indexes, warm-up, a larger cache and indexes across borders.

| | cab2c210, all six runs | 7f3cb800 | 74679f20 | target |
|---|---|---|---|---|
| queries a second | 15.5 to 16.3 | 59.5, 58.1, 62.9 | 128.6, 149.5, 111.1 | 200 |
| their p99, and that of `viewport` | unanswered | unanswered | unanswered; the median is 20 to 27 s | 2 s, 0.2 s |
| loads a second | 26.5 to 33.9 | 199, 200, 197 | 203, 200, 201 | 200 |
| their p99, s | unanswered | 0.95, 0.91, 1.02 | 1.11, 1.29, 1.11 | 0.5 |
| corrections a second | 0 | 19.3, 20.6, 20.0 | 19.0, 18.3, 19.7: all that were due | 20 |
| their p99, s | unanswered | 4.1, 3.1, 3.1 | 1.6, 1.8, 1.4 | 2 |
| slowest late load, s | 1.8 to 6.7 | 0.37, 0.35, 0.44 | 0.29, 0.25, 0.30 | 6 |
| bulk load, s | 60 to 97 | 79, 79, 82 | 67, 80, 84, of which about half is after the last share | |

The targets are those of a first minute, which are twice the usual. Queries still arrive faster than they are answered, so their waits grow without bound. The feed's p99 got a little worse, though 93% of its loads took under 0.25 s.

With all three phases of 30 s, 02ea900f alone answered 31 to 36 queries a second fresh, 50 to 87 through the kill, and 20 to 24 after the growth (seeds 9501 to 9503).

### All three phases at 48e1449a

These ran by turns with cab2c210, with phases of 30 s, on seeds 9701 to 9703. The host disturbed the first run of cab2c210.

| | cab2c210 | 48e1449a |
|---|---|---|
| fresh: queries a second | 20.8, 17.9, 16.1 | 87.1, 78.4, 64.3 |
| kill and repair | 24.7, 26.1, 25.1 | 169.2, 145.5, 116.4 |
| grown to 15 | 8.3, 12.8, 10.0 | 57.6, 69.1, 41.5 |
| loads a second, in any phase | 21 to 39 | 198 to 201 |
| their p99, s: fresh; kill; grown | unanswered | 1.02 to 1.13; 0.31 to 0.46; 0.43 to 0.73 |
| corrections' p99, s: fresh; kill; grown | unanswered | 1.4 to 2.2; 0.36 to 0.46; 0.76 to 1.7 |
| errors in a phase | 13 to 30 | 0 |
| bulk load, s | 98, 59, 62 | 62, 66, 65 |
| repair, s | 35, 37, 37 | 37, 40, 56 |
| growth, s | 33, 84, 33 | 123, 65, 135 |

No sampled answer was wrong, and no write was lost. Growth had become slower, though the cluster had by then taken five to seven times as many writes.

## The bottlenecks of 7bf014e2

The workers' cores are full in every phase (12.0 of 12, 11.0 of 11, 15.1 of 15). The gateways use 4 to 7 cores and the coordinators 3 to 5, of 17 that they share with the client.

To tell the costs apart, each kind of request ran alone for 25 s, at a rate that was not swamped, on three workers with a production share each. These are whole processes' CPU, idle work included,
from one run on four cores of a busy machine, so they are rough. At Peak's rates, a worker's core has 1,000 ms for each second.

| alone | ms on each worker | ms at the gateways | ms at the coordinators | at Peak's rate, ms a second on each worker |
|---|--:|--:|--:|--:|
| a query, straight after the load | 41 | 68 | 19 | 8,100 |
| a query, warm | 15 | 37 | 17 | 3,000 |
| a load of the feed | 11 | 52 | 42 | 2,300, if every load reaches the worker, as here |
| a correction | 67 | 63 | 81 | 1,300 |

1. **Each of the three would swamp a worker by itself.** Together they ask for nearly seven cores of it.
2. **They cost more together.** Ten queries, ten loads and one correction a second took 1.8 cores of the workers, where the table predicts 1.0. The likely cause is that each load and deletion leaves segments
   that every later query must open and join without an index. No profile was taken.
3. **A load of 100 rows costs about 90 ms outside the workers**, since each has its own commit. At 200 a second that is 19 cores.
4. **A correction costs as much as four queries of the mix**, since nothing finds a row by its id.
5. **A grown cluster answers less than half of what it did before**, with a quarter more cores. Three of its 15 workers are new, and a fourth is the killed one, empty. They start with cold JVMs and no join indexes,
   and a wide query waits for its slowest worker. But all 15 cores were full, so the old workers were busy too, probably with the rewriting that follows a move.

## A regression: indexing each small load

At d9f37060, whose quiet queries are 2.4 times as fast, twelve workers answered only 2.5 to 14 queries a second, where cab2c210 answered 11 to 22.
The suspects were the indexing of small loads before their commit, ordered copies and totals of short-lived segments, and tombstones.
A worker of three, with 15 queries and 15 loads a second, was profiled for 18 s after two minutes of traffic. It used 666 ms of CPU a second:

| share | where |
|--:|---|
| 33% | `JoinIndexPrebuild.inherit`: testing the geometry of a merged part again, for each index that its largest source had |
| 29% | `LateLoadIndexer`, before each load's acknowledgement. Of that, 19 points went to listing the cache's indexes, and only 7 to building any |
| 18% | the queries |
| 10% | the compiler and the collector |

**The cause was `LateLoadIndexer`.** It gave each new segment an index with every segment that a query had joined in the last five seconds, including those that had been merged away since.
So the number of indexes grew with the square of the feed's rate, and every load listed them all. It also built them for all three replicas' keys and marked them as used, so merges inherited them.
It had been measured with one load every two seconds. Ordered copies, totals and tombstones did not show in the profile.

It is removed. A query builds the blocks that it needs of a new segment once joining them directly has cost as much.

## Decisions

**Which snapshot did a sampled query see?** At 200 loads a second, dozens overlap each query.

| option | |
|---|---|
| try every snapshot that it may have seen, as the closed loop does | the overlapping writes commit in any order, so n of them allow 2^n snapshots |
| accept anything between the least and the greatest answer | passes a torn or doubled load, and fails with `LIMIT` and with deletions |
| read the order of commits from `system.loads` and `system.queries` | takes the server's word; both tables forget, and PostGIS has neither |
| **run the sample under `REPEATABLE READ`, and ask its snapshot for the overlapping writes** | built. It is exact, and costs one more query for each sample |

The price is that sampled queries run in a transaction block, and the others do not. A fault that only single statements have would be seen by the probes, but not by the samples.

**What is the reference?** PostGIS would need hours to load and index scale 0.03, and then minutes for each answer. So the client generates the rows again and joins them with JTS: one pass over the sightings serves
all samples, each on its own snapshot. Parcels are generated from a point's place in their grid, so neither large table is kept. It gives PostGIS's ten answers at both scales that are on file.
The first version took about 4.5 µs of CPU for a sighting and 20 samples, much of it in looking up parcels for `exposed_parcels` wherever any burn was near. An index of each query's own burns, and passing over edges
that cannot cross the ray, made that about 3.5 µs. The script now also gives the pass every core. Its runs took 420 to over 480 s before those changes, and were not timed again. The reference was not run at scale 1.

**Is every load seen at once?** A query after each load would double the number of queries. Instead a probe starts on an acknowledgement, through another gateway, and covers every write since the last probe.
So every write is checked for being whole and single, and about two a second at the very moment of their acknowledgement. A server that shows writes late by habit is caught at once, and one that does so once in a million is not.
On a swamped server a probe waits like any query, and only two to four ran in a phase.

**How does a run know what earlier runs did?** A file beside the client would be lost with it. Instead a load's rows follow from its number, and a correction's effect from its row's id, so a run reads the state from the server.
It cannot know then whether a whole load was lost between two runs. So each run prints a fingerprint of the rows before and after it, and the script compares them.

**When does a swamped run end?** At first it waited up to 90 s for every query that had been sent, only to learn how badly each had missed. Now the timed part ends 5 s after the last request is due, since Peak allows no longer wait.
The client then hangs up on all queries but the sampled ones.

## A wrong guess about distances

The reference first measured to the nearest place of a burn on the ellipsoid, with a tolerance of a centimetre. One sampled `near_fires` then had 264 sightings for a burn where the reference had 265.
That sighting is 499.85 m from one side of the burn. But PostGIS, and so Geoquilt, [chooses the nearest place on a sphere](geography.md), which is on another side, 500.04 m away. PostGIS confirmed the server's answer.
The reference now chooses as they do, with the same tolerance. On 100,000 random pairs between 400 and 600 m apart, it is within 0.08 mm of PostGIS.

## A wrong guess about a missing row

`PeakTest` once reported that `unprotected` had 413 sightings where the reference had 414, and a run with more samples showed the like again. The first suspects were the new delete vectors, postings and carried indexes.
But both answers lacked exactly the rows of the first late load, and both came early in a cold cluster's first run, when a query is slow enough to overlap two late loads.

At scale 0.0001 most late loads of burns have no row, so every snapshot seems to hold them. The judge took the last late load that it found as proof of all earlier ones,
and so expected sightings that were loaded after the snapshot. An empty load now proves nothing. Each load with rows is still looked for in the snapshot itself.
