# A waiting DELETE with a volatile call took later rows

**Found by** an independent test of the new locks, before their release.

**How it showed.** It removed rows that were committed after it began.

**Cause.** A statement with `random()` in its condition, or a volatile function that reads a table, ran again whole.

**Fix.** One with such a function reads the latest tables, but changes only the rows that it had found. One with `random()` chooses again, among the rows that were there when it began.

**Test.** `LockWaitsTest.testWaiterWithAVolatileFunctionSparesLaterRows` and a new statement of `testWaiterTestsAgainOnlyTheRowsThatItFound` failed without the fix.

**Cost.** The other subqueries and joins of such a statement still read the latest rows.
