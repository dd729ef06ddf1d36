# Where the time goes in the main job

**Questions for many machines.** One machine cannot hold more than a dozen production shares, and shows neither fan-out nor machines of unequal speed.

1. Do measured moves, routing by milliseconds and the overload rules let 96 workers carry Peak, where release 0.4 answered 76 of 200 queries a second?
2. In a typical query and in the slowest 1%, when have half, 90% and all of the tasks been answered, and what was the last one waiting for?
3. Why does a small load take 0.2 s there, and 0.06 on one machine?
4. What gives way first beyond Peak: with 600 queries offered, and with joins that nobody tuned for?
5. Which of these answers change at the full size of 400 workers?

## Method

Gateways record each task, query and epoch for the JDK's Flight Recorder, and `geoquilt bench timeline` reads those files:

    jcmd PID JFR.start name=t settings=none +org.geoquilt.Attempt#enabled=true +org.geoquilt.Query#enabled=true +org.geoquilt.Epoch#enabled=true
    jcmd PID JFR.dump name=t filename=gateway-1.jfr
    ./geoquilt bench timeline --from SECONDS --to SECONDS gateway-*.jfr

A *typical* query is the mean of those between the 40th and 60th percentile. A task's time is split into transit (the network and both event loops), queued (until its first turn), CPU, and stalled (later turns, collections, disk, and tasks that it delegated).
Each machine's `/proc` was read every ten seconds, and every twelfth worker was profiled.

The machines are virtual and shared. A worker has one core and 4 GiB, and the workers lie in three zones, each with a coordinator of two cores. Four gateways and the client have eight cores each.
A round trip takes at least 2 ms, and passes tunnels that use the nodes' own cores. The host took 4% of the median machine, 20% of the slowest tenth, and 70% of the worst. Every figure is one run.

**The limit.** A warm worker with a production share spends 2 ms on a query of the mix, and 5 on the dearest kinds. A wide query so needs 4 ms at its gateway, 5 in transit, and 6 on the mirror that reads its region: 15 ms, or 25 for the dearest.
At 200 queries a second the tasks take 40% of each core, of which these machines leave about 60% to tasks. With three mirrors to choose from, the last of 32 or 133 regions should then wait for about three tasks more. That gives about 60 ms for the slowest 1%.
A small load needs two round trips and two syncs, about 10 ms here.

## The first run on 96 workers

It ran a9f75ac6 at scale 0.24 with seed 71453, for 29 minutes and 68 core-hours. Peak began 33 s after the bulk load, and ran at its full rates for ten minutes.

**Peak collapsed in its first seconds, and stayed so.** It answered 25 of 200 queries a second, where release 0.4 had answered 76 in runs of a minute, on other machines and another seed.
No request failed, and none of 132,326 writes was lost, doubled, torn or unseen. **No answer was checked:** the check of the samples did not end before the machines were given back.

| ms, at the gateway | limit | first task sent | half answered | 90% | last | a task up to the 90%: transit, queued, CPU, stalled | the last task: the same |
|---|--:|--:|--:|--:|--:|---|---|
| `viewport`, typical | 10 | 2 | 22 | 24 | 24 | 5, 2, 8, 6 | |
| `viewport`, slowest 1% | 30 | 108 | 804 | 817 | 817 | | 59, 102, 25, 462 |
| `recolonisation`, typical | 15 | 12,943 | 13,006 | 13,397 | 19,436 | 6, 12, 14, 57 | 21, 5,296, 20, 1,083 |
| `reburns`, typical | 25 | 13,146 | 13,358 | 14,329 | 23,772 | 6, 8, 26, 243 | 11, 5,616, 54, 4,423 |
| `reburns`, slowest 1% | 60 | 12,956 | 13,295 | 16,995 | 78,283 | 5, 96, 42, 814 | 9, 753, 214, 64,351 |
| a correction's lookup, typical | 10 | 1 | 11 | 36 | 116 | 6, 2, 1, 2 | 35, 54, 2, 24 |

The client's waits were longer still, since all its 400 connections hung on wide queries, and windows queued behind them. The feed's p99 was 0.6 to 15 s, the corrections' 1.1 to 2.4 s, and the late loads' 1.4 to 3.1 s.

