# Runs of the fault check

The check is described in [guarantees](../docs/guarantees.md#the-check). Later runs are in [faults on disks](faults-on-disks.md#runs) and in the [check of the promises](promise-check.md).

All but the last group were on 4 January 2027. They are listed in the order in which they began. Those on one machine had six cores, unless it says otherwise, of a busy machine of 32; the earlier
ones shared all of them. The numbers in the verdicts are those of the next section.

| run | commit | seed | seconds | faults | answers checked | loads committed | verdict |
|---|---|---|---|---|---|---|---|
| **The first check**: no many writers, exchanges, rights, backups or restarts | | | | | | | |
| first trial | 7d36aa1 | 1 | 276 | 23 | 2,521 | 334 | **failed**: 1, 2 |
| second trial | a026e4e | 2 | 473 | 6 | 6,627 | 750 | **failed**: 1, 3 |
| an hour | 122606d | 1 | 3,628 | 456 | 27,025 | 3,748 | **failed**: 3 (4 times), 5 |
| 10 machines | 122606d | 3 | 114 served | 37 | 1,402 | 150 | **failed**: 4 |
| short, on loopback | ed13fbc | 1 | 213 | 14 | 1,346 | 165 | passed |
| more damaged disks | b09206a | 2 | 2,033 | 164 | 12,758 | 2,034 | passed |
| 10 machines again | fc3043b | 3 | 523 | 37 | 11,461 | 1,014 | passed |
| crashes and damage | ff72abc | 2 | 580 | 54 | 5,649 | 845 | passed |
| every episode then written | ff72abc | 1 | 461 | 71 | 3,739 | 506 | passed |
| `coordinator_was_full` | e33b162 | 1 | 324 | 4 | 67 | 14 | **failed**: 5 |
| the same, first of three | 15c2ead | 1 | 46 | 4 | 250 | 46 | passed |
| after that fix | 988a4b1 | 7 | 314 | 75 | 3,482 | 452 | passed |
| **The extended check** | | | | | | | |
| an hour, stopped for the fix | 384af7a | 180347 | 1,617 | 244 | 6,722 | 1,449 | **failed**: 6 (twice) |
| an hour with TLS and backups, stopped for the fix | 050e00e | 183209 | 904 | 114 | 4,077 | 935 | **failed**: 7 (11 requests) |
| the same, to its end | ff7b705 | 183209 | 3,732 | 369 | 12,722 | 2,997 | **failed**: 8 (one query) |
| every episode, with Atlas, TLS and backups | 8b9fb35 | 191733 | 1,186 | 87 | 30,809 | 812 | passed |
| `snapshots_age` | 8eac1d1 | 1 | 245 | 6 | 861 | 180 | **failed**: 8 (4 queries) |
| the same, after the fix | 73230be | 1 | 236 | 6 | 915 | 161 | passed |
| 50 minutes with TLS and backups, on eight cores | 3ba9cd6 | 183209 | 3,041 | 423 | 14,073 | 3,358 | passed |
| 10 machines, with Atlas, TLS and backups | 3ba9cd6 | 193801 | 789 | 17 | 43,631 | 608 | **failed**: 9 |
| **The same, with Atlas, TLS and backups** | | | | | | | |
| one machine, 13 episodes | dbf5dcb | 194951 | 822 | 46 | 22,184 | 626 | passed |
| 10 machines | dbf5dcb | 195201 | 635 | 17 | 34,586 | 491 | **failed**: 9 |
| one machine, the other episodes | 56fed18 | 195503 | 515 | 27 | 10,896 | 288 | passed |
| 10 machines, after the last fix | 526512b | 195201 | 554 | 17 | 26,554 | 422 | passed |
| one machine, 5 episodes | 526512b | 200411 | 345 | 18 | 5,571 | 154 | passed |
| one machine, 4 others | 526512b | 200412 | 271 | 13 | 5,889 | 140 | passed |
| an hour with TLS and backups, without Atlas | a4992f5 | 183209 | 3,750 | 441 | 14,227 | 3,534 | **failed**: 10 (one login) |
| **The full check**, with TLS and backups: also the console, `ALTER TABLE`, views, spills, files and a dead link | | | | | | | |
| a trial, on shared cores; judged part way | a4992f5 | 2050 | 477 | 17 | 2,401 | 542 | **failed**: 11, then 12 |
| a trial after those fixes, on shared cores | 38ade46 | 2050 | 785 | 30 | 2,067 | 393 | passed |
| a trial with Atlas, on shared cores | c8f180f | 2127 | 782 | 16 | 12,246 | 294 | **failed**: 13 |
| **an hour**, without Atlas | 6041969 | 183209 | 3,771 | 388 | 17,266 | 3,765 | **passed** |
| the trial with Atlas and one more episode, after that fix | b547b71 | 2127 | 913 | 20 | 12,250 | 368 | **failed**: 14, 15 |
| 12 episodes with Atlas, on eight shared cores | 872c5a7 | 223901 | 646 | 42 | 18,402 | 458 | passed |
| 10 machines, with Atlas | 872c5a7 | 195201 | 592 | 18 | 14,738 | 304 | passed |
| **The last check**, after the last fix, with Atlas, TLS and backups | | | | | | | |
| the run that found 14 and 15, on eight shared cores | ccf9c39 | 2127 | 401 | 18 | 14,345 | 337 | passed |
| 10 machines | ccf9c39 | 195201 | 594 | 18 | 13,847 | 319 | passed |
| 9 episodes, on eight shared cores | ccf9c39 | 230201 | 383 | 32 | 12,292 | 312 | passed |
| **Towards 0.2**, on 5 January and three to six busy cores: also cursors, shards, chains of writes and admission | | | | | | | |
| a trial | f3db4e18 | 73501 | 321 | 12 | 922 | 177 | **failed**: 16 |
| a trial with Fieldwork | eb768836 | 74201 | 281 | 14 | 1,292 | 248 | **failed**: 16 |
| with Fieldwork and backups | 7b11599e | 74901 | 513 | 29 | 4,697 | 573 | passed |
| both passes of `faults/short` | 533c4a9c | 1 | 328 | 24 | 3,402 | 550 | passed |
| upgrade, labels, a spill, TLS | 533c4a9c | 75701 | 340 | 19 | 2,109 | 389 | failed, by the check's fault: a |
| with Fieldwork, mostly one worker at a time | 0301fe00 | 80101 | 483 | 57 | 9,254 | 912 | passed |
| the upgrade again | f7e71006 | 75701 | 375 | 19 | 2,210 | 353 | failed, by the check's fault: b |
| sick workers and scratch files | f7e71006 | 81001 | 256 | 12 | 3,724 | 672 | passed |
| 21 episodes with Fieldwork and backups | fe22a944 | 81501 | 558 | 57 | 5,330 | 573 | passed |
| the upgrade again | fe22a944 | 75701 | 540 | 19 | 2,226 | 377 | **failed**: 17 |

Four trials of three minutes or so, made while the check was being extended, are not listed. One failed with 6, and the others passed.
`faults/short` passed at 8f8bf00, at e80365f, and at ccf9c39 in 173 s on six cores.

The hour that passed had 82 `kill` (4 of every process), 53 `terminate`, 34 `pause`, 33 `empty_disk`, 30 `old_disk`, 87 cuts, 27 `fill_disk`,
22 `jump_clock`, 8 `force_recover`, 8 damaged logs and 4 damaged disks. Tiles were seen to move 219,136 times. Of the answers, 2,819 came through
the console and 4 were spilled. Of the loads, 179 came from many writers, 50 from files and 84 from `ALTER TABLE`, and 906 committed with an
attempt in doubt. Users were changed 1,492 times, and 59 backups were restored. With one node away, loads and queries stalled
for at most 12 s, and healing took up to 46 s.

The last two runs on separate machines had 3 coordinators, 18 workers on 6 machines, and a client with `record`. Each had 10 power losses
that dropped unsynced writes (3 of every node, 2 of all workers, 1 of all coordinators, 4 of one machine), 3 two-way and 2 one-way
partitions, 2 pauses, and a clock jump of a day. The three before them had 6 workers and a similar schedule. In the runs with Atlas, about nine in ten of the answers are Atlas's.

## What it found

1. **A wrong answer.** For a few seconds around a move or repair, a deleted polygon still joined a giant. Fixed in c175f3f.
2. **A coordinator with a damaged epoch file never came back.** Fixed in 20b2281.
3. **A worker with a flipped bit took its directory for another cluster's**, and refused to start. Fixed in 20b2281.
4. **A power loss of all machines left the cluster unable to start.** ZooKeeper does not sync its
   snapshots, and the first one was empty on all three coordinators. Fixed in d54cfa2.
5. **Three acknowledged loads were lost**, after 48 minutes. A coordinator's disk was full for a few seconds, and
   its ZooKeeper reported an unrecoverable error but did not exit. Twenty seconds later the loads
   were committed by it and one other, which then came back with an old disk, and the catalog went back. The episode
   `coordinator_was_full` replays it, and is in `faults/short`. Fixed in 15c2ead, and more widely in a854bd5.
6. **A label had two rows in `system.loads`**, `committed` and `running`, while an abandoned attempt was still open. Fixed in c3ba331.
7. **A login hung for 20 s and got 57014**, the error for a slow client, at a gateway that had just lost the catalog. Fixed in a9a1639.
8. **A query with an old snapshot failed with 58000 in a rolling restart.** The snapshot was taken while one worker was away, and
   read after `settle`, with only the next one away. The episode `snapshots_age` replays it. Fixed in 595cd3f, and more
   widely in 248fb31.
9. **`./geoquilt backup` waited for ever if its gateway's machine lost power**, since its connection had no keep-alive. It was killed
   after more than seven minutes. Fixed in 526512b: in one power loss, two backups by that version failed with a message
   within 17 s, and two by the one before still hung after 100 s.
10. **A login got 57014 again**, at a gateway that had lost the catalog while other programs starved the machine. The limit
    counted the gateway's own wait. Fixed in ba575b1, with a unit test; the starvation was not reproduced.
11. **An `ALTER TABLE` that rewrites rows ignored its label**, so sending it again applied it twice. Fixed in 38ade46.
12. **With one worker cut from the controller alone, `system.rebalance()` kept failing.** This was known from the
    [runs at scale](scale-of-earlier-releases.md), and `controller_is_cut_off` replays it. Fixed in b07c6c8.
13. **`system.reserve()` gave no answer for 180 s**, twice, behind moves that crawled on an overloaded machine. Fixed in 00e0dd1.
14. **A `system.append` that was sent again under its label got 42P01**, because the first attempt committed just then.
    Fixed by ccf9c39, from reading the code; the race was not reproduced.
15. **A worker kept a file for 180 s after all tables were dropped**, in a run with damaged disks. Two leaks of damaged
    segments would explain it, and are fixed by ccf9c39. The disks were not kept, so it is not known which it was, or that it was either.
16. **A `CREATE TABLE AS` that is sent again under its committed label got 42P07**, where other loads succeed. Nothing was changed.
    [Mended](bugs/retry-fails-on-its-own-effect.md); the check sends it without `IF NOT EXISTS` again.
17. **A coordinator hung while it started**, after all nodes were killed in the first start of an upgrade. It logged no status, and the other two waited
    for it for 180 s. Another restart of all cured it, and nothing was lost. It happened in one of 24 killed starts, and the cause is not known. The check missed it, and now fails on it.
    A start that makes no progress for a minute now [prints its threads and exits](bugs/start-that-hangs.md).

Towards 0.2 the check was corrected three times. (a) It sent a new setting to release 0.1. (b) An `UPDATE` that found no row committed after a concurrent
`ALTER TABLE`, as snapshot isolation allows, and the reference applied it to the altered rows; updates of that table now always find rows. And the first trial with Fieldwork counted
a parcel 299.4 m from a burn as a wrong answer, because PostGIS's buffer of 300 m misses it; hence the stored buffers.

The check was made stricter after 6 and after 9, which it had first counted as an ordinary failed backup. It was corrected once:
in the run that found 4, six requests went unanswered, because their gateway's machine had lost power and the client, sending nothing,
got no reset. The client now uses TCP keep-alive, as libpq does (b09206a).

## Planted bugs

The engine's authors wrote these patches, and they were applied unread: `git apply faults/planted/NAME.patch`.
`faults/short` caught all three at ce4e590. They were tried again with the full check:

| patch | commit | faults | the check failed with |
|---|---|---|---|
| `read-stale-replica` | c46717c | 25 | 870 wrong or stale answers of 1,334, and 91 errors that are not documented |
| `count-retry-twice` | f9e85be | 17 | 316 wrong answers of 657 |
| `ack-after-one-replica` | f9e85be | 19 | **nothing**: the tile had moved, four workers were dead by the probe, and the load was refused for another tile |
| the same, with only `one_replica_is_left` | c5a9395 | 2 | a load was acknowledged with one replica alive |

That episode was added after the miss, and is in `faults/short`.

In every other load of the check, the [workers write the rows](parallel-writes.md), however few. With `skip-shared-spool`, the episodes
`worker_stops` and `storm` gave 439 wrong answers of 545. `worker_is_killed` alone missed it. The simulation catches `ignore-lost-spool`.

`halo-drops-fragments` was planted by its author. With 6 workers and `worker_stops`, `worker_joins` and `storm`, it gave 1 wrong answer of 468;
138 queries without any fault did not show it.

The simulation has no queries. For the [exchanges](exchanges.md), `ExchangesTest` runs random plans while shuffle files are lost and tasks move,
and `faults/planted/tests.sh exchanges` plants one bug of each kind for it and `RandomSqlTest`. The check asks five queries that force them, and six more for the spatial exchanges.
With `every-piece-reports`, one `worker_stops` episode gave 5 wrong answers. `RandomJoinsTest` forces those exchanges too, and loses their files.

## The workload in release 0.3

[The check's page](../faults/blackbox/README.md) says what it demands for each promise.

Three coordinators, a gateway and six to eight workers hold about 1,200 tiles and 25,000 rows: skewed
points, some on boundaries, on tile edges and on one hot coordinate; polygons; and giants of 1,100 to
1,600 vertices. Five analysts send 30 queries: pairs, a self-join, joins by distance in degrees and in metres,
nearest neighbours, a star, a chain of four tables, semi-joins, anti-joins, a view, and a grouping and an equi-join
of over 200,000 rows. One episode adds a grouping or a sort of 0.5 to 1 GB, which spills. Writers append, update, delete, alter
and replace, by `COPY`, `INSERT`, files, staging tables and transactions over several tables. Every request and answer goes into `DIR/history.jsonl`. The reference
is GEOS and PROJ's geodesics, which share no code with the engine.

`--atlas` adds a million sightings and 40 analysts with no think time, who send 300 statements of the mix while
late rows come and go. Every answer is checked, but against the engine's own on the quiet cluster; only
ten of those are compared with PostGIS's.

`--fieldwork` adds an Atlas of 100,000 sightings, late rows that come and go, and five analysts. They ask the questions of `./geoquilt bench questions`
and 150 random ones, less those that PostGIS refuses or is too slow for, with `geoquilt.gather_rows` at 6, 64, 2,000 or its default.
Whole numbers must equal PostGIS's, and fractions to five digits. Since a buffer's [vertices differ](../docs/sql.md), both systems join PostGIS's buffers, stored beforehand.

`--large` adds 500,000 rows, 144 MiB a replica, of which a fifth is replaced every few seconds, and a grouping of 600 MB.
Workers then have one core, a heap of 256 MiB and a buffer pool of 16 MiB. The run reports how much a repeated scan
reads again, by `/proc/PID/io`. Their disks are ext4 on loop devices. An episode that needs an option, or something that the
machine forbids, says that it was skipped.

Faults come in [episodes](../faults/blackbox/episodes.py): one node; the controller; eight overlapping faults;
every process at once; the sequence that loses a write in stock ZooKeeper; all of one tile's replicas; and those of
the table above. They are kill -9, SIGTERM, pauses, two-way, one-way and partial cuts, clock jumps of 20 s to 400
days, and empty, old, full and damaged disks, the last also under a running node.

Verdicts on answers and loads depend only on the order of events. Those on progress allow 180 s. Delays are only
reported, unless `--timed` is given, which wants a quiet machine. The
seed fixes the data and the random choices, but not the interleaving, so a failure may not recur.

## With stricter judges

These ran on 1f1b17e1. A transfer's 40001 now needs an observed change of the locks' keeper, or gateways that are apart. A 72000 needs a version that is old enough, a worker's full disk or a gateway's wrong clock.

| check | history | seed | faults | result |
|---|---|--:|--:|---|
| `faults/feed --workers 10 --editors` | a day | 77413 | 28 | It passed. None of 706 transfers got 40001. |
| `faults/check`, three episodes | 20 s | 1 | | It passed, and the judge noticed every spoiled record. |
| the independent check, for 420 s | none | 9405 | 24 | All space came back. It **failed** on two 40P01. |
| the same, with `forget_history()` after the last drop | a day | 9405 | 19 | It **failed** on one 40P01, and on [ten scratch files](bugs/cut-off-worker-keeps-shuffle-files.md). All segments went. |

In the first two 40P01, two attempts of one load had both added rows to a table and then altered it. That is a true cycle of table locks, which that judge does not know. The third was not examined.

The independent check ran on b8a9a624 with seed 9405, 420 s, 21 faults, a day of history, and `forget_history()` after the last drop. P55 held: no file was left, though a worker had been isolated in the last episode.
It **failed** on P33, with one 40P01, and on nothing else. Two attempts of the load `Owner0-98` began 2 ms apart. Each was to copy rows into a table and then alter it, which is a true cycle of table locks, and only one got 40P01.
The record does not time single statements, but two sessions that sent the same `COPY` and `ALTER` to a healthy cluster also got exactly one 40P01.

`faults/feed --editors` passed on 3c4eb43b with seed 310901, five workers and eight episodes: kills, pauses and a cut of gateways, a killed worker and leader, a wiped disk, and the death of all nodes.

## The planted patches of release 0.4

At 91ec5abb, the simulation caught all 34 of its patches, and the tests all seven of storage and five of the six of exchanges. The sixth, `relay-reads-all-rows`, made `ExchangesTest` run out of memory.
At d30e5ccd, `faults/short` caught `tile-local-chain` with 62 wrong answers. Its other patches were not run again.
