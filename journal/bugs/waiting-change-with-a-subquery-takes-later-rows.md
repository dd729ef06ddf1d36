# A waiting change with a subquery took later rows

**Found by** an independent test of the new locks, before their release.

**How it showed.** An `UPDATE` with a correlated scalar subquery waited, and then changed rows that were inserted after it had begun.

**Cause.** `RowRecheck` could not trace the row id through that plan, and let the statement restart whole.

**Fix.** It then narrows the plan's result to the rows that were found. Such a subquery reads the latest snapshot, where PostgreSQL's reads the first.

**Test.** The second run of `LockWaitsTest.testWaiterTestsAgainOnlyTheRowsThatItFound`, which failed without the fix.

**Cost.** None.
