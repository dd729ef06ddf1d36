# Dense areas are dealt among all regions

**Problem.** On [400 machines](four-hundred-machines.md), 40 analysts got 24 queries a second while the median worker's tasks used 12% of its core.
The three mirrors of one region were saturated, and every wide query waited in their queues. That region was a piece of one city, 0.1 by 0.4 degrees, which lay under
burns and a reserve. `recolonisation` cost its workers 120 ms, and the median worker 5. The next two regions of that city were nearly as dear.

The weights were even to 3%. But a region that is all city has 30 million points with nearly the same matches, so a few shapes decide its whole cost.
A rural region is hundreds of times larger and averages over thousands of shapes. With halos a worker had one share of such a place; mirrors gave it three, and nowhere else to send the work.

## The options

| option | |
|---|---|
| A better cost model | Not built. A star's cost is the product of the depths of the tables that it joins, which depends on the query. The sample also misses most single large shapes |
| Moving shards by measured CPU | Not built. Weights from measured work were [taken out once](bugs/production-layout-multiplies-tasks.md) because they never settled, and the first minutes would still be slow |
| Several regions for each group, everywhere | Not built. It lengthens every border, also where shapes are large and lie deep |
| **Dealing out only the dense areas** | Built, as `DenseAreas`. Cities have few large shapes to cut, since they have little area |

A tile is dense at 64 times the density of the sparsest quarter of the work. Connected dense areas of over a sixth of a region are cut into pieces of about a shard, which are dealt to the
regions by turns. The sparse tiles are divided as before. Nothing is dealt if the pieces would cut over a tenth of their shapes, or with fewer than 16 regions, where it was not measured.

## How small the pieces should be

These are counts for Atlas at scale 1 on 133 regions. The first three columns are the busiest region over the mean, for a million sightings, each weighed by the boxes that lie over it.
Each cell has seeds 90121 (the run on 400 machines), 80117, 7 and 8. A *peer* is a region that shares a burn or a reserve.

| pieces | sightings | times burns | times burns and reserves | peers | burns cut, thousands |
|---|---|---|---|---|---|
| none | 1.6, 1.6, 1.6, 1.7 | 20, 4.6, 11, 20 | 41, 2.6, 5.4, 8.5 | 5, 5, 6, 5 | 13, 12, 13, 13 |
| one for each region (first seed) | 1.4 | 7.3 | 19 | 10 | 14 |
| **a twelfth of a region** | 1.4, 1.2, 1.2, 1.3 | 3.9, 3.3, 5.0, 4.6 | 9.3, 2.1, 3.7, 7.3 | 24, 13, 21, 28 | 13, 13, 12, 18 |
| a twenty-fourth | 1.4, 1.3, 1.2, 1.3 | 3.3, 3.1, 4.3, 3.6 | 7.1, 2.1, 2.8, 5.0 | 47, 17, 44, 46 | 13, 13, 12, 18 |

Halving the pieces again doubles the peers for a small gain. Seed 80117, which the last run on 400 machines had used, happens to be the mildest.

## On 60 machines

The question for a cluster was whether dealing multiplies tasks, as four regions a worker once did. It applies from 48 workers on, and one machine cannot hold that many production shares.
Sixty one-core workers loaded scale 0.15 (seed 90122) without dealing, and then afresh with it. Each ran three mixes of 40 s with the same traffic. It is one pair of runs, not three.

| 40 analysts | compact regions | cities dealt |
|---|---|---|
| queries a second | 56, 127, 158 | 105, 229, 231 |
| p99, s | 3.7, 1.5, 0.95 | 2.7, 0.73, 0.69 |
| busiest worker over the mean | 1.71, 1.90, 1.74 | 1.45, 1.35, 1.47 |
| workers' CPU for a query, ms | 252, 154, 145 | 197, 134, 132 |
| tasks of `reburns`; of `exposed_parcels`, alone | 368; 86 | 246; 47 |
| `reburns` alone, ms | 220 | 465 |

The ten answers were the same. Tasks did not multiply, because rims now answer at the borders. `reburns` alone was slower, and the cause was not sought.

## What failed, and what it costs

**The first version undid itself.** When a worker was lost, gain and loss saw the strong ties between neighbouring city shards and gathered them again. That plan copied 52 shares,
where compact regions need 5. Dense shards now move only to even the load, and no new region is carved of them. The same loss copies 7.5 shares, and growth by a quarter 94 against 99.

On 60 workers, 0.73% of the parcels are cut. That is more than plain Hilbert ranges cut (0.63%), so `PlacementBenchmarkTest` now allows a quarter more than those for parcels.
A cluster that was loaded earlier keeps its compact regions until its tiles are placed afresh.

**On 400 machines it was not enough.** With this and other changes, the busiest worker went from 6.1 times the mean to 4.1, and 24 queries a second became 53.
There the tasks did grow: from 1,044 to 1,445 for `reburns`, and from 777 to 905 for `exposed_parcels`. Fieldwork's `parcel_share_protected` went from 64 s to over 90, for a reason that was not found.