| an epoch, ms | waiting for the one before | half of the workers replied | 90% | two of every three | the catalog |
|---|--:|--:|--:|--:|--:|
| median | 51 | 13 | 34 | 57 | 19 |
| slowest 1% | 286 | 98 | 163 | 256 | 234 |

| % of a core, over the ten minutes | Java | tunnels and other programs | taken by the host | idle | disk busy |
|---|--:|--:|--:|--:|--:|
| the idlest 90% of the workers | 42 | 15 | 8 | 35 | 2 |
| the busiest | 53 | 26 | 19 | 2 | 2 |

**Why the last were last.** It was more work, and then waiting for others; no machine failed.

1. One group of mirrors was last in most slow queries, and had no idle time. Its tasks' CPU time read only 0.27 to 0.44 of a core, since messages took the rest, so the balancer underrated it.
2. Every load of burns spoiled the rims. A task of a chain of shapes then sent 7 remote probes, and 25 to 34 in the hot group, each of which queued at a neighbour. The mending of the rims competed with those probes.
3. The data aged. Late loads, merges and moves left six large segments of sightings and twenty of burns on a worker. With no write running, `land_use` cost a task 29 ms in place of 0.65, since a ninth of its rows had no rollup, and `reburns` 19 in place of 5.
4. The two moves took 165 and 195 s, copied 4% and 9% of the rows, and left more such segments. Another group was the hottest afterwards.
5. In the first minute, dozens of tasks each scanned all rows for the same missing rollup.

| afterwards, on the aged cluster | queries a second | p99, s |
|---|--:|--:|
| 200 offered, without any write | 37 | unanswered |
| 40 analysts and late loads (release 0.4, fresh: 216 and 0.88) | 75 | 3.1 |
| 40 analysts with joins that nobody tuned for (release 0.4: 7.9 and 19) | 4.5 | 56 |

So more load still gave fewer answers. The bulk load took 464 s, of which 190 were spent waiting for one gateway whose host took half of its cores.

**Wrong guesses.** We had expected one hot region, and had built moves for it. Every earlier run had lasted a minute at most, so nobody had seen what ten minutes of writes do to a worker. A trial on one worker must now age it first.

## The second run on 96 workers

**Question.** Rims now follow every change, rollups are kept by large segments, overload waits at the gateway, and an epoch makes fewer round trips. Does that end the collapse on the same data, and what is the bottleneck then?

It ran adb9e261 on the same data and on new machines, whose hosts took less, for 23 minutes and 54 core-hours. The bulk load took 322 s. Peak ran for seven minutes, and moves were switched off in the fifth to see what they did.

**It answered 133 of 200 queries a second,** so a queue grew at the clients, and every target for queries was missed. No request failed, and none of 91,983 writes was lost, doubled, torn or unseen. One answer of each of the ten kinds equals the independent reference's.

| ms, at the gateway | limit | first task sent | half answered | 90% | last | a task up to the 90%: transit, queued, CPU, stalled | the last task: the same |
|---|--:|--:|--:|--:|--:|---|---|
| `viewport`, typical | 10 | 1 | 13 | 14 | 14 | 4, 1, 5, 3 | |
| `viewport`, slowest 1% | 30 | 18 | 173 | 236 | 236 | | 19, 57, 16, 116 |
| `recolonisation`, typical | 15 | 3,102 | 3,147 | 3,343 | 3,882 | 5, 12, 8, 37 | 9, 462, 16, 260 |
| `reburns`, typical | 25 | 2,957 | 3,034 | 3,285 | 3,943 | 4, 12, 25, 54 | 6, 504, 52, 381 |
| `reburns`, slowest 1% | 60 | 6,424 | 8,782 | 11,843 | 19,828 | 5, 1,179, 57, 1,337 | 21, 3,997, 246, 8,319 |
| a correction's lookup, typical | 10 | 1 | 7 | 15 | 33 | 4, 1, 1, 1 | 13, 11, 3, 7 |

| an epoch, ms | waiting for its turn, which comes every 55 | half of the workers replied | 90% | two of every three | the catalog |
|---|--:|--:|--:|--:|--:|
| median | 52 | 10 | 17 | 21 | 11 |
| slowest 1% | 93 | 43 | 50 | 79 | 50 |

