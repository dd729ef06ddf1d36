# The slowest of many workers

*Steering and stealing were later [replaced](equal-work.md).*

**Problem.** At 400 machines, throughput was 37% of that at 10, with the workers' tasks using a quarter
of their cores. [Scale](scale-of-earlier-releases.md) has the hardware and the results; this is how they were reached.

To see where a wait goes, a patch that was never merged had every task report its time in the queue, on
the core and waiting for peers, and changed settings on a warm cluster. Most figures here are one window of
24 to 30 s on virtual machines with other tenants. Like windows differed by up to a tenth.

## Where the wait goes

At 400, with no steering and no stealing, a wide query's tasks had ended like this, on average:

| half | 90% | 98% | the last | of which in that worker's queue |
|--:|--:|--:|--:|--:|
| 56 ms | 100 ms | 220 ms | 1,190 ms | 1,140 ms |

A handful of saturated workers set the pace of all. Dividing the keys and sending 400 tasks took 7 to 30 ms,
and the network about 20. A gateway used 0.9 cores. So I left alone the walk over every tile and the cost of a task.

**Data or machine?** Unsteered at 50, the busiest worker used 1.45 times the mean CPU, and the idlest under
half. Regressing each worker's CPU on the rows of each table that it reads explains about half of the
variance: places with many burns are dear, and cities are cheap. Workers with nearly the same counts still
differed twofold, which I take for the machines, though two short speed tests predicted it poorly
(correlations of 0.2 to 0.5). Tunnels took 4% of a core, and at most 6%.

## Moving keys is dear

A key costs more on a replica that seldom reads it. At 50, steering by queues raised the CPU of a query by a
fifth. Building join indexes went from 5% of the profile to 12%, and tasks from 65 to 124 a wide query, since a
scattered replica has no halo. Every policy pays that, so the best ones move little.

| 50 workers; switches in 6f69ece | queries a second | CPU for a query | busiest / mean |
|---|--:|--:|--:|
| no steering | 45.6, 40.9 | 551, 586 ms | 1.49, 1.46 |
| by queues, with a slack of 8 tasks, as it was | 36.2, 44.0 | 716, 643 | 1.23, 1.17 |
| the same, only to neighbours | 45.9 | 594 | 1.28 |
| **with a slack of 24** | 46.4 | 585 | 1.26 |
| the same, only to neighbours | 47.7 | 557 | 1.35 |
| lasting allowances from the queues, only to neighbours | 42.8, 48.3 | 604, 573 | 1.39, 1.30 |
| on earlier code (0dfafc0): no steering | 40.0, 36.5 | 570, 600 | 1.45, 1.59 |
| there, lasting allowances from measured CPU | 40.6, 35.3, 35.6 | 617, 704, 709 | 1.33, 1.28, 1.22 |

Measured CPU is the wrong signal: a machine whose host takes a tenth of its time *cannot* use much more
than the mean, and so keeps its keys and its queue. At 10 workers a slack of 24 was worse than 8 (p99 2.6
and 2.0 s against 1.4 and 1.3), so the slack is half the number of workers, from 8 to 32. **That gives up
balance for waits and cores.** The target of 1.15 was reached at 10 workers only.

**Other weights.** The regression suggested that a vertex costs eight points, not one. That would nearly
double the rows of a worker in a city, so I tried four (9ba9cf1). On the same machines, unsteered, the busiest
was at 1.49 and 1.33: no clear gain, and it was undone. Moving tiles by each machine's measured speed was not
built. Which machine was slowest changed within minutes.

## Stealing the tail

Steering acts on the next query. For this one, once all but the last few tasks have ended, any that has
been quiet for twice that time plus 100 ms is given to the other replicas as well, once. The
[older rule](four-hundred.md) went by the slowest task so far, a limit that each further straggler pushed away.

| mean wait of a wide query at 400, in ms | no stealing | the last 6 | the last 23 | the last 80, at thrice the time |
|---|--:|--:|--:|--:|
| no steering | 1,280 | 1,150 | 1,310 | 1,280 |
| slack 32 | 1,300 | **1,110** | 1,160 | |
| slack 8 | 1,570 | | | |

Stealing from 23 made new stragglers of the thieves: 90% of tasks then took 660 ms, not 100. At 50, with two
workers sharing their core with a busy loop and two stopped for one second in five or six, stealing from the last
two gave 42.2 and 44.5 queries a second, against 38.5 to 41.3; from the last five, and sooner, 36.7. Undisturbed, it made
no difference (43.9 and 44.3 against 44.6). Below 17 workers it never happens.

The whole mix that followed, with the bold setting, had a mean of 1,260 ms. So the gain of
stealing at 400 is **within the noise**; that of the larger slack is not.

On one machine with 20 workers (b95c8be), one was stopped for up to 0.9 s about every second, and another killed.
Three passes of the ten answers equalled PostGIS's. None of the mix's 785 queries failed, about a quarter made
extra attempts, and 150 sampled answers were the same when asked again.

## Distinct counts

`unprotected` sends the gateway millions of parcel ids. Users' ids may repeat on any worker, so they must
meet, but they seldom do repeat, and two hash tables looked each one up for nothing. `MergedDistinctCount`
appends them, and drops repeats in bulk, with a bitmap if they are dense. Merging 400 states of 7 groups, twice
each, on an overloaded machine:

| ids below 60 million | before | after | memory before, after |
|--:|--:|--:|--:|
| 4.2 million | 1.6, 1.3 s | 0.42, 0.32 s | 216, 43 MB |
| 28 million | 19, 15 s | 3.0, 1.7 s | 1,436, 356 MB |

At 400 that query's median went from 1.5 s above that of `near_fires` to 0.3 s above. A tree of merges
was not built: it adds a round through the queues of the slowest workers (reasoned).

## What went wrong

- In the first mix at 400, `recolonisation` took up to 47 s, and one such query ran over 20,000 tasks. That
  looks like an exchange among all workers. The rows that a gateway will merge grew with the workers that it
  found *usable*, and this was one of that gateway's first queries. The limit now goes by the layout (b95c8be).
  The cause is read from the code, and **was not reproduced**.
- I expected stealing to be the cure, and from 50 machines I chose a sixteenth. Steering less helped more.
  But the old settings would have given about 35 queries a second, so most of the gain over 18.5 came from
  elsewhere: a third less CPU for a query, and far fewer questions between workers.
