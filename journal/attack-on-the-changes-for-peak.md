# An independent test of the changes for Peak

It read and tried the changes from f9f836b4 to c48aa395 as they came, and six earlier fixes. All nodes were separate processes on four cores. No change for speed gave a wrong answer, a loss or a leak.

## Finds

- `older-block-writes-into-a-swapped-schema` (lost rows). After a swap by `ALTER SCHEMA ... RENAME`, the insert of an older `REPEATABLE READ` block, and a `system.append` beside the swap, were acknowledged and went into the old schema. `TableEdit` and `TableAppend` did not compare the schema's name. Mended at 968d9b56. The case now holds, and so do eight kinds of swap beside ten kinds of writer (310 swaps, 1,996 rows).
- `replaced-body-of-0.3-calls-a-new-built-in` (wrong answer). `ShadowedCalls.restored` took only functions of a lower oid, but a replaced function keeps its oid. Mended at 504f3a39, and the case holds.
- An overload with a `statement_timeout` gets fewer answers than in release 0.5. One core had 300 clients, queries of 0.1 s and a timeout of 3 s. With a fixed pause after each error, the answers in seconds 10 to 20 fell from 200 to 29. With random pauses, those in seconds 20 to 40 fell from 234 to 145, of a possible 240. Each was run once. Another user's short queries were not delayed. The likely cause is that since 7253d756 a queued query is not refused, and so starts just before its timeout. After the mend at 2d02a119, the first scene gave 169 answers in seconds 10 to 20. Its first 10 s still give fewer: 70 against 149, and with 150 clients and a timeout of 1 s, 17 against 77.
- A stored rim that could never catch up kept its worker from copying another for 19 s. It was changed at 7717af05; that scene was not repeated.

## The recorded runs

| check | commit | seed | faults | verdict |
|---|---|--:|---|---|
| `feed-check`, 190 s, episodes `leader committer coordinator_disk leader two_faults` | f9f836b4 | 55127 | 11 | passed |
| `faults/feed --editors`, five workers | 76adfb17 | 76211 | 13 episodes: of the committer, the sender and the leader, a zone, a move, and all nodes | passed |
| `feed-check`, 200 s, history of 20 s | 44fd669d | 76309 | 12 | passed |

Each ran once. The failed run of seed 55127 had 8 faults; its exact arguments were not recorded, so they were inferred from the journal. An outer time limit ended the second run 520 s in, after its last read, and its record was judged afterwards.

## Repeated joins under a feed

Nine workers held 400,000 to 900,000 points and three tables of shapes, with giants. Six writers inserted, updated, deleted and reloaded under labels. Readers asked Atlas's ten joins, without their limits, and eight others. They did so as four roles, three of them under policies, in two time zones, at past and named versions, in held snapshots, and from the fourth run on over their own uncommitted writes. Each answer was compared with DuckDB's on the rows of its version, with pairs from PostGIS. Judged 40 versions too early, 24 to 29 of 30 answers differed.

| commit | what happened | answers checked |
|---|---|--:|
| f9f836b4 | a kill, a drain, a kill of all nodes, an old disk | 1,243 |
| 8f022947 | drains of a hot cluster, with a kill and pauses | 3,501 |
| ba4d9f7a | four read-only copies, kills, pauses, and restarts of all nodes with stale and with torn derived files | 2,915 |
| 8285a6d6 | workers away while shapes changed next door, with a history of 2 s; stale and torn rims; a drain | 3,579 |
| bb7fbe21 | heaps of 128 MiB, large and middling loads, reloads, a drain | 2,239 |
| a3ee9373 | three coordinators; a reader and a mirror killed in a fetch; a reader drained; all mirrors of a group killed | 1,837 |
| 03c3e053 | two mirrors killed beside their readers, then the third; an old disk; a coordinator killed | 1,182 |
| 7f43e954 | a reader paused and killed, a kill in a drain, a restart of all nodes with stale files | 2,009 |

