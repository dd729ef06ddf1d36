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
