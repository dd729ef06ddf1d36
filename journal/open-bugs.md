# Open bugs

The README names the worst of these. This page loses a line whenever a bug is mended and gets its file in [bugs](bugs).

## With a test that CI expects to fail

Each is marked `@KnownBug` in the suite.

| name | what goes wrong | what was tried |
|---|---|---|
| `waiter-accepts-a-new-partner` | After a lock wait, a plain `IN` or `EXISTS` matches the changed row with a new partner. PostgreSQL skips the row. | Binding every semi-join to its former partners [lost edits under policies](bugs/waiting-update-under-a-policy-is-skipped.md), and was taken back. |
| `piped-null-row-is-skipped` | `load` skips a row of NULLs that `query` wrote to standard output. | [Files are marked](bugs/null-row-is-skipped-in-csv.md), but a stream's header has gone by then. |
| `lone-column-is-cut-at-its-comma` | `Area, ha` over `12,5` becomes two columns. | A refusal [also stopped ordinary files](bugs/plain-folders-and-files-are-refused.md). |
| `groups-can-follow-hidden-places` | Groups follow a hidden integer key that is computed from a place, and a `LIMIT` picks them by their keys. | [Other keys are mended](bugs/distinct-sorts-by-hidden-places.md). |
| `default-regclass-follows-the-name` | A `regclass` constant in a default, and by reading in a check, follows the name. | Views, functions and policies are bound. |
| `long-geography-edges-are-inexact` | A distance to a long edge is off by metres, as in PostGIS. | No code was tried, since [two promises conflict](bugs/long-geography-edges-are-inexact.md). |
| `small-sql-differences` | Most statements that only PostgreSQL rejects are still answered. | Refusals in the parser [stopped backups of stored views](bugs/refused-view-stops-backup-and-restore.md). |
| `waiter-fails-after-a-change-of-type` | `RETURNING` gets 0A000 if it waited for a change of that column's type. | Nothing yet. |
| `anothers-revoke-stops-a-cursor` | A cursor fails if one transaction revokes another user's right and drops the view. | Nothing yet. It came with [a mend](bugs/revoke-with-a-drop-spares-a-cursor.md). |
| `two-coordinators-after-power-loss` | Nothing is served until all three run. | [No safe fix is known](bugs/two-coordinators-after-power-loss.md). |
| `some-questions-do-not-scale`, `work-is-not-equal`, `growth-copies-too-much`, `repair-copies-too-much` | They miss limits of memory, balance and copied bytes. | They need work on speed. |

## Without a test

**Lost data**

- A huge row that 0.3 stored can stop a backup. On a worker with 1 GiB, 140 MiB works and 230 MiB fails.
- After a restore into the same cluster, labels from after the backup still give 23G01. A snapshot lacks what history gave up before it was named. Both only get a warning.
- Two loaders of 0.1 get 23G01 for each other's labels, and a backup of 0.3 lacks a label of 0.2 in the form `producer:NAME:N`. The stored data cannot tell them apart.
- A foreign segment of 0.1 is believed if fewer than two other replicas run, and none has the part. A copy of an external ZooKeeper is not noticed.
- With `--writers` and `--add-columns`, a failed load leaves the new columns. Durations in lists and structures lose their unit.
- A PROJ string in a column `crs` is ignored, and so is an edited unit in PROJJSON. Each of these was seen once: an empty `footprintSRS` hides the datum, and a longitude of 200 beside a projected code is read as metres.

**Wrong answers**

- A lost column shows in a later one after a forced recovery if 0.3 added both; see [ids of columns](column-ids.md).
- A waiting `MERGE` updates a key that was just inserted, where PostgreSQL gives 23505. A waiter that calls a volatile function reads the latest rows in its other subqueries. The [isolation specs](isolation-specs.md) have more differences.
- `random()` is drawn for each pair of a join if it comes through a function, a derived table or a term with a subquery.
- Sizes of relations are NULL. `ST_OffsetCurve`, the Z of overlays, `ST_Covers` on geography and 7% of random `ST_AsMVTGeom` results differ from PostGIS (`small-shape-differences`).
- A descending sequence can repeat numbers after an undo to an expired named snapshot.

**Security**

- A subquery with `LIMIT` in `VALUES`, and a window function over groups, still pick rows by their places.
- The console tells the SRID of hidden rows if their column declares none. A failed `ADD UNIQUE` prints an audited value without a record of a read.
- A flood with varied user names keeps logins out, and the console's and the inner ports have no defence (`floods-keep-logins-out`). Eleven users together can starve others of a gateway's heap.
- A login's record is lost if its gateway dies while the coordinators are away.

**Failures and broken promises**

- A gateway that is silent for 10 s loses the transactions that have sent rows or created a table (`paused-gateway-fails-transactions`).
- An append can get 40001 beside a restart of its sequence. A lone `INSERT` takes no table lock, so it can fail an open `ALTER TABLE`. A block that copies a whole table and then empties it gets 40001 beside a load.
- A savepoint with 500 others on each side ends the connection. `label-rule-is-looser` and `open-load-is-listed-late` are unchanged.
- The promise that 58000 names a tile has been narrowed to roles that may see tiles, because the name can tell where hidden rows lie.
- A query that has queued for 80 s is refused (`queued-query-is-refused`). A cross join broadcasts the side with fewer rows, however wide (`broadcast-counts-rows-not-bytes`).
- A policy of 0.3 beside a later overload is restored closed. A stopped cluster cannot move exactly two of three coordinators.
- A column that the append of 0.3 erased from the catalog gives XX000. Loads that were aborted around a forced recovery keep their space.
- The console, a `load` that reprojects, and the export of a recursive query do not know added reference systems.
- Three tries did not reproduce `repeated-giant-in-a-semi-join`. `faults/short` has gone silent beside a hung disk on a starved machine, and the cause is not proved.

## Debts

- Backups, which hold SQL text, and `system.restore_table`, which uses stored objects, are still two ways back. Grants still store names; see [references to roles](references-to-roles.md).
- The warm-up after a move with added columns, and the sync of `abandoned/`, were mended without a test.
- The judges `editors.py` and `past.py` are still as loose as 0.3 left them, and `ScalingLawTest` has one expectation for all its questions.

## Leads

These were seen once, or only read.

- **Storage.** ZooKeeper logged digest mismatches as coordinators rejoined. Nobody has tried a frozen disk at a gateway, a rejoin beside a dead link, a purge during a throttled move, or merges of a truncated table under a snapshot.
- **Transactions.** One upsert of a dense feed was silent for 180 s on starved cores. `ROLLBACK TO` can leave a producer's number unused.
- **Files.** An S3 profile's region and endpoint are not read. Several names of code pages are refused, and `--encoding` cannot overrule a `.cpg`. A loader may rename an administrator's table to a staging table's name.
- **Not yet tried by an independent test:** the fixes of what the latest such tests found, the rebuilding of a lost zone, the changes to forced recovery and clones, and `as_of` by time.
