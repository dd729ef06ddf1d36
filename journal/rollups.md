# Rollups: totals by class and by the value of the filtered column

[A later change](worker-under-peak.md) made a rollup for each chunk of a segment, and removed the limit of 8,192 deleted rows.
[Another](points-to-totals.md) gave them to chains, and made their price the rows that scans aggregate.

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
