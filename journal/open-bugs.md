# Open bugs

The README names the worst of these. A case is a program in [faults/cases](../faults/cases/README.md). This page loses a line whenever a bug gets its file in [bugs](bugs).

## With a test that CI expects to fail

- In the suite, marked `@KnownBug`: `load-order-reveals-hidden-places`, `order-of-a-view-reveals-places`, `null-row-is-skipped-in-csv`, `lone-column-is-cut-at-its-comma`, `two-coordinators-after-power-loss`, `forced-recovery-keeps-space`, `zones-chosen-by-a-subquery`, `some-questions-do-not-scale`,
  `grouping-by-a-function`, `refresh-over-a-table-function` and `repair-copies-too-much`.
- The cases that `faults/cases/expected-failures` lists.

## With a case that CI does not run

They depend on timing, or need an earlier release: `upgraded-past-shows-deleted-secrets`, `large-updates-wait-in-quadratic-time`, `largest-reserves-stall-a-three-way-join`,
`second-forced-recovery-is-not-accepted`, `running-nodes-miss-a-catalog-that-went-back`, `status-overlooks-lost-tiles` and `counting-at-one-gateway-stops-an-export`.

- `large-updates-wait-in-quadratic-time` came with the [lock queues](lock-queues.md). One attempt did not mend it. The next suspect is that a load waits for merges while it holds its locks.
- For `upgraded-past-shows-deleted-secrets`, history should record the version from which it knows changes of rights, and `PastTable` should refuse what is older.

## Without a test

**Lost data**

- Any copy of a table, even of a part, lets the same block replace it and remove rows that came meanwhile (`CopiedTables`).
- A replica with a gap still counts towards a load's quorum; see [the weaker rule](deleting-on-recorded-facts.md).
- Labels of 0.1, and producers from backups of 0.3, have no user, so they give anybody 23G01. A label of 0.2 in the form `producer:NAME:N` is no longer restored from a backup of format 3.
- A snapshot that is named after an owner has lost history lacks those tables, and its backup leaves them out without a warning. A huge row that 0.3 stored still stops a backup.
- GeoParquet's `orientation` is ignored. A folder `epsg=4230`, and a `crs` such as `EPSG:4267 - NAD27`, are ignored. The fields `Rh+` and `Rh-` can be swapped if a later file changes their letter case.
- With a bad block in every file of a small table, tiles once stayed missing. That was not tried again after the mending by sectors came back.

**Wrong answers**

- A volatile function does not see its own statement's writes. A waiting `DELETE ... USING` or `UPDATE ... FROM` joins a changed row to new partners, where PostgreSQL skips it.
- A column that 0.3 merged into a file shows in a later column if a forced recovery loses it.
- Beyond 65,000 versions, `as_of` with a time can read a neighbouring version. Result shards can miss rows if their sessions get different plans.
- The differences that [functions](../docs/functions.md) and [SQL](../docs/sql.md) list.

**Security**

- `FETCH` goes on after its view gets `security_invoker`. `REFRESH` stores the caller's `current_setting` for another's view.
- Roles have no ids, so a drop and a creation between a commit's check and its write pass. A policy's own columns are still stored as names.
- `system.loads`, some errors, and the console's list of tables (`MapLayer.anywhere`) tell of hidden rows. The audit can lose the reads of a gateway's last 3 s. Four users can fill a gateway's heap, and a flood keeps logins out.

**Broken promises**

- An append can get 40001 beside a restart of its sequence, or after it has lost 300 races. Gateways that are paused in turn give 40001 to transactions that lock in one order.
- SQLAlchemy 2 cannot connect through psycopg 3 (`sqlalchemy-cannot-connect-through-psycopg`). Without history, one named snapshot keeps every dropped table (`one-snapshot-keeps-every-dropped-table`).
- `status` by the PG variables overlooks a dead gateway (`status-overlooks-a-dead-gateway`). `up --tls` renews nothing on a running cluster, and two error codes raise no alarm (`small-gaps-in-operating`).
- A gateway without file descriptors gives undocumented errors (`gateway-without-descriptors-gives-other-errors`).
- A query that has queued for 80 s is refused. A lost zone is rebuilt only by hand. After 32 MiB under savepoints, `ROLLBACK TO` ends the connection.
- `faults/short` has gone silent beside a hung disk on a starved machine, and the cause is not proved.

## Debts

- Six test classes run wholly under `ForgetfulKeeper`, and so never meet the real locks; see [changed tests](changed-tests.md#since-7e613a31).
- `Session`, `Transaction`, `Catalog`, `StatementBindings` and `LayerStore` have over 500 lines each.
- The fixes' cost has not been timed by turns.

## Leads

These were seen once, or only read.

- **Storage.** `WriteAheadLog` trusts a second sync after a failed one. One unreadable sector keeps a whole log file unread. The scrub does not give files of 0.3 their sector checksums.
  `EpochValidator.histories` outlives a forced recovery, and may miss a conflict. ZooKeeper logged digest mismatches as coordinators rejoined. After growth from two workers, `settle` returned while tiles had two replicas.
- **Restores.** A restore into the same cluster keeps later labels, so a load that is sent again may be refused. `restore --table` leaves out added reference systems.
  Views and policies that 0.3 made may bind a later overload. A loader's `restore_table` under a new name shows his hidden rows to all loaders.
- **Clients.** GDAL's PGDump output probably stores doubled backslashes. JDBC's errors name no constraint. `ADD d int DEFAULT 1, ALTER d DROP DEFAULT` gives 42703.
- **Files.** An unpacked Darwin Core archive leaves out its subfolders, under one general note. A CSV without a geometry is refused for a `.prj` that names no known system.
  A loader may rename an administrator's table to a staging table's name.
- **Not yet tried by an independent test:** the console's fixes, the mending by sectors, unread manifests, long replays, the write quorum under partitions, the owners of labels, the coordinators' logs,
  GeoArrow, S3 listings, `restore --table`, the pushdown of semi-joins, and each fix of a bug that the tests of the first fixes found.
