# A worker's CPU with three shares and a feed

Part of [a worker within a few times of its roofline](worker-roofline.md).

**Problem.** A task over one share cost 4 ms in the [program that imitates a feed](shards-and-feeds.md#how-it-was-measured), so three shares should have cost 12.
Under a real Peak, a group's tasks took 23 ms for each query, and building indexes for merged segments took another seventh of the workers' time.

## How it was measured

- **A small Peak:** six workers at scale 0.015, so two groups of three mirrors with one border, and heaps of 2 GiB. They got 30 queries, 40 loads and 4 corrections a second.
  A patch that was never committed sent each group's queries whole to one mirror, and logged the CPU time of each kind of task. That mirror had the queries that one gets at 90 a second.
- **The single process** of the earlier entry, for ms of a task's own thread over one share. Its answers were compared with the previous build's.

The machine had 2 to 10 runnable threads for each core, and that changed CPU times by up to a half. Differences of under 15% between separate runs mean nothing.

## What was wrong under Peak

| cause | mend | before | after |
|---|---|---|---|
| The cache had a quarter of the heap, and three shares needed more. Key indexes, ordered copies and rollups evicted each other, and the values of merged-away segments stayed | Values may fill the cache to three eighths of the heap, and a sweep drops those of closed segments | `land_use` 53 to 114 ms | 7 to 12 ms, together with the next line |
| One rollup served 30 million rows, and only one set of ranges. It gave up at 8,192 deleted rows | A rollup for each 2 million rows. A task corrects its totals for the rows in which its snapshot differs, and each further 8,192 deletions start a new one | on one quiet share, `land_use` 0.4 ms | 1.0 ms, which is the price |
| A block that lacked its index with one new burn was tested directly with all burns | Beside a small segment, a block is built at its first use | 2% of the workers' samples | under 0.8% |
| Each merge of burns tested their geometry again | `CarriedBlocks` also renumbers shapes, on either side or both | shapes' indexes 6 to 12%; all of `inherit` 14 to 19% | 0.5%; 5% |
| Each correction copied a bit for every row of its segment, and each new segment searched for all tombstones at its keys | Sparse vectors are lists, and the bounds of row ids rule out other segments' tombstones | 1.2% | 0.6 to 0.8% |
| Scattered recent points touch every chunk of a side, and each task read all its codes. Their blocks kept totals for thousands of lists | Tasks share the codes, and such blocks keep no totals. A subjoin's texts stay in dictionaries | with 250,000 recent points, `land_use` 2.1 ms and `exposed_parcels` 7.7 | 1.4 and 4.4; queries that did not change ran 5% quicker |

**Wrong guesses.** Delete vectors were expected to be a main cost, and were about 1% at this rate of corrections. Nobody suspected the cache, since every earlier profile had one share.
The first carrying of shapes left out giants, and so gained little: one giant in a merged segment had all its indexes built anew.

## Postings in place of ordered copies

[Ordered copies](packed-filters.md) sorted each block of 4,096 rows, so a rare species paid 1.5 µs for each block. `Postings` sort 65,536 rows, list their distinct keys, and give a bitmap.
Rows stay in ascending order, and only the filter's other columns are copied. Where at most 24 rows of a block pass, they are not classified, and the join looks up 512 of them in passes, so that their cache misses overlap.

| side by side, ms | ordered copies (02ea900f) | postings |
|---|--:|--:|
| `unprotected` | 7.3 | 4.7 |
| `species_list` | 10.1 | 8.1 |
| `richness`, a wide range of dates | 6.1 | 5.4 |
| all derived data of one share after 18 kinds of query, MB | 248 | 170 |

The two changes were not timed apart. A sum over a wide range that no rollup serves now reads its column from the segment. On paper that costs up to a sixth more; it was not timed.

## Cliffs among other joins

Sixteen new joins were written and profiled, and the held-out ones were not. These are ms for one share, from single runs.

| join | cause | before | after |
|---|---|--:|--:|
| a drawn triangle | A long edge was near every box within its bounds | 54 | 4.2 |
| `geom && window` | Only intersection made a window | 384 | 6.8 |
| `ST_DWithin` of one point | Likewise | 45 | 9.0 |
| an `OR` of conditions on both tables | Neither side was filtered, and a text was compared for each pair | 2,086 | 37 |
| `sum` and `avg` of a parcel's value, by sighting | Each pre-aggregated row was repeated for each of its points | 322 | 66 |
| parcels for which a sighting `EXISTS` | Shapes that probe points use no join index | 263 | not mended |
| parcels `ST_Within` reserves | Between shapes, only `ST_Intersects` has an index | 694 | not mended |

## What gained little, or was not built

- **Comparing a join's pairs through their ids**, with no copy, took a sixth off what `recolonisation` allocates and a quarter off `reburns`. Their times fell by less than the noise.
  Each pair still takes about thirty passes of 1.3 ns. Only an aggregation for each probe, before the next join, would remove most of them.
- **Counting a slot's rows by the run** helped where shapes are large (17% to 6% of one query), and hurt in cities, where the runs' ends are mispredicted. It was never committed.
- **Huge pages** gained nothing again: 2.50 ms for the mix against 2.24.
- **The Vector API** was not built. Under Peak, filters in the stored order were 1 to 2% of a worker's samples, since postings and rollups avoid them.

## The whole, by turns

`bench/one-worker --seed 4177 --traffic-seed 2851 --seconds 12 --repeats 30` ran three times for each build, with a load of 60 to 130 on 32 cores of a Xeon.
All 30 answers equalled cab2c210's, and so did Atlas's ten after 12 late loads. The newer build also has other changes of the same days.

| | cab2c210 | 0ff973c9 | ratio of the medians | target |
|---|--:|--:|--:|--:|
| the mix, queries a second | 54.1, 65.2, 59.3 | 275.2, 300.1, 297.4 | **5.0** | 6 |
| with a late load every 2 s | 55.2, 50.0, 69.9 | 205.0, 226.1, 225.9 | **75%** of the mix | 80% |
| tuned joins, geometric mean in ms | 38.6, 33.9, 31.7 | 5.8, 5.5, 6.0 | 5.8 | |
| held-out joins | 26.6, 25.4, 23.3 | 7.4, 6.4, 6.5 | 3.9 | 3 |

Three held-out joins gain less than twice: `monthly_visits` 1.3 times, and `busiest_parcels` and `taxed_sightings` 1.7. `district_totals`, which [rollups had slowed](rollups.md#the-whole-worker-by-turns), takes 2 ms again.
The timed mix still includes compiling and building. A worker that was warmed on Atlas's queries alone answered 337 a second, and then 410; cab2c210 was not timed that way.

| median ms of the worker's process | cab2c210 | 0ff973c9 | estimated limit | a task's thread under the small Peak, for three shares |
|---|--:|--:|--:|--:|
| `viewport` | 11.3 | 2.7 | 0.16 | 6 to 9 |
| `burned_reserves` | 14.0 | 1.7 | 0.005 | 5 to 7 |
| `species_records` | 3.7 | 1.0 | 0.01 | 3 to 5 |
| `recolonisation` | 15.0 | 5.3 | 0.2 | 16 to 35 |
| `unprotected` | 23.7 | 6.7 | 0.2 | 25 to 36 |
| `near_fires` | 6.7 | 3.3 | 0.2 | 9 to 14 |
| `exposed_parcels` | 25.7 | 3.7 | 0.03 | 18 to 30 |
| `reburns` | 24.7 | 8.0 | 0.02 | 18 to 58 |
| `waterside` | 8.3 | 1.3 | 0.15 | 4 to 6 |
| `land_use` | 54.7 | 1.7 | 2.1, for a scan | 6 to 9 |

The last column spans both groups, at a load of over 300; one group has most of the fires. The 20 sampled answers of that run were right.

## Memory, disk, and four times the share

Atlas's ten queries derive about 125 MB from one share, of which join indexes are 40 to 46. Under the small Peak, the two busy workers' resident memory peaked at 3.1 and 3.2 GiB, with a heap and a buffer pool of 2 GiB each.

One worker with four shares (scale 0.01, and the benchmark's extra tables) had 1.8 GB of segments. Its join indexes took 186 MB of heap, 163 MB of disk and 23 s to build.
The time to build postings and rollups was not measured apart. These are three mixes of one run each, with no answers checked:

| heap, and buffer pool | queries a second |
|---|--:|
| 1.5 GiB each | 112.5, 115.6, 130.1 |
| 512 MiB each, which hold neither the segments nor all that is derived | 35.7, 38.4, 38.7 |

The kernel's cache still had the files, so the second line does not show what a disk would cost.

## Again, on a quiet machine

cab2c210 and a004f218 by turns on an AMD EPYC, with seeds 8317 and 9611. All 40 answers agreed in all six runs.

| | cab2c210 | a004f218 | gain of the medians |
|---|---|---|--:|
| the mix, queries a second | 120, 115, 100 | 556, 492, 547 | 4.8 |
| with late loads | 90, 77, 67 | 432, 406, 428 | 5.6 |
| held-out joins, geometric mean in ms | 16.8, 16.0, 18.6 | 5.0, 4.6, 4.5 | 3.6 |

`recolonisation`, `unprotected` and `reburns` take 4 to 5 ms, `exposed_parcels` and `near_fires` 2 to 3, `viewport` 1.5, and the other four under 1.
