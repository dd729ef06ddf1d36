# An independent test of the commit, versions and times in release 0.6

It ran on 1da0cb9a, and then on 9ad6f43b, which mends the three finds.

## Finds

Each showed in one run of its case and held under its control. On 9ad6f43b each case holds.

1. **Two alterations made old rows new** (`two-alterations-make-old-rows-new`). After a change in place, such as an index, and then a rewrite, `system.added` gave all 990 old rows and `system.removed` none of 10. Release 0.5 gives 55000. `TableDifference.of` took the blank log of a revision for an empty table.
2. **A setback during a pause changed a time's meaning** (`clock-set-back-in-a-pause-changes-a-time`). After 25 s without a commit, all clocks went back by 15 s. Two adjoining periods gave none of 1,000 rows, and two gateways counted 0 and 1,000 for one time. Setbacks were looked for only between commits.
3. **A second clone reused version numbers** (`second-clone-reuses-version-numbers`). One copy was cloned twice at the same addresses. The second clone accepted a number of the first, and gave 18 of 30 new rows. `CatalogClone.edit` drew the leap from the addresses.

A fourth lead came from reading: a restarted coordinator dated commits by its own clock until its first comparison. Its case, `slow-clock-at-a-restart-backdates-loads`, held in this test's only run of it.

## The recorded runs

`feed-check` passed on 1da0cb9a with seed 91873, over 300 s and 14 faults.

It **failed** on 9ad6f43b with seed 55127, over 190 s and 8 faults (episodes `leader committer coordinator_disk leader two_faults`), with one violation of P5, P23 and P90. It was not run again. A block inserted key 9, and its gateway was paused. Another client committed key 9 meanwhile. The block's next statement, a `MERGE` of the absent key 12, got 23505, and after `ROLLBACK TO` its `COMMIT` got 40001. No stored row was wrong.
Probably the lock was lost in the pause, and the check at the statement's end met the earlier key. The record does not name the key. The manual promises that error to the second writer "to commit", and a client that catches it at a savepoint concludes that key 12 exists. It has not been repeated, nor compared with release 0.5.

## What held

- Directories of all five releases, two of them after a kill, gave the same answers after the upgrade. Those of 0.3 to 0.5 also gave the same past. Each had one coordinator, one worker and 20,000 rows.
- On 9ad6f43b, 90 tables got random loads, truncations, appends, swaps, restores and alterations. Of 900 periods, 784 agreed with the recorded states and 116 got 55000.
- Twenty sessions of one user ran 4,438 copies, savepoints, rollbacks, deletions and truncations on a heap of 384 MiB, after a leap of versions. All 400 comparisons with a model agreed. Whether the loads spilled was not measured.
- psycopg in four manners and asyncpg's pool sent 2,017 commits beside three stops and random terminations. All 1,767 acknowledged ones were stored once. The other 250 lost their connection, and none got an ordinary error.
- A time later than a `REPEATABLE READ` snapshot read rightly after two new workers, a rebalance and two drains.
- `SET NOT NULL` and `ADD PRIMARY KEY` in place were right with serial columns, savepoints, open writers and `restore_table`.

## Changed tests

| test | verdict |
|---|---|
| `HistoryExpiryTest` | As strict. It counts running time, and the old form expected the bug |
| `StoredHistoryTest` | The bound is the same, on the times that are answered |
| `TutorialTest`, `faults/blackbox/past.py`, `Referee`, `UpgradeTest`, `PooledLabelsTest` | Stricter |
| `CatalogMigrationTest`, `LeaseRenewalTest`, `CatalogSpaceTest`, `GracefulStopTest`, `HalfAliveGatewayTest`, `SharedNamesTest`, the planted patches | As strict; only adapted or extended |
| P96 in `faults/PROMISES.md` | Weaker: the `ROLLBACK` of a block without savepoints now ends the refusals. It lacks the mark "changed, weaker" that P94 has |

## Not tried

Quotas and full disks, and a coordinator's return from a full disk. Held loads, joins of tiles, wrapped serial numbers and cursors, which were only read. PgBouncer and JDBC. Forced recoveries, and restores of real backups. The repair of wrong counts, above all beside an append or for a table that history brings back. Setbacks of over an hour. QGIS and GDAL under the weaker P96.
