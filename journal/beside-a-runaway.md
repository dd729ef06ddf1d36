# What queries wait for beside a runaway one

**Problem.** On [96 machines](where-the-time-goes.md#the-same-faults-after-the-mends), one chain took 48 s of one worker, and queries that needed 2 s there waited 40 s beside it.
A fairer rule was built in 952c90da, and [taken back](#why-the-rule-was-taken-back). The eldest query keeps its third.

## Where they wait

Six workers of one thread held Atlas at 0.012, and 40 analysts of one login sent variety's mix for two minutes, beside a chain of burns, reserves and parcels. A patched `FairQueue` noted why each ready task did not run.
The machine's load was over 200. The cells are mean milliseconds of a task, in one run.

| its query's CPU on that worker | tasks | all | on the core | not yet started | started and short | long | held back for memory |
|---|--:|--:|--:|--:|--:|--:|--:|
| under 25 | 4,016 | 255 | 12 | 160 | 80 | 0 | 0 |
| 25 to 100 | 1,116 | 1,400 | 86 | 383 | 915 | 0 | 0 |
| 100 to 400 | 760 | 2,282 | 259 | 365 | 1,442 | 159 | at most 8 |
| 400 to 1,000 | 223 | 9,009 | 753 | 410 | 1,863 | 5,193 | at most 185 |
| 1,000 to 3,000 | 37 | 18,687 | 1,680 | 560 | 1,624 | 13,154 | at most 711 |

Tasks of 2 s took up to 50 s, so this shows the same. They wait for their turn among the long queries. Little of a task's time is left for locks or other workers, and 40 analysts cannot fill a gateway's 64 places.
**Most of that wait is fair sharing.** Each class took 9 to 21 times its time on the core, and a busy worker had about 20 tasks ready. With 40 analysts who never pause, what one query is spared another must wait.

One part is not fair. A third of a user's long time is [reserved for the eldest query](bugs/large-query-starves-under-load.md), which a runaway one keeps for minutes. The rest goes mostly to newcomers, so those in between starve.

## Options

One simulated core ran `FairQueue` for 3,000 s with the 6,152 costs of that run. The runaway query takes 48 s, and begins again when it ends. The cells are seconds with 40 analysts: the p99 of all queries; the median of those of 1 to 3 s; the median of wide ones under the mean cost.

| | without a runaway query | beside one |
|---|---|---|
| **the eldest gets the reserved third** | 10.4; 15.6; 3.7 | 33.9; 164; 1.9 |
| the third evens out the rates of long queries, with less weight for those under 1 s (952c90da) | 10.3; 15.9; 3.7 | 17.8; 40; 3.5 |
| the same, with equal weights | 10.1; 17.0; 3.7 | 13.8; 33; 3.7 |
| it goes to the query with the least CPU for its age | 9.9; 18.5; 3.7 | 11.2; 27; 3.9 |
| the other two thirds go in equal parts | 10.7; 15.3; 3.6 | 50.9; 140; 1.1 |
| long queries get half of the time | 7.8; 8.9; 3.9 | 11.7; 14; 6.2 |
| a query is long three times later | 8.5; 11.6; 3.6 | 10.6; 15; 4.7 |
| a query is long after eight times the geometric mean | 39.0; 41; 0.02 | 70.3; 164; 0.02 |
| a short query's setback grows with the queue | 17.2; 25; 3.0 | 49.0; 193; 0.6 |
| the same, and tasks over 25 ms do not count among the eight half done | 23.7; 34; 1.3 | 60.6; 215; 0.02 |

Equal weights would take most of the third from a large query beside many that are barely long. By age, a query that had run alone for minutes would get almost nothing for an hour.
A larger share or a later threshold costs cheap queries: at 80% load their p99 rose from 3.3 s to 5.5 and 4.8. The last three options help cheap queries, and multiply the p99 of all by 1.4 to 3.8.
So **a cheap wide query still waits for the older short ones** when a worker is never idle. Windows pass them.

## Measured

Two clusters of one worker held scale 0.0025, and ran the old rule and that of 952c90da side by side for 100 s, with 40 analysts and a runaway chain. Each pair is old and new on one seed. Answers were not checked.

| | first seed | second | third |
|---|---|---|---|
| queries answered | 2,357; 2,271 | 2,321; 2,435 | 1,510; 1,549 |
| mean wait of those with 0.4 to 1 s of CPU, s | 34.8; 27.5 | 39.3; 36.0 | 29.9; 26.2 |
| p99 of all, s | 13.4; 12.9 | 16.3; 17.7 | 21.3; 20.1 |

**The gain here is a tenth or a fifth for dear queries, and none for the p99.** So small a map has almost no query over 1 s, and the simulation's larger gain for those is not confirmed. The rule changes nothing while a user has at most one long query.

## Why the rule was taken back

With that rule, the second pass of `faults/short` twice gave up on `spilled_places` after 180 s, before any fault. The machine's load was 170 to 350.
The one record that was kept shows no refusal and no failed task before that. Everything was slow: in each half minute, the median query took 3 to 24 s.
The grouping was among the first queries of the load, and dozens of later ones ran for over 10 s beside it. That is the case for which the third was reserved.

The simulations above had not asked what the eldest loses. Here one simulated core of `FairQueueTest` runs a query of 4 s, beside a loop of light queries and some loops of dearer ones. The cells are its seconds with the eldest's third, and with the shared third.

| loops beside it | of 0.2 s | of 0.5 s | of 1.5 s | of 4 s |
|--:|---|---|---|---|
| 2 | 43; 43 | 40; 42 | 36; 42 | 33; 46 |
| 6 | 40; 46 | 44; 54 | 43; 71 | 43; 103 |
| 12 | 24; 55 | 42; 70 | 46; 112 | 46; 185 |

**The eldest's third bounds its time whatever comes later, and a shared third does not.** That bound is worth more than a gain of a tenth or a fifth, so `FairQueue` is as before.
`FairQueueTest.testLaterLargeQueriesLeaveTheEldestItsThird` holds the bound, and failed with the shared third.

## Wrong guesses, and what remains

The rules for memory were the first suspects, and explain little of the mean. But only one of a user's long tasks goes on inside a call that allocates much, and the chain's calls allocated up to 4 GB. One task of 125 ms waited 11.9 s for that rule, and no other over 4 s.
It stays, since two such calls side by side [can fill the heap](fairness.md#memory).

## A gateway's event loops

A gateway of eight cores had one event loop, which wrote all of a wide query's tasks in turn. A node now has one for every two processors, and at most eight.
A client called 137 servers of another process at once, on the loopback, three times by turns. Its busiest loop took 1.6 to 2.0 ms of CPU for a round with one loop, and 0.5 to 0.6 with four. All loops together took 1.8 to 2.3.
A round's median was 4.4 to 5.4 ms with one and 4.3 to 5.2 with four, at a load of 190. So **no gain in time is shown**, and on the loopback the loop explains only 2 of the 20 ms that were seen on 400 machines. A write to a real network may cost more.