The feed's median was 0.11 s. Its p99 was 0.21 to 0.61 s in five minutes, and 2.0 and 7.6 s in two. No epoch was slow in those two, while the client's machine was in its kernel, growing its heap. So that was probably the client.

The idlest 90% of the workers spent 52% of their core in Java and 10% in tunnels and other programs, lost 3% to the host, and were idle for 36%. The busiest was idle for 23%.

**Why the last were last.** No group is hot for long any more. In any 15 s some group is full, and it is another one each time.

1. The feed makes a query 60% dearer: about 300 ms of the workers' CPU, against 188 for 40 analysts without it. Merges and new burns have all three mirrors of a region rebuild rollups and join indexes at once.
2. Admission then shrank to the pace of whichever group was slowest, which is the 3 s before the first task.
3. Moves involved 81 of the 96 workers, and their takers' warm-up made those the next hot groups. Without moves the aged cluster answered 115, so they were not the main cause.
4. The compilers took a quarter of the workers' CPU in the first two minutes. Later, tracing for the balancer took 4%, mostly reading keys from disk, and corrections 10%, partly rebuilding their index.
5. Some worker made a full collection of 0.3 to 0.4 s every few seconds.

On the aged cluster, 40 analysts got 206 queries a second with a p99 of 1.2 s. With joins that nobody tuned for they got 5.7 and 37 s, in a first run of 30 s of which the compilers took 29%.

## The run on 400 workers

**Question.** The feed is a quarter as dense on each of 400 workers, but a wide query waits for the last of 133 regions, and a gateway sends four times the tasks. Which of these decides at the full size?

It ran 439bb066 at scale 1 with seed 38219. That build also has slower triggers for moves, 64 places at each gateway, and a low priority for the optimizing compiler. The coordinators had four cores, and twelve more machines helped with the bulk load.
Peak began 59 s after that load, and ran at its full rates for ten minutes. In the second half, a few workers were profiled while they were full.

**It answered 122 of 200 queries a second, and missed every target.** A build before release 0.3 had answered 76 in one minute. The limit is 200, with 60 ms for the slowest 1%; the clients' queue grew to minutes.
No request failed, and none of 131,672 writes was lost, doubled, torn or unseen. One answer of each of the ten kinds equals the independent reference's.

| ms, at one gateway | limit | first task sent | half answered | 90% | last | a task up to the 90%: transit, queued, CPU, stalled | the last task: the same |
|---|--:|--:|--:|--:|--:|---|---|
| `viewport`, typical | 10 | 2 | 16 | 17 | 17 | 7, 1, 4, 2 | |
| `viewport`, slowest 1% | 30 | 22 | 188 | 270 | 287 | | 144, 26, 25, 62 |
| `recolonisation`, typical | 15 | 973 | 1,027 | 1,203 | 3,369 | 27, 24, 6, 7 | 27, 2,013, 12, 311 |
| `reburns`, typical | 25 | 1,286 | 1,360 | 1,595 | 4,008 | 24, 29, 15, 21 | 27, 1,819, 55, 723 |
| all wide queries, slowest 1% | 60 | 3,414 | 7,287 | 11,261 | 27,298 | 29, 1,040, 20, 895 | 29, 5,151, 82, 9,044 |
| a correction's lookup, typical | 10 | 3 | 26 | 32 | 64 | 19, 1, 1, 1 | 33, 16, 2, 9 |

| an epoch, ms | waiting for its turn | half of the workers replied | 90% | two of every three | the catalog |
|---|--:|--:|--:|--:|--:|
| median | 53 | 28 | 35 | 51 | 24 |
| slowest 1% | 159 | 73 | 85 | 127 | 82 |

| the bulk load, s | half of its 16 machines had written | 90% | the last | published |
|---|--:|--:|--:|--:|
| | 237 | 297 | 331 | 397 |

| % of a core, over the ten minutes | Java | tunnels and other programs | taken by the host | idle | disk busy |
|---|--:|--:|--:|--:|--:|
| the idlest 90% of the workers | 40 | 12 | 3 | 46 | 2 |
| the busiest group | 67 | 19 | 10 | 3 | 2 |

