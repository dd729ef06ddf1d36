# A thousand workers on one machine

**Problem.** A thousand workers started and loaded, but the Atlas check had not ended after 7 minutes, with all cores
busy and 109 GiB in use. [Scale](scale-of-earlier-releases.md#many-workers-on-one-machine) has the figures now. Those below are
single runs of 250 workers on 7 cores of a shared machine, unless they say otherwise.

## Fitting

An idle worker took 103 MiB, and 128 MiB of its own after a short mix. From 200 workers on, `up` leaves out the
optimising compiler (100 MiB after the mix) and has them map one archive of classes at a fixed address (87 MiB).
Those figures are from 6 and 7 workers. Later the idle worker had crept past 100 MiB again; describing only the
command that is run gave back about 3. Coordinators grew to 3 GiB each in a load, and were allowed over 6, so their
heaps now depend on what the workers leave. Turning off finalization, to save a thread, crashed workers that use the archive.

## A storm that fed itself

With 300 workers on all 32 cores, the first `burned_reserves` took 97 s and 2,500 s of CPU, of which its tasks used 400.
It made 20,000 extra attempts and 47,000 connections, which added 25 MiB to each worker. Afterwards their pings kept
four cores busy. The profile was flat, with nearly half of it in gRPC. The causes were read from it and from the code:

- **Every worker of a giant asked the others.** Its list is now [made once](fan-out.md#a-wide-shapes-list-is-made-once).
- **A second of silence made a peer suspect**, though on that machine everybody was as slow. Its keys were hedged
  on new connections, which made everybody slower. Silence is now judged against the median peer, between 1 and 8 s,
  and a peer that is only busy is asked less and less often.
- **A worker's first question had no layout to go by**, so it went to all of a giant's workers at once, not in waves.
- **Every worker read every member**, which is two million reads at 1,000, and walked the list ten times a second.
  It now takes the layout's workers for alive, and keeps track only of those that it deals with.
- **Idle links stayed for ten minutes.** They close after one: 4,004 fell to 508, and an idle worker from 8 ms a second to 3.

| | first `burned_reserves` | connections |
|---|--:|--:|
| the last four changes (489d88c, before its rebase) | stopped after 150 s | 12,602 |
| with the first as well (489d88c) | 12 s | 1,912 after all ten queries |

So the first change is the one that mattered. The others were not measured apart, nor left out afterwards.
Patience still finds a paused worker: with one and then two of 8 stopped under 40 analysts, the slowest queries took 3.8 s and 3.0 s.

## One share in hundreds

Linux divides a busy machine evenly among sessions, and each node is one. So a coordinator, with ZooKeeper, a gateway
and the controller in it, counted no more than a worker. Once the workers of a crowd serve, `up` now lowers their priority.
The same cluster under four analysts, before and then after:

| | equal | workers at niceness 15 |
|---|--:|--:|
| starting a killed worker | 22 s, 31 s | 5 s, 6 s |
| the slowest late load | 17.7 s | 4.4 s |
| answers that the controller gave up waiting for | 1,479 since the start | 6 more |
| queries a second | 1.6 | 1.3 |

## Rehearsing in a crowd

A hundred workers on 7 cores each [rehearsed](warm-up.md) once they had rows, and the load had not ended after three minutes.
With more than eight workers to a processor they no longer do, and it took 68 s. The compiling moves to the first
queries: `burned_reserves` then took 15 s.

**Not mended.** On so small a map, a worker's tiles have their other replicas on dozens of workers. One that had missed
a load fetched it from 26 of them in turn, so 30 kills took up to 80 s each, and 11 minutes in all.
Fetching three parts at once (66bf657) left the worst at 70 s.

**Wrong guesses.** I suspected small heaps and the decoding of the layout. Collecting was 3% of the profile, and decoding no more.

## Forty analysts, on release 0.3

`ANALYSTS=40 bench/many-workers 1000` ran once before a mend and once after it, on quiet machines of 32 cores and 125 GiB that allow 32,768 threads.

| | af683791 | after the mend |
|---|--:|--:|
| ready | 231 s | 126 s |
| a worker's threads, idle and after the mix, at most | 28, 31 | 26, 27 |
| its private memory after the mix | 118 MiB | 109 MiB |
| right answers, of ten | 10 | 10 |
| the mix | failed: no thread could be started | 3.15 queries a second, none failed, p99 43 s |

The redesign had added threads, and nobody had run a thousand since. The pools for work on files were the larger cause: a `ThreadPoolExecutor` starts a thread for each job until it has its core size,
even while others are idle, and kept each for a second. Neighbours that copied rims could so hold 24 threads on one worker.

Where `up` finds threads scarce, those threads now end at once, three serve exports, and rims are looked after every 15 s on a borrowed thread. With over 16 workers to a core, they also run without the optimizing compiler.
The changes were not timed singly. The first run's host was disturbed, so its time to be ready says little.

Still poor: the coordinators logged 40,000 failed handshakes, and idle workers use five cores between them.
