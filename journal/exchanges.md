# Exchanges chosen from what was written

[The architecture](../docs/architecture.md#exchanges) says how they work. All figures here are from one busy machine; none is from 400.

## The problem

On 400 machines `richness_by_parcel` waited 34 s for 7 s of work. There were 64 partitions, whatever the cluster, and each was read from
400 workers in turn. A grouping was first sent to the gateway, and started over when it proved large. `FULL` joins and whole sorts ran
at the gateway, and a broadcast left it once for each worker.

## Options

- **Push to all at once** was not built. An inbox is state that no other replica can take over, where a pulled file is a memo that any can make again.
- **Pull from all at once** is kept for up to 32 streams a reader, or large ones.
- **Two levels** copy each byte once more. Among 400 simulated workers none opens more than 40 streams, in place of 400 (`ExchangesTest`).
  The limits of 32 streams and 1 MiB are reasoned, not tuned.
- **Measure by writing**, in place of trying and starting over. Few rows come back inside the task's report, so small queries lose nothing.

## Measured

12 workers of one thread, 4.8 million sightings, one cold run each, before and after "Choose each exchange from measured sizes". The answers were equal.

| query | workers' CPU, ms | gateway's CPU, ms | busiest node, MB | peak memory, MB |
|---|--:|--:|--:|--:|
| grouping, 1.8 million groups | 4,676 → 3,011 | 129 → 63 | 7.3 → 2.9 | 20 → 18 |
| equi-join of sightings with themselves | 3,937 → 2,479 | 109 → 69 | 5.3 → 4.9 | 5 → 8 |
| left join, half of the rows on one key | 2,689 → 1,867 | 67 → 52 | 11.2 → 4.9 | 5 → 11 |
| full join | 126 → 1,036 | 872 → 47 | 19.4 → 3.3 | 357 → 4 |
| `EXCEPT` | 2,965 → 2,114 | 49 → 31 | 6.7 → 2.7 | 25 → 23 |
| whole sort, all of it read by the gateway | 131 → 2,404 | 679 → 134 | 28.8 → 24.1 | 214 → 21 |
| top 100,000 | 1,037 → 635 | 119 → 48 | 6.0 → 3.0 | 13 → 13 |
| join with a broadcast side | 1,385 → 1,557 | 74 → 45 | 14.4 → 5.8 | 17 → 15 |

The sort takes three times the CPU in all, since its rows are written twice: once to be sampled, and once by ranges.

The Atlas mix (scale 0.00025, 4 workers, both builds at once on the same cores) took 4.42 ms of the workers' CPU a query before and after,
1.04 and 1.07 ms of the gateway's, and exchanged 12.8 and 13.2 KB.

## What failed

- The first broadcast tree gave right answers and saved nothing: 16 workers fetched 11.5 MB from the gateway. A worker reads the layout
  only when it first asks a peer, so each took itself for alone. Only a test on bytes showed it.
- A hot key first cost the whole join its second level. Now only the hot partition skips it.
- A reader waits 3 s for a silent worker before it has a file made again. It did so at every level, and a paused worker made a query of 2 s take 10 to 16.
  Now the time for which the worker has been suspect counts, and three such queries took 8 to 9 s. The rest is not explained. A killed worker cost nothing that showed.
- Of six planted bugs, the random plans missed the one that splits a hot key on the wrong side. A test with a hot key on each side of each kind of join was added.

## What still grew in release 0.3

[The scaling law](scaling-law.md) has what became of these.

With each worker's share fixed, a query's memory and bytes at any one node should not grow with the cluster. That did not hold.
`ScalingLawTest` asked 78 questions on 8 workers and on 32. In 19 to 28 of them, over three runs, a counter grew by more than half, beyond an allowance
of 256 KiB of traffic or 1 MiB of memory. [From 50 machines to 400](scale-of-earlier-releases.md#fieldwork-on-400-machines), 5 of Fieldwork's 17 obeyed. The known causes:

- Beyond 64 workers, the gateway takes a grouping of up to 4,096 rows a worker, so that small groupings keep their one round trip.
- The gateway sends a task to each worker in each stage, and hears the size of each partition of each.
- Rows that depend on chance, such as `random()` or a `LIMIT` among ties, are gathered or broadcast whatever their size.
  So is a join's side that is sorted or generated, and the right side of a join that has neither an equality nor a spatial condition.
- A hot key goes to one task if it is on the right of a left, semi or anti join, on the left of a right join, or in a full join.
- [Some writes](parallel-writes.md) pass through the gateway, and the others send it a receipt from each task.
- One group's state, such as all its distinct values, ends on one worker, unless the [group is divided](large-groups.md).
- In a spatial exchange, a worker trades page lists and border pages with each neighbour. That grew 2.6 to 3 times from 8 to 32 workers, to 1 MB; it should
  end with the number of neighbours, but was not measured beyond. Each task's plan also has a few boxes and the key ranges of every file.
- A function of a giant is computed whole, on one worker. The result goes whole to every worker that it reaches if the query returns it or computes with it after the join, if it is a
  geography, or if it is compared with lines or areas by anything but `ST_Intersects` or a distance.
- A second column whose points lie anywhere on the map, joined with a large computed side, makes each worker pull all of that side.
- A halo is as wide as the distance that is asked for, or as the nearest rows are far. So it grows with the map for the nearest of a fixed
  number of rows, such as rivers, and with a crowd on a coordinate that is sliced among workers. Otherwise it is bounded by a worker's
  rim, but on small clusters it varies with what lies there, and has [not been seen to level off](halos.md#the-law).
- A giant that probes by distance pulls all the shapes along its length to its home. Under `EXISTS`, or among points, it goes whole to their workers.