None of the 18,505 was wrong, no snapshot was stale, and all 8,795 writes were stored once. With two mirrors dead, a write near their hot place was acknowledged only after their tiles had got a second replica. All runs but one used only the first compiler. A kill of all nodes drops no unsynced page.

## What else held

- **Rollups in files.** 114 files were made, for three joins and 19 changes of the points or of the side: updates, reloads, retyping, columns that were rolled back, swapped names, restores, appends, replaced functions and policies. After the changes and a restart, 840 answers, also of the past, equalled the plain path's. At least 28 files were read.
- **A forced recovery** gave up four commits after 36 files of rims and 6 of rollups had been written. 120 answers equalled PostGIS's.
- **Appends during a merge.** Ten staging tables were appended just after a merge had begun, and then changed, appended again, or lost a worker. 396 checks of all versions held. It was not observed whether each merge was handed over.
- **Rights that the commit presumes.** 17 ways to take a right from an open load, at a paused gateway, ended as at one that had heard of the change. Three clients raced for each of 980 labels and producer's numbers, and each was stored once. Rows kept their order across three gateways.
- **Nearest searches with ties.** 432 queries on six workers gave PostGIS's rows or were refused with 0A000.
- **Set-returning functions.** None of 24 statements that release 0.5 answered is refused now.
- **Earlier fixes.** A `LIMIT` told nothing of hidden rows through 21 kinds of source and role. Five rounds of temporary tables on a full disk left history alone. Drains after a join, after a death, and at three gateways at once did right. Of 60 statements that were sent to paused nodes after a `REVOKE`, 58 were refused. The other two were a former administrator's reads of system tables after 4 s, within the lease of 8 s that the manual states.

## Changed tests

- `AdmissionTest`. Two replacements are as strict for the new rule, and the rule is weaker: P220 and P221 were reworded, and a query without a limit is now refused only after 160 s of overload. `testQueryThatCouldNotEndInTimeIsRefused` was turned into its opposite. It guarded what the third find shows. Its two later successors are as strict once an overload has lasted 10 s; before that, nothing is promised any more.
- `DecisionsTest` under a quota follows a changed rule, and tests both sides of the new threshold. It is as strict.
- `ControlClientTest` lost two tests of a time limit that no longer exists. `LoadSettlingTest` and `ProgressWatchTest` cover its successor; they were not read.
- `RandomJoinsTest` gives a third of its nearest joins ties, with an exact reference. It is as strict for each join, and has a third fewer without ties.
- `TwoReadingsTest`, `RuleConstantsTest`, `NumberBoundsTest` and `RollupsUnderChangeTest` are stricter. `StoredSchemasTest` has a new fingerprint for format 5, which no release has had.
- `LayersTest`, `WorkerFanOutTest`, `SegmentFetchTest`, `LoadTest`, `EpochValidatorTest`, `RandomTimesTest`, `World`, `SimulatedWork` and `SingleWorker` follow new signatures or add cases.
- `RimPrefetchTest`, `PeakTest`, `BackgroundBudgetTest`, `MovingDataTest` and the planted patches were not judged.

## Only read, or not tried

- Only read: the last format of a stored rim (c48aa395), the sync mark's torn and damaged logs, the gate of a forced coordinator, times with `--zookeeper`, quotas, the row limit for short values, cut CSV files and the respelling of dumps. The classes `EpochAdmission`, `MergeChoice` and `ReadCopyFetch` ran, but were not read.
- The repair that replaces only lost replicas needs 48 workers, and the joining of a pair's sets needs many groups. The rollups of a rush need segments of over two million rows, the wait of a bulky append over 131,072 rows a worker, and the collector's new options heaps of 1.5 GiB on small workers. None was aimed at.
- No reader had a full disk, and no controller was killed during a fetch.
- A rim never drops a deleted row, and now has a file. So such a row may stay on a neighbour's disk after `system.forget_history()`. No query can read it.
