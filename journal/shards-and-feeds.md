# A task over shards, small segments and tombstones

**Problem.** The fast paths were built and timed on one segment for each table. Under a feed, a task sees several shards of each table, a handful of small segments, and some thousands of scattered tombstones.
It should cost at most 1.2 times as much as a quiet one.

## How it was measured

A program outside the repository ran Atlas's tasks at 0.0025 in one process, with no network, on mapped files, and with a worker's options for the JVM. It decoded each plan and encoded its rows.
The layouts took turns, with 16 sets of parameters for each query, and every answer was compared with that of d9f37060. The figures are ms of the task's thread.
Other work on the machine changed them by up to 40% between runs, so compare only within one line.

- *points:* five more segments of sightings, with 20,000, 3,000, 600, 100 and 50 rows from all over the map;
- *burns:* five more of burns, with 150, 30, 6, 2 and 1 rows;
- *tombstones:* 3,100 in three segments, two thirds of them on old rows;
- *shards:* each large segment in four, cut so that they have equal numbers of points. So the cuts run through the cities.

| the mix | quiet | points | burns | tombstones | shards | all four |
|---|--:|--:|--:|--:|--:|--:|
| d9f37060 | 3.45 | 3.71 | 3.51 | 4.60 | 8.60 | 10.53 |

**The guess was that small segments would be the trouble.** They cost 2 to 7%. Shards cost 150%, and tombstones 33%.

## Shards

| cause | mend | with shards, as a multiple of the quiet time |
|---|---|---|
| A shape may be in two segments, so the join tested the owner of each pair, and no two shapes could share a code | An index has only the pairs whose key its segment of shapes covers (`JoinIndex.Pairs.COVERED`). The test remains only where segments overlap | `land_use` 2.4, then 1.0; `viewport` 1.8, then 1.0; `reburns` 7.1, then 2.5 |
| Each block asked the index of every segment of the side | An index knows its `CandidateBlocks`, and a segment of probes keeps only the indexes that have any | landed with the above |
| A giant that is not whole in one segment gathered its fragments and tested geometry in every task | `GiantLookup` unites its lists in the indexes of all local segments | `burned_reserves` 5.9, then 2.7; `reburns` 2.5, then 1.7 |

A semi-join reduction needs all of a shape's pairs, whoever owns them, so it has indexes of another kind.

## Small segments

**They still get join indexes.** Joining recent rows directly in each query was the plan, and it lost on paper. A point costs about 2 µs for each side, so 2,000 recent rows would cost a query more than the ten million old ones.
Building a block costs as much as joining it once, and the existing rule builds it at about that moment. What was dear was [building ahead, for every pair of segments](peak.md#a-regression-indexing-each-small-load).
A small segment of a side is filtered first, and left out if no row passes. Otherwise only its candidate blocks are ever visited.

## Merges

The program above has no merges. So one real worker ran Peak with 40 queries, 50 loads and 5 corrections a second, which is the feed that one of twelve gets. It was profiled for 20 s of its second minute.

| share of the worker | indexes carried through merges on disk | and through those in memory |
|---|--:|--:|
| tasks | 65% | 52% |
| of which building indexes of points | 16.6% | 4.9% |
| of which searching with points directly | 3.5% | 1.4% |
| indexes for merged segments, outside the tasks | 7% | 15% |

A point is merged about ten times, and each merge used to test its geometry again. `CarriedBlocks` now makes a merged segment's lists from those of its sources.
The second column also has two smaller changes: a giant visits only the fragments that have points, and a block beside a small segment is built at its second visit.
**The total fell less than the tasks did**, from 27% to 21%, since most points are now first joined by a merge. The process took 660 to 680 ms a second in both runs, but the machine's load had doubled in the second.
So a scattered point costs about 15 µs in all, and not the 6 µs that were estimated above. Indexes of shapes are still built again at each merge on disk, which takes 4 to 6%.

## Tombstones

| cause | mend | as a multiple of the quiet time |
|---|---|---|
| One deleted row kept a block from using its totals, and most blocks had one | Totals are kept together with the rows that were deleted then. A further deletion makes those of one block again | `burned_reserves` 4.5, then 1.1 |
| One deleted row turned a run of an ordered copy into a list of positions | The run's last rows fill its holes | `land_use` 1.39, then 1.12 |
| Each block copied its part of a vector with a bit for every row | `DeletedRows` reads a list | not timed by itself |
| Each new segment of tombstones copied every segment's vector four times | A segment keeps the same vector until it loses a row, and searches only for the tombstones at its own keys | not timed, since the versions did not change during a run |

## Where it stands

| ms | quiet | all four |
|---|--:|--:|
| `viewport` | 2.2 | 3.0 |
| `burned_reserves` | 1.0 | 2.5 |
| `species_records` | 0.55 | 1.0 |
| `recolonisation` | 6.3 | 7.5 |
| `unprotected` | 8.1 | 8.9 |
| `near_fires` | 2.5 | 3.2 |
| `exposed_parcels` | 3.6 | 6.3 |
| `reburns` | 5.9 | 13.2 |
| `waterside` | 1.0 | 2.0 |
| `land_use` | 0.5 | 2.1 |
| **the mix** | **2.63** | **4.02** |

Under the same load, d9f37060's quiet mix took 4.7 ms. **The ratio fell from 3.05 to 1.53, which misses the target of 1.2.** [Rollups](rollups.md) made the quiet task cheaper, so the fixed costs weigh more.
Each split costs 20 to 50 µs before its first row, a shape on a cut runs its subjoin in each shard, and scattered recent points each have a list of their own.
With shards alone the ratio is 1.3, and much of that goes once the store has joined the segments of shapes.

Tighter loops for pairs gained 14% of `reburns` and 8% of `recolonisation`. Sparing a block two cache misses, a cache of recent texts in the grouping, and one array less for each block of a window gained nothing that stood out from the noise.
Both queries still make every pair, and allocate 8 to 11 MB. `unprotected` pays about 1.5 µs for each of 2,441 blocks, so it needs an order over whole segments.
Looking up the pairs of shapes that cross a worker's border was not timed, since one worker has no border.

## Options of the JVM

A young generation of 12 MB in place of 200 MB gave 4.53 ms against 4.68. Huge pages gave 3.67 against 3.24 in one pair of runs, and 4.31 against 4.68 in the other. Neither stood out from the noise.
