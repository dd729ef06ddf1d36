# One path from points to totals

It replaces the [classes](worker-roofline.md#aggregation-by-outcome) and the [group join](group-join.md). [Rollups](rollups.md) stay, as a cache above it.

## The problem

Release 0.4 had two fast ways to aggregate a join of points, and each served a list of aggregates and keys. Everything else made one row for each pair, at 75 to 145 ns.
Classes were made of raw columns, so 40 quarters gave 3,652 values. One measure of a shape, such as `count(DISTINCT p.id)`, gave every shape a class with its own heavy state.
In a profile of 600 of `variety`'s queries, pre-aggregation, grouping and pairs took about a quarter. Functions of shapes and searches for neighbours took most of the rest.

## The design

The plan has no step for it. `StarJoin` is a view of a partial aggregation's input, and a worker takes the path wherever the view applies.

    selected rows -> slots -> the ordinary joins, on one point a slot -> tuples -> pairs or cells -> the ordinary accumulators

- **Slots.** Points with the same list in every join index share a slot (`MatchSlots`). They must also agree in any column that an edge reads. `Numbering` is a cache with no chains: a collision only makes one more slot.
  A block with no index, in doubt, or with at most 24 rows gives each point a slot of its own.
- **Tuples.** One point of each slot goes through the ordinary joins. So outer joins, subjoins, borders and overlapping segments have no second implementation.
- **Operands.** `StarExpressions` cuts each condition, key and argument into the largest parts that read only points or only shapes. They are evaluated once for each joined point or tuple, and only the rest for each pair.
- **Pairs.** A point is paired with its slot's first tuple in place. Only the points of slots with further tuples are sorted.
- **Cells.** Where a slot has many tuples, or the grouping reads no key of the points, its points are merged first. Calls that read only points keep a state for each cell, and calls that read only shapes get a weight.
  The other calls still see every point, but with equal tuples merged into one with a weight.
- **Ranges.** If the conditions only compare a point with one value of the shapes, `TupleRanges` pairs it with one end of a sorted range.
- **Totals that outlast a task** (`BlockTotals`, rollups) enter as points with a weight and states.

**Errors.** An operand may fail for a row that no pair needs, as in `CASE WHEN s.day > b.day THEN 1 / s.n END`. Operands are evaluated before anything is added.
After an error the task starts that batch again with plain columns as operands, and stays so. Hidden rows are never selected. **Floats** are summed exactly, also with weights, so no order shows.

| option that lost on paper | why |
|---|---|
| An operator of its own that reads the lists, with no representative points | It would save perhaps 20 ns a slot, but needs outer joins, subjoins and the ownership of pairs again. |
| Cells that last across batches, as classes did | They need memory accounts and a flush. They would help windows with few groups; see below. |
| Generated bytecode | It lost in an earlier trial by hand. |

## What each change gained

The machine had 25 to 140 runnable threads on 32 cores, and an unchanged query varied by a half. These are ms of the worker's process at scale 0.0025, from single runs, or shares of async-profiler's samples.

| change | before | after |
|---|---|---|
| The path alone, on the 410 of 600 queries that only aggregate or list points | 14.3 s | 9.9 s |
| Those, with all the changes below | 9.9 s | 6.9 s |
| A function of snapped points is called once for each run | a map by `ST_AsText(ST_SnapToGrid(...))`: 521 | 131 |
| One ordinate is read, and no box is made to see whether points have places | `Box.union` 5% of a grid, and both axes read | gone |
| `PairCoder` keeps no hash table beside its grid, and doubles are not boxed until a negative zero appears | percentiles of 100,000 parcels: 1,397 | 1,067 |
| A rollup's price is in aggregated rows, and its filter and keys together must have few tuples | building took 27% under queries that recur now and then | under 2%, on another seed |
| Totals of shapes with the same subjoin are merged | `exposed_parcels`, dense: 60 | 5 to 7 |
| `TupleRanges` | `recolonisation`, dense: 110 | 39 |
| Its runs of points are compared in vector loops, with reused arrays | 39 | 30 to 33 |

*Dense* is the case of [the group join](group-join.md#how-it-was-measured): 60 burns and 3 reserves over the largest city.

These were not timed apart:

- A window that the scan has applied is not tested again by its join (`noteWindow`), which includes `&&`.
- A window from a scalar subquery becomes a semi-join on its table (`SubqueryWindows`), also below a search for neighbours. It had been tested after that search, or had driven the whole query from the gateway.
- A window on an indexed side first drops the runs of shapes that lie far from it (`reduceByBoxes`).
- A chain whose first table has at most 8,192 shapes gets rollups. Their classes are those shapes, live or not, so no filter of the chain and no load of its later tables spoils them.
- Ascending rows are read in windows that fit the scratch arrays. Sums of floats and of their products use runs of one group. Percentiles are narrowed for groups from 8,192 rows on.

## The whole, by turns

Release 0.4 and 189f2667, which also has that day's work on shapes and functions. Each worker was pinned to one core of the loaded machine. No seed had been profiled, and all 900 answers agreed.

| | 0.4 | 189f2667 | of the medians | target |
|---|---|---|--:|--:|
| 300 new queries of `variety`, worker's ms each | 53.9, 43.1, 54.0 | 24.4, 16.2, 19.2 | 2.8 times | |
| `variety mix` for 15 s, queries a second | 18.7, 10.3, 21.0 | 61.3, 38.6, 62.5 | 3.3 times | 5 |
| Atlas's mix, worker's ms (two runs) | 3.13, 3.26 | 3.93, 3.54 | **17% dearer** | 40% cheaper |
| `viewport` | 3.5, 3.1 | 4.7, 4.7 | | |
| `recolonisation`, dense | 18.8, 17.4 | 33.2, 29.6 | | |
| `exposed_parcels`, dense | 6.2, 6.2 | 6.8, 4.6 | | |

**Both targets are missed, and Atlas is slower.** Its other queries are within the noise. The newer worker had run for fewer minutes, and was still getting quicker.

`variety check` ran on six workers at scale 0.00025, before `TupleRanges`. Of 700 queries, 585 equalled PostGIS's and 115 were too slow for it; 400 came after deletes and small loads.

A count and a sum of a million filtered points by land use took 43 ms on that machine, where 0.4 took 25. That is 43 ns a row against a target of 10. A quiet machine is two to three times quicker, but was not tried.
With `max`, `count(DISTINCT)` and a key by quarter it took 71 against 294, and `sum(s.individuals * p.assessed)` 62 against 187.

`join/star` and `join/pipeline` have 4,088 lines where their forerunners had 4,322, and 725 lines of planning became 170.

## Wrong guesses

- **That the general path would make the special ones needless.** Under a city's overlapping shapes it was six to nine times slower than 0.4, which only the dense case showed. `TupleRanges` is the group join's idea again, in a third of the lines.
  Time the dense case after any change here.
- **That wider rollups cost nothing.** Once any key could have one, a quarter of the worker went to building rollups that served once.
- **That an edge which reads a column of the points could simply leave the path.** A chain with such an anti-join became 27 times dearer, since each point searched with the same shape. Slots now carry such columns. That query was not timed again.
- **That slots alone would match classes on Atlas.** A class spanned the whole segment, and a slot spans one block. A window of a city has few groups and many slots, and now pays for each slot in the joins and for each row in two coders.

## What is left

1. `viewport`. Its profile is flat: grouping 19%, selecting and slots 14%, the joins of the slots 8%, pairing 10%. Keys that all come from the tuples could be grouped once for each tuple, and gathered.
   Slots of one block whose shapes have equal outputs could be merged before the joins.
2. Each pass allocates its array, and on a busy machine every store misses the cache. Reusing them through `Evaluator` and the coders is the way to 10 ns.
3. Many groups. The top 10 of 700,000 groups takes 370 ms, in two hash tables and a shuffle file. Groups of a shape that lies within one task could be finished there, as `LocalKeyCounts` does for ids.
4. `count(DISTINCT s.id)` of two million points takes 700 ms, since it becomes a grouping by those ids.
5. A hash join with a small table above the star, and joins by distance or `&&` between stored tables, still make every pair.
6. Subjoins and loads of burns were taken up by [rollups by large segments](rollups.md#rollups-by-large-segments).
7. `SubjoinClasses`, `BlockTotals` and rollups were not each switched off to see whether they gain a tenth.
