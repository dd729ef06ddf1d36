# Rims: a worker answers its own remote probes

The [last section](#rims-that-follow-every-change) has the present design. Its small layers now [fold sooner, and hand their indexes on](aged-workers.md#the-other-changes).

**Problem.** [Mirrors](replica-groups.md) have no halos, so a join of shapes asks about three neighbours at each of its levels. On 15 workers `exposed_parcels` made 38 tasks.
Each is a call, a place in another worker's queue and a round trip. The shapes beyond a border that matter are a few percent of a region's own.

## The options

Only the last was built.

| option | against |
|---|---|
| store the rim with every load, as a fourth and partial replica | the commit, repair and garbage collection must all know of it, and its width depends on the other table |
| copy it into the store as an ordinary layer | what the store holds counts towards quorums, and the controller would delete it |
| add a copy to every task's view, so that its pairs enter the join index | joins of points need no rim, yet would pay for more segments and for a test of each pair's owner |
| keep the answers of remote probes | they depend on the filters, so that is a cache of results |
| **keep a copy apart, and run the neighbour's task on it** | the pairs across a border are still found by geometry, as the neighbour found them |

**Wrong guess.** I expected to change the join. But a remote probe is a plan and some keys, and whoever holds those keys can run it. So `WorkerScope.delegate` runs the part that has copies
in a `RimScope`, and sends the rest as before. No operator changed, and the halo of a distance join is served in the same way.

## What keeps it right

A `Rim` is all that a table had at some keys, at one version. Each later change takes its footprint from those keys, and so do a transaction's own pending parts.
A snapshot that is older than the copy does not use it, nor does one beyond a change that the worker has not heard of. In each of these cases the neighbour is asked, so a rim can only save calls.

Keys are copied in the background once they have been missed twice. Tables of points have no rims. A copy has at most 4 MiB, and all together a thirty-second of the heap.

`RimsTest` compares three joins with plain lists before and after commits, and in older snapshots. It failed as it should when footprints were ignored on purpose.

## What it gains

Tasks for a query on 15 workers in three zones, at scale 0.004 with no loads. That is a tenth of a production share, so these are counts only. Time and CPU were not measured.

| | before any copy | with copies |
|---|--:|--:|
| `exposed_parcels` | 38 | 15 |
| `reburns` | 22 | 15 |
| `burned_reserves` | 28 | 18 to 20 |
| `near_fires` | 17 | 17 |

**What is left.** `burned_reserves` first asks the homes of the widest giants, in a round of its own. `near_fires` asks whether a burn on the border has any point next door.
Under a feed of shapes, one that falls in a rim has that neighbour's whole copy made again, at most twice a second.

## Pairs across a border come from join indexes too

Rims saved the calls, but not the geometry. On 400 machines `reburns` cost a worker 13 ms and `exposed_parcels` 11, against about 5 and 4 on a worker without borders.
Counting tasks at a tenth of a production share had hidden that.

It was repeated on 18 workers with production shares of shapes (scale 0.045) and a twentieth of the sightings. Remote probes were about half of `reburns` and of `burned_reserves`.
Each query tested every pair across a border again, put each giant's fragments together again, and opened the side and ran its subjoin once for each neighbour.

| change | its own effect |
|---|---|
| `BorderLookup`: both ends of a remote probe look a stored shape up in the join index, and keep the pairs whose reference point is theirs. Segments that speak only for other keys are skipped | tests of geometry and gathered fragments left all three profiles, where they had been 20 to 35% |
| the copies of all neighbours are one share, which needs no covering by cells | remote probes fell from 13 to 6% of `reburns`. Dividing the probes fell only from 12 to 10% of `exposed_parcels`, since each is now tested against two sets of keys |

| CPU of a query in ms, on a machine with two to three times more threads than cores | before | after both |
|---|--:|--:|
| `reburns` | 311 | 249, with the compiler still at work |
| `exposed_parcels` | 209 | 156 |
| `burned_reserves` | 32 | 22 |

**Not built:** giving a join of shapes one view with the rims in it, so that a crossing shape needs no probe at all. That would save the last 15 to 25%. But a late load of burns replaces every rim,
and with it the indexes between the rim and the worker's large segments. Kept apart, only the small indexes between rims are built again.

## Rims of a real size, and loads

On 60 machines `reburns` still made 368 tasks. Sixty workers in one process, with only the burns and reserves of scale 0.15, showed why: a burn has 2 kB, so one neighbour's rim was often over the limit of 4 MiB, and was never copied.
The limits are now 24 MiB for a copy, and a sixteenth of the heap for all.

At that size, copying a rim again after each load would cost more than it saves. So a rim is now extended: the worker fetches only what was inserted since the whole copy, whose segments and indexes stay.
The last four extensions are kept for snapshots that are a moment old. A deletion still has the rim copied anew, since a neighbour may have dropped or archived the tombstone together with its row.

| tasks of `reburns` on 60 workers | before | after |
|---|--:|--:|
| warm | 266 to 303 | 64 to 75 |
| the first query after a load of 300 burns | 1,051 | 967 to 1,027 |
| the second | 429 | 71 to 110 |

The first query after such a load still asks everybody, and takes two to three times the CPU. Sending a load's rows to the holders of rims, before its commit, would mend that.

**That does not hold once cities are dealt among the regions.** On 400 machines `reburns` still made about 1,400 tasks, with only 25 to 42 MB of rims on the two workers that were looked at.
On 120 workers in one process, with some sightings, it made 166 to 358 after ten queries. Copies of burns still failed there, 4 to 19 between two queries, and their keys were put off for 30 s.
They were over the limit of 24 MiB. The guess that `RANGES_OF_A_COPY` filled the gaps between short borders was wrong: four times as many ranges changed nothing.
So the keys that are asked for are themselves that many. The coarse cells that cover a large burn, and the footprints of giants, are the next suspects.

## Why warm queries still asked their neighbours

Every remote probe was counted by its depth, its tables and the forms of its shapes, and every copy by its size. The cluster was 120 workers in one process, with all burns and reserves of scale 0.3 (seed 90121),
a hundredth of the sightings and a thirteenth of the parcels. There were three causes.

| what the counters showed | cause | mend |
|---|---|---|
| 787 of 1,566 tasks of one `reburns` were probes of giant burns alone, sent from other probes. Copies of 7 to 10 ranges were over 24 MiB | A fragment's cell is the largest that has few edges. A burn of 10 km that pokes over a coarse line of the grid has all the cell beyond in its footprint. It asked every worker there, and wanted a copy of it all. When that failed, the small rim of the same neighbour was put off too | `ProbeReach` cuts the footprint to the giant's box |
| One worker held 284 MB of rims, and others 6 to 64 | This was put down to the homes of the coast and the rivers, which wanted the burns along their whole length. A production worker has room for 128 MiB, and evicts nothing | A giant that spans a quarter of the side's extent asks for no copy |
| After eight rounds most misses were of ordinary shapes | Each query's dates select other shapes, and each mirror learns by itself. Every new stretch had that neighbour's rim copied again | A miss asks for all that the shapes of its segment reach, whatever the filter |

That process then ran out of its 12 GiB, so the comparison is on 60 workers at scale 0.15. It is one run of each, with random dates. The three mends were not measured apart, and nothing was timed.

| 60 workers | before | after |
|---|--:|--:|
| tasks of `reburns` in rounds 2 to 6 | 783, 324, 173, 151, 86 | 612, 157, 103, 105, 59 |
| its tasks beyond one a worker, in the last four runs | 21, 18, 9, 8 | 12, 2, 0, 1 |
| the same for `exposed_parcels` | 5, 7, 7, 5 | 4, 1, 1, 0 |
| the same for `burned_reserves` | 25, 30, 20, 16 | 15, 7, 13, 10 |
| copies that failed | 30 | 0 |
| most bytes of rims on a worker | 176 MB | 42 MB |
| tasks of three runs of `reburns` after a load of 300 burns | 747, 292, 190 | 735, 58, 60 |

In the last row the old rims had probably expired, since the cluster had been idle for over ten minutes. So it does not show the gain of a fourth change: all of a worker's rims are now extended side by side, not one after another.
The coarse covering of ordinary shapes, which had been the first suspect, was left as it is.

**What still asks.**

- Queries in the moment after a late load of shapes ask everybody, until the next refresh has ended. A part's footprint has only eight ranges, so such a load spoils every rim.
- `near_fires` makes 1.6 tasks a worker. A burn on a border asks about points, which have no rims.
- `burned_reserves` asks the homes of the nine widest giants, and some of those ask on.
- A giant is still *stored* on all workers of its loose cells. Tighter cells would mend that for new loads.

## Rims that follow every change

**Problem.** On 96 machines Peak collapsed. After each late load of burns, and for good under the feed, a task of a chain sent 7 remote probes on average, and 25 to 34 on the busiest group.
Exporting rims took 6 to 9% of a worker. The state fed itself: a rim was mended only after queries had missed it, the mending competed with their probes, and queued queries had snapshots older than the mended rim.

Reading found four causes. A change took its footprint from a rim until two misses and a refresh later. A deletion, an unknown change, or one new key had a neighbour's whole rim copied again.
Only four versions were kept. And even a warm rim was used through a simulated remote probe, so that no shape on the border could use a semi-join reduction or share a subjoin.

| option | |
|---|---|
| Border strips as replicas that receive every load and never vote | Not built. The commit, the epoch's fan-out, moves and repair would all have to know them, and a strip's width depends on the other table. A replica that lags still needs the way below |
| A second store on each worker, filled by repair's calls | Not built. It brings merges for free, but also syncs, manifests and the controller's checkpoints |
| Extending rims eagerly in the background | The first draft. Queries between a commit and the next refresh still all ask their neighbours |
| **The first task that needs a change fetches it, and all others wait for that fetch** | Built |

**The design.**

- The rows and tombstones that a neighbour exports carry their versions, so one copy answers every snapshot from its horizon on. Later rows are hidden, as in the worker's own merged segments.
- A task whose snapshot has a change that touches the rim starts one fetch of (checked, version] from each touched neighbour, and waits without a core. Deletions come the same way. It is repair's call, with repair's rule that a peer cuts the bottom of a layer only where it has dropped nothing.
- Another mirror is asked if one lacks the change or falls silent. If none answers, the rim loses those keys. After a second a task stops waiting, and probes. So a rim still only saves calls.
- All neighbours' copies are merged into three layers: a base, the changes since, and keys that came later. Two dozen neighbours used to mean about fifty segments for each task to open. New keys no longer copy the old ones again.
- A join of shapes reads one view, of the worker's segments and its rim (`JoinEdge.readsRims`). A shape on the border is then a shape like any other. An ordinary probe needs no rim of its own table, so parcels have none.

The earlier entry had rejected that one view because a load replaced every rim. A base now outlasts loads, and so do its join indexes.

**What it showed.** Twelve workers held scale 0.005, with 60 thin loads a second and a late load every 4 s. In 24 samples, `exposed_parcels` and `reburns` made no task beyond one for each worker.
`burned_reserves` still made 4 to 8 more, from the homes of the rivers. Sampled answers and all writes were right. The old build was not run on that cluster; `RimsTest` asserts the count after changes and in an old snapshot.

**A wrong guess.** The one view alone made `reburns` dearer on nine workers (44 ms against 27). A segment that has given keys away covers some of the rim's, so each of its pairs had its reference point computed.
`PairOwners` now decides nearly all pairs from two bitmaps of each segment.

**What is left.** A wide giant's home asks along its length in waves, and `near_fires` asks about points. A narrow query with a chain waits for the changes of the whole rim, not only for those near it.
