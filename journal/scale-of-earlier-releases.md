# Earlier releases on many machines

*This was the manual's page before storage and placement were redesigned. [Later runs](four-hundred-machines.md) replace its figures.*

Geoquilt has held Atlas at full size, 4 billion sightings, on 400 separate one-core machines. The load, the
warm waits and the faults met their targets. **Throughput and balance did not.**
Those figures are release 0.1's. A [later run](#fieldwork-on-400-machines) answered all of Fieldwork, but **its mix was fifteen times slower**.
A thousand workers [run on one machine](#many-workers-on-one-machine).
Each figure is one run. The journal has [what broke](four-hundred.md) and [what still holds it back](balance.md).

**Hardware.** Virtual machines on AMD EPYC hosts with other tenants, whose speeds may differ by a factor of
two. A worker has one core and 4 GiB, and 10 million sightings. There were three coordinators (1 core; 4 at
400 workers), one to eight gateways of 4 cores, and 1, 4 or 16 loading machines of 8. Traffic went through
tunnels that use the nodes' cores, without TLS. At 400, four workers' tunnels were for a while silent towards many of their peers.

![Seconds at 10, 50 and 400 workers](scaling.svg)

| the mix, warm, with loads arriving | 10 workers | 50 | 400 | target at 400 |
|---|--:|--:|--:|---|
| loaded and acknowledged | 101 s | 148 s | 425 s | 15 minutes: met |
| queries, none failed | 3,994 | 2,512 | 2,640 | |
| p99 | 1.4 s | 1.9 s | 3.2 s | 9 s: met from the second minute |
| `viewport` p99 | 0.29 s | 0.35 s | 0.33 s | 1 s: likewise |
| worst | 1.6 s | 2.4 s | 4.6 s | 90 s: met |
| queries a second | 66.0 | 49.4 | 40.6 | 70% of that at 10: **62%** |
| busiest worker over the mean | 1.10 | 1.31 | 1.77 | 1.15: **missed** |
| CPU for a query, on each worker | 10.3 ms | 10.1 ms | 9.5 ms | |
| exchanged for a query | 61 KB | 345 KB | 2,270 KB | 1% of bytes scanned: met |

The coordinates alone are 64 GB, and seven queries in ten cover them all, which makes the exchange under
0.01%. Indexes spare the workers most of that reading. The code was 69ab461 at 10 workers and 230a5d9 at the
others, with a patch that timed each task and set the steering to what b95c8be then adopted.

**Why the two misses.** The mean worker's tasks use 40% of its core, while a handful of workers, with dear
places or slow machines, are saturated, and every wide query waits in their queues. Their keys cost more on other
replicas, so evening out the work further lowers throughput.

**The worse runs.** With earlier settings for steering and stealing, the first minute at 400 had a p99 of 11.9 s, 4.8 s for `viewport`,
and a worst of 47 s, at 12.5 queries a second; the audit ran beside it. The second had 6.3 s, at 22.7. The figures above
are from the eighth. First minutes at 10 and 50 had p99s of 2.4 and 3.0 s, at 43 and 31 queries a second.
A late load takes up to 18 s at 400. On older code, two other clusters of 400 managed 1.6 and 18.5 queries a second.

## The load

[The manual](../docs/files.md#many-files-many-writers) describes it. At 400, 112 writers fed the sightings. Sampling and
placing took 65 s, reading the rows 90 s, and storing them 220 s, in which the loading machines were often idle; why was
not found. No tile moves afterwards, but each worker merges its segments, so **rows cross the network once and are
[written twice](bulk-load.md#written-once-or-twice)**. That, and indexing them, took the last 50 s.

All four tables are one atomic load, which resumes under its label. [Files](../docs/files.md#many-files-many-writers) are loaded
by the same code.

## Faults and answers

A worker's machine was destroyed at peak, and the controller's 50 s later. The analysts used other gateways.
The run at 50 had the weights of 9ba9cf1.

| | 50 workers | 400 |
|---|--:|--:|
| queries, none failed | 4,897 | 6,044 |
| p99, and the slowest | 5.3 s, 7.3 s | 4.1 s, 14.5 s |
| sampled answers, the same when asked again | 20 of 20 | 20 of 20 |
| three replicas back, 90 s of patience included | 123 s | 136 s |
| ten whole answers, the same after the faults | 10 | 10 |
| `system.rebalance()`, which moved tiles | 5 s | 59 s |
| ten whole answers, the same after that | 10 | 10 |

At 400, `bench audit` made all the rows again. Every table's totals agreed, and so did a
star and a chain in 18 windows, 37,247 rows, with nested loops over whole geometries.

## What gain-loss buys

The same 50 machines, data and traffic, in the second mix after a load; commit 51a168e has the switch. The last column
is a first mix on other machines and older code, where gain-loss gave 41 to 44 queries a second when warm.

| | gain-loss | Hilbert ranges | random |
|---|--:|--:|--:|
| queries a second | 49.4 | 40.4 | 3.3 |
| p99 | 1.9 s | 2.2 s | 20.5 s |
| busiest worker over the mean | 1.31 | 1.30 | 1.10 |
| exchanged for a query | 345 KB | 563 KB | 13,503 KB |
| for `burned_reserves` | 280 KB | 433 KB | |
| for `exposed_parcels` | 728 KB | 2,618 KB | |

Gain-loss used to lose in the bytes of `burned_reserves`, and no longer does now that a giant's links are followed once.
**It is no better balanced than Hilbert ranges, and worse than random.** Five queries that ask no neighbour
exchange 2 to 18 KB more under it, and the median `species_records` waits 0.59 s against 0.48.

## Fieldwork on 400 machines

One run of 7b11599e, with a new seed. Seven machines could not reach many of their peers, and were destroyed after the sixth question, so the rest
ran on 393 workers whose tiles had been repaired. [The journal](four-hundred-again.md) has every figure.

| | measured | target |
|---|---|---|
| Fieldwork's first runs | all 17 answered, 9 within 9 s; no node died of them | half within 9 s: met |
| the slowest | `parcel_share_protected` 146 s, `save_a_join` 98 s, `dbscan` 83 s (10 s on sound links) | 90 s, and 180 to save: **missed by one** |
| bytes and memory at the busiest node | within 1.5 times those on 50 machines for 5 questions; at most 529 MiB of memory | all: **missed** |
| answers: again, in a second way, and on windows against PostGIS | none wrong | |
| the mix afterwards, twice for 60 s | 4.5 and 4.0 queries a second; p99 72 and 108 s; none failed | p99 1 s: **missed, and far worse than 0.1** |

In that state one `reburns` made 210,000 tasks, against 19,000 on fresh copies of its tables. Moves leave tables in many segments, and the
readers of tiles had been scattered by reweighing. The mix was not measured before the move, nor beside Fieldwork, nor with faults.

## Many workers on one machine

**A thousand workers answer Atlas, and go on answering while 30 of them are killed.**
`ANALYSTS=4 bench/many-workers N [KILLS]` ran once for each size, at 6041969, on a quiet machine of 32 cores and
125 GiB, with Atlas at 0.0025. The first column is from 7 of its cores while it was shared, at ce9edf2.
[The journal](thousand.md) has what failed before.

| workers | 10 | 100 | 400 | 1,000 |
|---|--:|--:|--:|--:|
| ready | 8 s | 13 s | 29 s | 51 s |
| a worker before data, at most: MiB, threads | 170, 20 | 136, 20 | 98, 19 | 99, 19 |
| loaded | 36 s | 37 s | 41 s | 64 s |
| right answers, of ten; the slowest, cold | 10; 0.3 s | 10; 0.8 s | 10; 4 s | 10; 14 s |
| the mix: queries a second, p99 | 129, 0.07 s | 46, 0.2 s | 11.5, 1.2 s | 3.0, 6.7 s |
| the catalog: tiles, KiB | 2,089, 134 | 15,829, 489 | 23,854, 832 | 23,875, 1,078 |
| a query: the coordinators' CPU | 13 ms | 44 ms | 158 ms | 454 ms |
| a query: the catalog's traffic | 0.8 KB | 1.6 KB | 16 KB | 49 KB |
| an idle second: each worker's CPU | 5 ms | 23 ms | 4 ms | 2.7 ms |
| an idle second: the coordinators' CPU | 95 ms | 347 ms | 354 ms | 483 ms |
| an idle second: the catalog's traffic | 14 KB | 48 KB | 64 KB | 116 KB |
| workers that a window asks: mean, most | 1.2, 2 | 4.0, 7 | 10.6, 25 | 20.5, 41 |

The gateways run in the coordinators, so that CPU includes ZooKeeper, the controller and compiling. A query's
figures include what goes on anyway: without the idle rate, 1,000 workers cost 294 ms and 11 KB a query. The
idle seconds were 5 to 25 s after the mix, with its links still open; 1,000 workers then use a tenth of the machine.
The data is the same at every size, so more workers only add tasks, and a window in a city covers more of them.

**The kills**, at 1,000: four analysts asked, and a pair of loads arrived each minute. Each victim was started again,
two of them with empty disks, and every tile had three replicas before the next: after 4 to 8 s for 25 of them, and
43 s at worst. None of 963 queries failed, and the slowest took 7.3 s. Asked again on the same cluster, 25 sampled answers
and the ten whole ones were the same. At least 39 GiB stayed available, and the machine had at most 25,525 threads.
At 66bf657 the 30 kills were repeated with 250 workers on 7 cores: none of 547 queries failed, and the slowest took 26 s.
At 36812cd, six kills among 200 workers that were still cold failed none of 46 queries, but one took 61 s.

**Limits.** A worker grows with use: to 82 MiB of its own there, and 94 MiB after a longer run of 250. Every waiting
task holds a thread, and many systems allow 32,768, so `up` [limits the tasks that begin](task-overhead.md#threads-in-a-crowd);
40 analysts were not tried on 1,000 workers. `up` goes by the
machine's whole memory and its limit on threads, not by what is free:

    geoquilt: this machine is too small: 1500 workers and 3 coordinators need about 151,200 MiB of memory,
    and it has 128,961. At most 1277 workers fit.

## At ten times the size

On paper, for 4,000 workers and 570,000 tiles, in the order in which they should hurt:

1. **The slowest worker** sets every wide query's wait, and the slowest of more is slower. Tiles would have to move,
   with their halos, by each machine's measured speed.
2. **One thread of one gateway** sends a query's tasks and merges their rows. At 400, sending takes 25 ms, and merging
   up to 0.2 s for `species_records` and 0.4 s for `unprotected`, on average. Ten times that needs a tree of merges.
3. **The layout is one catalog transaction**, limited to 16 MiB, and every worker that asks a neighbour reads
   all of it. Dividing a query's keys, and each round of a load, walk every tile.
4. **Every load probes a replica of every tile**, and [one gateway](small-loads.md) sorts all of its rows.
5. **One connection draws the sample**, which would take over ten minutes.
6. **An exchange** read each partition from each worker in turn. It has since been [rebuilt](exchanges.md).
