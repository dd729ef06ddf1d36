# An independent test of the core, at 128b8ce3

It covered commits, transactions, snapshots, replication, moves and joins of tiles, on three cores. Three finds came from reading the code, and one from a run under memory pressure.

## Finds

Each has a case with a control.

1. **`truncation-after-a-copy-of-what-is-new-loses-a-load`** (P95). A block copies a table by `system.added`, and then truncates or drops it. A row that was acknowledged in between is in neither table, and nobody gets an error.
   A copy under `geoquilt.as_of`, or by `restore_table` with a new name, does the same. All six variants lost the row, while a plain `SELECT` gives 40001.
   `StatementQueries.noteCopies` gives the scan's id to `TableGuards`, which looks for it in the present snapshot. Scans of the past and of changed rows have ids of their own.
2. **`swap-of-schemas-leaves-a-load-behind`** (P95). A block rebuilds a table in a second schema and swaps the schemas by renaming them. A row that was acknowledged meanwhile stays in the old schema, and goes when that is dropped.
   The same swap by `SET SCHEMA` gives 40001. `WriteSet.guardIfRenamed` looks only at edits of tables. The manual speaks of renaming the table, so this stretches the promise, but it is the loss that `copy-swapped-by-rename-loses-a-load` mended.
3. **`lagging-coordinator-calls-a-new-load-stored`** (P6, P82). A follower hears nothing of its leader for a tenth of a second. Meanwhile a producer is forgotten, and sends its first load through a gateway of that follower.
   The load gets 23G01, which means that it is stored, and it is not: six times of six. `TransactionLabel.checkCanWrite` reads the local copy of the catalog before the statement has pinned a snapshot.
   The window lasts until the follower leaves its leader, after about 0.6 s. Two attempts with `forget_labels` took longer than that, and did not show it.
4. **`timeout-is-reported-as-invalid-geometry`**. A timeout that falls while well-known text is read, in a cast or a `COPY`, gives 22P02 for a sound shape: 21 times of 100 if its heights are zeros.
   `WktReader.number` catches the stop that a woven poll throws.

## What held

- `record-check`, seed 70611, with 20 s of history: 12 faults, 729 loads and 3,380 requests, without a violation. It was ended after five episodes.
- The same recorder with new episodes, seed 70612, without history: three joins of tiles (about 620 to 405) beside a wiped or paused worker, two old disks on coordinators, each followed by a pause of another, and one on a worker beside a drain.
  There were 1,869 loads and 2,752 totals, 74 of them of rasters, and no violation.
- Random transactions with savepoints, cancels at random moments, upserts, `MERGE`, changed keys, `TRUNCATE`, added and dropped columns, `restore_table` and `as_of`, against a model: 1,840 changes, 964 commits, 864 cancels and 1,901 checks.
  Most ran beside joins of tiles, a killed coordinator, a wiped worker, drains, and old disks on a coordinator and a worker.
- A move off a hot region, in which a taking worker was killed: 6,188 joins and 150 updates with reads of the past were right, and none failed.
- Heaps of 256 MiB, ten greedy clients, four kills and three pauses of workers: no node died by itself, and every write's answer was true. This is weak evidence, since only 79 small writes succeeded. Two got 53200, and the slowest took 24 s.
- Updates, deletions and `system.removed` of about 80 odd geometries, geographies and rasters, written by the gateway and by the workers.
- Ten ways to copy a table, each followed by `TRUNCATE`, `DROP TABLE`, `DROP SCHEMA` or a rename of the table, gave 40001 beside another's load.

## Leads

- Late loads in parts need at least 69 workers, and were only read.
- The stale read of the third find should also reach labels that `forget_labels` or a restore has just freed, if a follower lags for longer without falling silent.
- `Try` catches 22P02. So a shortage of memory that `WktReader` disguises might become a NULL.
- `WriteSet.savepoint` does not take back `guarded` or `alteredDrops`.
- `RecordCodec.decode` passes on only stops of the classes 53, 57 and 58. A revoked right (42501) that stops it would be reported as XX001.
