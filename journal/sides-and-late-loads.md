# Sides that start from their far end, and late loads

Part of [a worker within a few times of its roofline](worker-roofline.md). The figures are a worker's CPU for Atlas at 0.0025, from `bench/one-worker` and
async-profiler. The machine was overloaded (a load of 40 to 100 on 32 cores), so the shares of a profile are more reliable than the milliseconds.

## Semi-join reduction

**Problem.** In `exposed_parcels` the points probe the parcels, whose subjoin probes the burns of one year. All 149,000 parcels ran that subjoin, at 90 ns each,
although about 4% lie in such a burn. The query cost 14 ms even when no burn passed. `value_at_risk` scans the same parcels, and had the same trouble.

**Options.**

- *Turn the plan round*, and start from the burns. The optimizer keeps the points at the root so that they never move, and it would need exact selectivities.
- *Make each parcel's probe cheaper.* Keeping `interior` and `near` as bitmaps removes about half, but the cost still grows with the table and not with the answer.
- *Invert the index of parcels with burns.* It needs a second structure, and every block of parcels must be built before a new segment of burns is covered.
- **Chosen: read the ordinary join index in the other direction** (`SemiJoinReduction`). The live burns give a bitmap of parcels, and the other parcels are removed from
  the live rows before their own filter runs. The far side is reduced first in the same way, so a chain shrinks from its end. A late load of five burns is one small block.

Only a shape whose matches are all held here can be removed (`DerivedData.shapesWithin`). One on a border probes as before, and the reduction itself asks nobody, so tasks, probes and bytes
do not grow. Where the index has no block, whole runs near the live boxes are kept. Any predicate that implies intersection can use it.
It is skipped if the side has more live rows than there are probes, or if they cover over half of their extent.

**Giants** were left out of the index as probes, so 23 reserves and 13 burns were tested again in every query. They are in it now, with the fragments that their segment holds.
A giant looks its matches up if its whole footprint is here; otherwise it searches as before. The reduction can use a partial giant too, since it needs only what is here.

| ms | before | after | the sides' share of that | limit |
|---|--:|--:|--:|--:|
| `exposed_parcels` | 27.3 | 8.3 | 19.1, then 1.4 | 0.1 |
| the same, when no burn passes | 14 | 3.0 | 0.2 after | 0 |
| `value_at_risk` | 17.7 | 1.6, without the compiler | | 0.05 |
| `reburns` | 19.7 | 8.3 | giants 3.4, then 0; lists 6.9, then 0.8 | 0.02 |

The rest of `exposed_parcels` was the scan of the points. `SubjoinSide` now finds a row's list in pages of an array, not in a hash map, and `LiveRows` is one flat bitmap.
They landed together with the reduction, so only the profile tells their gains apart.

A scan of shapes at their homes, below a semi-join say, is reduced in the same way (`ReducedShapes`); its gain was not timed.

**Eight workers**, with a tenth of the points, against cab2c210: the five queries here gave the same answers. Four had the same number of tasks, and about 2% more bytes, as did
`near_fires`, whose probes did not change. `reburns` had 18 to 23 tasks against 20 to 21, in three runs each; both vary from run to run. `exposed_parcels` joined 4,900 rows by the index instead of 161,000.

**What gained little or nothing.** Expanding lists without a branch on their lengths left that loop at 10% of `reburns`. Chunks of 65,536 pairs let its subjoin run in two or three
rounds and not thirty, but growing their arrays is now up to 18% of it. `reburns` stays near 8 ms, far from its limit: it still makes every pair before it tests the dates and counts.
Keeping the burns' trees of arcs took 19% off `near_fires`; the rest is the search of those trees and of the points.

**Memory.** For a segment of shapes, one bit a row for each region held, and two bits a run for each set of ranges. Both are values in the `DerivedDataCache`.
The index in the other direction takes four bytes a pair, like the first.

## Late loads

**Problem.** With 10,000 points and five burns loaded every 2 s, building indexes took 18% of the worker, 14% of it inside queries.

**Wrong guess:** that building in the background would cure it. On one core the work is the same wherever it runs, and a query that joins the new rows directly meanwhile
pays nearly a whole build each time. So the build had to become cheaper, and then had to come before the commit.

- *Sparse points.* A leaf of eight late points is larger than most shapes, so the walk narrowed a shape's edges again at every level, and gained nothing. A fragment with few
  points in its box now tests each alone. A run of shapes gathers its few points once, instead of searching the tree for each shape. Building fell from 18% to 6.4%, merges included.
- *Before the commit* (`LateLoadIndexer`). A worker that receives a segment of up to 131,072 rows gives it the indexes that queries have used in the last five seconds,
  and only then acknowledges it. The load waits 250 ms at most, and queries build what is left. A table that nobody is joining costs its writers nothing.
  The catalog does not know the part yet, and reading it on every worker for every write would not scale, so segments with the same columns stand for the table.
  **This was removed again**, because it [swamped a worker under a steady feed](peak.md#a-regression-indexing-each-small-load).
- *Each small segment of a side* cost the runtime filter three walks over all 2,441 blocks of points. It now works on a bit for each block. With a load every 0.9 s, the filter fell from
  30% to 14% of the tasks of `species_records`.

**Result.** With a load every 2 s the mix ran at 127 queries a second against 190 just before, or 7.8 ms against 5.2: **67%, short of the 80% that was wanted.** That is one run, on the
overloaded machine, and it includes the first loads that the process had seen. In profiles of such runs the compiler took 19% at first and 6% later, indexes and merges took about 70 ms
for each load, and the tasks themselves cost about a fifth more. Late points each have a list of their own, and each small segment of a side adds a digit to every signature.
The next things to try are to rehearse several small segments in the warm-up, and to carry a merged segment's index over from its sources instead of testing the geometry again.

## A task's fixed cost

An empty task spends a third of its time in gRPC and Netty, spread thinly over hundreds of methods. Three items could be removed, and two of them grow with the number of segments:

| | before, for one segment a table | now |
|---|--:|---|
| decoding the description of each table, with all its parts | about 0.08 ms | kept while its bytes are the same (`DecodedTables`) |
| a `stat` of each segment | 0.008 ms each | at most eight times in 100 ms for a segment; no answer depends on it |
| a stack trace at the end of every call | 0.025 ms | one shared exception without a trace |

`DerivedDataCache` added up all its indexes for each block that it admitted. It now keeps an upper bound, and adds up only near a limit.
