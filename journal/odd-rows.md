# One odd row: strata, not parts

**Problem.** The fast joins hung on two flags of a whole table, "has points" and "has shapes", and on one of a whole segment. One `POINT` among
149,000 parcels took a join from 60 to 7,200 ms of CPU, and deleting it did not help, since a part's summary never forgets. One `MULTIPOINT` among the points did much the same.

**Options.**

| | for | against |
|---|---|---|
| a load puts points and other shapes in different parts, and merges keep them apart | points stay compact on disk; one odd row rewrites nothing | tombstones do not say which kind they delete, so applying them by kind risks rows coming back; both write paths change; segments of 0.1 stay slow. Not built |
| each search asks each batch what it holds | no new concept | the test was in a dozen places, and more for each new join. Not built |
| **a task sees a mixed segment as up to four masked views, its *strata*** | nothing that is stored changes, but for three fields of the summary; every join sees only segments whose rows are alike | a mixed segment keeps 24 more bytes a point (the far corner and the key), as before; its first reader divides it |

A stratum keeps the file's row numbers. The other rows count as deleted, have no box, and their groups are not visited. So the code for points among
shapes went from the searches. A scan now looks for deleted rows only in the batches that have any, which serves real deletions too.

**A point of the side is not at the probe's key**, but in one of the 256 slices of its place, and a hot place is divided among workers. That was the only
reason for the flag. The summary now lists the keys of up to 32 points. A worker subtracts the places of those that it does not hold, and only probes there go the
general way. With more points than that it subtracts every place that it holds in part, so the rows of hot coordinates then send remote probes.
The homes of up to 32 shapes are listed likewise, so that one wide shape among points does not widen every window's tiles.

**The planner goes by the majority.** Any plan is right for any rows; `isMostlyPoints` only says which is cheap.

**Another SRID** fails a join, unless it is filtered out or deleted. The summary keeps an extent for each, or one deleted row in metres would make the degrees look
unfit for the globe. Asking which SRIDs are left then cost more than the join (80 against 32 ms). A kernel that reads the stratum's SRID changed nothing at first, because the
dictionary evaluator had decoded the shapes before it.

**Strategies.** `ProbeStrategy` had eight values, which mixed the algorithm with where the rows meet. It has the four algorithms now: join index, point search,
halo search and tree search. They were already one class each, so this removed names and duplicate decisions, not searches. `EXPLAIN ANALYZE` counts the rows of each.

## Measured

`bench/odd-rows`: 5 million points and 149,000 parcels on 4 workers, on a busy shared machine. Each figure is the CPU of a join with the odd row over that without
it, the least of 3 or 5 runs each, and the worse of the row in one segment with the others and the row deleted. The first two rows were also tried as a part of their own, with the same result.

| odd row | pre-aggregated | pairs | overlap | window | distance | nearest, either way |
|---|--:|--:|--:|--:|--:|--:|
| *without it, ms* | 31 | 88 | 18 | 18 | 1,270 | 1,050 to 1,170 |
| a point among parcels | 1.03 | 1.00 | 1.11 | 1.06 | 1.00 | 1.01 |
| NULL among parcels | 1.06 | 1.01 | 1.11 | 1.06 | 1.01 | 1.01 |
| a point at (0, 0) among parcels | **1.52** | 1.21 | 1.07 | 1.27 | 0.97 | 1.01 |
| a parcel in metres, deleted | 1.18 | 1.09 | 0.96 | 1.23 | 1.01 | 1.01 |
| among points: a multipoint, near or far; a polygon; NULL; a point with Z | 1.10 | 1.04 | 1.06 | 1.11 | 1.01 | 1.01 |
| a point in metres, deleted | 1.15 | 1.01 | 1.00 | 0.94 | 1.05 | 1.01 |

The 1.52 is of three runs just after a restart; the next three, with the row deleted, gave 1.2. A far point widens the extent, so the parcels seem sparse
and a runtime filter is built in vain.

The ten Atlas queries together took 2 to 8% more CPU than before in four pairs of short runs. Two pairs of longer runs varied twofold for one build, so it is not known how much of that is real.

**Without any join index** (switched off in a copy of the code), warm `land_use` on one worker took 594 ms at the least and 663 in the mean of ten windows, and the tight loop 21.1: 28 and 31 times,
where 30 was the aim. The profile is flat: a quarter tests points, a seventh reads them and builds their tree, a tenth prepares parcels. Testing a run of points only against the edges at its height gave 3%.
Comparisons in place of `Math.min` gave nothing, and looping over the points inside the edges cost 6%.
