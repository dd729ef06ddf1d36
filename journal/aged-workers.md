# What a task costs an aged worker

**Problem.** [On 400 machines](where-the-time-goes.md#the-run-on-400-workers) a usual task cost 5 to 15 ms, where a fresh lone worker needs 1 to 5, and one group was full for ten minutes.
A worker has about 600 ms a second for 47 wide tasks, or for 70 when a mirror is gone. The aim was a mean of 4 ms with all upkeep. **That aim was missed**; see the figures at the end.

## How it was reproduced

Two worker processes held scale 0.015 with one replica, which took a patch of three constants that was never committed. So each had a whole region of 30 million points, a real border, a heap of 2 GiB and one core.
Seed 60 puts 3.2 million points of a city under a fire zone, about 24 burns deep. At scale 1 the seed of the run on 400 machines has 7.9 million such points, dealt in pieces of 2.5 million, so that is like the worst region.
They got 67 queries a second, and the rows, burns, corrections and late loads that two regions of 32 get. Figures are from the third minute.

The profile of that rig agreed with that of 96 machines, part by part, to within about a third. What it lacks is many neighbours, and moves.
Other programs kept the machine's load at 50 to 200 on 32 cores. That changed a task's CPU time by about a tenth.

## What was found

| suspect | measured | |
|---|---|---|
| The cache thrashes | It was full after two minutes in every region, not only in a dense one. W-TinyLFU then refused new rollups and key indexes, since a new key has been asked for less often than a prepared shape | true |
| Rollups are spoiled | Their keys named the pivot's segments and the rim's keys. Each late load rewrote a layer of the rim, and each burn on the border widened it. `exposed_parcels` spent a third of its time on builds | true |
| New shapes are joined again by each query | They were a term of their own, with its own subjoin. That was half of `reburns`, and 70 ms for `exposed_parcels` when a burn fell on the city | true |
| Rims do not heal in a full group | The log showed one copy of 5 MB made and thrown away nine times. See [the bug](bugs/full-worker-discards-its-rim.md) | found by the new log line |
| Indexes are rebuilt whole | Only those of rims were. All building of indexes was 5% of a worker on 96 machines, and three fifths of that is each new point's one test with three tables | partly |
| The code is not yet compiled | 96% of the tasks' samples were in C2's code | false |

**Most of the rest is cold caches.** `species_records` and `waterside` take 1 ms when they run back to back, and 2.7 among other tasks. Encoding a plan of 2 kB takes 0.2 ms.
The largest single frame is the stub of interface calls, with 6%. So a task's cost follows how much distinct code and data it touches, and only whole steps are worth removing.

## Rollups follow shapes, and not segments

| option | |
|---|---|
| A rollup for each pair of a chunk and a segment of the pivot, carried over in merges | Not built. A giant's pairs cannot be divided by segments, and the newest segment is merged after every second burn |
| Bands of row ids, each with a rollup | Not built. A load with lower ids may commit later, so a band would still have to name its segments |
| Building in a background thread | Not built. A worker has one core, and the tasks that run meanwhile scan at five times the cost. It is better to need no build |
| **Cells name each shape by its row id, and a rollup knows which shapes it has** | Built |

- `ShapeNumbers` gives row ids dense numbers. An id is never used again and its row never changes, so the cells of a shape are true in any segment and any snapshot. The dictionary's key has the table's storage, timeline, truncation and added columns.
- A task turns its filter into a set of numbers. If a rollup does not know some of them, the task joins all the unknown shapes, without the filter, to the rows near their boxes. It appends those cells as a layer. A chunk that is not near only learns the numbers.
- A shape that is deleted or not yet visible is simply not wanted. So no build reads a deleted shape, and the judgement of cheap expressions went.
- Keys name *which* shapes are inner, and no longer the keys that the rim holds.
- The rows that are joined afresh use the pivot's side that the totals have opened, so its filter and subjoin run once. A semi-join reduction comes before the cells are read, so `burned_reserves` adds up a twentieth of them.

Sides other than the pivot still go by their large segments and a bound on ids. The dictionary begins anew when it has doubled, which also drops the cells of deleted shapes.

## The other changes

| change | why |
|---|---|
| What scans have paid for is kept under LRU, in up to three quarters of what join indexes leave | Nothing dear to build is refused. Afterwards no rollup was evicted in any run |
| A rim folds its small layers at a 64th of its base, outside the lock, and the base inherits their indexes | Each change rewrote up to an eighth of the rim, and tasks then tested its geometry again: 4% of a full worker on 96 machines |
| A giant whose box is held counts as inner | Its fragments' loose cells had made it a shape on the border, which every task joins afresh |
| Cells are integers of two or four bytes | `recolonisation` reads 300,000 cells, and waits for memory |
| Distinct integers are searched for repeats less often | That was a quarter of `unprotected` |
| Points that are only counted are counted as they are read | `protected_share` made five more passes over them than release 0.4 |

| A task builds one chunk's rollup for a value of a kept filter, and not six | The slowest `unprotected` fell from 290 to 130 ms. Its 95th percentile rose from 48 to 85, since more tasks still scan |
| A worker that has its machine asks for huge pages | See below |

These were not timed one by one.

**Huge pages.** Two earlier entries found that they gain nothing, in loops of one query. Here one of the two workers got them while both ran side by side, and its share of the tasks' samples was compared with that in runs without.
`-XX:+UseTransparentHugePages` saved 6%, and 10% together with `glibc.malloc.hugetlb=1` for the buffer pool. Each is one run, with the serial collector and much free memory. The process grew by about 150 MB.

## Figures

The rig ran 15d33b2b and bba2c49e by turns, twice, with the same traffic in each pair. Both had the serial collector and no huge pages. All 40 sampled answers were right, and no write was lost.
The newer build also has other changes of the same day. These are ms of CPU on the busier worker.

| | mean before | mean after | slowest before | slowest after |
|---|--:|--:|--:|--:|
| all wide queries | 8.8, 8.7 | **7.0, 7.1** | 266, 315 | 133, 124 |
| `exposed_parcels` | 21.2, 20.2 | 9.6, 9.0 | 141, 143 | 90, 59 |
| `reburns` | 20.4, 17.1 | 7.4, 6.9 | 93, 105 | 67, 69 |
| `recolonisation` | 6.3, 6.2 | 5.8, 5.6 | 38, 56 | 57, 36 |
| `burned_reserves` | 6.3, 6.0 | 5.9, 6.0 | 37, 28 | 13, 37 |
| `unprotected` | 18.9, 19.3 | 19.0, 20.7 | 266, 315 | 133, 124 |
| `near_fires` | 13.0, 13.3 | 13.5, 14.2 | 46, 49 | 50, 71 |
| `species_records` | 3.0, 2.8 | 3.2, 3.1 | 13, 14 | 14, 9 |
| `viewport` | 3.6, 3.5 | 3.8, 3.7 | 18, 16 | 15, 10 |
| that worker's whole process, in cores | 0.63, 0.58 | 0.56, 0.56 | | |

The last three kinds were hardly changed, yet read 4 to 11% dearer in both pairs. The machine's load may be the cause, but that was not shown. Other runs of the old build gave 6.5 to 8.2 ms for all wide queries, and of the new ones 6.1 to 6.3.
`burned_reserves` here includes the rivers' subjoin, about a third of it, which only their homes run in a large cluster.

Against release 0.4, `bench/one-worker --seed 811 --repeats 200` gave these ms of the worker's process, by turns. A short warm-up left some compiling in them.

| | 0.4 | bba2c49e |
|---|--:|--:|
| `viewport` | 6.00, 7.25 | 6.10, 6.20 |
| `weekend_circle` | 10.70, 10.35 | 10.10, 8.70 |
| `protected_share` | 20.45, 18.60 | 21.75, 20.10 |

`protected_share` had taken 29.3 before its change. The other two showed no loss in this measure even before, but a profile still gives the task of a warm `viewport` 0.85 ms, against 0.6.

## Which special paths still gain a tenth

Each was switched off in one process, by turns and without rollups. On 221 joins of Atlas, `bench/joins` and the variety mix, only `BlockTotals` stood out from the noise. On the rig's dense data, all did. So none was deleted, and this work added about 550 lines to `join`.

| path | its best case | ms with it | without |
|---|---|--:|--:|
| `BlockTotals` | `district_totals` | 2.6 | 105 |
| `TupleRanges` | sightings after four years of burns | 264 | 542 |
| `ShapeDirectory` | `exposed_parcels` | 24 | 41 |
| pairs from a block's summary | all sightings in five months of burns | 33 | 52 |
| the lookup of scattered points | `unprotected` | 61 | 82 |
| `SubjoinClasses` | parcels under four years of burns | 85 | 106 |

The last is near the noise of that run, which was up to 18%. It stays for [the case that it was built for](group-join.md#one-subjoin-for-equivalent-shapes), which was not run again.

**Wrong guesses.** That the slowest `land_use`, of 300 ms, was building the index of a late load. Those were the benchmark's own checks, which the rig had counted as that kind; the real ones take 90 ms.
That narrow cells would halve the adding up of `recolonisation`. It fell by about a quarter.

## What stands in the way

1. **The floor of 2.7 ms for any task**, on cold caches. On 96 machines the views of tables took 3% of a worker, each file's status 1%, and choosing a rollup's plan 2%. A view is made again after every epoch, even for a table that it did not touch.
2. **`unprotected`** is a fifth of all wide work, and gained nothing. A rare species misses the cache about a dozen times for each row, and a common one's rollups take 50 MB.
3. **`near_fires`** is a seventh. It has no rollup, and still probes its neighbours.
4. **Builds are still on a query's path**: a chunk's first rollup, the rollups of a merged segment of points, and a new point's join indexes. After a bulk load, each mirror builds for some seconds.
