# A feed stood still behind an open TRUNCATE

**Found by** a rerun of the saved fault cases. `purge-evicts-a-sound-worker` and `move-loses-a-snapshot-of-a-truncated-table` append beside an open `TRUNCATE` from one thread, as release 0.3 allowed, and waited for ever.

**Cause.** [The fix for an open `ALTER`](lone-insert-fails-an-open-alter.md) gave a lone `INSERT` the same table lock as every other writer. A plain reload keeps appended rows, so it gained nothing from the wait.

**Fix.** A lone `INSERT` shares a lock of its own, `LockClaim.ofAppends`. Definitions take both locks, and a `TRUNCATE` as a rule only the table's. It then calls no other gateway either.

A `TRUNCATE` takes both where an append would fail its block:

- It restarts a sequence, from which the append might draw a number twice.
- The block has copied the table. Such a block may copy and empty it again, which committed in 0.3. To excuse a whole copy instead [had lost before](partial-copy-excuses-a-reload.md).

**Tests.** `LockWaitsTest.testInsertOutsideABlockPassesAReload` failed with 55P03 without the fix. `ReloadsTest`, `IsolationLevelsTest` and `TransactionsTest` again append beside a plain `TRUNCATE` under the real locks.

**Cost.** A block that truncates, again [gets 40001](reload-takes-a-concurrent-load.md) if it changes a row that came in between. At first it did [for its own rows too](feed-fails-a-reload-that-updates-its-own-rows.md). An `INSERT` of a key that the open `TRUNCATE` has removed gets 23505, as in 0.3.
