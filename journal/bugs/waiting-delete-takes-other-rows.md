# A DELETE that had waited took other rows

**Found by** an independent test of transactions.

**How it showed.** `DELETE ... WHERE n = 2` waited for a lock, and then deleted rows that had not matched, or had not existed, when it began. PostgreSQL deletes none of those.

**Cause.** The whole statement ran again on a later snapshot.

**Fix.** `RowRecheck` tests again only the rows that an `UPDATE` or `DELETE` had found, which [the keeper traces](../lock-queues.md) through later updates. The statement still restarts whole where their new ids are unknown: beside a statement that locks a whole table, after an `UPDATE` that the workers wrote, and across a change of the keeper. It does so too if its condition is volatile, or a table that it reads was altered.

**Test.** `LockWaitsTest.testWaiterTestsAgainOnlyTheRowsThatItFound`, all six runs of which failed without the fix.

**Cost.** A release carries two ids for each updated row. As in PostgreSQL, two workers that take a job by `WHERE id = (SELECT min(id) ...)` now get the same one, unless the outer condition also tests that it is free.
