# Suspicions of the review, settled

## Storage, backups and files

- An append can lose 300 races for the catalog: true by reading, and not seen. It then fails with 40001 and stores nothing.
- Describe runs an `INSERT ... RETURNING`: it did, and is [mended](bugs/protocol-confirms-writes-that-it-did-not-make.md).
- A load that fails in parsing leaves its label to the next: it did, and is [mended](bugs/label-outlives-a-failed-load.md).
- Loads use up the quota of definitions: they did, and that is [mended](bugs/loads-use-up-the-definition-quota.md).
- Shards that lacked rows had separate snapshots. By reading, `backup` and `query --files` share one, and `backup` counts its rows.
- A text of 140 MiB that `COPY TO` cannot send: not tried. By reading, `backup` then fails aloud, and a restore needs a gateway whose heap is four times the longest line.
- A bad block in every replica, with five workers: five tables of points, polygons, giants, tombstones and no shapes came back from four rounds of flipped bits and zeroed pages in every file.
- Tables of earlier releases: 46 tables and views with extreme values and odd definitions, made by the real b587c5f and 2ac506ec, were upgraded, and restored from backups of before and after. No stored value changed. From 0.1's backup, two views had this release's types.
- Not tried: a real loss of power, `load --machines`, and upgrades of large directories.

## The translation of SQL, and clients

- Which of equal values stands for a group depends on arrival: true, and [mended](bugs/group-shows-a-value-of-another-group.md).
- A side that the gateway drew is drawn again for a lost file: true, and [mended](bugs/draw-at-the-gateway-is-made-again.md).
- Cleaning up after a commit could report a stored load as failed: by reading, `Transaction.close` now only logs such a failure.
- QGIS's second edit by `oid` could match no row: no. `UPDATE` and `DELETE` do not know that column (42703), so the first edit fails.
- Tiles that move under a cursor: two cursors over 200,000 rows, one of them a grouped spatial join, were read while a delete committed and two workers joined. Both gave their snapshot's rows once.
- Shards of an imported snapshot in other sessions: three, read before, during and after that move, made up the whole result.
- `ALTER ROLE SET`: a role's time zone holds at login and after `DISCARD ALL`.
- Not tried: a cursor that is idle for five minutes, QGIS itself, and connection poolers.

## Transactions, labels and clients

- A failure to clean up after a commit reports a saved load as failed: it could, and is [mended](bugs/commit-reported-failed-but-saved.md). By reading, the wait for merges after the commit point passes over its errors too.
- QGIS's second edit by `oid` matches no row: no. In QGIS itself, changing a feature of a table without a key fails aloud; with a serial column or a primary key, two edits in a row were stored.
- A held cursor skips the batch of a failed `FETCH`: no longer, since it is closed (34000).
- A retry of a load that undid a failed write gets 42710: it did, and is [mended](bugs/retry-passes-over-what-was-undone.md).
- A duplicate key in psycopg 3.1.7's `executemany` under autocommit still comes at the Sync, as an `OperationalError` that leaves the connection unusable. Nothing is stored. PostgreSQL 15 with a deferred key does exactly the same to that driver, and inside a transaction both give 23505.
- A duplicate key cannot be caught in a nested block, as documented: the commit fails aloud with 23505.
- Not tried: connection poolers, TLS with drivers, and pgJDBC's updatable result sets.

## Coordinators and the controller

- `Members.named` keeps a member down: it did, and is [mended](bugs/member-stays-listed-as-down.md).
- An `Error` ends a thread of the controller: by reading, the node now stops, or the step is tried again.
- An expired snapshot is imported while an idle gateway pins: true by reading. A missing part is never taken for empty, so that gives 58000 in place of 22023, and no wrong answer.
- Row ids end at part id 2^35: true by reading, and a load then fails rather than reuse one.
- A recovery that only its own coordinator has logged supersedes the others: it did, and is [mended](bugs/proposed-recovery-undoes-later-loads.md).
- A last log without any good record is deleted as torn: true. It holds nothing that can be read, and the copy then counts as old.
- A torn record before whole ones that were never synced: it stops the start, since it cannot be told from damage to an acknowledged one. `--force-recover` keeps all before it.
- Steady loading with a coordinator down: the catalog grew with each layout, which is [mended](bugs/absent-coordinator-keeps-every-layout.md). What is pinned now is the versions of about five seconds. Loads get 53400 only if those
  take a sixth of the heap, of which statistics can be about half. On the workers, 55 tables that were loaded and dropped meanwhile left nothing behind but those of the first seconds.
