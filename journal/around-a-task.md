# What a worker spends around its tasks

**Question.** On 400 machines, 10 to 19% of a worker's core seemed to go to packets and tunnels. How much of that, and of the JVM's own fixed cost, can be cut?

## Counted

One of six warm workers was watched for 10 s through `ss` and `/proc`, on a machine with a load of 80. It held few rows, so these are fixed costs. The limit is one packet each way, one wake-up, and perhaps 30 µs.

| | packets in; out | bytes in; out | wake-ups | CPU outside the task |
|---|---|---|--:|--:|
| a task | 1.25; 1.05 | 430; 3,500 | 2.2 of the event loop, and 1 of the task's thread | 0.39 ms in the event loop |
| an epoch | 1.9; 1.0 | 2,400; 220 | about 8 | about 2 ms, with its merge |
| a second of an idle worker | 5; 4 | 210; 1,700 | about 55 | 7 ms, without the compiler |

So a task is already one packet each way, and the rest are TCP's acknowledgements. A plan is encoded once for all regions, and a connection sends only the bytes in which it differs from the last of its shape.

## On 96 machines

These are 90 profiles of workers under the full Peak, at 3ff2fc71. The JVM had 45% of the core.

| % of the JVM's CPU | |
|---|--:|
| the tasks' joins and aggregates | 60 |
| the tables' views after each epoch, a quarter of it checks that the files are there | 5.1 |
| decoding plans; digesting them for rollups; encoding replies | 1.4; 1.0; 0.7 |
| the event loop | 5.0 |
| the log, small merges, checkpoints and their indexes | 10 |
| the compilers; the collector | 3; 2.2 |
| the scrub | 1.6 |
| the survey of weights | 0.8 |

The tunnel took 2.3 to 2.9% of the core and interrupts 1.5%. An *idle* machine there passes 320 packets a second, and Peak adds about 230. Of the "other programs", 3 to 4% is there when the worker is idle too.

**Wrong guess:** that packets were a large fixed cost of every worker. They were that on the [one hot group](two-measures.md#why-the-moves-did-not-help), which sent thirty times the remote probes.

## What changed, and what did not

The controller surveyed all workers' weights every ten seconds under a feed. It now waits a minute while the change is under a tenth of one worker's rows.

| not built | the most that it could gain, in % of a core |
|---|--:|
| keeping decoded plans, and binding only their constants | 0.6 |
| writing a reply from the task's own thread, which Netty does not allow | 0.5 |
| sharing a table's layers between an epoch's check and the next view | 0.5 |
| sending the tasks of several queries in one packet. A gateway sends a worker 12 a second, so each would wait 80 ms for a companion | 2 |

These are estimates from the shares above. A gateway's 20 ms for 137 tasks are not its JVM's, whose event loop was busy for under a fifth of its CPU time. They are probably the tunnel's, which sends the packets one after another. Only a tree of workers could shorten that.

**What stands in the way** is that no single item is above 2% of a core. The time is in the tasks, in the balance among regions, and in what happens when a mirror is away.
