# Groupings and joins that are larger than memory

All figures are from one shared 32-core machine under heavy other load (load average 38 to 160), with
3 coordinators and 4 workers of 2 threads, **every heap 256 MiB**. Elapsed times say little; CPU
times moved by about 20% between runs.

## The problem

The gateway merges partial aggregates in one round. That is right for Atlas and wrong for 20 million
groups: one thread does it all, however many workers there are. A shuffle needs state on the workers,
but tasks are stateless, and a retried attempt must never count twice. And nobody knows beforehand how
many groups there will be.

## The options

| | 50 million rows in 20 million groups |
|---|---|
| Group at the gateway, spilling (forced by a `LIMIT` in a subquery) | measured: 32.9 s |
| Each merge task runs the source again, keeping only its partition | not built: a scan for each partition |
| Tasks push to inboxes | not built: needs attempt ids, barriers and clean-up at every receiver |
| **Tasks keep an outbox, and merge tasks pull** | measured: 9.0 s, 20 s of CPU, 414 MB exchanged |

An outbox is only a memo of (exchange, key ranges). Reading one is an ordinary task that prefers the
worker that wrote it, and computes it again if it is not there. So the rule that each key counts through
one complete attempt is all the protocol there is. With a worker killed by `kill -9` 4 s into that query,
the answer was right after 29.7 s and 149 retries. That needs a source which gives the same
rows each time. It was first merely assumed, and a grouping by `random()` that lost outboxes counted 29,984 of
30,000 rows. Now `Repeatability` decides: what depends on chance or on the order of rows is never exchanged.
Such a grouping finishes at the gateway, and such a join broadcasts its right side.

The small case is tried first. Tasks send their partial rows under a limit of 262,144, and if the
total stays below that, none was cut short and the gateway merges them: one round, as before. Otherwise
the round is cancelled and the exchange starts. A join's right side is treated alike, with 131,072 rows.
A grouping only just over the limit therefore scans twice. Both limits are reasoned, not tuned.

## Results

Each answer is checked against a formula. To repeat it, with the variable limiting the coordinators too:

    _JAVA_OPTIONS='-Xms64m -Xmx256m' ./geoquilt up --dir D --workers 4 --memory 256m --threads 2
    ./geoquilt bench large --dir D

| 50 million rows, through JDBC | first (`d582625`): s, workers' CPU s | `bbecfd9` |
|---|---|---|
| count 20 million groups by size | 16.8, 20.5 | 8.4, 17.5 |
| the top one of them | 30.5, 27.4 | 11.1, 23.5 |
| equi-join of the table with itself | 44.1, 37.0 | 10.4, 29.2 |
| export the 20 million groups | 34.7, 28.6 | 10.9, 19.8 |
| export all rows to a reader that sleeps 80 s, 30 of them at once | 97.2, 16.4 | 94.4, 13.7 |

Also right in those heaps: a sort of all rows (62 s), `row_number()` over 20 million partitions (56 s,
143 s of CPU: tiny partitions are slow), 6 GB of distinct text (56 s), and 24 groupings, joins and sorts
of 2 million rows at once.

## What went wrong

- **Partitions fell unevenly.** I gave each a key and let the usual choice among replicas place it. That
  balances tiles, not single keys: the busiest of four workers did 12.7 of 27.0 s. Dealing them to workers
  by name (`f074bb4`) made it 5.5 of 21.3.
- **Probing was 55% of a worker's samples**, in a partial table of 262,144 groups that reduced nothing.
  Keeping hash bits in the slots, and shrinking the table while it does not reduce (`f9ac058`), took the
  query from 27 and 28 s of CPU to 22 and 24. I expected twice that gain. The two were not measured apart.
- **Accounting between batches was not enough.** One batch of `ST_Buffer(geom, 1, 500)` filled a worker's
  heap before any operator saw it. The task failed with 53200 and the worker lived, but by luck: another
  thread could have met the error. Costly expressions now get only as many rows as take 2 ms, which also
  makes them cancellable; 4,000 such polygons then sorted without an error.

## What still fails, alone, with 53200

One group's values are never spilled: `percentile_cont` or `string_agg` over all 50 million rows failed,
and so did `count(DISTINCT)` in two groups of 10 million values. Without `GROUP BY` that count is planned
as a grouping, and took 5.6 s. A join with no equality needs its right side in memory. A single huge value,
and expressions inside a join's condition or a scan's filter, are not paced or accounted for here.

Full joins, windows without `PARTITION BY` and sorts without a limit run at the gateway, on one thread.
A window frame whose start moves is added up afresh for each row.
