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

