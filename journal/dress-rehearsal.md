# Rehearsing with SQL on a miniature cluster

**Problem.** At f2506047 the first minute of Peak had a p99 of 9 to 11 s, and 0.6 s after 45 s of the real mix. The [old warm-up](warm-up.md) ran eight hand-built plans, on workers alone, during a user's load.
It touched no load, epoch, tombstone, border, session or dispatcher, and each rewrite of the joins could leave it behind unnoticed. Running it for longer gained little.

**A cold gateway is as bad as a cold worker.** In the runs below, f2506047's worker was busy for 35% of the time, while its gateway had no idle time and its feed stood still.

## Options

| | |
|---|---|
| more hand-built plans | They cannot reach the gateway's code or the commit, and they break with each change to `plan`. Not built |
| made-up tables in the real cluster | Each node would compile only its own code. But it would take versions, history, labels and audit records, and could not run before there is a cluster. Not built |
| made-up SQL on the real tables | This has the truest profiles, but there are no tables until the load is acknowledged, and it cannot write. `LikelyQueries` does this for a few seconds, and stays |
| **a whole cluster in the node's process, and a client** | built: `DressRehearsal`, `MiniatureCluster`, `PracticeWorkload` and `queries.sql` |

The miniature has six workers, so that there is a border, and a gateway and a controller. Its catalog is a `MemoryStore`. An embedded ZooKeeper would have needed four ports, and takes its TLS settings from properties of the whole process.
It knows only `Worker.serve`, `Gateway.serve` and SQL, so it follows the engine. `DressRehearsalTest` fails if one of its statements does. A round has 20 queries, six loads and two corrections, and there are 30 rounds.

## What it gains

One worker and one gateway had a core each, with Atlas at 0.0025. They were restarted on loaded data, left until their warm-up had ended, and then offered 50 queries and 10 loads a second for 30 s.
These are single runs on a heavily shared machine, about half as fast as a quiet one. Answers were not checked. The rehearsal had 25 rounds and 40,000 points.

| | queries a second | p99, s: `viewport` | other queries | feed | CPU before the traffic, s: worker; gateway |
|---|--:|--:|--:|--:|--:|
| f2506047 | 14 | unanswered | unanswered | unanswered | 36; 23 |
| the rehearsal | 48 | 0.68 | 1.7 | 5.4 | 88; 88 |
| and the [ahead-of-time cache](ahead-of-time-cache.md), trained for 60 rounds | 51 | 0.23 | 1.5 | 0.47 | 94; 88 |

At twice those rates, f2506047 answered 23 a second and the rehearsal 63, and both were swamped.

In the last row's 30 s the worker still made 448 optimising compilations and 155 deoptimisations, against 996 and 220 [after the old warm-up](warm-starts.md#rehearsing) under other traffic. Its compilers took 4.2 s, mostly for pre-aggregation and postings.
Those need segments of 16,384 rows and more, so the points were then raised to 100,000. Hardly any of the gateway's classes was new to its compiler, except those of ZooKeeper's client and of logging in. Each round now logs in.

The finished rehearsal, with the cache of `geoquilt prepare`, was then timed in the same way, twice by turns with new traffic. Three answers of each run and all writes were checked.

| | p99, s: `viewport` | other queries | feed | correction |
|---|--:|--:|--:|--:|
| f2506047 | 10.8, 12.9 | 12.0, 15.4 | 25.8, 29.2 | 24.3, 28.7 |
| now | 0.14, 0.20 | 0.95, 0.86 | 0.52, 0.80 | 0.73, 0.72 |

### Straight after a bulk load, the target is still missed

This is `bench/peak`'s first phase, with three one-core workers at a share of 0.0015, five more cores for all else, and 150 queries a second. The four clusters ran side by side on a quiet machine of 32 cores.
Each figure is one run, with 20 answers and all writes checked. "Before" is c0a533c3. In the middle rows the load began once the rehearsal had ended, which took 47 to 73 s.

| with 30 loads a second | the bulk load, s | p99, s: `viewport` | other queries | feed | workers' cores |
|---|--:|--:|--:|--:|--:|
| allowed | | 0.2 | 2 | 0.5 | |
| before | 68 | 4.4 | 6.7 | 10.1 | 2.8 |
| rehearsed at the start | 43 | 0.23 | 3.2 | 0.87 | 1.9 |
| that, with the cache | 47 | 0.54 | 5.2 | 0.43 | 2.2 |
| rehearsed during the load, with the cache, as under `up` | 81 | 0.84 | 5.5 | 1.4 | 2.3 |
| **with 150 loads a second**, which saturate the workers | | | | | |
| before, which stored only 27 loads a second | 71 | 6.1 | 8.5 | unanswered | 2.8 |
| rehearsed at the start | 46 | 1.2 | 6.0 | 3.0 | 2.8 |
| that, with the cache | 45 | 3.1 | 7.8 | 4.1 | 3.0 |
| rehearsed during the load, with the cache | 88 | 6.3 | 9.9 | 2.6 | 3.0 |

