# Peak on 96 machines, with every worker profiled

**Questions for many machines.** One machine holds neither 96 production shares nor their fan-out, and its workers share a page cache, so a power loss leaves nothing cold there.

1. What do the workers do in the first minute after a bulk load, beside a drain, and after a power loss? No run has profiled them all from the start.
2. Why is the hot group hot: which kinds of query are dear there, and could the bulk load have known?
3. Do packets get lost between the client and its gateways?
4. After the changes that follow from those answers, does Peak hold in each of ten minutes, beside a drain, and after a power loss?

The [method and the limits](where-the-time-goes.md#method) are those of the earlier runs. Each worker was also sampled every 50 ms from its start, and its threads' CPU time was read every ten seconds.

## Before the changes

It ran f9f836b4 at scale 0.24 with seed 40213, for 23 minutes and 55 core-hours. The hosts took 1% of the usual worker and 23% of the worst, so these machines were quieter than those on which 128b8ce3 ran.
The bulk load took 343 s. Peak began 25 s later, after the client's census. None of 105,842 checked writes was lost, doubled, torn or unseen. The sampled answers were not checked.

| p99 at the client, s | target | minute 1 | 2 | 3 | a drain of 68 s begins | it ends | the minute after a power loss | the next |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `viewport` | 0.1 | 2.9 | 0.23 | 0.17 | 4.4 | 1.7 | 35 | 22 |
| the other queries | 1 | 6.2 | 0.91 | 0.71 | 7.6 | 5.3 | 5,715 refused | 3,357 refused |
| the feed | 0.25 | 0.18 | 0.51 | 0.68 | 0.56 | 0.99 | 21 | 2.7 |
| corrections | 1 | 0.37 | 0.51 | 0.68 | 0.58 | 0.98 | 55 | 34 |
| the busiest worker's tasks, over the mean | 1.25 | 1.42 | 1.66 | 1.70 | 1.70 | 1.60 | | |

| ms, at the four gateways | limit | first task sent | half answered | 90% | last | a task up to the 90%: transit, queued, CPU, stalled | the last task: the same |
|---|--:|--:|--:|--:|--:|---|---|
| `viewport` in steady minutes, typical | 10 | 1 | 8 | 9 | 9 | 3, 0, 3, 1 | |
| the slowest 1% | 30 | 2 | 62 | 86 | 86 | | 23, 19, 9, 34 |
| wide queries then, typical | 15 | 2 | 19 | 29 | 52 | 3, 2, 4, 2 | 9, 15, 6, 13 |
| the slowest 1% | 60 | 2 | 116 | 321 | 665 | 5, 48, 13, 33 | 6, 186, 25, 274 |
| in the first 18 s, typical | 15 | 675 | 791 | 1,269 | 2,149 | 5, 90, 7, 36 | 7, 1,187, 15, 204 |
| beside the drain, the slowest 1% | 60 | 3,259 | 3,288 | 4,023 | 7,166 | 3, 53, 5, 13 | 7, 1,483, 16, 579 |
| 30 to 130 s after the power loss, typical | 15 | 2,307 | 2,367 | 2,461 | 2,748 | 8, 18, 5, 8 | 11, 233, 10, 125 |
| the slowest 1% | 60 | 40,731 | 48,735 | 53,052 | 66,763 | 6, 3,556, 111, 2,715 | 24, 12,108, 237, 10,500 |

| % of the mean worker's core | Java | of which the compilers | tunnels and other programs | idle |
|---|--:|--:|--:|--:|
| 15 to 35 s into Peak | 61 | 18 | 9 | 29 |
| steady minutes | 40 | 4 | 9 | 51 |
| the first 40 s after the power loss | 85 | 35 | 7 | 5 |
| the next 60 s | 61 | 21 | 7 | 31 |

A typical small load took 80 ms at its gateway, of which 52 were its wait for the next epoch. The epoch spent 16 ms on the workers and 11 in the catalog.

**Why the last were last.**

1. **After the bulk load,** the rims that had been copied for the unpublished tables were copied again for the published ones. In Peak's first seconds, folding rims and carrying join indexes over took 9% of all cores, building rollups 5%, and the compilers 13 to 18%.
   So the guess that every query builds the same rollups explains only a part.
2. **In steady minutes,** the slowest 1% of some kinds cost 3 to 14 times their usual CPU time, summed over all workers. That looks like rebuilding after a late load. No worker was last in over 6% of the queries.
3. **Beside the drain,** two workers were last in 80% of the slowest twentieth. They were not the drained worker's mirrors, as we first assumed. Their third mirror took a third of its tiles, and so their group gave a quarter of its own away.
   They exported those beside their queries, and rebuilt rims and indexes after the cutover.
4. **After the power loss, the compilers were the largest single cost:** about 30 s of each worker's core. Rebuilding join indexes was the next, at 9%, and workers logged 1,074 times that a file was cut short. One group was still last in 69% of the slowest queries.
5. **The feed's misses in steady minutes were the client's.** In those bursts its threads used two cores in place of a quarter, and the gateways waited for its next message. Its heap was growing from 8 GiB, and touching new memory is slow on these machines; that link is inferred.
   Lost packets were not the cause: all machines together sent 11,040 of 90 million segments again.

## After the changes

It ran a3ee9373 on new machines with the new seed 58309, for 26 minutes and 67 core-hours, and 5 more for the check of the answers. Two machines shared the client's work, with fixed heaps. The bulk load took 331 s, and **Peak began in the second in which it returned.**
The hosts took 1% of the usual worker. They took 30% of one gateway in the first minute, and 30 to 49% of another in minutes seven to nine. The machines, the seed and the client differ from the run above, so the two do not say what each change gained. The entries below do that, on one machine.

No request of the ten minutes or of the drain failed. None of 200,413 checked writes was lost, doubled, torn or unseen. One sampled answer of each of the ten kinds equals the independent reference's. Six were from the ten minutes, two from the drain, and two from the run with the power loss.

**Six of the ten minutes met every target.** The first missed twice the target for wide queries, and three more missed beside the slow gateway.

| p99 at the clients, s | target | minute 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `viewport` | 0.1 | 0.087 | 0.061 | 0.042 | 0.045 | 0.047 | 0.049 | **0.17** | **0.27** | **0.22** | 0.062 |
| the other queries | 1 | **3.7** | 0.48 | 0.28 | 0.24 | 0.34 | 0.94 | 0.90 | 0.68 | 0.47 | 0.75 |
| the feed | 0.25 | 0.26 | 0.18 | 0.11 | 0.13 | 0.13 | 0.14 | **0.32** | **0.41** | **0.36** | 0.15 |
| corrections | 1 | 0.30 | 0.24 | 0.14 | 0.18 | 0.18 | 0.18 | 0.37 | 0.45 | 0.41 | 0.23 |
| the slowest late load | 3 | 1.6 | 1.5 | 1.4 | 1.5 | 1.6 | 1.5 | 2.7 | **3.7** | **4.2** | 2.0 |
| the busiest worker's tasks, over the mean | 1.25 | **1.55** | **1.41** | **1.60** | **1.40** | **1.37** | 1.22 | **1.54** | **1.37** | **1.28** | |

The first minute may take twice the targets, but its longest wait of 5.2 s is over the 5 s that are allowed. Over all ten minutes, the busiest worker had 1.16 times the mean.

| p99 at the clients, s | twice the target | a drain of 99 s begins | it goes on | it cuts over |
|---|--:|--:|--:|--:|
| `viewport` | 0.2 | 0.076 | 0.076 | 0.059 |
| the other queries | 2 | 1.2 | 0.43 | **2.5**, and at most **7.6** |
| the feed | 0.5 | 0.18 | 0.24 | 0.20 |
| corrections | 2 | 0.28 | 0.26 | 0.28 |

**The power loss still misses by far.** No query was refused with 53000, and one window got 58000 while its workers were starting. The feed met its target again 30 s after the start.
But queries waited 60 to 70 s at the clients, and their backlog had not gone when the run ended two minutes later. Requests that fell due while all gateways were down were dropped, and made no part of that backlog.

| ms, at the four gateways | limit | first task sent | half answered | 90% | last | a task up to the 90%: transit, queued, CPU, stalled | the last task: the same |
|---|--:|--:|--:|--:|--:|---|---|
| `viewport` in minutes 3 to 5, typical | 10 | 1 | 8 | 8 | 8 | 3, 0, 3, 1 | |
| the slowest 1% | 30 | 2 | 38 | 46 | 46 | | 10, 9, 8, 18 |
| wide queries then, typical | 15 | 1 | 19 | 29 | 48 | 3, 2, 3, 2 | 5, 14, 7, 9 |
| the slowest 1% | 60 | 1 | 65 | 116 | 351 | 4, 8, 5, 5 | 6, 102, 24, 80 |
| in the first 30 s, typical | 15 | 3 | 43 | 81 | 498 | 6, 9, 6, 6 | 7, 341, 8, 97 |
| in minutes 7 to 9, the slowest 1% | 60 | 2 | 36 | 62 | 793 | 9, 3, 5, 3 | 16, 424, 26, 250 |
| in minute 10, typical | 15 | 2 | 21 | 37 | 72 | 4, 3, 4, 2 | 5, 25, 8, 11 |
| at the drain's cutover, the slowest 1% | 60 | 2 | 35 | 2,827 | 5,668 | 4, 98, 6, 32 | 6, 1,311, 27, 908 |
| 70 to 130 s after the start, typical | 15 | 924 | 978 | 1,164 | 2,714 | 5, 28, 5, 7 | 6, 1,449, 11, 161 |

In minutes three to five, the mean worker spent 43% of its core in Java and 10% in tunnels and other programs, and was idle for 48%. A typical small load took 69 ms at its gateway, where the limit is 10.
So a typical wide query takes three times its limit, and the slowest 1% six times. The aim was twice.

## What stands in the way

| | the measurement | what to try |
|---|---|---|
| The first 30 s | One group was last in 60% of the wide queries. Every mirror builds its own rollups, and the compilers took 17% of each core. | Build a rollup on one mirror, and send it to the others. Rims were also left without indexes when guessed rollups had filled the cache; that was mended after this run. |
| A restart of everything | The cores were 70 to 90% in Java for 110 s. The compilers took about 25 s of each, and a query cost 270 ms in place of 150. The read-only copies added a third more tasks, and half of the early samples still derived data. | Neither use nor make copies while all workers are full, and store the index of ids. JDK 25 cannot store compiled code. |
| A drain's cutover | For ten seconds, the drained worker and its two mirrors were last in 79% of the slowest queries. The mirrors were asked for new ranges, and rebuilt rollups for them. | End the chunks of rollups at the borders of shards; see [cheap moves](cheap-moves.md). |
| **The cluster still ages** | A typical wide query cost 151 ms of CPU in minutes three to five, and 200 in the tenth. It had 45 tasks then, against 34 without copies. The caches were full, and six sampled workers had evicted 6 to 357 rollups and indexes each. | Sixteen [read-only copies](read-copies.md) stood by then, each with derived data of its own. They are made more sparingly since, which has not been measured. |
| Relief takes a minute, and not seconds | A copy served 22 to 144 s after it was decided on. | The fetch shares the hot mirrors' cores, and the reader then derives everything again. |
| A slow gateway | While its host took half of its cores, its slowest 1% of windows took 135 ms and of loads 473. The other three had 45 to 52 and 155 to 168. | Clients leave a gateway only when it is silent. |
| The feed | 51 of a load's 69 ms are the wait for its epoch. | [A halved interval](steps-of-a-small-load.md) gained 8 ms, and cost each worker 5% of its core. |

Commits after a3ee9373 have not run on many machines, and nothing of this has run on 400.

## The changes

- **A hot or slow group:** [read-only copies](read-copies.md), [pauses and shares](pauses-and-shares.md) and [standing aside](standing-aside.md).
- **Cold workers:** [lasting rollups](lasting-rollups.md), [stored rims](stored-rims.md), [settled loads](settled-loads.md), [cheap moves](cheap-moves.md), [thin repairs](thin-repairs.md) and [the compiler after an outage](compiler-after-an-outage.md).
- **The rest:** [a worker that does not age](a-worker-that-does-not-age.md), [the steps of a small load](steps-of-a-small-load.md), [Peak's client](client-of-peak.md) and [transit](transit.md).

## On one machine, by turns

128b8ce3 and 5312a3dc ran by turns on a quiet machine of 32 cores, three times each, on the new seed 61507. That build has only the first half of the changes.
`bench/peak --workers 6 --phases fresh,kill` had 20 cores, `bench/one-worker` six, and variety's joins the other six. The first run of each build waited 55 to 117 s for the host. Every answer and write that was checked was right.

| | target | 128b8ce3 | 5312a3dc |
|---|--:|--:|--:|
| the 30 s after the load, p99 in s: `viewport` | 0.2 | 9.3, 3.8, 3.8 | 0.26, 1.0, 0.20 |
| the other queries | 2 | unanswered, 9.4, 7.9 | 2.3, 4.3, 1.9 |
| the feed | 0.5 | 1.5, 0.75, 0.59 | 0.83, 0.42, 0.66 |
| a kill and its repair: `viewport` | 0.2 | 2.5, 0.36, 0.22 | 0.58, 0.15, 0.18 |
| the other queries | 2 | 5.2, 4.0, 3.3 | 4.0, 3.0, 1.8 |
| the feed | 0.5 | 0.14, 0.13, 0.12 | 0.12, 0.11, 0.73 |
| the bulk load, s | | 80, 59, 67 | 97, 85, 92 |
| the repair, s | | 61, 63, 63 | 80, 70, 74 |
| one worker's ms for a query of the mix | no slower | 2.36, 1.70, 2.06 | 2.29, 1.91, 2.05 |
| the same with a late load every 2 s | | 2.91, 2.31, 2.52 | 3.30, 2.64, 3.00 |
| for `viewport` | | 2.89, 2.51, 2.85 | 2.92, 2.77, 2.93 |
| variety's geometric mean, ms | no slower | 24.6, 21.3, 20.9 | 21.6, 20.0, 20.9 |

The loss beside late loads did not show in a later trial with another script: 2.69, 2.33 and 2.33 ms against 2.51, 2.47 and 2.37. Its cause was not found.

Later, 128b8ce3 and 2a3ba09e ran `bench/peak --phases fresh,kill` by turns, with 12 workers, all 32 cores and the new seed 70919. The host disturbed the third run of 128b8ce3 badly. All 240 sampled answers and all checked writes were right.

| p99, s | twice the target | 128b8ce3 | 2a3ba09e |
|---|--:|--:|--:|
| the 30 s after the load: `viewport` | 0.2 | 4.6, 3.5, unanswered | 0.062, 0.059, 0.056 |
| the other queries | 2 | 7.8, 6.7, unanswered | 2.0, **2.2**, **2.2** |
| the feed | 0.5 | 0.16, 0.16, 2.9 | 0.13, 0.13, 0.12 |
| late loads | 6 | 0.21, 0.32, 0.69 | 0.92, 0.81, 0.94 |
| a kill and its repair: `viewport` | 0.2 | 3.6, unanswered, unanswered | 0.064, **1.7**, 0.11 |
| the other queries | 2 | 8.0, unanswered, unanswered | **2.8**, **5.2**, **2.9** |
| the feed | 0.5 | 0.12, 0.12, 0.22 | 0.11, 0.11, 0.11 |
| the bulk load, s | | 112, 94, 138 | 118, 123, 121 |
| the repair, s | | 76, 73, 87 | 79, 84, 76 |

So wide queries wait a third as long as before, and still miss in both phases. No comparison has the phase `grown`.

With `--slow-workers 1 --phases fresh,later` and seed 83477, 128b8ce3 and 40b810d6 ran the same way. The first run of 128b8ce3 timed out on a disturbed host.
In the 30 s after the load, the p99 of wide queries was 6.2 and 6.3 s against 2.7, 3.1 and 1.5. In the next minute both builds met every target, with 0.29 and 0.44 s against 0.16, 0.17 and 0.18.
