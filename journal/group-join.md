# Joins that do not grow with the shapes over a city

[One path from points to totals](points-to-totals.md) has replaced the group join. The classes of shapes remain.

Part of [a worker within a few times of its roofline](worker-roofline.md).

**Problem.** On [400 machines](four-hundred-machines.md), every wide query waited for about six regions in which a city lies under many burns and reserves.
Such a worker spent 89% of its time making and grouping single pairs. `recolonisation` compares a point's date with a burn's, and aggregates their difference.
A pre-aggregation would need species and day as the keys of its classes, and those have too many values. So each point made one row for each burn and each reserve.

## How it was measured

The [single process](shards-and-feeds.md#how-it-was-measured) has one share of Atlas. For the *dense* case, 60 burns and 3 reserves were added as circles of 0.15 degrees around its largest city,
whose central tenth of a degree has 600,000 sightings. The figures are ms of a task's own thread, as the mean over 16 parameters, and every answer equalled af683791's.
They are single runs on a shared Xeon, where an unchanged query varied by a third.

| before, ms | one share | dense |
|---|--:|--:|
| `recolonisation` | 5.5 | **301** |
| `exposed_parcels` | 2.9 | **93** |
| `reburns` | 5.2 | 7.3 |
| `near_fires` | 2.4 | 3.3 |
| `burned_reserves` | 1.0 | 2.3 |
| the mix | 2.3 | 37 |

The second cliff had not been noticed. Each of the city's parcels ran the subjoin, and kept a row for each burn and each reserve.

## The group join

| option | |
|---|---|
| classes by species and day | Nearly every point would be a class of its own. Not built |
| the reserves as a weight, and nothing else | It leaves a row for each burn. Not built |
| an aggregation for each probe, before the next join | It still makes each pair once. Not built |
| **sorted match sets** | built |

`GroupJoin` recognises a partial aggregation of a star whose keys read only the points. The plan is unchanged, so the optimiser and the exchanges know nothing of it.
For each block and join, `SortedMatches` joins one point of each match set, and sorts that set's live shapes by the compared value. A comparison then leaves each point a range of its set.
The product of the ranges' lengths is the point's weight, and semi-joins, anti-joins and left joins only change that factor. `MeasureTotals` takes the sum, the least or the greatest of a range from prefixes.

The operator takes a block whole or not at all. The ordinary operators get all other blocks, so the hard cases have one implementation:

- The block has no index, lies at keys in doubt, meets overlapping segments, or has at most 32 selected rows.
- An expression fails. It may have been evaluated for a row that is never joined, so the ordinary path decides whether the error counts.
- SQL's `+` or `-` fails or is not plain arithmetic at the extremes of both terms, or a total might pass 2^61.
- A shape has a NULL in an aggregated value, or two comparisons need different orders. A NULL in a compared value, or in a point's value, is handled directly.

| `recolonisation`, ms | one share | dense | with a feed | dense with a feed |
|---|--:|--:|--:|--:|
| pairs | 4.4 to 6.4 | 301 | 5.8 to 8.0 | not run |
| group join, with a binary search for each point | 3.7 to 4.3 | 24 | | |
| by runs of one set, with a vectorised count for up to 12 shapes | 4.1 to 5.5 | 22 | 6.5 to 6.9 | 27 |
| sets numbered by a hash table, and not by `BlockSlots` | | | 4.0 | 17 |

The gain of the runs is within the noise. The last line was measured at a quieter moment; its allocation, which does not vary, fell from 6.3 to 4.0 MB with a feed. In the dense case a query allocates 10 MB, where pairs took 694.

**Wrong guesses.**

- I expected 5 ns for each point, and 1.5 ms for one share. A point still takes about ten passes, and the profile is flat, so an ordinary share gains only a tenth to a third.
- Under a feed the first version gained nothing, and I blamed scattered recent points. Leaving blocks with many sets to the ordinary path changed nothing, and was never committed.
  The cause was the feed's small segments of burns. Their lists multiply, and beyond 16,384 combinations `BlockSlots` gives each point a slot of its own.
- The random test first shared its generator with the simulated cluster, which draws a varying number of values. Its queries then differed from run to run, and its check of coverage failed by chance.

**What it does not serve:** keys that read a shape, `FILTER`, `DISTINCT`, floating-point and numeric values, `OR` or `<>` between the tables, and sides that are broadcast or have a subjoin. Those are pre-aggregated or make pairs, as before.

## One subjoin for equivalent shapes

| option | |
|---|---|
| a count beside each row of a subjoin's list | Every aggregate above needs a weighted form, and each parcel still has a row for each burn. Not built |
| **classes of shapes** | built |

Two parcels with the same land use and the same live burns get the same list from the subjoin. `SubjoinClasses` finds such shapes from the join index, and the subjoin runs for one of each class.
`ShapeCodes` gives them one code, so their points fall into one class of the pre-aggregation too. A shape that reaches beyond the worker's tiles, or has no index, stays alone.

`exposed_parcels` fell from 83 to **6.6 ms** in the dense case, and from 213 to 7 MB. On one share it stayed at 2.3 ms, and allocates half as much.
Classifying still takes one step for each parcel and live burn. `reburns` reads a date of each burn, so it has no classes, and still makes every pair of burns.

## What derived data costs

Atlas's ten queries derive 120 MB of heap from one share, of which join indexes are 38. [An earlier entry](worker-under-peak.md#memory-disk-and-four-times-the-share) has their size on disk, and the rate with four shares.
These build times are a profiler's samples over one whole run, on the busy machine.

| | CPU, s |
|---|--:|
| join indexes | 4.7 |
| rollups | 0.48 |
| postings and their copies of columns | 0.16 |
| summaries of blocks, and directories | 0.15 |
| totals of blocks | 0.10 |

## The whole worker, by turns

`bench/one-worker --seed 5323 --traffic-seed 7741 --seconds 12 --repeats 40` ran three times for each build. All 40 answers agreed in all six runs.
The machine had a load of 56 to 130 on 32 cores, and a build shared the gateway's cores in the last runs. So these figures cannot tell whether the 4.8 times of a quiet machine has changed.
This data has no city under many shapes, and **neither target is met**.

| | cab2c210 | d8c01518 | of the medians | target |
|---|---|---|--:|--:|
| the mix, queries a second | 52, 61, 60 | 172, 287, 197 | 3.3 times | 6 |
| with a late load every 2 s | 41, 65, 55 | 124, 235, 151 | 77% of the mix | 80% |

| ms of the worker's process | cab2c210, median | d8c01518, range | estimated limit |
|---|--:|--:|--:|
| `viewport` | 12.0 | 2.8 to 4.8 | 0.16 |
| `burned_reserves` | 11.8 | 1.5 to 4.8 | 0.005 |
| `species_records` | 2.5 | 2.5 to 3.5 | 0.01 |
| `recolonisation` | 16.5 | 4.5 to 9.5 | 0.2 |
| `unprotected` | 26.5 | 4.8 to 10.8 | 0.2 |
| `near_fires` | 7.8 | 2.5 to 6.5 | 0.2 |
| `exposed_parcels` | 27.8 | 2.5 to 10.0 | 0.03 |
| `reburns` | 34.8 | 6.3 to 11.3 | 0.02 |
| `waterside` | 10.0 | 0.8 to 4.0 | 0.15 |
| `land_use` | 55.8 | 1.3 to 2.3 | 2.1, for a scan |

`species_records` took 1.0 ms in an earlier run on a busy machine. Its task's thread is unchanged at 0.4 ms, and the difference was not explained.
Under a feed, the mix's profile is flat: no method has more than 3.4%.