A rehearsal at the start shortens the load by a third. One during the load lengthens it by a fifth on so few cores, and does not finish on the workers.
The wide queries' 3 to 5 s were not profiled. The likely causes are what the first queries derive (rims, rollups and the indexes of subjoins), and the first minute's compiling of paths that only large segments take.
**In both sets the queries were slower with the cache than without**, though on one worker they were faster. Perhaps its profiles, from small tables, make worse code. Time `-XX:-AOTReplayTraining` by turns before anything else.

## The compiler gives way

One worker on one core held three shares (scale 0.0075), as a mirror does in production. It got a third of Peak's queries, a thin feed and 20 corrections a second, and was 60% busy when warm.
Each row is one run with the same traffic, on a heavily shared machine. Writes were checked, and answers were not. The first four rows follow a restart, whose made-up queries ran beside the rehearsal; the others follow a bulk load.

| first minute | p99, s: `viewport` | other queries | feed | C2 in the first 15 s, s |
|---|--:|--:|--:|--:|
| allowed | 0.2 | 2 | 0.5 | |
| ea273109 with the [delay factors](ahead-of-time-cache.md#lukewarm-methods) at 1, and 130 connections | 8.0 | 17.3 | 0.10 | 3.4 |
| the same with 400 connections and huge pages | 1.6 | 24.5 | 0.53 | 3.1 |
| [one build of a rollup](herds-of-scans.md) | 0.74 | 8.9 | 0.61 | 3.4 |
| that, with C2 at nice 10 | 0.24 | 5.7 | 0.70 | 0.7 |
| 444c2d7e, with up to 20 s of made-up queries in place of 8 | 0.17 | 6.0 | 0.18 | 2.7 |
| e881632d, whose new rollups the made-up queries do build | 0.18 | 5.4 | 0.15 | 4.3 |
| **that, with C2 at nice 10** | 0.10 | 0.93 | 0.27 | 2.9 |
| **ef727d1d**, which lowers it by itself; new traffic, and four answers checked | 0.06 | 2.7 | 0.12 | 2.9 |

The hot loops are compiled by then, and 85% of the Java samples are in C2's code. But real traffic still brings about 7 s of compiling, and at equal priority that takes half the core just when the tasks need all of it.
So a node of one or two processors lowers C2's priority when its rehearsal has ended (`CompilerPriority`). The earlier runs did that with `renice`. **The target for wide queries was so met once in two.** What is left is the first 15 s, in which tasks take 8.3 s where they later take 5.8, as they build rollups and subjoins that nobody could guess. It cannot be undone without privileges, so on a core that is never idle, code that the rehearsal missed waits five times as long for C2.
Atlas's mix did not show that. Eight analysts without think time got 151, 203, 225, 247, 246 and 259 queries a second in six spells of 15 s, against 113, 213, 261, 235, 247 and 249 at equal priority. Other joins were not tried.

## What it costs

With the cache, a worker had used 55 s of CPU when its rehearsal ended. It kept no thread and about 44 MiB of heap, and its resident size had grown from 260 to 510 MB, most of which is heap that it would soon touch anyway.
About half of that work is for the other kind of node. So nobody waits for it, and it takes only what is spare:

- A round begins only when half of the allowed cores are idle. The compilers count as load, so they catch up between rounds.
- It pauses for a second after each 50 ms of real queries, and ends after 10 s of them, or after five minutes.
- A node that is started by hand rehearses at once. Under `up` it waits for large tables, and rehearses only if each worker and gateway has a processor. So small clusters, tests and two-core machines pay nothing.
- A heap of under 1.25 GiB does not rehearse.

The last two kinds of node also lose the old warm-up on a made-up map. That saves each worker 10 s of CPU in its first large load, and [had lowered](warm-up.md#indexes-built-ahead) the p99 of the first 10 s from 3.5 to 2.1 s.
The miniature's nodes write about 30 lines to the real node's log, mostly under names that begin with `rehearsal-`. Its loads are not logged.

## Wrong guesses

- That smaller tables would make it cheap. A quarter of the rows left a round at about 1.2 s, since a query costs 35 ms in cold code whatever it reads. C2 took 23% of the samples, C1 12%, tasks 19% and sessions 15%.
- That loading classes is the main cost. The first round ended after 29 s of CPU, and after 17 s with C1 alone. Code that collects profiles is what is slow.

## What comes next

- Let a worker plan each statement once and then replay the tasks, and give a gateway's miniature fewer workers. By the profile that would save about a third.
- A load that follows the start at once still shares its time with the rehearsal. Its acknowledgement also still waits for the likely indexes and for up to 20 s of `LikelyQueries`, which derive rollups from the real rows.
- Coordinators do not rehearse, and nor does ZooKeeper's client. A feed without queries makes the rehearsal give way only through the idle cores.
- Compiling without speculation (`PerMethodTrapLimit=0`) might keep more of the rehearsed code. It was not tried together with this.

## The client

The first version used the JDBC driver, and the figures above are of that one. `NodeClassPathTest` refused it, since nodes must not hold a driver that a flaw elsewhere could point at another server.
`PracticeConnection` speaks the few messages that are needed. The miniature gateway therefore takes its client without TLS, and a real gateway's TLS is not rehearsed.
