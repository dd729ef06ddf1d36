# Exchanges chosen from what was written

[How they work](../docs/exchanges.md) is in the docs. All figures here are from one busy machine; none is from 400.

## The problem

On 400 machines `richness_by_parcel` waited 34 s for 7 s of work. There were 64 partitions, whatever the cluster, and each was read from
400 workers in turn. A grouping was first sent to the gateway, and started over when it proved large. `FULL` joins and whole sorts ran
at the gateway, and a broadcast left it once for each worker.

## Options

- **Push to all at once** was not built. An inbox is state that no other replica can take over, where a pulled file is a memo that any can make again.
- **Pull from all at once** is kept for up to 32 streams a reader, or large ones.
- **Two levels** copy each byte once more. Among 400 simulated workers none opens more than 40 streams, in place of 400 (`ExchangesTest`).
  The limits of 32 streams and 1 MiB are reasoned, not tuned.
- **Measure by writing**, in place of trying and starting over. Few rows come back inside the task's report, so small queries lose nothing.

## Measured

12 workers of one thread, 4.8 million sightings, one cold run each, before and after "Choose each exchange from measured sizes". The answers were equal.

| query | workers' CPU, ms | gateway's CPU, ms | busiest node, MB | peak memory, MB |
|---|--:|--:|--:|--:|
| grouping, 1.8 million groups | 4,676 → 3,011 | 129 → 63 | 7.3 → 2.9 | 20 → 18 |
| equi-join of sightings with themselves | 3,937 → 2,479 | 109 → 69 | 5.3 → 4.9 | 5 → 8 |
| left join, half of the rows on one key | 2,689 → 1,867 | 67 → 52 | 11.2 → 4.9 | 5 → 11 |
| full join | 126 → 1,036 | 872 → 47 | 19.4 → 3.3 | 357 → 4 |
| `EXCEPT` | 2,965 → 2,114 | 49 → 31 | 6.7 → 2.7 | 25 → 23 |
| whole sort, all of it read by the gateway | 131 → 2,404 | 679 → 134 | 28.8 → 24.1 | 214 → 21 |
| top 100,000 | 1,037 → 635 | 119 → 48 | 6.0 → 3.0 | 13 → 13 |
| join with a broadcast side | 1,385 → 1,557 | 74 → 45 | 14.4 → 5.8 | 17 → 15 |

The sort takes three times the CPU in all, since its rows are written twice: once to be sampled, and once by ranges.

The Atlas mix (scale 0.00025, 4 workers, both builds at once on the same cores) took 4.42 ms of the workers' CPU a query before and after,
1.04 and 1.07 ms of the gateway's, and exchanged 12.8 and 13.2 KB.

## What failed

- The first broadcast tree gave right answers and saved nothing: 16 workers fetched 11.5 MB from the gateway. A worker reads the layout
  only when it first asks a peer, so each took itself for alone. Only a test on bytes showed it.
- A hot key first cost the whole join its second level. Now only the hot partition skips it.
- A reader waits 3 s for a silent worker before it has a file made again. It did so at every level, and a paused worker made a query of 2 s take 10 to 16.
  Now the time for which the worker has been suspect counts, and three such queries took 8 to 9 s. The rest is not explained. A killed worker cost nothing that showed.
- Of six planted bugs, the random plans missed the one that splits a hot key on the wrong side. A test with a hot key on each side of each kind of join was added.