| p99 of each minute at the client, s | best minute | worst | target |
|---|--:|--:|--:|
| the feed | 0.97 | 4.8 | 0.25 |
| corrections | 1.2 | 2.2 | 1 |
| the slowest late load | 5.6 | 7.5 | 3 |

**It is the tail.** Nine tenths of a typical wide query's tasks are back 0.2 to 0.3 s after they were sent, and the last takes 2 s more, nearly all of it queued on one group. The gateways' queue is a consequence.

1. One group of 133 was last in 77% of the slowest twentieth, and was idle for 3% of the ten minutes. Its tasks took two to four times the usual CPU, so that is more work, and not slow machines.
   Two profiles of one of its mirrors show subjoins run afresh (19%), searches across borders (9%), and up to 30% for building join indexes. We guessed that half of the feed lands there, but the feed has no hot spot: each such load has a place of its own.
2. Four moves of at most 1% of the rows took 74 to 105 s each, and did not cool it. Its own warm-ups after moves took up to 50 s. A move is slower than the overload that it answers.
3. A usual task costs 5 to 15 ms, where a lone warm worker spends 1 to 5 on the same rows. A typical wide query so costs 1.1 s of the workers' CPU, against a budget of 0.5 s for the mix.
4. Transit is 20 ms for a wide query's task, against 4 on 96 workers, since a gateway sends 137 at once. An epoch's 400 calls take 28 ms for the same reason.
5. Workers made about 37 full collections a minute, of 0.7 s on the busiest.

**The feed's waits are not explained.** An epoch took about 0.15 s with its turn, and none took over 2 s. Yet single loads waited 12, 17 and 35 s, and the median was 1.6 to 2.0 s in the first two minutes.
The 64 writers can carry only 200 loads a second while each takes under 0.32 s, so a small delay makes a queue at the client. That does not explain the single long waits. Nothing records a load's time before it reaches the committer.

Afterwards, 40 analysts without the feed got 159 queries a second, with a p99 of 1.7 s. A query cost the workers 697 ms, and the busiest had 2.1 times the mean. A late load took 5.4 s, of which 1.8 came after its last row.
A run of 30 s with joins that nobody tuned for had not ended after 100 s. The machines were held for about 29 minutes and 260 core-hours.

## Faults on 96 workers

**Questions.** One machine cannot cut off 32 workers, a gateway and a coordinator at once while the rest have cores of their own.

1. With gateways in the zones and the full feed, how long does each class of request wait when a worker is destroyed and rebuilt, the committer is cut off, a zone is cut off and returns, and a zone loses power?
2. At half of Peak's queries nothing should queue. What makes the slowest 1% slow then, and on which step does a slow small load wait?

It ran 3ff2fc71, which differs little from the build that ran on 400, at scale 0.24 with seed 52917, for 26 minutes and 61 core-hours. Two gateways lay in one zone, and one in each of the others. The bulk load took about 240 s.
Peak ran for four minutes with 100 queries a second, for 75 s with 200, and then for 450 s with 200 under the faults. None of 168,980 writes was lost, doubled, torn or unseen. One answer of each kind from the faults equals the independent reference's.

**It answered all 200 queries a second,** where the second run had answered 133. A task of `recolonisation` took 5 ms in place of 8, and one of `reburns` 12 in place of 25.
The bulk load, whose code was nearly the same, took three quarters of the time, so these machines were probably faster. The seed and some triggers differ too, and the first minutes had half the rate. So this does not say what the code gained.

| ms, at one gateway, without a fault | limit | half answered | 90% | last | a task up to the 90%: transit, queued, CPU, stalled | the last task: the same |
|---|--:|--:|--:|--:|---|---|
| `viewport`, typical | 10 | 11 | 11 | 11 | 4, 0, 3, 1 | |
| `viewport`, slowest 1% | 30 | 57 | 64 | 64 | | 15, 16, 13, 15 |
| wide queries, typical | 15 | 27 | 43 | 69 | 6, 3, 5, 2 | 9, 26, 8, 13 |
| wide queries, slowest 1% | 60 | 59 | 159 | 533 | 8, 19, 15, 16 | 9, 146, 57, 279 |

The idlest 90% of the workers spent 45% of their core in Java and 6% in tunnels and other programs, lost 3% to the host, and were idle for 45%. The busiest was idle for 25%, and none was last in over 4% of the queries.

