# Values that are kept with segments

**Problem.** Work on stored shapes was repeated in every query: a burn's area on geography, a parcel's centroid, and whether a parcel lies within a burn.
The join index knew only that two shapes meet, so it served `ST_Intersects` alone. The figures are from one worker on Atlas at 0.0025.

| option | verdict |
|---|---|
| Put "inside, astride or touching" into the join index | Not built. It serves only a join's own predicate, and not `AND NOT ST_Within(a, b)`, a `CASE` or a measure. Every block would cost several times as much to build, also for joins that never ask |
| **A memo table for each function and pair of segments, in the evaluator** (`KeptFunction`) | Chosen. It holds what the function itself returned, so invalid shapes need no rule of their own |

A call is kept if it reads one or two stored columns of lines or polygons, gives a number, a truth or a centre, and has no constant but an integer, a text or a truth.
So no distance, window or filter is in a key, and it is no cache of results: deletes, versions and policies choose the rows first, and only those rows are computed. A table takes up to 750,000 values, in the [cache of derived data](derived-data-cache.md).
It is not carried through a merge or a restart.

Every predicate that implies intersection now takes its pairs from the join index, and asks the kept function about each.
The shapes had to stay unread on their way: `ProbeCoalescer`, `SubjoinOutput` and `DictionaryEvaluator` each decoded them, which at first hid the gain from every query with a window.

For points, `ST_Contains` had an index of its own. A block now knows whether any of its points lies on an edge, and if none does, the index for intersection lends its lists. That saves the second build, and was not timed by itself.

## Windows and boxes

`WindowRegion` says whether a box is inside, outside or in doubt, for a rectangle, a polygon, a distance or a circle in metres. It served only points, and now also decides runs of stored lines and polygons.
`ST_Within` still tests each shape, since a collapsed polygon is within nothing.

A join by `&&` widens each probe by the side's largest giant, to reach that giant's home, and so compared all pairs. Now only the remote probes are that wide, and the operator reads stored boxes.
Parcels with reserves went from over 8 s to 0.15 s. On many workers such probes still go to all of them.

## No index for distances

It was considered, and not built. An analyst's distance changes from query to query, so an index would be one for each power of two, each metric and each pair of tables, at the cost of an unfiltered join each.
After the changes above, the search for distances was about a third of the family's profile, and the scans and other joins the rest. So joins by distance still make pairs, and do not take the [path from points to totals](points-to-totals.md).

## Figures

One worker was pinned to one core of a machine whose load was 80 to 140. Each run restarted it, warmed it with about 120 other queries, and asked the five families of shapes and distances from a new seed, each query once.
So the compiler and the building of indexes are in these times, and few values were kept yet. The new build also has the other changes of release 0.5 up to 9def0caa.

| seed | queries | release 0.4: seconds; of CPU | new: seconds; of CPU |
|---|--:|--:|--:|
| 71 | 177 | 24.8; 21 | 19.9; 15 |
| 72 | 158 | 21.5; 18 | 15.6; 12 |
| 73 | 151 | 21.2; 17 | 16.4; 12 |

That is 1.4 to 1.5 times less CPU, and far from the aim of five. `overlays`, `polygons` and `companions` were quicker in all three runs, and `nearest` in two.
**`distances` was 11 to 18% slower in all three**, and the cause was not found. In a later profile of that family and `polygons`, the compiler had 26% and the prebuilding of indexes 21%.

These joins are not `variety`'s. They use 30,000 lines of 20 vertices too, and both builds gave the same sums. Each is the median of four runs with other rows, in ms.

| join | release 0.4 | new, for new pairs | new, asked again |
|---|--:|--:|--:|
| lines that cross lines | 2,300 | 740 | 47 |
| metres of lines in each parcel | 1,200 | 820 | 63 |
| lengths of lines in reserves | 640 | 260 | 30 |
| each parcel's share in a reserve | 1,020 | 250 | 34 |
| the areas where burns overlap | 1,620 | 1,030 | 50 |
| parcels that touch | 780 | 830 | 34 |
| the points of a common species with parcels, by `&&` | 650 | 520 | 420 |

Commit 50bab132, which is not in the product, has a distance join decide a small probe by its box where the other shape is much larger. It passes `RandomJoinsTest` at its brief size, and lacks only a run at full size.
For parcels near reserves that took 510 ms to 270 on the plane, and 790 to 440 on geography, in one run each.
For parcels near burns it took 120 to 150, so it is used only beside a shape sixteen times as large.

`variety check` on four workers found no wrong answer in 226 queries of these families and `gaps`, nor in 143 after deletes, updates and a small load. PostGIS did not finish 45 more.

**Next:** a join index for `&&`, kept outlines, and measuring on a quiet machine with a warm compiler.
