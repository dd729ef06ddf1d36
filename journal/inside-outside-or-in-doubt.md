# Inside, outside or in doubt

**Problem.** Joins by distance and by `&&` had none of what release 0.4 gave to intersections. On geography each pair solved a geodesic, a circle in metres read every tile of a table of shapes,
and each kind of shape had its own way to rule out a box. The aim was five times release 0.4's throughput in `variety mix`, on one core.

| option | verdict |
|---|---|
| **One verdict on a box: inside, outside or in doubt** | Chosen. `Vicinity` gives it for any shape and distance, from the gap at the box's centre. Runs of points, runs of small shapes, windows and circles all ask it |
| **A planar filter on the globe** | Chosen. `LocalPlane` scales longitudes for one neighbourhood and bounds its own error, so only pairs near the limit solve a geodesic |
| A join index for each distance | Not built. Each query draws its own distance, so an index would never be used twice |
| An index of bounds on the distance, or a raster of distances | Not built. It needs a greatest distance, and rims as wide. The search that it would save is 7 to 9% of the mix |
| A join index for `&&` | Not built. A giant is not present in all of its box, and `&&` rounds to floats, so a point's matches are not all in its tile |
| A series for lengths on geography | Not built. Its last digits would differ from PostGIS's |

So these joins still make every pair, and do not take [the path from points to totals](points-to-totals.md). A pair of `&&` is now a true hit from the two boxes, and neither shape is read.

## Figures

One worker held Atlas at 0.0025, 30,000 lines and 1.4 million readings with zoned times and NULLs. The commit before this work and the one after answered by turns, with equal answers.
Each figure is the ratio of the tasks' CPU, by the median of three, on a machine whose load was 50 to 120.

| | gain |
|---|--:|
| parcels in a circle in metres | 36 |
| centroids in giants | 5.8 |
| totals by the hour or the day in a zone, and by `to_char` | 4 to 4.9 |
| overlays and unions of two burns ([crossings.md](crossings.md#shared-borders-holes-and-unions)) | 3.3 |
| `ST_Touches` of parcels | 2.9 |
| parcels near reserves, on geography | 2.1 |
| lines that cross | 1.8 |
| points near shapes; other overlays | 1.0 to 1.7 |
| `&&` | mostly 1.0, and up to 2.2 |
| the nearest shapes | 1.1 |
| points near points, within an hour | 0.9 |

In `variety mix`, with 8 analysts and a core for each worker, this build and release 0.4 ran at the same time. The machine's load was 100 to 200, and this build has the same round's work on the star too.

| | release 0.4 | now |
|---|--:|--:|
| queries a second in the first 75 s, the second and the third | 8.2, 21.2, 19.2 | 17.5, 59.9, 72.0 |
| the p99 in the third | 10.1 s | 1.0 s |
| Atlas's mix without loads, in two minutes | 263, 348 | 274, 333 |

**So the aim was missed**, at 2.8 to 3.7 times when warm. Of 3,000 queries in turn, one took over a second: 1.4 s.

## What stands in the way

The profile of the mix is flat. The star's pipeline has 30% of the worker, the table of groups 10%, the searches by distance and for the nearest 7% each, messages 8% and the compiler 4 to 10%.
No method has over 3% by itself. A new worker's first 500 to 900 queries cost two to five times as much as later ones, and the rehearsal has few queries like them.

The queries of over a second have millions of groups or of distinct pairs, such as a percentile for each parcel. `PairCoder`'s hashing is half of those, once in the partial aggregate and once in the final one.
Where a group lies in one task, as a parcel mostly does, the partial one could be final. That needs the planner to know that a key names a shape.

## Wrong guesses

- **A hash table for each outer code** would keep `PairCoder` in the cache. For 4 million pairs it took 47 ns a row against 63 if they were clustered, and 10 against 63 if they were unique, but 120 against 67 if they were random, in up to twice the memory. It was dropped.
- **Kernels without branches** for times and divisions gave about 1.2 times. Reading a zone's rules once a day, and not once a row, gave the rest.
- **`shapesWithin` was kept for each segment.** It was, but under the task's ranges, and each window has its own. So every such query walked all of a segment's shapes, which was a tenth of the cost of windows and regions. It now skips the runs that are elsewhere.

## Each join's rows, time and method

`EXPLAIN ANALYZE` has a line `Actual:` for each join. `JoinMeter` counts only in such a query, and only for a reader who may see the plan. The counts travel with the task's others, under a name made from the join's condition,
since stages are adapted while they run and positions in the plan do not last. So two joins that are spelled alike share their counts, and a join that only the running query made is listed at the end.
Under an aggregate, one row may stand for all the points with the same matches, so the counts are of those rows.