**Why the last were last.** In the slowest wide queries, one task did seven times the usual work, and shared its core meanwhile. At the client, `viewport` and the feed missed their targets in bursts, with a p99 of 0.09 to 0.28 s and 0.29 to 0.46 s.
The two worst bursts came while a host took half of one gateway's cores. That gateway's statements then spent 1.2 to 1.5 s on getting a snapshot, and under 0.3 s at the committer.

| longest wait, s | `viewport` | other queries | feed | corrections | who was last |
|---|--:|--:|--:|--:|---|
| allowed | 5 | 5 | 5 | 5 | |
| no fault | 0.25 | 0.7 | 0.8 | 0.7 | |
| the committer is cut off for 30 s † | 0.6 | 1.1 | 1.4 | 1.1 | |
| a worker is destroyed | 0.6 | 1.4 | 0.9 | 1.0 | |
| it is rebuilt | 0.5 | **6.1** | 1.0 | 1.9 | its two mirrors, in 84% of the queries |
| a zone is cut off for 40 s † | **6.0** | **16.4** | 2.4 | 0.8 | the one warm mirror of that group, in 81% |
| the cut heals | 4.2 | **7.0** | 3.3 | 3.5 | the returning gateway deposed a healthy committer, by a verdict that was 33 s old |
| a zone loses power † | 0.3 | 2.5 | 0.8 | 0.6 | |
| it starts again | 0.4 | **5.0** | 1.6 | 1.2 | a few groups, for the remaining 85 s |

† These leave out the fault's first five seconds. The client [had no failover yet](peak-under-faults.md), so 152 requests failed with their gateway, and others waited for it for up to 61 s.

Only the minute of the destroyed worker came near twice the targets. So a lost mirror is cheap, and **a cold or catching-up one is dear**: it helps late, and costs its mirrors more than its absence did.
Afterwards, 40 analysts with joins that nobody tuned for got 15.8 queries a second, with a p99 of 13.9 s. A typical wide one cost 3.5 s of CPU, and its last task three times the usual.

## The same faults after the mends

**Questions.** Rollups now follow shapes, a pin takes one round trip, workers make no full collections, a returning worker is spared, and the client fails over.

1. Does Peak hold from its first second after the bulk load, and in later minutes?
2. What do the same four faults cost now?
3. How many queries are answered when 600 are offered?

It ran f106e239 on new machines with seed 84631, for 27 minutes and 63 core-hours. The bulk load took 276 s. Peak began 71 s later and ran for five minutes at its full rates, and then for 440 s under the faults.
No request failed, and none of 162,408 writes was lost, doubled, torn or unseen. Twenty answers equal the independent reference's.

**Minutes three to five met every target, and the first 35 s missed by far.** Five minutes are not the ten that Peak asks for, and these machines may again be among the faster ones.

| p99 at the client, s | target | minute 1 | 2 | 3 | 4 | 5 |
|---|--:|--:|--:|--:|--:|--:|
| `viewport` | 0.1 | **7.1** | **0.107** | 0.086 | 0.066 | 0.067 |
| the other queries | 1 | **12.3** | 0.45 | 0.38 | 0.36 | 0.33 |
| the feed | 0.25 | 0.34 | 0.23 | 0.18 | 0.19 | 0.15 |
| corrections | 1 | 0.57 | 0.30 | 0.27 | 0.28 | 0.24 |
| the slowest late load | 3 | 0.8 | 0.7 | 0.8 | 0.8 | 0.9 |

| ms, at one gateway | limit | first task sent | half answered | 90% | last | a task up to the 90%: transit, queued, CPU, stalled | the last task: the same |
|---|--:|--:|--:|--:|--:|---|---|
| `viewport`, minutes 3 to 5, typical | 10 | 1 | 8 | 9 | 9 | 3, 0, 3, 1 | |
| the slowest 1% | 30 | 1 | 30 | 73 | 73 | | 15, 18, 5, 34 |
| wide queries then, typical | 15 | 1 | 17 | 27 | 48 | 3, 2, 4, 2 | 9, 14, 6, 12 |
| the slowest 1% | 60 | 1 | 75 | 163 | 445 | 4, 18, 13, 17 | 15, 113, 56, 153 |
| wide queries in the first 35 s, typical | 15 | 682 | 729 | 836 | 1,944 | 5, 24, 5, 8 | 7, 1,105, 8, 120 |
| the slowest 1% | 60 | 1,571 | 4,492 | 7,375 | 11,128 | 6, 1,787, 44, 1,148 | 17, 3,556, 80, 5,543 |

