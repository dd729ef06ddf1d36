# A transaction lost its row locks to a later one

**Found by** the review of 7e613a31. The manual admitted it.

**How it showed.** A transaction that had changed a row first failed with 40001, once another had waited 10 s, had closed a deadlock, or had changed over 32,768 rows. In a transaction group of QGIS, that cost all the edits. The restart of one gateway took all locks with it.

**Cause.** The lock table never refused a request, and existed only in one gateway's memory.

**Fix.** [The new locks](../lock-queues.md) have no takeover. A deadlock gives 40P01, a large statement and `TRUNCATE` lock all rows of their table, an `INSERT` waits for its keys, and a new keeper collects the locks from the gateways.

**Test.** `LockWaitsTest`, of whose first 21 runs 20 failed without the fix. A pause stood in for the wait event there, which the old code does not show. `ToolsTest.testQgisSavesEditsThatOthersWaitFor` holds an edit in QGIS for a minute.

**Cost.** An idle transaction can hold up others, as in PostgreSQL. `geoquilt.lock_takeover_timeout` is gone.
