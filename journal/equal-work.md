# Equal work: regions, stand-ins and measured cost

**Problem.** With equal weights the busiest of 400 workers had 1.8 times the mean, and [steering](balance.md) did not cure it, since a
moved key landed on a cold, scattered replica. The targets at 50 machines were 1.4 times the queries of release 0.1 and half its p99.
**The work is now even, and both targets are missed.**

The rivals are switches in ef2a767c, "Place several regions on each worker by measured cost, and bind patches by backlog, with switches
for the rivals". Unless it says otherwise, a figure is from 50 one-core virtual machines with other tenants, with Atlas at 0.125,
40 analysts and no late loads, and is one window of 20 s. Like windows differ by a tenth.

## The layout

Each worker reads four compact regions, dealt so that it gets some city, some open country and some deep piles of shapes (`RegionDealer`).
Halos grow until every tile has all three replicas, so nothing is scattered, and a stand-in reads a patch next to a region of its own.
With one region a worker, that would leave few neighbours: a dead worker has 7 takers and the busiest gets 1.19, against 16 and 1.07.
The price is twice the border: 0.20% of reserves are not held whole by their reader, against 0.04%.
One region was not timed: its only run was spoilt by a failing warm-up.

## Binding late

| rival | how a patch moves | extra messages |
|---|---|---|
| withdrawal | the gateway asks for a task back that has not begun, and gives parts of it to two idle stand-ins | a call, and three tasks |
| **backlog** | as each query is sent, a worker with a longer backlog than a stand-in gets fewer patches | none |

One cluster, in the order of time, so later rows are also warmer:

| weights | binding | queries a second | p99 | CPU for a query | busiest / mean |
|---|---|--:|--:|--:|--:|
| estimated | backlog | 62 | 1.7 s | 474 ms | 1.15 |
| | none | 50 | 1.8 | 464 | 1.35 |
| | withdrawal, at a backlog of 6 | 53 | 1.7 | 462 | 1.28 |
| | backlog, gain 0.04; then toll 0.3 too | 67, 67 | 1.4, 1.6 | 433, 438 | 1.21, 1.18 |
| | backlog | 71 | 1.4 | 454 | 1.14 |
| **measured** | **backlog** | 73, 77, 76 | 1.5, 1.3, 1.2 | 449, 438, 439 | 1.11, 1.08, 1.05 |
| | none | 61 | 1.6 | 420 | 1.25 |
| | withdrawal, at a backlog of 4 | 61 | 1.6 | 438 | 1.17 |
| | backlog, gain 0.2 | 77 | 1.5 | 417 | 1.07 |

The gain was 0.1 and the toll 0.15 where none is named. The toll is now 0.08, which a dead worker's takers need to stay within 1.1.

**What a moved key costs** no longer shows above the noise: 0 to 4% on a query's CPU, where steering cost up to a fifth. It was not timed key by key.
Withdrawal has to pay for whole tasks, of about a millisecond in nine, and acts only after a queue has formed. On top of binding by backlog
it changed nothing (47 a second, between 45 and 49, on a cluster that was still warming up). So the model's winner lost, because its claims were free.
But only withdrawal could help a query that runs alone, and nothing does that now but the layout.

**Small shares are different.** With 1.25 million points on each of 8 workers, one region each, on six shared cores, binding by backlog raised a query's CPU from
12.0 and 12.5 ms to 14.0 and 14.9; a toll of 0.4 gave 11.9 and 12.8. So the smaller the shares, the wider a dead band of backlogs that moves nothing.
With it, a like run settled at 12.3 to 12.8 ms, with the busiest at 1.04 to 1.07.

Backlogs count the weight of tasks, not their number: giving patches away makes tasks smaller and no fewer, so a count would answer a whole queue too late (reasoned).
Steering, the stealing of the tail, and the hedges' separate paths are gone. An attempt is hedged if its worker is silent, or if it is far behind and all that is awaited.

## Measured cost

`KeyProfiler` charges each millisecond of a task to the key that its scan has reached. `Yardstick` times a fixed loop between tasks. It took 64 to 113 µs
on the 50 machines, and its correlation with a worker's CPU was 0.8 while keys stayed with their readers, so the times are divided by it.

Tiles then get other readers *among their replicas*, by the gain-loss score, which copies nothing. In five such steps the dearest worker's tiles went
from 1.59 of the mean to 1.32, 1.21, 1.17 and 1.21, and stayed there; hence `Imbalance` leaves alone what following did not mend.
Copying is the last resort, because a part then lies in several segments: on one worker in that state, telling whose pair is whose took 14% of a profile.