In minutes three to five, the idlest 90% of the workers spent 38% of their core in Java and 9% in tunnels and other programs, lost 2% to the host, and were idle for 52%. The busiest was idle for 30%, so it worked 1.4 times the mean, where the target is 1.25.
A typical wide query cost 135 ms of CPU, against 170 in the last run; `reburns` cost 205 against 493. A load took 77 ms, of which 8 were its snapshots (19 before) and 52 its wait for the next epoch.

**Why the last were last.** In the steady minutes no worker was last in over 5% of the queries. The slowest had a task with fifteen times the usual work, or one that queued behind such a task.
In the first 35 s, the slowest queries' tasks each sent six remote probes, since no rim existed yet, and the compilers took 17% of every core. The backlog then filled all connections, so windows waited at the client.

| longest wait, s | `viewport` | other queries | feed | corrections | that minute's p99, where it is over twice the target |
|---|--:|--:|--:|--:|---|
| the committer is cut off for 30 s | 2.0 | 2.5 | 2.2 | 1.7 | the feed 0.72 |
| a worker is destroyed | 0.3 | 1.1 | 1.0 | 0.6 | the feed 0.71, while the host took 38% of the new committer's cores |
| it is rebuilt | 0.3 | 1.0 | 0.5 | 0.5 | |
| a zone is cut off for 40 s | 1.8 | 2.9 | 2.3 | 2.2 | `viewport` 1.02, the feed 1.46 |
| the cut heals | 0.3 | 1.6 | 0.5 | 0.5 | |
| a zone loses power | 1.8 | 3.2 | 1.9 | 2.0 | `viewport` 0.98, the feed 1.41 |
| it starts again | 0.5 | 4.1 | 0.7 | 1.1 | the other queries 2.5 |

**No wait was over 5 s,** where the last run had 16. But five of eight minutes missed twice some target. Three of those lost a gateway, whose clients wait 1.5 s before they leave it; 426 requests were sent again.
The zone was cut off 95 to 115 s after the rebuilt worker's start, and 70 to 90 s after it in the last run, so part of that gain may be luck.
The returning zone was given [huge pages](aged-workers.md), which later builds use by default. Its workers had 2.1 GB in such pages where one was looked at, and none ran out of memory. Their gain was not measured.

**With 600 queries offered** for 30 s and a `queue_timeout` of 1 s, it answered 395 a second and refused 47% of the wide ones. No window was refused, and their p99 was 0.25 s. The best rate was not measured, so the 90% cannot be judged.

**Joins that nobody tuned for missed by far,** on a new seed. A run of 45 s with 40 analysts had not ended after 100 s, and the p99 of its 805 queries was 34 s at the gateway.
One chain of burns near reserves with parcels had taken 614 s of CPU, 48 of them on one worker. Queries of 2 s on their busiest worker waited 40 s beside it.

## Ten minutes on 96 workers

**Questions.** The last run lasted five minutes, and the first one showed that a cluster ages. One machine holds neither 96 production shares nor their fan-out.

1. Do minutes six to ten meet the targets too, and does any write wait for seconds around a move?
2. What is the best rate, and how much of it is left with 600 queries offered?
3. What do 40 analysts get, and how long does it take to save a join?

It ran d69aadaf, whose code is nearly the last run's, with seed 73833, for 33 minutes and 79 core-hours. The hosts were busier: they took 6% of the mean worker, up to a quarter of a gateway, and up to a third of a coordinator.
The bulk load took 320 s. Peak began 54 s later. No request failed but those refused on purpose, and none of 204,502 writes was lost, doubled, torn or unseen. One answer of each of the ten kinds equals the independent reference's.

**No minute met every target, so the last run was a lucky one.** The first two minutes missed by far, and the tenth ended with 1,115 queries unanswered.

