# Warm starts: stored indexes, replayed traffic, and moves that keep what was derived

**Problem.** Twelve workers answered 32 queries a second in the first 30 s after a bulk load, and 20 to 24 after a growth by a quarter, though a warm worker alone does over 250.
A rolling restart made queries wait 7.4 s. [The manual](../docs/architecture.md#warming-up) has what was built, and [an earlier entry](warm-up.md) the first warm-up.

All figures here are single runs with every node on the same four cores, of a machine with a load average of 35 to 260. Other changes landed between some runs. So trust the bytes and the CPU, and only large differences in waits.

## What the first minute spends

Three workers with a production share each (scale 0.0075) ran 30 queries and 30 loads a second, straight after the load, at 02ea900f.

| a worker's CPU, s | first 30 s | next 30 s |
|---|--:|--:|
| tasks | 13.5 | 6.7 |
| compilers | 7.7 | 3.1 |
| all | 25.6 | 14.5 |

Of the Java samples in the first 25 s, 17% built indexes of shapes, 10% indexes of the feed's points, 13% rollups, 7% key indexes and 5% ordered copies.

**Wrong guess:** that the load had built no indexes. It had built them all, in 18 s. But a semi-join reads an index of another kind, which nobody built ahead.
That kind differs only at a worker's border, so it now shares all its other blocks.

## Storing indexes

| option | |
|---|---|
| inside the segment's file | An index belongs to two segments, of which either may come later. Not built |
| sent with a move | A copy is written anew, so its rows have other numbers. Not built |
| a format with a version | An index also depends on the geometry code, and a fix there could forget the number |
| **files that are named by their segments' contents, and checksummed with the build** | built |

A restart reads 23,076 blocks in 1.5 s, where building them takes 18 s. The price is that an upgrade builds them again. Rollups and ordered copies depend on the queries, and a replay derives them anyway.

## Rehearsing

The old rehearsal ran 192 tasks on a made-up map. It compiled the inner loops, but derived nothing, and left the code that runs once for each task cold.

| first minute after the load | p99 of queries, s | worst | a worker's CPU in the first 30 s | of which compilers | load, s |
|---|--:|--:|--:|--:|--:|
| 02ea900f | 9.1 | 24.4 | 25.6 | 7.7 | 88 |
| semi-join indexes, 1,600 tasks on the made-up map, and 8 s of made-up queries on the real rows (40 s measured) | 2.3 | 9.1 | 21.5 | 6.0 | 124 |
| 44535da0: 192 tasks again, no large self-join, and the faster tasks and loads (40 s measured) | 2.0 | 5.2 | 17.7 | 6.4 | 86 |

These changes were not timed one by one. **More rounds on the made-up map failed:** the load's compiling rose by 8 s, and the queries' fell by under 2, so the rounds are as before.
After a warm-up, 30 s of real traffic still caused 996 optimising compilations and 220 deoptimisations, spread evenly over all packages. The feed's code is not rehearsed at all,
and nor is a gateway after a load. So the first loads of a feed still wait 1 to 4 s, and the first minute's p99 is far above twice the usual.

Real traffic is the only faithful rehearsal, so a worker replays its mirrors' tasks where there are any. The sample is not stored, since it holds users' constants, and a stored task that kills its worker would do so at every start.
**The first replay replayed nothing.** It refused every plan that writes, and nearly every grouped query's task is wrapped in a shuffle's write. It fell back on made-up queries, and only the log's timing showed that.

### The JDK's ahead-of-time cache

Each kind of node was trained on the very traffic that was then measured, which no build could do. Three workers with different options shared one run.

| a worker's CPU, s | to start | first 30 s of the mix | of which C2 |
|---|--:|--:|--:|
| as usual | about 5 | 23.4 | 6.9 |
| with classes and profiles from the cache | 3.5 | 17.9 | 3.4 |
| no speculation (`PerMethodTrapLimit=0`) | 5.1 | 23.8 | 5.1 |

A gateway took 29.3 s with the cache, and 31.8 s in another run without. The caches have 66 to 102 MB, need a training run for every build and JDK, and hold no compiled code in JDK 25.
A quarter at best did not seem worth that. It should be tried again with a JDK whose cache holds code.

## Moves

A taker used to merge a gained shard into its own segments as soon as the table was quiet. That rewrote everything and lost all derived data, on three mirrors at once.
Now large segments for different keys stay apart. Shapes are joined minutes later, since [four pieces cost a task 1.3 times as much](shards-and-feeds.md#shards), and at once on a worker that is not read yet.
Carrying indexes through that merge by renumbering their rows was considered, and not built.

Six workers grew to nine at scale 0.003, under 25 queries and 10 loads a second. The usual p99 was 0.10 to 0.13 s.

| | indexes and made-up queries before the cutover | and the replay, the new merge rule and a throttled export |
|---|--:|--:|
| the growth took, s | 41 | 67 |
| p99 in its first 50 s | 14.1 | 0.38 |
| p99 in 20 s soon after it | 0.31 | 2.0 |
| written by a new worker that holds about 130 MiB | 385 to 657 | 191 to 220 |

The first run's cutover lay within its 50 s. The second's lay between the two measurements, so its first seconds went unseen, and the 2.0 s were not profiled.
A warm-up kept its worker's turn among those that fetch, so a move took longer. [A later entry](after-a-move.md) mends that, and what a move cost its givers.

**The bytes of a repair still miss the target of twice what was held.** These are 32 workers in three zones at scale 0.005, by the kernel's count, which includes scratch files.

| | held, MiB | written by the cutover | and 25 s later |
|---|--:|--:|--:|
| two of 32 drained, one after the other | 172 | 379 | 391 |
| then two of 30 lost | 68 | 257 | 290 |

So merges no longer matter, and the plan does. The second loss dissolves a group, and its two workers held half the mean bytes. The later joining of shapes is not in these counts.

## Restarts

| `rolling-restart-at-peak` | usual queries a second | usual longest wait, s | longest wait | limit |
|---|--:|--:|--:|--:|
| [before](choosing-mirrors.md#cold-workers) | | 1.18 | 7.4 | 5.9 |
| workers replay, `settle` waits for them, and a gateway replays with one thread | 536 | 0.27 | 1.37 | 1.35 |
| with six threads (660 queries in place of 78), and prompt reconnection | 192 | 1.29 | 1.33 | 6.45 |

The last run holds, but other work had inflated its usual wait, and so its limit. On a quiet machine the case is probably marginal.

**A restart of everything misses its target**, which is half the usual rate within 30 s. Eleven JVMs on four cores gave their first answer after 22 s, about 30 of 374 queries a second at 35 s, and 98 after a minute.
Indexes play no part in that. The cores are busy loading classes and compiling throughout.

### Again, with the compiler's options

At af683791 the same eleven JVMs had six cores to themselves, and answered about 900 queries a second after three minutes. Each line is one start of all nodes under the case's clients.
The caches were trained on that very traffic.

| options | first answer, s | queries a second at 10 to 20 s | 20 to 30 s | 30 to 40 s (target: about 450) |
|---|--:|--:|--:|--:|
| as usual | 14.0 | 19 | 104 | 188 |
| ahead-of-time caches with profiles | 9.4 | 77 | 185 | 216 |
| no profiling while C2 is behind (`Tier3DelayOn=1`, and three related flags) | 14.6 | 11 | 83 | 151 |
| C1 alone | 8.8 | 193 | 416 | 434 |

In the usual first 80 s the nodes used 461 s of CPU: C2 134, C1 43, and the main threads and launchers only 23. Much of the rest is code that runs with profiling while it waits for C2.
So the cost is that eleven processes each compile the same code, and not that they load it. **Wrong guess:** that stored profiles would cure it. They only start the same compilations five seconds sooner.
C1 alone comes close, but it stays near that rate, which is half of the warm one. None of these was adopted, and the target is still missed.

`rolling-restart-at-peak` does not hold on those cores either, at fac26341. The usual longest wait was 0.14 s, so the limit was 0.70 s. Restarting workers cost at most 0.6 s.
The third coordinator cost 0.8 s, and the two gateways 0.7 and 0.9 s as they began to listen. A compiler of low priority and one seed of the simulation shared the cores during the workers' restarts.

## A paused leader

ZooKeeper has one limit for a follower's wait for its leader and for a leader's wait for a sync, so lowering it [had failed](bugs/slow-sync-costs-the-quorum.md). A server now sets it by its role.
The longest waits were then 2.8, 2.6 and 6.2 s. In the third, a gateway had probably chosen the paused server for its next attempt, which takes 3.3 s. A client now knocks first.
A gateway also cuts short the client's random pause of up to a second, by interrupting it. With both changes, five pauses cost 2.0 to 2.5 s.

Losing a zone, with two of six workers and a coordinator, failed no statement in 110 s. The longest wait was 0.2 s, and nothing was rebuilt.
