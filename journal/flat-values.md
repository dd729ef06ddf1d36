# Numerics, lines and small hulls on flat arrays

DuckDB was 13 times as fast on SpatialBench's q05 and 8 times on q07, and PostGIS twice on q04. Each profile showed objects made for every row.

The figures are the workers' CPU for the best of three or four runs: scale 1, three workers of one thread and 2 GiB, on a busy machine. The same build varied by 40% within minutes, so smaller differences mean nothing.
The answers were the same before and after.

| | before | after | half the best peer's time, on six cores |
|---|--:|--:|--:|
| q05 | 47.6 s | 8.9 to 12.4 | 3.3 |
| q07 | 4.2 | 1.1 to 1.2 | 0.57 |
| q04 | 1.6 | 0.4 to 0.6 | 1.3 |
| q10 | 2.9 | 1.6 to 2.4 | 6.3 |

The changes were not timed one by one. Each one's share of the profile before it says what it could gain.

| change | what it removed |
|---|---|
| **Short decimals.** A numeric column whose values have one scale and 18 digits is read as longs (`DecimalVector`). Sums, comparisons, `+`, `-`, `*` and the cast to `float8` work on those | 22% of q04, 18% of q07, about 10% of q10 |
| **Top-N by the first key.** A loop over primitives rules rows out before their other keys are read | 9% of q04 |
| **`ST_MakeLine` of two points** stays four arrays until somebody looks, and `ST_Length` does not look | 68% of q07 |
| **A repeated measure is computed once.** `nullif(x, 0)` and the sort key had made three copies of the length | 31% of what then remained of q07 |
| **Small groups have no hull of their own.** Their first 12 vertices are listed in shared arrays, and their first row lies in flat columns | q05's 2.5 million groups took over 700 bytes each and spilled: about 15% spilling, 20% collecting garbage and 26% in the accumulator |
| **A hull becomes a geometry only if its group passes `HAVING`** | 5% of q05 |
| **A partial aggregation that reduces nothing skips its table** for 16 batches, and then tries again | 4% of q05 |

## Options that were not taken

- **Storing numerics as packed longs** would also let filters and rollups work on them. It changes the segment format, and reading the present form is now about 10% of q07.
- **Shuffling rows and not states, if the statistics predict many groups.** Keys that follow place reduce well in a task however many there are, and no estimate knows that. Watching the reduction does.
- **Grouping q05 before its join**, as DuckDB's port does, is only one aggregation if the customer's key is unique, which the schema does not say. The names now cost about 15%.

## What is left

q05 is now bound by cache misses: four hash tables and five arrays for each of 6 million rows. `Math.hypot` is a third of q07, and must stay while JTS measures lines with it.
`projected_grid` spends half its time in the projection's `atanh`, sines and roots, and `parcel_share_protected` and `dissolve_by_year` theirs in JTS's overlay. `dbscan` still clusters twice.
A first run still takes two to five times as long as a warm one; in the last two, the compiler used as much CPU as the query for several runs.

## A second pass, over exchanges and hash tables

These are the workers' CPU seconds in the same setting, on a busier machine, as the best of five runs after a restart. Indexes were still being rebuilt beside the first runs, so small differences mean little.

| | before | after |
|---|--:|--:|
| q05 | 17.8 | 14.4 |
| `gaps_between_visits` | 6.2 | 4.7 |
| `projected_grid` | 4.1 | 2.9 |

A first comparison was void: `up` does not remember `--threads` and `--memory`, so the restarted workers had 22 threads and 15 GiB. The shares "after" below come from that run.

| change | its share of the profile, before and after |
|---|---|
| Integers are encoded by one loop for each width, and without streams | `gaps_between_visits` 16% to under 3%; q05 10% to under 2% |
| A window compares neighbouring rows as primitives, or by identity | `gaps_between_visits` 9% to 3% |
| A large hash table, and the hulls' headers, are read for a whole batch before they are searched, so that cache misses overlap | q05 13% to about 7% |
| A floating-point key is compared for its spelling only in a batch that has a zero | `projected_grid` 8% to 2% |

**Tried and taken out.** A series for `atanh` removed a fifth of `projected_grid`'s profile. But it changes the last bit of some projected coordinates,
so a shape that an earlier release projected and stored would no longer equal the same shape projected again. `TransformationTest` pins those bits, and caught it.

No single cause is left in q05. Its names cost 7%, and nothing else over 3%. It would need groups that are partitioned until they fit the cache, and no shuffle file between workers of one machine.
