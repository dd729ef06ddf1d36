# LOCK TABLE fixed a snapshot

**Found by** an independent test of 7e613a31.

**How it showed.** Under `REPEATABLE READ`, the first query after `LOCK TABLE` lacked the rows that were committed between the two. PostgreSQL has them.

**Cause.** Looking up the table's name pinned the transaction's snapshot.

**Fix.** The statement gives back a snapshot that it has pinned itself.

**Test.** `IsolationLevelsTest.testLockTableTakesNoSnapshot` failed without the fix.

**Cost.** None.