- One slow worker holds up every table's merges: true by reading, while it answers and its disk does not hang. Not tried.
- Five coordinators, network cuts, and a coordinator's disk that is full or read-only: 2,899 loads under 18 such faults were all there, and only a stop of all five failed any.

## Security, crashes and hangs

- Another account can lock a cluster's `lock`, or pass for a node: the second was shown, the first is plain from the file's mode. Both are [mended](bugs/another-account-holds-up-a-start.md).
- Guesses under many names keep real logins out of the console: they did. The queue is now [bounded for each address](bugs/console-keeps-what-it-should-drop.md); a flood from a user's own address still can.
- A console request that is not read outlives `pg_terminate_backend`: it did, and is [mended](bugs/console-keeps-what-it-should-drop.md).
- A held cursor goes on after a `FETCH` that failed while a row was printed: by reading, it is now closed with the transaction or savepoint (`Cursors.interrupted`).
- Descriptions and decoded parameters are not counted: they still were not, and [now are](bugs/session-state-in-no-budget.md).
- Poisoning through views or on workers: 36 deep statements and values overflowed no stack on any node. Floods of startup packets, and resident sizes under a cgroup, are in [the second attack](second-attack.md).
- Nodes started by hand without certificates, crafted input files and huge stored rows: not tried here.

## Exchanges, spilling and dispatch

- Which equal value stands for a group depends on arrival: it did, and is [mended](bugs/group-shows-a-value-of-another-group.md), also under spills and kills.
- A broadcast with `random()` runs again for a lost file: it did, and is [mended](bugs/draw-at-the-gateway-is-made-again.md).
- Full workers fail a query: they did, and then [held each other up](bugs/full-workers-hold-each-other-up.md). Both are mended; the real limit of 4,096 tasks was not reached in the trial.
- A cursor that is idle beyond the five minutes of a shuffle file: five, over a grouping, a sort and three joins, gave their rows after 320 s, a `DELETE`, a drain and two kills.
- Writes and shards over a join that spills at the gateway: `CREATE TABLE AS`, `INSERT`, `UPDATE`, `DELETE` and three shards had the right counts.
- A kept delete vector serves another snapshot: by reading it does not. It is used only by one that has all its segments of tombstones.
- Not tried: a union of unions, which [large groups](large-groups.md) limits; a half-connected worker, which costs only time; `query --files` with a gateway lost; more than seven workers.

## Spatial queries

The review left no suspicion. Of what it had not done, or had only seen:

- `ST_Buffer`: about 9,000 shapes and styles beside PostGIS found [many misses](bugs/flat-ends-of-a-wide-buffer.md), now mended. A polygon that crosses itself still gets another round buffer.
- `ST_Subdivide`, `ST_Transform` to 3035, and some 45 other functions, each on 15 random shapes of up to 1,500 vertices: they differed only as sql.md admits.
- Tables of 50 SRIDs, also after a `DELETE` of all but one, and the order of shapes: equal to PostGIS.
- NaN, overlaps and stray latitudes through joins, exchanges, aggregates and clusters: [holes](bugs/holes-that-overlap-or-leave-their-shell.md) and [extents](bugs/one-nan-point-empties-a-join.md) were wrong, and are mended.
- Not tried: more than 8 workers, join indexes that spill, and the time of nearest joins with NULL probes.

## Leads of the independent tests that were not followed

Each was seen once, or only read. They have no test yet.

- `restart` does not refuse a running cluster of 2ac506ec; it restarts one worker and times out. And 2ac506ec opens a directory that this release has written.
- After a pause of 12 s, a gateway's open transactions can get 58000 though no worker is down.
- `ST_Covers` and `ST_ContainsProperly` of shapes with 1,025 vertices took 8 to 10 s of CPU, and PostGIS 0.7 s.
- A script that was cut between two plain `DROP`s gets 42P01 when it is sent again.
- Once one of two temporary tables whose names are cut alike is gone, an administrator's `DROP TABLE IF EXISTS` of its name takes the other.
- With 70 faults in each of its files, a table still gave 58000 after 127 s. It is not known whether it could have been salvaged.
- `DateStyle` `ISO, YMD` is accepted, but `1/2/2020` is read month first. PostgreSQL refuses that date then, and Geoquilt reports `ISO, MDY` to the client.

Others were followed, and are mended: [a subquery of no columns, and one that reads a column of `USING`](bugs/subquery-of-no-columns-is-true.md), [a torn read](bugs/torn-read-stalls-a-copys-pin.md) and [`x` beside `Lat`](bugs/row-number-is-taken-for-a-longitude.md).
