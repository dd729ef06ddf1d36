# A test of the operator's tools, at 128b8ce3

Each find has a case of the same name, with a control that holds.

## Finds

- `default-as-of-spoils-backups`. If the administrator's login has a default for `geoquilt.as_of`, as after `ALTER ROLE ALL SET`, a backup holds today's rows under the earlier version's number. It lacks the later labels, so a repeated load is stored twice after a restore. The next `backup --since` succeeds and cannot be restored. `Backup.run` reads `system.snapshot` before it lifts the default.
- `settle-is-blind-under-a-policy`. Once a table has row security, `settle` and `status` exit with 0 for a reader while a worker is down. `PlaceCensor` hides the tiles, and `Settling` takes an empty answer for health.
- `dropped-administrator-acts-at-a-cut-off-gateway`. At a gateway without the coordinators, an administrator who was dropped 20 s ago reads others' SQL and ends sessions at healthy gateways. `AccessControl.refresh` goes by the old copy of the users.
- `revoke-spares-a-query-at-a-cut-off-gateway`. A running `COPY` of a dropped reader goes on there to its end. Nothing stops a query whose rights can no longer be watched.
- `hole-in-an-unsynced-batch-stops-the-cluster`. A power loss that drops one page inside a long record of an unsynced batch, on all coordinators, counts as damage, and they ask for a forced recovery. `LogFile.hasTornTail` allows no whole record behind a bad one. Four runs with other holes did no harm; ZooKeeper seems to take a record without its end mark for the end of the log.
- `restore-cut-in-its-commit-hides-the-lost-loads`. If the answer to its commit is lost, a restore exits with 1, and a second run finds the names taken. Neither says which loads must be sent again, since `Restore.run` prints its remarks after the commit.
- `damaged-audit-spool-is-believed`. One flipped bit in `audit-spool` gives a login to another user, or keeps the gateway from starting.
- `restore-table-fails-open-writers`. `system.restore_table` does not wait for open writers as `TRUNCATE` does. An update, and an append to a table with a key, then get 40001.
- `restart-mixes-release-0.4-with-this-one`. `geoquilt restart` replaces a worker of a running 0.4, which then holds no current replica. The cause is the known one, that 0.5 kept format 4. Under load, 98 joins were right and none of 183 loads was lost.

## What held

- Clones of 0.1, 0.2 and 0.3 and moves of 0.1, 0.2 and 0.4, each together with the upgrade, on three coordinators and three workers. Rows, joins, labels, users, the past, `system.added`, undo and a chain of backups were right afterwards. The original was stopped throughout. `restart` refused running clusters of 0.1 to 0.3.
- Random changes of 48 to 60 tables (truncations, changes of columns, swaps of names, appends, undo and undrop), with five backups in each run. One run was on this release, and one crossed an upgrade from each of 0.1 to 0.4. All 24 restores, 1,031 periods of `system.added` and `system.removed`, and the named snapshots after `forget_history` and a drain were right.
- Twelve restores whose gateway, link, coordinator, worker or whole cluster failed within 0.2 s of the commit. Tables, labels and producers came back all or not at all, and a second run completed those that had not.
- A clone from a frozen copy, taken under six writers just after a drain had been called. It had all 453 acknowledged loads with their labels, and none of the open transaction.
- Ten sessions with temporary tables, savepoints, cursors and old snapshots, while all three workers were drained, replaced and deleted.
- 47 overlaps of `system.restore_table` with other writers broke no key. Neither did sequences that stood behind their rows, after an undo or a restore.
- At a gateway without the coordinators, `FETCH` failed with 58000 after a revocation.

## Leads

- A dropped user can still log in at such a gateway. The code means that, but security.md says that a change applies at once to new logins. Her statements got 58000 while another gateway was well. The console there, and a cluster with no gateway that is well, were not tried.
- Only read: a restore brings back a role's default for `geoquilt.as_of`, but not the snapshot that it names.
- Only read: `AuditLog.restore` knows a record by its first time, so a second restore may count logins twice, and a later backup does not raise their counts.
- Only read: a full restore adds the backup's grants to an empty schema that exists, and may leave later ones in place.
- Only read: ZooKeeper ends a log at zeros without a word, also inside its synced part. With one coordinator, only the other nodes' notes of the version would show that.
- Not tried: forced recoveries, chains in S3, a clone beside its running original of an earlier release, and a move by a copy that leaves deleted files in place.
