# Rollups: totals by class and by the value of the filtered column

[Rollups by large segments](#rollups-by-large-segments) is the present design, except that cells now [follow each shape of the pivot](aged-workers.md). [A later change](worker-under-peak.md) made a rollup for each chunk of a segment, and removed the limit of 8,192 deleted rows.
[Another](points-to-totals.md) gave them to chains, and made their price the rows that scans aggregate.
[A third](lasting-rollups.md) lets them outlast merges, moves and restarts.

Part of [a worker within a few times of its roofline](worker-roofline.md). The figures are ms of a task's own thread for Atlas at 0.0025, measured as in
[shards and feeds](shards-and-feeds.md#how-it-was-measured).

**Problem.** `land_use` was a quarter of the mix. It makes four passes over three million rows, and classifies 195,000 slots, to get a few dozen totals. Its profile was flat:
no method had more than 17%, and most of those were cache misses. Even the loop that was fused by hand took 3.9 ms. `waterside` was alike.

**What the queries have in common.** From one run to the next, only the filter on the points changes. The joins, and so each point's class, stay the same.

| option | |
|---|---|
| lists in the order of the ordered copies, and one fused loop | at best the 3.9 ms of the program by hand, for two more bytes a row |
| the Vector API | the passes are gathers and scatters, which it does not speed up |
| prefix sums for each match set | lost earlier: a set has only 50 rows |
| a cube for each chunk of 64 blocks | it survives a change of a task's ranges, but has a tenth as many cells as rows. Not built |
| keeping answers | it serves only the very same parameters, and no load may intervene |
| **a cube for each segment: class by tuple of the filtered columns** | built |

A class of `land_use` has a million rows, where a match set has 50. That is why this wins where prefix sums lost.

**The design.** A `Rollup` has a count and the plain sums for each class and each tuple of the columns that the filter reads, if those have at most 16,384 tuples.
The ordinary evaluator runs the filter on one row for each tuple, so ranges, `IN`, `OR` and expressions over dates all work. The cells of the passing tuples are added up,
and each class's representative goes through the ordinary joins, as it does after a scan.

- **It is built by use**, after 4 to 11 scans with the same key, and it is a value in the `DerivedDataCache`. The key has the plan without the points' filter, the sides' segments and deleted rows, and the rows at home.
  So a side whose filter varies, or that a feed keeps changing, never gets one, and costs only an account.
- **It counts deleted rows too**, and each task subtracts those of its snapshot. So one rollup serves old and new snapshots, and a correction costs the classification of one row.
- That needs classes that every task numbers alike. `PointClasses` depends on what a task happens to have read, so `RollupClasses` is a slower, second classifier.
  Sending deleted rows through the joins with a weight of -1 would have needed none, but leaves groups that have no rows.
- If the filter fails for some tuple, the segment is scanned, since only deleted rows may have that value.

| | before | after |
|---|--:|--:|
| `land_use` | 24.6 | 0.4 |
| `waterside` | 6.6 | 0.9 |
| the mix | 4.7 | 2.7 |

Queries that did not change ran about 8% quicker in the second run. **A wrong guess:** the first limit was a cell for every 16 rows. With four shards `waterside` passed it, and took 2.9 ms.
A cell costs about 2 ns and a scattered row 15 or more, so the limit is now a cell for every four rows.

**What it does not serve:** windows, sides with subjoins, aggregates other than counts and sums of integers without NULLs, filters on wide columns or on two columns with many tuples (`unprotected`),
and segments with more than 8,192 deleted rows.

## The whole worker, by turns

`bench/one-worker --traffic-seed 6311 --seconds 12 --repeats 40` ran three times for each build, with a load of 130 to 300 on the machine's 32 cores. All 30 answers equalled cab2c210's, and Atlas's ten equalled PostGIS's.

| ms of the worker's process | cab2c210 | d8336019 | ratio of the medians | target |
|---|--:|--:|--:|--:|
| a query of the mix | 14.9, 14.0, 13.3 | 4.3, 4.1, 4.7 | **3.3** | 6 |
| the held-out joins, geometric mean | 32.8, 29.9, 30.5 | 20.1, 14.1, 20.0 | **1.5** | 3 |

**The held-out joins had 2.9 on a quiet machine, before rollups.** The starved warm-up left compiling and building in the timed runs, but one loss was real: `district_totals` took 23 to 31 ms, where it had taken 1 to 2.
Its text, which was read to find the cause, has no filter of the points and five filters of its side. So it qualified for five rollups, though its blocks' kept totals already served it.
Such a join now gets none. That change was not timed. The price of a rollup is still a number of scans, whatever they cost, and should become their work, as it is for ordered copies.

## Rollups by large segments

This replaces the cubes above, their classes and their builder.

**Problem.** On 400 machines `exposed_parcels`, `recolonisation`, `reburns` and `burned_reserves` took 73% of the mix's CPU, and were joined anew for each query. Their filter is on a side, and a rollup's key had that filter in it.
The key also named every segment of every side, so a load of burns spoiled any rollup that joined burns. Profiles were flat: no method of those four had a fifth. `reburns` made 250,000 pairs at 20 ns each.

| option | |
|---|---|
| Faster loops, and no state | On paper two to three times for `reburns`, and little for the others. It cannot be wrong about a snapshot |
| Keeping each shape's subjoin list | The lists of parcels hold 10 to 50 burns each, and would still be filtered and expanded by every query. It leaves the points' half as it is |
| A view at one version of the tables, plus what was added and removed since | It would cover borders too, but needs old versions on other workers, and is in effect a cache of results |
| **Partial states for a chunk of one segment, with the varying filter's columns or the filtered shape as further keys** | Built |

**The design** (`join/rollup`).

- `RollupPlan` rewrites the task's partial aggregation. The scan's filter may become *dimensions*. One inner side may be the *pivot*: it loses its filter and its subjoin, and each of its shapes gets cells of its own. The pivot may lie behind a *bridge*, as burns lie behind parcels.
  What reads only the pivot's outputs is left to the task, with the cell's count as a weight. So the rest of a chain runs for 500 live burns, and no longer for their parcels or pairs.
- The ordinary operators build the cells, so any aggregate with a small state works, and `count(DISTINCT)`. Shapes may be scanned as well as points.
- Each possible rewriting counts how often it recurs, and a task takes the first that recurs about as often as any. So `waterside` keeps its constant filter of reserves inside the cells.
- **Loads.** Cells have only a side's *old* rows: those whose ids are at most the greatest in its large segments. The others are joined afresh, with `row id > X` in the plan. An id is the same in every segment and on every worker, so that divides giants and remote probes correctly.
  Dividing by segments was my first plan. It counts a giant twice if one copy is in a kept segment and another is not.
- **Borders.** Cells have only the probing shapes that lie within the worker's keys and [rims](rims.md), and the build may ask no other worker. The keys held are part of the rollup's key.
- **Deletions.** A task looks whether each pivot shape is live. A policy on that table [stays in the cells](bugs/rollups-compute-on-hidden-shapes.md). Rows of the scanned chunk that differ from the build's go through the same joins, as a correction. It is negated for counts and sums of integers.
  A `min` cannot forget a row, so that rollup is dropped, but only if the deleted row had any pair. A deletion in another side changes the key.
- Slices of 32 consecutive tuples are also kept merged. General states cost several times more for a cell than the old arrays of longs did, and a range of three years now reads about 70 slices in place of 1,095.
- A build counts nothing for `EXPLAIN ANALYZE`, since it reads deleted shapes. If it fails or grows too large, the task joins afresh.

- **Two filtered columns** may have too many tuples. Then equalities stay in the cells and ranges are lifted, so each common species of `unprotected` gets rollups of its own: 22.9 ms became 4.8 for the commonest, and 8.0 became 5.1 for its mix.
- **After a merge or a move**, a plan whose rollups have been read often rebuilds at once. A chunk whose build takes too long is split in eight, which only the tests have exercised.

**What the tests found.** `RollupsUnderChangeTest` compares with the plain path while loads, deletions, policies, rims and segments change. At seed 22 it found that a subjoin which the gateway had broadcast brought the old rows into the join with the new ones. Since that mend, 600 seeds agree.

**Wrong guesses.**

- That the kept part would be the cost. At first it was, because a list grew one element at a time, and `reburns` took 20 ms on three shares in place of 3.
- That small segments of points are cheap to join afresh. Their runtime filter ran the whole subjoin, to save reading a few blocks. Up to 32,768 points now only reduce the side.
- That a rollup could stay valid while a rim has lost some keys. A load with lower ids may commit there later.


**Figures.** `bench/one-worker` ran for 0.4 and for 439bb066 at the same time, on one core each, without the ahead-of-time cache, and with a load above 100 on 32 cores. Each kind was timed once, in ms. An earlier run differed by up to a third, and by 43% for `land_use`.

| | 0.4 | now | | 0.4 | now |
|---|--:|--:|---|--:|--:|
| `recolonisation` | 6.00 | 2.17 | `near_fires` | 2.83 | 2.43 |
| `reburns` | 5.83 | 1.53 | `waterside` | 1.53 | 1.23 |
| `exposed_parcels` | 3.37 | 1.67 | `land_use` | 1.27 | 0.87 |
| `burned_reserves` | 1.60 | 1.23 | `species_records` | 1.17 | 1.33 |
| `unprotected` | 6.30 | 4.87 | `viewport` | 2.43 | 3.23 |

By the mix's weights, the queries other than `viewport` fell from 2.09 to 1.23 ms, and they are what costs on many workers. The whole mix on one worker did not gain (317, 366 and 372 queries a second, against 336, 311 and 376 now).
Beside late loads it rose from 176 to 250.

**What stands in the way.**

1. *Beside a feed*, 96 machines spent about 300 ms on a query, against 188 without. Tasks were 48% of a worker's samples. Building rollups took 4.5 to 9%, since all three copies of a merged segment build their own at once.
   `near_fires`, which has no rollup and still probes other workers, took 5%, and tracing the keys that scans read took 3%.
2. *Shapes in small segments are always joined afresh.* With 60 new burns over a city, `exposed_parcels` once took 44 ms, where 0.4 took 7.5. The time is in pairing slots, and its cause is not known. In a later run, after the same loads and a restart, the two took 7.0 and 6.6 ms.
3. `viewport` has no part that recurs, and is about 1.3 times as dear as in 0.4.
4. `join/rollup` has about 2,000 lines and replaced about 1,150. No older special path was switched off to see whether it still gains a tenth.