**The first estimate**, a row's weight times one plus a quarter of the depth of shapes over it, is weak. The first measurement finds 1.6 with it, as it did with a
factor of 0.15, at which deep piles of burns were 1.4 times dearer than estimated and cities 0.6 times. It does not know that dense points are cheap.

## Against release 0.1

The same machines by turns, in the last three windows of the first three minutes. The second pair is an hour later, has the final design, and also that hour's other changes.

| | queries a second | p99 | CPU for a query | busiest / mean |
|---|--:|--:|--:|--:|
| first build, estimated weights (last two windows) | 67, 67 | 1.4, 1.6 s | 433, 438 ms | 1.21, 1.18 |
| 0.1 | 64, 58, 63 | 1.5, 1.4, 1.3 | 456, 462, 442 | 1.24, 1.32, 1.25 |
| **as chosen** | 56, 57, 61 | 1.6, 2.3, 1.4 | 537, 538, 511 | 1.10, 1.06, 1.09 |
| 0.1, restarted | 52, 52, 59 | 1.9, 1.6, 1.4 | 487, 493, 472 | 1.31, 1.31, 1.28 |
| other questions on half the map (`bench/traffic-change`), as chosen | 19, 19, 20, 19 | | | 1.21, 1.17, 1.17, 1.25 |
| the same, 0.1 | 9, 10 | | | 2.07, 2.07 |

That is about 1.1 times on the mix. The 76 above came in the fifth minute, which 0.1 was not given. Most workers are now idle under 5% of the time, but tasks
get only 57 to 71% of a core: calls, tunnels, the compiler and the host take the rest. Why a query cost 9% more in the second pair was not found.
And with 40 analysts the mean wait is 40 over the throughput, so the p99 cannot halve unless queries get cheaper.
**The start is worse:** the first 20 s after a load had a p99 of 9.6 s, against 4.0 s for 0.1 and 5.4 s for the first build. Stand-ins still lack their indexes then.

With late loads, one worker paused for 12 s and another killed, none of 1,851 queries failed, the slowest took 3.9 s, and 20 sampled answers were the same when asked again.

**64 workers on one machine**, at 0.04 with late loads, had only six cores and stayed cold, at 1 to 5 queries a second. The busiest had 1.18, 1.13 and 1.14 in three
runs of 100 s, against a target of 1.1. After a change of traffic it had 1.5 for two minutes and 1.8 in the third, when the run had to be stopped.
Backlogs then counted for less in a query over part of the map. That was changed afterwards, and not measured again.

## What each term of the score buys

`./geoquilt bench placement --scale 0.125 --workers 50`, one run each. These are counts; **the terms were not timed on machines.**

| | busiest / mean | on several workers: reserves | burns | parcels | reserves not held whole | shares copied for a new worker |
|---|--:|--:|--:|--:|--:|--:|
| one Hilbert range a worker | 1.007 | 2.48% | 2.08% | 0.63% | 1.71% | |
| four | 1.017 | 4.95 | 6.28 | 1.35 | 3.19 | |
| R* splits and levelling alone | 1.011 | 4.16 | 6.43 | 1.26 | 0.23 | 1.65 |
| **gain-loss** | 1.014 | 3.81 | 3.82 | 1.28 | 0.20 | 0.90 |
| without ties | 1.006 | 4.57 | 10.40 | 1.47 | 0.28 | 1.21 |
| without load | 1.030 | 3.80 | 4.28 | 1.27 | 0.20 | 1.79 |
| without overlap | 1.017 | 3.80 | 3.65 | 1.32 | 0.21 | 0.84 |
| without spread | 1.015 | 3.81 | 3.69 | 1.29 | 0.21 | 0.80 |
| without both | 1.013 | 3.87 | 3.46 | 1.33 | 0.21 | 0.84 |
| overlap 8 times as strong; spread so | 1.020; 1.016 | 3.87; 3.79 | 4.90; 4.50 | 1.27; 1.25 | 0.22; 0.20 | 0.85; 0.89 |
| without bytes moved | 1.014 | 3.81 | 3.82 | 1.28 | 0.20 | 0.98 |

Ties and load earn their place, and halos do most. Overlap and spread, though now taken for each region, still only trade a few burns for a few parcels.

## Wrong guesses

- That even work would be 1.4 times the throughput. The cores that tasks did not use were mostly not idle.
- That a tile's weight could have a floor of a quarter, to spare the disks. Idle cities then held a phantom load; the floor now applies in full only when rows are copied.
- That a restart moves nothing. After one, a worker had split segments, most likely because a fresh survey of rows, times a high dearness, looked like an imbalance.
  Any imbalance now first tries other readers.
