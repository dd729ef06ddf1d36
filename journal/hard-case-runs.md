# The hard cases, and the proof

Each benchmark makes its own data, and fails if an answer is wrong. `HardCasesTest` runs the first
three in small, and judges rows and bytes. Skew, blow-up and stopping were measured on 32
workers that had a machine of 32 virtual cores to themselves; the rest on a shared, busy one.

    ./geoquilt up --workers 32 --coordinators 1
    ./geoquilt bench hard skew --runs 40
    ./geoquilt bench hard blow-up
    ./geoquilt bench hard stopping --rows 200000
    ./geoquilt up --workers 32 --coordinators 1 --min-tiles 10000
    ./geoquilt bench hard giants

## Skew

32 million points in four loads, joined with 106,276 parcels. A third are on one corner of four
parcels, and 40% in hot spots that move with each load. The target for the busiest worker's CPU is
1.25 times the mean. It is **met by a warm join, narrowly, and missed by the first joins after a load**.

| busiest / mean, after load | 1 | 2 | 3 | 4 |
|---|--:|--:|--:|--:|
| the median of 40 warm joins | 1.23 | 1.16 | 1.14 | 1.17 |
| the same, in a second run | 1.26 | 1.22 | 1.23 | 1.19 |
| 40 warm joins added up, the worse run | 1.14 | 1.10 | 1.06 | 1.07 |
| the first join | 1.29 | 1.80 | 1.48 | 1.45 |
| the sixth | 1.22 | 1.54 | 1.43 | 1.24 |

A worker's part of a warm join is 13 to 50 ms. A load moves tiles, and their new workers then build
indexes that the others already have. About 50,000 bytes are exchanged, all tasks and totals: no point.

## Giants

A polygon of a million vertices, 16 MB, across 22,418 tiles on 16 workers. The target is 2.5 times its size.

| | times its size |
|---|--:|
| stored, for each replica | 2.085 |
| sent by the load and by placing it, for each replica | at most 2.230 |
| exchanged by `ST_Intersects` with 500,000 points and 20,000 parcels | 0.004 |
| exchanged by `ST_Intersects` with another such giant | 0.027 |
| fetched whole by the first `ST_Contains`, over all workers | 15.0 |
| by the second | 0.003 |

What was sent is all that crossed the loopback interface meanwhile, but for the client's own text. These figures
are from before `ST_Contains` learnt to do without the whole giant for parcels that a worker holds entirely.

## Blow-up

Two tables of 500,000 squares give 52,617,163 pairs, and a third table follows. The target is 2% of
those pairs at 16 bytes each.

| third table | the large join is | rows | exchanged bytes | of the pairs |
|---|---|--:|--:|--:|
| 20,000 shapes | at the root | 70,347,936 | 123,261 | 0.015% |
| 520,000 shapes, most far away | in a branch | 70,347,936 | 320,222 | 0.038% |
| 20,000 points | in a branch | 55,668,864 | 318,415 | 0.038% |

## Stopping

Milliseconds until 32 workers spend no more CPU, polled every 25; the target is a second.

| join | cancel | disconnect | `statement_timeout` |
|---|--:|--:|--:|
| a chain with a costly condition | 105 | 50 | 34 |
| by distance | 202 | 146 | 143 |
| with an overlay of each pair | 61 | 50 | 29 |
| nearest neighbours | 51 | 74 | 85 |
| all pairs | 32 | 28 | 24 |

A query also [stops inside any function](fairness.md).

## Hostile queries

    _JAVA_OPTIONS='-Xms16m -Xmx256m' ./geoquilt up --workers 3 --coordinators 1 --memory 256m --threads 1
    ./geoquilt bench hard hostile --copies 12 --timeout 5

It sends 39 queries that want too much: huge texts, literals, broadcasts and buffers, shapes that cross
25 million times, chains that multiply. Copies of each run at once, while a bystander repeats a join.
In the last run each copy was answered, refused or timed out, all the bystander's joins were right, and no node
logged an `OutOfMemoryError`. That is one run: the two before it each found a way to fill the gateway's
heap, since mended. [administration.md](../docs/administration.md#memory) has the rules. In the same heaps, `./geoquilt bench large`
makes 20 million groups in 8 s, and exports 50 million rows to a slow reader.

## Real maps

93 joins of Natural Earth's countries and coasts (544,000 vertices), 3,230 counties, 171,000 towns, and
2.7 million points, lines and polygons scattered around those, with every kind of join and predicate.
On six one-thread workers the median took 0.8 s and the slowest 9.3 s, a search for nearest neighbours
on geography. PostGIS, on one core, answered 57 of them in the time that it was given, all alike.
`RealMapsAgainstPostgisTest` keeps a small version.

## Random SQL

`RandomSqlTest` sends random tables, tilings, deletions and joins of two to six tables to a cluster
of nine or more workers, and compares with nested loops, which judge predicates and planar distances in rational arithmetic. `--peers` compares with PostGIS too. For
100,000 queries:

    ./geoquilt test -Dtest=RandomSqlTest -Dseeds=400 -Dqueries=250 -Dclusters=3

**100,686 queries** were run on four earlier versions, and 20,000 fresh ones at 204e07a, with no wrong
answer. One of the former failed with 53200, in a process that held five clusters in 4 GiB; it passes
alone. Another 20 had no answer to compare, because RelateNG failed on a collection. On geography the
reference has points, lines, polygons and nearest neighbours, but no `&&`.

It catches each of these patches in `faults/planted`:

| planted fault | wrong answers |
|---|--:|
| `no-owner-test` | 63 of 200 |
| `tile-local-chain` | 14 of 200 |
| `inexact-orientation` | 8 of the 1,000 that CI asks; none of the default 200, though `PreparedShapeTest` fails |