| p99 at the client, s | target | minute 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| a move ran or had just ended | | | yes | yes | yes | yes | | | | | yes |
| `viewport` | 0.1 | 20 | 8.8 | 2.3 | 0.93 | 2.6 | 0.37 | 0.25 | 0.16 | 0.11 | unanswered |
| the other queries | 1 | 27 | 12 | 5.9 | 4.6 | 5.7 | 0.89 | 1.3 | 0.71 | 0.60 | unanswered |
| the feed | 0.25 | 5.0 | 10 | 1.1 | 0.40 | 0.53 | 0.62 | 1.3 | 0.57 | 0.32 | 0.27 |
| corrections | 1 | 1.3 | 1.2 | 0.68 | 0.50 | 0.54 | 0.76 | 0.80 | 0.55 | 0.41 | 0.58 |
| the slowest late load | 3 | 1.6 | 2.2 | 1.5 | 2.3 | 1.8 | 1.2 | 1.0 | 1.1 | 1.0 | 1.0 |

| ms, at one gateway | limit | first task sent | half answered | 90% | last | a task up to the 90%: transit, queued, CPU, stalled | the last task: the same |
|---|--:|--:|--:|--:|--:|---|---|
| `viewport`, minutes 6 to 9, typical | 10 | 2 | 10 | 11 | 11 | 4, 0, 3, 1 | |
| the slowest 1% | 30 | 2 | 53 | 74 | 74 | | 18, 13, 9, 33 |
| wide queries then, typical | 15 | 2 | 28 | 46 | 85 | 5, 3, 4, 3 | 12, 33, 7, 18 |
| the slowest 1% | 60 | 3 | 38 | 100 | 1,124 | 7, 10, 7, 8 | 13, 623, 36, 350 |
| wide queries in minutes 3 to 5, the slowest 1% | 60 | 2,299 | 2,336 | 2,434 | 5,127 | 10, 13, 6, 7 | 9, 1,714, 25, 433 |

In minutes three to nine, the idlest 90% of the workers spent 42% of their core in Java and 10% in tunnels and other programs, lost 5% to the host, and were idle for 44%. The busiest was idle for 22%.

**Why the last were last.** All the long waits after the first minute came with a move, although no move took over 2% of the rows. After each cutover, the givers or their neighbours were full for 15 to 50 s.
We first blamed the copying too, since a move began within seconds of each collapse. But a profile of such a giver shows a large merge and the rebuilding of its join indexes and rollups, and that group had been a taker two minutes before.
So it looks like a chain: a move leaves segments, their merge heats the takers, and the balancer answers that passing heat with another move. Two more runs on the aged cluster tried that, one after the other:

| | answered a second | the longest wait, s | each minute's p99 of wide queries, s |
|---|--:|--:|---|
| two minutes with moves, of which one had just ended and one began | 174 | unanswered | 16, unanswered |
| three minutes after `follow_work('off')` | 199 | 4.3 | 2.8, 1.2, 1.1 |

No write waited for seconds at a gateway. The feed's 10 s were a queue at the client, whose 64 writers fall behind once a load takes 0.32 s. An epoch spent 28 ms on the replicas and 19 in the catalog, at the median.

| afterwards, without moves | answered a second | p99, s | target |
|---|--:|--:|---|
| 40 analysts, without writes, for 30 s | 314 | 0.61 | 400 and 0.3; release 0.4 had 216 and 0.88 |
| 150 analysts, for 25 s | 386 | 1.2 | |
| 600 offered beside the feed, with a `queue_timeout` of 1 s | 304 | | 90% of the best rate, which was not measured beside the feed |

The bulk load had probably been [published unmerged](bugs/published-unmerged.md), which would explain the first two minutes.
`save_a_join` stored 1.01 billion rows in 129 s.

## The release on 400 workers

**Questions.** On 96 workers a wide query has a quarter of the tasks, and a late load is not sent in parts. The last run on 400 answered 122 queries a second.

1. Do the cheaper queries carry 200 a second at the full size, now that rims are copied after the load and passing heat starts no move?
2. Are the small loads' waits of 12 to 35 s gone, and do late loads meet their 3 s?

The machines were held for about 46 minutes and 420 core-hours, for two attempts. Some lacked AVX-512, so they were older than in other runs.

