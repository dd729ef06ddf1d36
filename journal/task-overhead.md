# What a query pays for each worker

## Against 0.1

Fair scheduling, checkpoints, chunked calls and new exchanges all landed on the path of every task. Eight one-core workers on three cores of a
shared machine ran the mix for 8 analysts until little was being compiled. CPU for a query in ms, without the compiler's; single runs of 20 to 40 s:

| Atlas at | | 0.1 | before [equal work](equal-work.md) | with it |
|---|---|--:|--:|--:|
| 0.00025 | workers: tasks, and all | 6.1, 8.4 | 7.2, 9.8 | |
| 0.0025 | workers: tasks, and all | 11.5, 13.7 | 12.3, 15.3 | 14.4, 18.3 |
| | gateway and coordinator | 3.2 | 3.9 | 4.2 |
| | busiest worker over the mean | 1.46 | 1.43 | 1.12 |

**Nothing here won that back.** The busiest worker does about as much as it did, but where all share their cores, the sum counts. I expected the new scheduler to be the cost; neither it nor the checkpoints
show in the profiles above 2%. What was found:

- Four regions a worker have more border, which is probably the last column. `reburns` and `exposed_parcels` exchange over twice the bytes and cost 1.4 times as much, while the queries
  that ask no neighbour cost what they did. A small share has since been given fewer regions, which this table does not show.
- At the gateway, optimising went from 10% of the profile to 14%. It is a process of its own now, and its pins, which queries shared already, go through TLS.
- On the smallest map a burn counts as a far-flung giant, and `near_fires` gets a plan that costs 18 ms, not 2. That is nearly all of the difference in tasks there. At 0.0025 it has its old plan.
- Scrubbing woke up for every block. It now does so for every sixteenth.

A task already costs one write each way, and a wide query's patches are cut once for each layout, so I left those alone.

With three coordinators, four workers and 40 analysts, in the second 22 s after a load, the coordinators took 3 ms of a query's 32, and ZooKeeper's TLS
threads 1.4 at both ends. A pin could check the head's revision within its write, and so save its second request: about half of the 1.4. That is not built, since a
forced recovery can bring the same revision back with other contents, and the pin would have to notice.

## Sharing a scan

Concurrent queries have different filters and share their join indexes already, so all that a common scan could add is to fetch each block once.
That is `Blocks.copy`, 4% of the workers' profile. "Measure what queries would save by passing each block together" has queries filter 10 million rows by
a tenth of their days and read a second column, a block at a time in step. CPU for each, in ms:

| queries together | 1 | 2 | 4 | 8 |
|---|--:|--:|--:|--:|
| the columns fit in the buffer pool | 13.6 | 11.4 | 9.8 | 9.1 |
| a pool of 16 MiB, over the kernel's cache | 15.3 | 12.4 | 10.7 | 9.6 |

That is a third of a step which is 15% of the profile, so 5% at best, if eight queries scan the same column at once. They would have to move in step,
and all end with the last, where the oldest now goes first. **It loses**, and was not built into the engine. It might win where blocks come from a disk.

## Threads in a crowd

A task that has begun keeps its thread while it waits for a peer, so 40 analysts can have 40 on each worker, and many systems allow 32,768 in all.

| option | |
|---|---|
| virtual threads beyond the first few | they have no clock of CPU or of allocation, on which accounts and the heap's guard rest; not built |
| **begin no task of a wide query while a few are half done** (`ThreadLimit`) | a task that another waits for still begins, so nothing deadlocks |

`up` sets the limit from what the machine allows, which is 3 for a thousand workers; with threads to spare there is none. An idle worker's threads had also crept
from 19 to 28. The log, the scrub and the check of the catalog's lineage now have one only while they work.

Forty analysts on 64 cold workers that shared three cores of an overloaded machine, with Atlas at 0.0005; one run each, whose three sampled answers were right:

| | no limit | a limit of 3 |
|---|--:|--:|
| a worker's threads in the first 35 s, on average: median, most | 38, 49 | 30, 32 |
| queries a second | 0.37 | 0.35 |
| the slower of two late loads, while the median query took 80 s and 99 s | 2.5 s | 2.8 s |

An idle worker has 25. **A thousand were not run**, and at 32 each they would only just fit.

**Wrong guess.** A task first stopped counting after 5 s without running, and idle threads stayed for 10 s. On a machine so overloaded that left 9 threads for tasks, not 3.
