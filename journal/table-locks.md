# Table locks

**Problem.** Only rows and keys were locked. A `DROP` or an `ALTER` committed at once, and each open writer of the table then failed with 40001, however long its load or however many its edits. In PostgreSQL the definition waits.
`RandomSchedulesTest` showed this in its first seed, as soon as it drew definitions.

## Decisions

**A table is one more space of the [lock table](lock-queues.md).** A writer claims it without items, and a definition claims it whole. So the queue, the leases, the search for deadlocks and the change of keepers needed nothing new. The space is named by the oid, since a rewrite changes the storage's id.

**The lock comes before the statement.** Rows are locked afterwards, because only then are they known. But an `INSERT` in a block or a `COPY` cannot run again. After a wait the statement takes the latest snapshot and looks its name up again, which may then mean another table.

| who takes the shared lock | verdict |
|---|---|
| nobody; a definition waits for the holders of rows and keys | It misses loads into tables without a key, which are the long ones |
| every write | Each lone insert of a feed would make two calls to one gateway, and stand still while that hangs |
| all but a lone `INSERT` | It was built first. A feed then failed every `ALTER` that copies the table |
| **all, but a lone `INSERT` by [a fast path](bugs/lone-insert-fails-an-open-alter.md)** | It calls the keeper only around a definition of its table |

**Readers take none.** Their snapshots keep a dropped table readable, so nobody need wait for an analyst. Grants and policies take none either: a `REVOKE` must not wait for the user whom it is meant to stop.

**`TRUNCATE` takes this lock in place of that on all rows.** It now waits for open loads too, and removes their rows, as in PostgreSQL. Only [a lone `INSERT` passes it](bugs/feed-waits-for-a-reload.md).

## Traps

- A statement remembers the rights of its first snapshot. A waiter would have planned without the policy that the holder had just enabled, so `beginAtLatestSnapshot` forgets them.
- A bulk load's sample stays open until the load ends, and had locked its table all that time. `system.reserve` now gives up the transaction's locks.
- Every waiter now holds a lock, so the keeper would have searched all of its rows for a deadlock ten times a second. It now searches when a cycle can have closed.

## What the schedules found

Their six seeds with definitions have 64 waits, 82 timeouts and 10 deadlocks, all as in PostgreSQL. The first run found [a difference in `RETURNING`](bugs/waiter-fails-after-a-change-of-type.md).

## Costs

- A transaction makes one more call to the keeper for each table that it writes, unless it is a lone `INSERT`. So a `COPY` or a block now waits about 5 s if the keeper hangs, even without keys.
- An idle writer holds up a definition, and all later writers of that table queue behind it, as in PostgreSQL.

## Left

- Schemas, functions, views and sequences have no locks, and a grant does not wait for an `ALTER`. The second to commit gets 40001.
- Under `REPEATABLE READ`, a writer that has waited for an `ALTER` gets 40001.