**The first attempt collapsed, and was stopped after 442 s.** It ran bcdae11f with seed 34173, and Peak began 79 s after a bulk load of 359 s. Under 1,000 of about 88,000 queries were answered, some after 390 s. Neither writes nor answers were checked.
The load had been [published while workers still merged it](bugs/published-unmerged.md), and 160 of them were then full for minutes. The feed kept its 200 loads a second, at 0.19 s for a typical one and 0.8 s for the slowest 1%, at the gateways.

**The second attempt** ran 5351464a, which waits for those merges, on emptied machines with seed 70155. Peak began 65 s after the bulk load, and ran for ten minutes.

| the bulk load, s | tiles placed | all machines had written | half of the workers had merged | 90% | the last | published |
|---|--:|--:|--:|--:|--:|--:|
| | 91 | 321 | about 435 | 483 | 553 | 580 |

**It answered 150 of 200 queries a second and 47 of 200 loads, and missed every target.** No request failed, 127,406 stayed unanswered, and none of 33,658 writes was lost, doubled, torn or unseen. Ten answers were saved, and their check had not ended when this was written.
In the first minute, the p99 was 27 s for `viewport`, 31 s for the other queries, 4.4 s for the feed and 7.5 s for late loads. Afterwards the queues at the client grew without bound.

| ms, at one gateway | limit | first task sent | half answered | 90% | last | a task up to the 90%: transit, queued, CPU, stalled | the last task: the same |
|---|--:|--:|--:|--:|--:|---|---|
| `viewport`, typical | 10 | 2 | 33 | 34 | 34 | 24, 1, 4, 3 | |
| the slowest 1% | 30 | 21 | 229 | 256 | 256 | | 160, 20, 9, 46 |
| wide queries, typical | 15 | 7 | 95 | 138 | 435 | 40, 11, 4, 3 | 46, 260, 7, 77 |
| the slowest 1% | 60 | 2,135 | 3,298 | 4,065 | 7,797 | 38, 319, 10, 142 | 32, 1,654, 22, 1,184 |

From the second minute on, the idlest 90% of the workers spent 24% of their core in Java and 7% in tunnels and other programs, lost 2% to the host, and were idle for 69%. The busiest was idle for 51%, and each gateway for over 70%. No move began.

**Why the last were last.**

1. The first 25 s or so were cold, and left a backlog. At 55 to 85 s one gateway answered 68 queries a second, which would be 270 for all four, and one group of mirrors was last in two thirds of them.
2. Then **the client stalled, so the later minutes measure it more than the cluster.** Its process used 3 cores from the second minute on, against 0.4 on 96 workers. The slowest loads spent 19 to 35 s at their gateways waiting for the client's next message, and under 0.7 s at the committer.
   We guess that its heap of 14 GiB is too small at this scale, but it was not profiled. The last run's unexplained waits of 12 to 35 s may have had this cause too.
3. The cluster would still have missed. A task's transit took 24 to 40 ms, though gateways now have more event loops. An epoch spent 61 ms on its 400 calls and 32 in the catalog, so a typical load took 0.25 s, which is the target for the slowest 1%.

Afterwards, 40 analysts without writes got 253 queries a second with a p99 of 0.96 s, in 30 s during which their client's collector paused for 3.7 s. The last run had 159 and 1.7 s. A query cost the workers 347 ms, against 697 then and a budget of 500.

## What stands in the way

| | the measurement | what to try |
|---|---|---|
| Peak's client at scale 1 | loads that wait 35 s for it, beside idle workers | Profile it, give it more heap, and split it over machines, before anything else is measured there |
| The first 25 s after a bulk load | a p99 of 31 s on 400 workers | Build rollups once for three mirrors, and count a load as done only when they are warm |
| Fan-out on 400 workers | 40 ms of transit, and 93 ms for an epoch | Send an epoch only to the workers whose rows it has, and find where the transit goes |
| Moves | waits of 6 to over 10 s around each, on 96 workers | They are now rare, but as dear as before. Read-only copies were not built |
| An unmerged table under queries | a collapse of over seven minutes | Give a large merge the core before the queries that it would make cheap |
| A zone's return | a p99 of 2.5 s for over a minute | Compiling takes a third of a returning worker's core; give it real tasks sooner |
| Other joins | 15.8 queries a second on 96 workers, against 40 | Run it again, now that chains are totalled first, and give joins by distance an index |
